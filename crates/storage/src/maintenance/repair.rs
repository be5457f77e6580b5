//! Replaces the corrupt blocks of extents with another server's copy.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::peer::{FetchPurpose, PeerRefusal};
use epochfs_protocol::storage::Refusal;
use epochfs_runtime::record_coverage;
use epochfs_store::{NewExtent, Operation, StoreError, StoredExtent};
use epochfs_types::{BLOCK_SIZE_BYTES, Extent, ExtentKind, GroupIndex, MAX_EXTENT_BYTES, split_into_blocks};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::group::LockedGroup;
use crate::maintenance::deletion::Deleter;
use crate::maintenance::unrepairable::FailedRepairs;
use crate::migration::pacer::{Activity, DiskPermit, Fetch, Priority};
use crate::migration::transfer::{Fetcher, Source};
use crate::node::Node;

/// Further corrupt extents are repaired only by reads and by scrub.
const MAX_CORRUPT_EXTENTS: usize = 65_536;
const MAX_CONCURRENT_REPAIRS: u64 = 16;
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The time between two scans for the payloads of failed disks is at least this, and four times the duration of a scan.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The space in which a repair may store its replacements.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RepairSpace {
    Available,
    /// The reserve too. Replacements in arbitrary order can use it up without freeing a segment.
    Reserve,
}

/// The outcome of the repair of one extent.
struct Repair {
    replacements: Vec<NewExtent>,
    /// The blocks that a server may have which is down or did not answer.
    unreachable_blocks: Vec<Range<u64>>,
}

/// The extents that a read has found corrupt, and that are not known to be readable again.
#[derive(Default)]
struct CorruptExtents {
    extents: Mutex<BTreeSet<(GroupIndex, Extent)>>,
    /// The groups with payloads that the store lacks, until all their corrupt extents are repaired.
    incomplete_groups: Mutex<BTreeSet<GroupIndex>>,
    inserted: Notify,
}

/// Repairs corrupt extents.
pub struct Repairer {
    node: Arc<Node>,
    deleter: Arc<Deleter>,
    fetcher: Arc<Fetcher>,
    corrupt_extents: CorruptExtents,
    /// The groups with payloads on failed disks, from the first scan after a failure. Reading them all can take hours.
    failed_disk_groups: Mutex<Option<BTreeSet<GroupIndex>>>,
    /// Notified when [`Self::list_groups_with_missing_payloads`] may have grown.
    pub payloads_missing: Notify,
    pub failed_repairs: FailedRepairs,
}

