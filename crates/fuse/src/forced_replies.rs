//! The replies whose size the kernel adopts even if the mount has raised it since the request: those to `SETATTR`,
//! `LINK` and `CREATE`.
//!
//! The kernel applies a reply when its caller runs again. If the size differs from its own, it then discards the pages
//! beyond the lower one, dirty or not. Invariant: unless the file has shrunk, such a reply has the highest size that the
//! kernel was given, and the mount raises the size again only after the reply has been applied.

use std::sync::Arc;
use std::time::Instant;

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;

use crate::mount_state::MountState;
use crate::replies::KernelAttributes;
use crate::thread_progress::{MAX_WAKE_TIME, wait_until_woken};

/// The caller and the time of each reply for one inode that the kernel may not have applied.
#[derive(Default)]
pub struct ForcedReplies(Mutex<Vec<(u32, Instant)>>);

impl ForcedReplies {
    pub async fn wait_until_applied(&self) {
        self.wait_for_callers(true).await;
    }

    /// Like [`Self::wait_until_applied`], but it also waits while a caller drops the pages that its reply has outdated.
    pub async fn wait_until_returned(&self) {
        self.wait_for_callers(false).await;
    }

    /// Returns whether a recent caller is outside the mount's PID namespace, so that `/proc` does not show it.
    pub fn has_unobserved_caller(&self) -> bool {
        self.0.lock().iter().any(|(thread_id, reply_time)| *thread_id == 0 && reply_time.elapsed() < MAX_WAKE_TIME)
    }

    async fn wait_for_callers(&self, accepts_page_wait: bool) {
        let replies = self.0.lock().clone();
        for reply @ (thread_id, reply_time) in replies {
            wait_until_woken(thread_id, reply_time, || accepts_page_wait).await;
            self.0.lock().retain(|other_reply| *other_reply != reply);
        }
    }

    pub fn send_reply(&self, thread_id: u32, send: impl FnOnce()) {
        let mut replies = self.0.lock();
        send();
        replies.retain(|(other_id, time)| *other_id != thread_id && time.elapsed() < MAX_WAKE_TIME);
        replies.push((thread_id, Instant::now()));
    }
}

impl MountState {
    /// Passes `reply` to `send`, with a size that includes the growth during the request.
    pub fn send_forced_reply(
        self: &Arc<Self>,
        thread_id: u32,
        mut reply: KernelAttributes,
        send: impl FnOnce(KernelAttributes) + Send + 'static,
    ) {
        let (state, inode_id) = (self.clone(), InodeId(reply.attributes.ino.0));
        let Some(open_file) = self.files.find_active_file(inode_id) else { return send(reply) };
        epochfs_runtime::start_detached_task(async move {
            let (file, kernel_size) = (open_file.get_file(), &open_file.get_inode().kernel_size);
            let _raise_guard = kernel_size.raise_lock.write().await;
            let mut size = reply.attributes.size.max(kernel_size.get_upper_bound().min(file.get_known_size()));
            if !kernel_size.has_cached_pages() {
                size = size.max(file.get_stable_size());
            } else if size > kernel_size.get_lower_bound() {
                state.notify_size(inode_id, size).await;
            }
            reply.attributes.size = size;
            kernel_size.record_reply(size);
            let reduction = kernel_size
                .may_clear_pages(size)
                .then(|| open_file.get_inode().begin_forced_reduction(size, thread_id));
            kernel_size.forced_replies.send_reply(thread_id, || send(reply));
            reduction.map(epochfs_runtime::spawn);
        });
    }
}
