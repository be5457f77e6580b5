//! The side of a copy between servers that has the extents.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::coding::{FetchFragment, FetchedFragment, FragmentState};
use epochfs_protocol::peer::{
    ExtentList, FetchExtents, FetchPurpose, FetchedExtents, GroupFence, ListExtents, PeerRefusal,
};
use epochfs_runtime::attach_permit;
use epochfs_store::{FragmentError, StoredExtent};
use epochfs_transport::{Request, Responder};
use epochfs_types::{Extent, ExtentKind, MAX_EXTENT_BYTES, VersionRange, compute_checksums, split_into_blocks};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::group::LockedGroup;
use crate::maintenance::repair::Repairer;
use crate::migration::pacer::DiskPermit;
use crate::migration::transfer::ExtentFilter;
use crate::node::{HOLD_TIMEOUT, Node};

/// Number of extents after which a list is cut off.
pub const MAX_LISTED_EXTENTS: usize = 4096;

/// Lists the lowest extents of `versions` that `filter` selects.
pub fn list_lowest_extents(locked: &LockedGroup, versions: Vec<VersionRange>, filter: &ExtentFilter) -> ExtentList {
    let mut list = ExtentList::default();
    for mut range in locked.intersect_coverage(versions).iter() {
        let limit = MAX_LISTED_EXTENTS - list.extents.len();
        let stored = match filter {
            ExtentFilter::Coded => locked.extents.list_coded_extents(range, limit),
            ExtentFilter::FileRange(data_id, offsets) => {
                locked.extents.list_extents(range, Some((*data_id, offsets.clone())), limit)
            }
            ExtentFilter::All => locked.extents.list_extents(range, None, limit),
        };
        list.extents.extend(stored.iter().map(StoredExtent::get_extent));
        if let Some(last) = list.extents.last().filter(|_| stored.len() >= limit) {
            range.until = last.version;
            list.stored_bytes = Some(locked.extents.get_stored_bytes());
            list.coded_bytes = locked.extents.get_coded_bytes();
        }
        list.versions.push(range);
        if list.stored_bytes.is_some() {
            break;
        }
    }
    list
}

/// Serves the lists and fetches of other servers.
pub struct TransferSource {
    node: Arc<Node>,
    repairer: Arc<Repairer>,
    /// One permit for each byte of the replies to other servers' backfill.
    backfill_reply_budget: Arc<Semaphore>,
}

