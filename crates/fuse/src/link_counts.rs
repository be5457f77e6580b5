//! Keeps the kernel's link count of an open file from reaching 0 while the file has a name.
//!
//! The kernel decrements its count at the reply to an `unlink` or a replacing `rename`, even if it has already adopted
//! the lower count from another reply. Writes then keep it from adopting a correction, and `link` fails with `ENOENT`.
//! A reply with a lower count therefore waits until the running removals are applied, after which the kernel ignores it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochfs_client::metadata::Attributes;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::forced_replies::ForcedReplies;
use crate::mount_state::MountState;

#[derive(Default)]
pub struct Removals {
    /// The sender of each one is dropped after its reply.
    completions: Mutex<Vec<watch::Receiver<()>>>,
    replies: Arc<ForcedReplies>,
}

/// A request that can remove a name of a file.
pub struct Removal {
    _completion: watch::Sender<()>,
    replies: Arc<ForcedReplies>,
}

impl Removal {
    pub fn send_reply(self, thread_id: u32, send: impl FnOnce()) {
        self.replies.send_reply(thread_id, send);
    }
}

impl Removals {
    pub fn begin_removal(&self) -> Removal {
        let ((sender, receiver), mut completions) = (watch::channel(()), self.completions.lock());
        completions.retain(|completion| completion.has_changed().is_ok());
        completions.push(receiver);
        Removal { _completion: sender, replies: self.replies.clone() }
    }
}

impl MountState {
    /// Call it before a reply with `attributes` whose request does not hold the kernel's lock of that inode.
    pub async fn order_link_count(&self, attributes: &Attributes) {
        let Some(inode) = self.files.find_inode(attributes.inode_id) else { return };
        if attributes.link_count < inode.link_count.load(Ordering::SeqCst) {
            let completions = self.removals.completions.lock().clone();
            for mut completion in completions {
                completion.changed().await.ok();
            }
            self.removals.replies.wait_until_applied().await;
        }
    }
}