impl Repairer {
    pub fn new(node: &Arc<Node>, deleter: &Arc<Deleter>, fetcher: &Arc<Fetcher>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            deleter: deleter.clone(),
            fetcher: fetcher.clone(),
            corrupt_extents: Default::default(),
            failed_disk_groups: Default::default(),
            payloads_missing: Default::default(),
            failed_repairs: Default::default(),
        })
    }

    /// Reads `range` of a data extent. If this copy is corrupt, it returns another server's, and stores that.
    pub async fn read_or_repair(
        &self,
        group: GroupIndex,
        stored: &StoredExtent,
        range: Range<u64>,
    ) -> Result<Bytes, Refusal> {
        match self.node.groups.store.read_extent(stored, range.clone()).await {
            Ok(data) => Ok(data),
            Err(error) => self.repair_and_read(group, stored, range, &error).await,
        }
    }

    /// Makes the background task check `stored`, and repair it if it is still unreadable.
    pub fn report_corrupt_extent(&self, group: GroupIndex, stored: &StoredExtent, error: &StoreError) {
        let (extent, mut extents) = (stored.get_extent(), self.corrupt_extents.extents.lock());
        if extents.len() < MAX_CORRUPT_EXTENTS && extents.insert((group, extent)) {
            tracing::warn!(%group, data_id = %extent.data_id, offset = extent.offset, %error, "cannot read an extent");
            self.node.metrics.corrupt_extents.inc();
            self.corrupt_extents.inserted.notify_one();
        }
    }

    /// Makes the background task repair all extents whose payloads the store lacks, as after the failure of a disk.
    pub fn report_missing_extents(&self) {
        let missing_extents = self.node.groups.store.take_missing_extents();
        self.corrupt_extents.incomplete_groups.lock().extend(missing_extents.iter().map(|(group, _)| *group));
        let mut extents = self.corrupt_extents.extents.lock();
        let new_count = missing_extents.into_iter().filter(|key| extents.insert(*key)).count();
        if new_count > 0 {
            self.node.metrics.corrupt_extents.inc_by(new_count as u64);
            self.payloads_missing.notify_one();
            self.corrupt_extents.inserted.notify_one();
        }
    }

    pub async fn follow_missing_extents(self: Arc<Self>) {
        let follow_reads = async {
            loop {
                self.node.groups.store.wait_for_missing_extents().await;
                self.report_missing_extents();
            }
        };
        futures::join!(follow_reads, self.follow_failed_disks());
    }

    async fn follow_failed_disks(&self) {
        let store = &self.node.groups.store;
        loop {
            store.wait_for_failed_payloads().await;
            while store.has_failed_payloads() {
                let (start_time, groups) = (Instant::now(), store.list_groups_with_failed_payloads().await);
                *self.failed_disk_groups.lock() = Some(groups);
                self.payloads_missing.notify_one();
                sleep(MIN_SCAN_INTERVAL.max(4 * start_time.elapsed())).await;
            }
            *self.failed_disk_groups.lock() = None;
        }
    }

    pub fn list_groups_with_missing_payloads(&self) -> BTreeSet<GroupIndex> {
        let mut groups = self.corrupt_extents.incomplete_groups.lock().clone();
        groups.extend(self.failed_disk_groups.lock().iter().flatten());
        groups
    }

    /// Returns whether `group` lacks payloads of versions that it covers, so that it must not count as complete.
    pub fn has_missing_payloads(&self, group: GroupIndex) -> bool {
        let has_missing_extent = self.corrupt_extents.incomplete_groups.lock().contains(&group);
        let is_on_failed_disk = self.failed_disk_groups.lock().as_ref().map(|groups| groups.contains(&group));
        // Until the first scan, a failed disk may concern any group.
        has_missing_extent || is_on_failed_disk.unwrap_or_else(|| self.node.groups.store.has_failed_payloads())
    }

    /// Lets the groups without corrupt extents count as complete.
    async fn complete_repaired_groups(&self) {
        let CorruptExtents { extents, incomplete_groups, .. } = &self.corrupt_extents;
        if incomplete_groups.lock().is_empty() {
            return;
        }
        let corrupt_groups = BTreeSet::from_iter(extents.lock().iter().map(|(group, _)| *group));
        incomplete_groups.lock().retain(|group| corrupt_groups.contains(group));
        if incomplete_groups.lock().is_empty() {
            // A failure of the store stops the server.
            let _ = self.node.groups.store.finish_repair().await;
        }
    }

    /// Retries the repair of each corrupt extent until it is readable, or is no longer stored.
    pub async fn run_repairs(self: Arc<Self>) {
        let CorruptExtents { extents, inserted, .. } = &self.corrupt_extents;
        loop {
            let list_parts = |(group, extent): &(GroupIndex, Extent)| self.node.groups.lock(*group).list_parts(extent);
            let mut pending_extents = Vec::from_iter(extents.lock().iter().copied());
            // A segment is freed only after all of its payloads are repaired. In this order, one at a time needs space.
            pending_extents.sort_by_cached_key(|key| list_parts(key).iter().find_map(StoredExtent::get_segment_number));
            let (has_space, available_bytes) =
                (AtomicBool::new(true), self.node.groups.store.get_usage().available_bytes);
            let concurrency = (available_bytes / (8 * MAX_EXTENT_BYTES)).clamp(1, MAX_CONCURRENT_REPAIRS) as usize;
            let repairs = stream::iter(pending_extents);
            repairs.for_each_concurrent(concurrency, |key| self.repair_listed_extent(key, &has_space)).await;
            self.complete_repaired_groups().await;
            let delay = if extents.lock().is_empty() { Duration::MAX } else { REPAIR_RETRY_DELAY };
            let _ = timeout(delay, inserted.notified()).await;
        }
    }

    /// Repairs one of the corrupt extents, and forgets it once it is readable. It clears `has_space` if it does not fit.
    async fn repair_listed_extent(&self, key @ (group, extent): (GroupIndex, Extent), has_space: &AtomicBool) {
        let list_parts = || self.node.groups.lock(group).list_parts(&extent);
        for stored in list_parts() {
            let Some(error) = self.find_corruption(group, &stored).await else { continue };
            if !(has_space.load(Ordering::Relaxed) && self.wait_for_space(extent.length).await) {
                return has_space.store(false, Ordering::Relaxed);
            }
            let permits = self.wait_for_permits(extent.length).await;
            let Repair { replacements, .. } = self.repair_extent(group, &stored, &error, RepairSpace::Reserve).await;
            self.node.metrics.backfill_moved_bytes.inc_by(replacements.iter().map(|new| new.extent.length).sum());
            if !replacements.is_empty() && self.node.groups.store.sync_all().await.is_ok() {
                permits.1.finish();
            }
        }
        for stored in list_parts() {
            if self.find_corruption(group, &stored).await.is_some() {
                return;
            }
        }
        self.corrupt_extents.extents.lock().remove(&key);
        self.node.metrics.repaired_extents.inc();
    }

    /// Waits until `bytes` may be fetched and written. They share the disks with clients as the repair of a server does.
    async fn wait_for_permits(&self, bytes: u64) -> (OwnedSemaphorePermit, DiskPermit<'_>) {
        let fetch = Fetch { activity: Activity::Backfill, priority: Priority::Repair, bytes, remaining_bytes: 0 };
        loop {
            let settings = self.node.follower.get_view().migration.clone();
            if let Some(buffer) = self.node.pacer.request_fetch(&fetch, &settings).await
                && let Some(disk_permit) = self.node.pacer.request_write_permit(&fetch, &settings).await
            {
                return (buffer, disk_permit);
            }
        }
    }

    /// Returns whether `payload_bytes` fit within [`REPAIR_RETRY_DELAY`], beside the space for tails.
    async fn wait_for_space(&self, payload_bytes: u64) -> bool {
        let store = &self.node.groups.store;
        let poll_space = async {
            while store.get_usage().repair_bytes < payload_bytes {
                store.request_space();
                sleep(SPACE_POLL_INTERVAL).await;
            }
        };
        timeout(REPAIR_RETRY_DELAY, poll_space).await.is_ok()
    }

    /// Returns whether all live blocks of `extents` were readable, and tries to repair those that were not.
    pub async fn check_extents(&self, group: GroupIndex, extents: Vec<StoredExtent>) -> bool {
        let mut is_readable = true;
        for stored in &extents {
            if let Some(error) = self.find_corruption(group, stored).await {
                self.repair_extent(group, stored, &error, RepairSpace::Reserve).await;
                is_readable = false;
            }
        }
        is_readable
    }

    /// Returns the error of a read of `stored`, if it has a live block that is corrupt.
    async fn find_corruption(&self, group: GroupIndex, stored: &StoredExtent) -> Option<StoreError> {
        let extent = Some(stored.get_extent()).filter(|extent| extent.kind == ExtentKind::Data)?;
        let error = self.node.groups.store.read_extent_once(stored, extent.get_range()).await.err()?;
        self.has_corrupt_live_block(group, stored).await.then_some(error)
    }

    /// Ignores superseded blocks: no read needs them, and no other server returns them for a repair.
    async fn has_corrupt_live_block(&self, group: GroupIndex, stored: &StoredExtent) -> bool {
        let blocks = self.node.groups.lock(group).list_live_blocks(&stored.get_extent());
        for block in blocks {
            if self.node.groups.store.read_extent_once(stored, block.get_range()).await.is_err() {
                return true;
            }
        }
        false
    }

    /// Repairs `stored`, whose read has failed with `error`, and returns its bytes in `range`.
    pub async fn repair_and_read(
        &self,
        group: GroupIndex,
        stored: &StoredExtent,
        range: Range<u64>,
        error: &StoreError,
    ) -> Result<Bytes, Refusal> {
        // The store may not have accepted the replacements.
        let Repair { replacements, unreachable_blocks } =
            self.repair_extent(group, stored, error, RepairSpace::Available).await;
        let mut data = Vec::new();
        for part in split_into_blocks(range) {
            data.extend_from_slice(
                &match replacements.iter().find(|new| new.extent.get_range().contains(&part.start)) {
                    Some(new @ NewExtent { extent, .. }) => new
                        .get_payload()
                        .slice((part.start - extent.offset) as usize..(part.end - extent.offset) as usize),
                    None => self.node.groups.store.read_extent(stored, part.clone()).await.map_err(|_| {
                        match unreachable_blocks.iter().any(|block| block.contains(&part.start)) {
                            true => Refusal::DataUnreachable,
                            false => Refusal::DataUnreadable,
                        }
                    })?,
                },
            );
        }
        Ok(data.into())
    }

    /// Fetches the unreadable blocks of `stored`, tries to store them, and returns them.
    async fn repair_extent(
        &self,
        group: GroupIndex,
        stored: &StoredExtent,
        error: &StoreError,
        space: RepairSpace,
    ) -> Repair {
        let extent = stored.get_extent();
        let phase = self.node.groups.lock(group).get_phase();
        let (sources, mut replacements) = (self.fetcher.list_sources(group, phase), Vec::new());
        let (is_holder_down, mut unreachable_blocks) = (self.is_holder_down(group), Vec::new());
        // Except after the loss of a whole payload, each block is repaired by itself. The extent then survives even if every copy has a corrupt block, or if the
        // other copies have reclaimed a superseded one.
        let is_lost = self.has_missing_payloads(group) && extent.length > BLOCK_SIZE_BYTES;
        if is_lost && let Ok(replacement) = self.fetch_block(&sources, extent).await {
            replacements.push(replacement);
        }
        let blocks = Some(split_into_blocks(extent.get_range())).filter(|_| replacements.is_empty());
        for block in blocks.into_iter().flatten() {
            if self.node.groups.store.read_extent(stored, block.clone()).await.is_err() {
                let part = Extent { offset: block.start, length: block.end - block.start, ..extent };
                match self.fetch_block(&sources, part).await {
                    Ok(replacement) => replacements.push(replacement),
                    Err(refusal) => {
                        self.failed_repairs.insert(group, part);
                        if is_holder_down || matches!(refusal, Refusal::DataUnreachable) {
                            unreachable_blocks.push(block);
                        }
                    }
                }
            }
        }
        let payload_bytes: u64 = replacements.iter().map(|new| new.extent.length).sum();
        let has_space =
            space == RepairSpace::Reserve || payload_bytes <= self.node.groups.store.get_usage().available_bytes;
        let is_current =
            |locked: &LockedGroup<'_>| extent.version <= locked.get_log_end() && payload_bytes > 0 && has_space;
        if let Some(mut locked) = self.node.groups.lock_in_phase(group, phase).filter(is_current) {
            let operations =
                self.deleter.remove_deleted_extents(replacements.clone()).into_iter().map(Operation::Put).collect();
            if locked.extents.commit(operations, None).is_ok() {
                record_coverage("scrub: extent repaired");
            }
        }
        // An earlier report would make the background task fetch the same blocks.
        self.report_corrupt_extent(group, stored, error);
        Repair { replacements, unreachable_blocks }
    }

    fn is_holder_down(&self, group: GroupIndex) -> bool {
        let holders = Vec::from_iter(self.node.groups.lock(group).get_row().iter_holders());
        let view = self.node.follower.get_view();
        holders.iter().any(|(server_id, _)| view.servers.contains_key(server_id) && !view.is_server_up(*server_id))
    }

    /// Returns `part` from the first of `sources` that has all of it.
    async fn fetch_block(&self, sources: &[Source], part: Extent) -> Result<NewExtent, Refusal> {
        let mut failure = Refusal::DataUnreadable;
        for source in sources {
            let result = self.fetcher.fetch_extents(source, vec![part], FetchPurpose::Foreground).await;
            if !matches!(result, Ok(_) | Err(PeerRefusal::Corrupt | PeerRefusal::NotCovered)) {
                failure = Refusal::DataUnreachable;
            }
            let fetched = result.unwrap_or_default();
            let payload = Bytes::from(Vec::from_iter(fetched.iter().map(|new| &new.get_payload()[..])).concat());
            if payload.len() as u64 == part.length {
                return Ok(NewExtent::from_payload(part, payload));
            }
        }
        Err(failure)
    }
}
