//! Opens with `O_TRUNC`, during which the kernel sets its size to 0 although another mount may have saved data since.
//!
//! It does so after the reply to the open, and again after the query of `security.capability` that follows. The mount
//! raises the size after each, and a save of another mount waits for the second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochfs_client::metadata::InodeId;
use parking_lot::Mutex;

use crate::kernel_size::BLOCKED_CHECK_INTERVAL;
use crate::mount_state::MountState;

/// The open can itself wait for the saving mount, and the kernel can omit the query.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);

struct TruncatingOpen {
    inode_id: InodeId,
    thread_id: u32,
    step_start_time: Instant,
    /// Whether a descriptor can read the file without a later open, which would raise the size.
    may_be_read: bool,
}

impl TruncatingOpen {
    fn is_call(&self, inode_id: InodeId, thread_id: u32) -> bool {
        (self.inode_id, self.thread_id) == (inode_id, thread_id)
    }

    fn is_current(&self) -> bool {
        self.step_start_time.elapsed() < STEP_TIMEOUT
    }
}

/// The opens after whose next reply the kernel sets its size to 0.
#[derive(Default)]
pub struct TruncatingOpens(Mutex<Vec<TruncatingOpen>>);

impl TruncatingOpens {
    pub fn insert_open(&self, inode_id: InodeId, thread_id: u32, may_be_read: bool) {
        let mut opens = self.0.lock();
        opens.retain(TruncatingOpen::is_current);
        opens.push(TruncatingOpen { inode_id, thread_id, step_start_time: Instant::now(), may_be_read });
    }

    /// Restarts the timeout of an open. `may_be_read` is `None` if the open has failed.
    pub fn finish_request(&self, inode_id: InodeId, thread_id: u32, may_be_read: Option<bool>) {
        let mut opens = self.0.lock();
        opens.extract_if(.., |open| open.is_call(inode_id, thread_id)).next();
        let step_start_time = Instant::now();
        opens.extend(may_be_read.map(|may_be_read| TruncatingOpen {
            inode_id,
            thread_id,
            step_start_time,
            may_be_read,
        }));
    }

    pub fn contains_open(&self, inode_id: InodeId, thread_id: u32) -> bool {
        self.0.lock().iter().any(|open| open.is_call(inode_id, thread_id) && open.is_current())
    }

    pub fn remove_open(&self, inode_id: InodeId, thread_id: u32) {
        self.finish_request(inode_id, thread_id, None);
    }

    /// Waits until the present opens of `inode_id` have had their last replies.
    pub async fn wait_for_opens(&self, inode_id: InodeId) {
        let list_thread_ids = || {
            let is_awaited =
                |open: &&TruncatingOpen| open.inode_id == inode_id && open.may_be_read && open.is_current();
            Vec::from_iter(self.0.lock().iter().filter(is_awaited).map(|open| open.thread_id))
        };
        let (thread_ids, start_time) = (list_thread_ids(), Instant::now());
        while list_thread_ids().iter().any(|id| thread_ids.contains(id)) && start_time.elapsed() < STEP_TIMEOUT {
            tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
        }
    }
}

impl MountState {
    /// Calls `send`, after which the kernel sets the size to 0.
    pub fn send_truncating_reply(self: Arc<Self>, thread_id: u32, inode_id: InodeId, send: impl FnOnce()) {
        let Some(file) = self.files.find_active_file(inode_id) else { return send() };
        file.get_inode().kernel_size.record_reply(0);
        file.get_inode().forced_replies.send_reply(thread_id, send);
        if file.get_file().may_have_remote_changes() && file.get_file().get_stable_size() > 0 {
            epochfs_runtime::spawn(async move { self.apply_remote_save(&file).await });
        }
    }
}
