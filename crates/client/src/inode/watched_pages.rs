//! Starts a [`Watch`], and writes the pages that were changed under it.

use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::metadata::LeaseDemand;
use epochfs_runtime::record_coverage;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::Inode;
use super::write::WriteOptions;
use crate::extent_map::ExtentMap;
use crate::request_batching::build_requests;
use crate::watch::Watch;
use crate::{Error, LeaseGuard};

impl Inode {
    /// Like [`Self::hold_lease`], but it returns a watch instead of waiting for other clients to close the file.
    pub async fn hold_lease_or_watch(self: &Arc<Self>, demand: LeaseDemand) -> Result<LeaseGuard, Error> {
        if self.has_lease_demands() {
            return self.hold_lease(demand).await;
        }
        let is_writable = demand == LeaseDemand::Exclusive;
        let guard = self.hold_lease(if is_writable { LeaseDemand::UnclaimedWrite } else { LeaseDemand::Read }).await?;
        if guard.get_lease().satisfies(demand) {
            return Ok(guard);
        }
        record_coverage("lease: replaced by a watch");
        let (_start_sender, start) = oneshot::channel::<()>();
        // The notification that ends the service's subscription can overtake its reply, so the watch exists before it.
        let watch = self.session.add_watch(self.id, async { drop(start.await) });
        let size = self.send_watch().await?;
        self.state.lock().size.bounds.record_announcement(size);
        Ok(guard.add_watch(watch))
    }

    /// Writes the bytes of `data` at `offset` that differ from the copies of `watch`, and lie within the file's size.
    pub async fn write_changed_bytes(self: &Arc<Self>, watch: &Watch, offset: u64, data: Bytes) -> Result<(), Error> {
        let (ranges, end_offset) = (watch.list_changed_ranges(offset, &data), offset + data.len() as u64);
        let _lease_guard = self.lock_lease_shared(LeaseDemand::UnclaimedWrite).await?;
        self.publish_shared_writes().await;
        loop {
            let (contents, size) = match self.get_known_size() {
                (_, size) if size < end_offset => self.resolve_size().await?,
                known_size => known_size,
            };
            let (mut extents, mut writes) = (ExtentMap::default(), Vec::new());
            for range in &ranges {
                extents.insert_chunks(offset, std::slice::from_ref(&data), &(range.start..range.end.min(size)));
            }
            for request in build_requests(contents.layout, extents, false) {
                let length = request.get_ranges().iter().map(|range| range.end - range.start).sum();
                let permit = self.session.resources.write_budget.reserve_share(length).await;
                writes.push(self.write_through(contents, request, Some(permit), None, WriteOptions::default()));
            }
            let result = join_all(writes).await.into_iter().collect();
            if !self.prepare_retry(&result).await? {
                result?;
                break;
            }
        }
        if self.get_lease().satisfies(LeaseDemand::CachedRead) {
            // The other clients have closed the file, and cached reads see an unbuffered write only once it has finished.
            self.save_writes().await;
        }
        watch.record_pages(offset..end_offset, &[data]);
        Ok(())
    }
}
