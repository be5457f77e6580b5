//! Gives an external cache the end of each other client's write before that write returns.
//!
//! A kernel takes the offset of an append from its own size. See `journal/bugs/uninspected-calls.md`.

use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::metadata::{AnnounceChanges, AnnounceLateGrowth, Growth};
use epochfs_runtime::{get_random_u64, spawn};
use epochfs_types::Epoch;
use tokio::time::Instant;

use super::Inode;
use crate::Error;

/// The other clients' caches can be waiting for the caller, so a call waits for them for at most this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The part of that time for which a write waits for the clients that do not watch the size.
///
/// A watching client measures the rest itself, so a pause does not count. The writes that were queued meanwhile then
/// start while the late write is still concurrent, and are not refused.
const LATE_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(3);
const LATE_GROWTH_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// It is reset at the client's last close of the file.
#[derive(Default)]
pub(super) struct SizeWatch {
    /// Whether this client watches the size. While it alone has the file open, it tells the service only at the recall.
    pub is_requested: bool,
    /// Whether all other clients know that, or will at their opens.
    is_active: bool,
    /// Whether another client watches the size.
    pub is_watched_elsewhere: bool,
    /// The highest growth that those clients have confirmed.
    confirmed_growth: Option<Growth>,
    /// The end of the writes that may have returned before the external cache had their size.
    late_growth: Option<Growth>,
    /// The highest growth of other clients that the external cache has.
    applied_growth: Option<Growth>,
}

fn covers_growth(known_growth: Option<Growth>, growth: Growth) -> bool {
    known_growth.is_some_and(|known| known == growth.merge(known_growth) && !growth.conflicts_with(known))
}

impl Inode {
    pub fn is_watching_size(&self) -> bool {
        self.state.lock().invalidation.size_watch.is_requested
    }

    pub fn record_size_watchers(&self, is_watched_elsewhere: bool) {
        self.state.lock().invalidation.size_watch.is_watched_elsewhere = is_watched_elsewhere;
    }

    pub fn record_applied_growth(&self, growth: Option<Growth>) {
        let watch = &mut self.state.lock().invalidation.size_watch;
        watch.applied_growth = growth.map(|growth| growth.merge(watch.applied_growth)).or(watch.applied_growth);
    }

    /// Waits until the external cache has `growth`, or else makes the possible appends below it fail.
    pub async fn settle_late_growth(&self, growth: Growth) {
        let late_growth = Growth { epoch: Epoch(0), ..growth };
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT - LATE_ANNOUNCEMENT_DELAY;
        let try_settle = || {
            let watch = &mut self.state.lock().invalidation.size_watch;
            if covers_growth(watch.applied_growth, growth) {
                return true;
            } else if Instant::now() >= deadline {
                watch.late_growth = Some(late_growth.merge(watch.late_growth));
            }
            covers_growth(watch.late_growth, late_growth)
        };
        while !try_settle() {
            tokio::time::sleep(LATE_GROWTH_CHECK_INTERVAL).await;
        }
    }

    /// Returns whether the external cache can have had the size `offset` after another client's later write had returned.
    pub(super) fn may_be_outdated_size(&self, offset: u64) -> bool {
        let state = self.state.lock();
        state.invalidation.size_watch.late_growth.is_some_and(|growth| {
            offset < growth.end_offset && growth.contents.get_order_key() >= state.size.bounds.contents.get_order_key()
        })
    }

    /// Queries a watched size if `is_required`, or if `growth` would be ignored for its epoch.
    pub async fn refresh_watched_size(&self, growth: Option<Growth>, is_required: bool) {
        let mut bounds = self.state.lock().size.bounds;
        let is_ignored = growth.is_some_and(|Growth { contents, epoch, end_offset }| {
            bounds.record_query(contents, end_offset, epoch);
            contents == bounds.contents && bounds.get_latest_size() < end_offset
        });
        if (is_required || is_ignored) && self.is_watching_size() {
            self.session.resources.storage.get_routing(growth.map_or(Epoch(0), |growth| growth.epoch)).await;
            // It fails only if the file was deleted or the session has ended.
            self.refresh_attributes().await.ok();
        }
    }

    pub async fn watch_size(self: &Arc<Self>) -> Result<(), Error> {
        {
            let state = &mut *self.state.lock();
            let watch = &mut state.invalidation.size_watch;
            watch.is_requested = true;
            watch.is_active |= state.is_unshared;
            if watch.is_active {
                return Ok(());
            }
        }
        let inode = self.clone();
        let activation = spawn(async move { inode.activate_size_watch().await });
        tokio::time::timeout(CONFIRMATION_TIMEOUT, activation).await.ok().and_then(Result::ok).unwrap_or(Ok(()))
    }

    /// Makes the other clients announce their writes, and then gives the external cache the size of the earlier ones.
    async fn activate_size_watch(&self) -> Result<(), Error> {
        self.register_size_watch().await?;
        self.announce_save().await?;
        let size = self.refresh_attributes().await?.size;
        if let Some(cache) = self.session.resources.external_cache.get() {
            cache.invalidate_file(self.id, size).await;
        }
        let watch = &mut self.state.lock().invalidation.size_watch;
        watch.is_active = watch.is_requested;
        Ok(())
    }

    /// Waits until the clients that watch the size have `growth`. It returns false if there are none.
    pub(super) async fn announce_to_size_watchers(self: &Arc<Self>, growth: Growth) -> bool {
        let growth = {
            let state = self.state.lock();
            let (watch, bounds) = (&state.invalidation.size_watch, &state.size.bounds);
            if !watch.is_watched_elsewhere || state.is_unshared {
                return false;
            }
            if covers_growth(watch.confirmed_growth, growth) {
                return true;
            }
            // One announcement then covers all writes within the saved size.
            let stable_size = if bounds.contents == growth.contents { bounds.get_stable_size() } else { 0 };
            Growth { end_offset: growth.end_offset.max(stable_size), ..growth }
        };
        let (inode, save_id) = (self.clone(), Some(get_random_u64()));
        let request = AnnounceChanges { session_id: self.session.id, inode_id: self.id, growth: Some(growth), save_id };
        let announcement = spawn(async move {
            // The next save reports the error.
            if inode.session.call_metadata(&request).await.is_ok() {
                let watch = &mut inode.state.lock().invalidation.size_watch;
                watch.confirmed_growth = Some(growth.merge(watch.confirmed_growth));
            }
        });
        let late_announcement = async {
            tokio::time::sleep(LATE_ANNOUNCEMENT_DELAY).await;
            let request = AnnounceLateGrowth { session_id: self.session.id, inode_id: self.id, growth };
            self.session.call_metadata(&request).await
        };
        tokio::select! {
            biased;
            _ = announcement => {}
            _ = Box::pin(late_announcement) => {}
        }
        true
    }
}
