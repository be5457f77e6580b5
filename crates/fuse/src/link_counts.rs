//! Keeps the kernel's link count of a file from reaching 0 while the file has a name.
//!
//! The kernel decrements its count at the reply to an `unlink` or a replacing `rename`, even if it has already adopted
//! the lower count from another reply. Writes then keep it from adopting a correction, and `link` fails with `ENOENT`.
//! A reply with a lower count therefore waits until the running removals are applied, after which the kernel ignores it.

use std::sync::Arc;
use std::time::Instant;

use epochfs_client::metadata::Attributes;
use fuser::INodeNo;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::mount_state::MountState;
use crate::thread_progress::PendingReplies;

/// An upper bound of the link count from which a running removal can have started, and the last time of a reply with it.
#[derive(Default)]
pub struct LinkCountBound(Mutex<Option<(u32, Instant)>>);

impl LinkCountBound {
    /// A lower `link_count` is ignored, because its query can predate a `link`.
    pub fn record_reply(&self, link_count: u32) {
        let mut bound = self.0.lock();
        *bound = (*bound).max(Some((link_count, Instant::now())));
    }

    pub fn get_bound(&self) -> Option<u32> {
        self.0.lock().map(|(bound, _)| bound)
    }

    fn exceeds_count(&self, link_count: u32) -> bool {
        self.0.lock().is_some_and(|(bound, _)| bound > link_count)
    }

    /// Records that the kernel has applied the removals that a query from `query_time` has seen.
    fn record_removals(&self, link_count: u32, query_time: Instant) {
        if let Some((bound, _)) = self.0.lock().as_mut().filter(|(_, reply_time)| *reply_time < query_time) {
            *bound = link_count.min(*bound);
        }
    }
}

#[derive(Default)]
pub struct Removals {
    /// The sender of each one is dropped after its reply.
    completions: Mutex<Vec<watch::Receiver<()>>>,
    replies: Arc<PendingReplies>,
    /// Those of `replies` whose callers have an ID. The wait for any other caller has a fixed length.
    observed_replies: Arc<PendingReplies>,
}

/// A request that can remove a name of a file.
pub struct Removal {
    _completion: watch::Sender<()>,
    replies: Arc<PendingReplies>,
    observed_replies: Arc<PendingReplies>,
}

impl Removal {
    pub fn send_reply(self, thread_id: u32, send: impl FnOnce()) {
        self.replies.send_reply(thread_id, || match thread_id {
            0 => send(),
            _ => self.observed_replies.send_reply(thread_id, send),
        });
    }
}

impl Removals {
    pub fn begin_removal(&self) -> Removal {
        let ((sender, receiver), mut completions) = (watch::channel(()), self.completions.lock());
        completions.retain(|completion| completion.has_changed().is_ok());
        completions.push(receiver);
        Removal { _completion: sender, replies: self.replies.clone(), observed_replies: self.observed_replies.clone() }
    }

    /// Waits until the kernel has applied the removals that have their replies.
    pub async fn wait_until_applied(&self) {
        self.replies.wait_until_applied().await;
    }

    async fn wait_for_replies(&self) {
        let completions = self.completions.lock().clone();
        for mut completion in completions {
            completion.changed().await.ok();
        }
    }
}

impl MountState {
    /// Call it before a reply with `attributes` whose request does not hold the kernel's lock of that inode.
    pub async fn order_link_count(&self, attributes: &Attributes, query_time: Instant) {
        let Some(inode) = self.files.find_inode(attributes.inode_id) else {
            if attributes.link_count < self.kernel_permissions.get_max_link_count(INodeNo(attributes.inode_id.0)) {
                self.removals.wait_for_replies().await;
                self.removals.observed_replies.wait_until_applied().await;
            }
            return;
        };
        if inode.link_count.exceeds_count(attributes.link_count) {
            self.removals.wait_for_replies().await;
            self.removals.replies.wait_until_applied().await;
            inode.link_count.record_removals(attributes.link_count, query_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn reply_to_a_query_from_before_a_link_does_not_lower_the_bound() {
        let (bound, query_time) = (LinkCountBound::default(), Instant::now());
        bound.record_reply(2);
        bound.record_removals(1, query_time);
        bound.record_reply(1);
        assert!(bound.exceeds_count(1));
        bound.record_removals(1, Instant::now() + Duration::from_nanos(1));
        assert!(!bound.exceeds_count(1));
    }
}
