//! Watches, which let an external cache keep pages of a shared file before leases move on demand.
//!
//! A watch excludes no other client. It is recalled by their saves, so the cache has every saved change. See
//! `journal/design/pages-before-upgrade-finish.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::metadata::InodeId;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, spawn};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::extent_map::ExtentMap;
use crate::session::Session;

/// A watch is recalled after this time. That bounds the delay of unsaved changes, and the memory of the copies.
const WATCH_DURATION: Duration = Duration::from_millis(50);

/// The watches of a session. The value of each channel says whether its watch is recalled.
#[derive(Default)]
pub(crate) struct Watches {
    last_index: u64,
    recalls: BTreeMap<(InodeId, u64), watch::Sender<bool>>,
}

pub(crate) struct Watch {
    pub recall: watch::Receiver<bool>,
    /// The bytes of the cached pages as they were read, or last written.
    copies: Mutex<ExtentMap>,
}

impl Watch {
    /// Records that the pages of `range` have `chunks`, and zeros after them.
    pub fn record_pages(&self, range: Range<u64>, chunks: &[Bytes]) {
        // The chunks can hold shares of a budget that the recall needs.
        let mut data = chunks.concat();
        data.resize((range.end - range.start) as usize, 0);
        if !data.is_empty() {
            self.copies.lock().insert_extent(range.start, data.into());
        }
    }

    /// Returns the ranges in which `data` at `offset` differs from the copies.
    pub fn list_changed_ranges(&self, offset: u64, data: &[u8]) -> Vec<Range<u64>> {
        let (mut copies, mut old_data) = (ExtentMap::default(), vec![0; data.len()]);
        copies.insert_from(&self.copies.lock(), &(offset..offset + data.len() as u64));
        for (range, chunks) in copies.into_runs() {
            old_data[(range.start - offset) as usize..(range.end - offset) as usize].copy_from_slice(&chunks.concat());
        }
        let is_compared = is_safeguard_enabled(Safeguard::PageComparison);
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (byte_offset, _) in
            (offset..).zip(data.iter().zip(old_data)).filter(|(_, (new, old))| *new != old || !is_compared)
        {
            match ranges.last_mut().filter(|range| range.end == byte_offset) {
                Some(range) => range.end += 1,
                None => ranges.push(byte_offset..byte_offset + 1),
            }
        }
        ranges
    }
}

impl Session {
    /// Returns a watch that each later [`Self::recall_watches`] of `inode_id` waits for. `expiry_start` completes when the
    /// caller starts to use it.
    pub(crate) fn add_watch(
        self: &Arc<Self>,
        inode_id: InodeId,
        expiry_start: impl Future<Output = ()> + Send + 'static,
    ) -> Watch {
        let (sender, recall) = watch::channel(false);
        let key = {
            let mut watches = self.watches.lock();
            watches.last_index += 1;
            let key = (inode_id, watches.last_index);
            watches.recalls.insert(key, sender.clone());
            key
        };
        let session = Arc::downgrade(self);
        spawn(async move {
            expiry_start.await;
            tokio::time::sleep(WATCH_DURATION).await;
            sender.send_replace(true);
            sender.closed().await;
            session.upgrade().map(|session| session.watches.lock().recalls.remove(&key));
        });
        Watch { recall, copies: Mutex::default() }
    }

    /// Recalls the current watches of `inode_id`, or those of all files, and waits until they are dropped.
    pub(crate) async fn recall_watches(&self, inode_id: Option<InodeId>) {
        let (first_id, last_id) = inode_id.map_or((InodeId(0), InodeId(u64::MAX)), |id| (id, id));
        let senders = Vec::from_iter(
            self.watches.lock().recalls.range((first_id, 0)..=(last_id, u64::MAX)).map(|(_, sender)| sender.clone()),
        );
        if !senders.is_empty() && is_safeguard_enabled(Safeguard::WatchRecall) {
            senders.iter().for_each(|sender| _ = sender.send_replace(true));
            // An ended session has no pages to keep.
            self.run_until_ended(join_all(senders.iter().map(watch::Sender::closed))).await.ok();
        }
    }
}
