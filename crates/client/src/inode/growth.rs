//! Tells readers of unsaved growth. A kernel ends some reads at its own size of the file, without a request.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{AnnounceChanges, Growth};
use epochfs_runtime::spawn;
use tokio::sync::oneshot;

use super::Inode;

/// Least time between two announcements for one file.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Longest time for which a write waits for its announcement.
const WRITE_WAIT_TIMEOUT: Duration = Duration::from_millis(500);

impl Inode {
    /// Returns the end of the file before a write, unless `buffer_shared_writes` is set.
    pub fn get_end_before_write(&self) -> Option<Growth> {
        let (state, resources) = (self.state.lock(), &self.session.resources);
        (!resources.options.buffer_shared_writes).then(|| Growth {
            contents: state.size.bounds.contents,
            epoch: resources.storage.get_epoch(),
            end_offset: state.size.bounds.get_latest_size(),
        })
    }

    /// Announces a write up to `end_offset`, if that exceeds `old_end`. Only the first write of a series waits for it,
    /// unless another client watches the size.
    pub async fn announce_growth(self: &Arc<Self>, old_end: Option<Growth>, end_offset: u64) {
        if let Some(old_end) = old_end
            && self.announce_to_size_watchers(Growth { end_offset, ..old_end }).await
        {
            return;
        }
        let is_exceeded = |old_end: &Growth| end_offset > old_end.end_offset;
        // The write may have waited for a lease, and then been buffered.
        let Some(old_end) = old_end.filter(is_exceeded).filter(|_| self.state.lock().may_have_readers()) else {
            return;
        };
        {
            let state = &mut self.state.lock().invalidation;
            state.growth = Some(Growth { end_offset, ..old_end }.merge(state.growth));
            if std::mem::replace(&mut state.is_announcing_growth, true) {
                return;
            }
        }
        let (sender, receiver) = oneshot::channel();
        spawn(self.clone().run_growth_announcements(sender));
        tokio::time::timeout(WRITE_WAIT_TIMEOUT, receiver).await.ok();
    }

    /// Drops `first_completion` after the first announcement.
    async fn run_growth_announcements(self: Arc<Self>, first_completion: oneshot::Sender<()>) {
        let mut first_completion = Some(first_completion);
        while let growth @ Some(_) = self.take_growth() {
            let request = AnnounceChanges { session_id: self.session.id, inode_id: self.id, growth, save_id: None };
            // The next save reports the error.
            self.session.call_metadata(&request).await.ok();
            first_completion.take();
            tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    fn take_growth(&self) -> Option<Growth> {
        let state = &mut self.state.lock().invalidation;
        state.is_announcing_growth = state.growth.is_some();
        state.growth.take()
    }
}