impl TransferSource {
    pub fn new(node: &Arc<Node>, repairer: &Arc<Repairer>, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            repairer: repairer.clone(),
            backfill_reply_budget: Arc::new(Semaphore::new(budget_bytes)),
        })
    }

    pub async fn handle_list_extents(self: Arc<Self>, request: ListExtents) -> Result<ExtentList, PeerRefusal> {
        self.node.admit_group_request(&request.fence).await?;
        let filter = match request.file_range {
            _ if request.is_coded_only => ExtentFilter::Coded,
            Some((data_id, range)) => ExtentFilter::FileRange(data_id, range),
            None => ExtentFilter::All,
        };
        Ok(list_lowest_extents(&self.lock_source(&request.fence)?, request.versions, &filter))
    }

    /// Locks a group that is in the configuration that `fence` names, sealed or not.
    fn lock_source(&self, fence: &GroupFence) -> Result<LockedGroup<'_>, PeerRefusal> {
        let locked = self.node.groups.lock(fence.group);
        if locked.get_phase().epoch == fence.epoch { Ok(locked) } else { Err(PeerRefusal::WrongConfiguration) }
    }

    pub async fn handle_fetch_extents(
        self: Arc<Self>,
        request: Request<FetchExtents>,
        responder: Responder<FetchExtents>,
    ) {
        match self.read_parts(request.message).await {
            Ok((parts, payloads)) => responder.send_with_payload(&Ok(parts), payloads.into_iter().collect()),
            Err(refusal) => responder.send(&Err(refusal)),
        }
    }

    async fn read_parts(self: &Arc<Self>, request: FetchExtents) -> Result<(FetchedExtents, Vec<Bytes>), PeerRefusal> {
        let FetchExtents { fence, extents, purpose } = request;
        let payload_bytes = extents.iter().try_fold(0u64, |sum, extent| {
            extent.offset.checked_add(extent.length).filter(|_| extent.version.sequence > 0)?;
            sum.checked_add(extent.get_payload_bytes())
        });
        let payload_bytes = payload_bytes.filter(|bytes| *bytes <= MAX_EXTENT_BYTES).ok_or(PeerRefusal::Invalid)?;
        self.node.admit_group_request(&fence).await?;
        let permits = timeout(HOLD_TIMEOUT, self.acquire_fetch_permits(purpose, payload_bytes)).await;
        let (mut memory_permit, disk_permit) = permits.map_err(|_| PeerRefusal::Busy)?;
        let (mut parts, mut payloads) = (FetchedExtents::default(), Vec::new());
        let mut pending_parts = VecDeque::from(self.find_parts(&fence, &extents)?);
        while let Some((part, stored)) = pending_parts.pop_front() {
            let mut payload = Bytes::new();
            if part.kind == ExtentKind::Data {
                let result = self.node.groups.store.read_extent_once(&stored, part.get_range()).await;
                if result.is_err() {
                    // A superseded block is never repaired, so the reply omits it like a reclaimed one.
                    let blocks = self.lock_source(&fence)?.list_live_blocks(&part);
                    if !blocks.is_empty() && blocks.len() < split_into_blocks(part.get_range()).count() {
                        self.find_parts(&fence, &blocks)?
                            .into_iter()
                            .rev()
                            .for_each(|block| pending_parts.push_front(block));
                        continue;
                    }
                }
                // The reply does not wait for the repair, which could otherwise wait for this server in turn.
                payload = result.map_err(|error| {
                    self.repairer.report_corrupt_extent(fence.group, &stored, &error);
                    PeerRefusal::Corrupt
                })?;
            }
            if let Some(share) = memory_permit.as_mut().and_then(|permit| permit.split(payload.len())) {
                payload = attach_permit(payload, share);
            }
            self.node.metrics.transfer_read_bytes.inc_by(payload.len() as u64);
            parts.descriptors.extend(stored.get_descriptor().map(|descriptor| (part.version, descriptor.clone())));
            parts.extents.push((part, compute_checksums(part.offset, &payload)));
            payloads.push(payload);
        }
        disk_permit.into_iter().for_each(DiskPermit::finish);
        Ok((parts, payloads))
    }

    pub async fn handle_fetch_fragment(
        self: Arc<Self>,
        request: Request<FetchFragment>,
        responder: Responder<FetchFragment>,
    ) {
        match self.read_fragment(request.message).await {
            Ok((fragment, payload, None)) => responder.send_with_payload(&Ok(fragment), payload.into()),
            Ok((fragment, payload, Some(permit))) => {
                responder.send_with_payload(&Ok(fragment), attach_permit(payload, permit).into())
            }
            Err(refusal) => responder.send(&Err(refusal)),
        }
    }

    /// Returns the reply, its payload, and the payload's share of `backfill_reply_budget`.
    pub async fn read_fragment(
        &self,
        FetchFragment { server_id, epoch, key, offset, length, purpose }: FetchFragment,
    ) -> Result<(FetchedFragment, Bytes, Option<OwnedSemaphorePermit>), PeerRefusal> {
        self.node.admit_peer_request(server_id, epoch, [key.group]).await?;
        let (offset, length) = (u64::from(offset), u64::from(length));
        let permits = timeout(HOLD_TIMEOUT, self.acquire_fetch_permits(purpose, length.min(MAX_EXTENT_BYTES))).await;
        let (memory_permit, disk_permit) = permits.map_err(|_| PeerRefusal::Busy)?;
        let (result, payload) = match self.node.groups.store.read_fragment(&key, offset..offset + length).await {
            Ok((payload, checksums)) => {
                disk_permit.into_iter().for_each(DiskPermit::finish);
                self.node.metrics.transfer_read_bytes.inc_by(length);
                (Ok(checksums), payload)
            }
            Err(FragmentError::Missing) => (Err(FragmentState::Missing), Bytes::new()),
            Err(FragmentError::Corrupt) => (Err(FragmentState::Corrupt), Bytes::new()),
            Err(FragmentError::InvalidRange { .. }) => return Err(PeerRefusal::Invalid),
        };
        Ok((FetchedFragment { incarnation: self.node.identity.incarnation, result }, payload, memory_permit))
    }

    /// Returns the shares of `backfill_reply_budget` and of the disk that a fetch of `bytes` needs.
    async fn acquire_fetch_permits(
        &self,
        purpose: FetchPurpose,
        bytes: u64,
    ) -> (Option<OwnedSemaphorePermit>, Option<DiskPermit<'_>>) {
        if purpose == FetchPurpose::Foreground {
            return (None, None);
        }
        let budget = self.backfill_reply_budget.clone();
        let memory_permit =
            async { Some(budget.acquire_many_owned(bytes as u32).await.expect("the budget stays open")) };
        let disk_permit = self.node.pacer.wait_for_peer_permit(bytes, purpose);
        if matches!(purpose, FetchPurpose::SharedBackfill { .. }) {
            // Such fetches queue throughout a checkpoint, and must leave the memory to urgent ones.
            let disk_permit = disk_permit.await;
            return (memory_permit.await, disk_permit);
        }
        (memory_permit.await, disk_permit.await)
    }

    /// Returns the disjoint parts of `extents` that the store holds.
    fn find_parts(&self, fence: &GroupFence, extents: &[Extent]) -> Result<Vec<(Extent, StoredExtent)>, PeerRefusal> {
        let locked = self.lock_source(fence)?;
        let mut parts = Vec::new();
        for extent in extents {
            if !locked.covers(extent.version) {
                return Err(PeerRefusal::NotCovered);
            }
            let (mut stored, mut remaining) = (locked.list_parts(extent), extent.get_range());
            stored.sort_by_key(|stored| stored.get_extent().offset);
            for stored in stored {
                let range = stored.get_extent().get_range();
                let (offset, end) = (range.start.max(remaining.start), range.end.min(remaining.end));
                if offset < end {
                    remaining.start = end;
                    parts.push((Extent { offset, length: end - offset, ..stored.get_extent() }, stored));
                }
            }
        }
        Ok(parts)
    }
}
