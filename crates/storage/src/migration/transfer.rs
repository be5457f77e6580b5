//! The side of a copy between servers that lacks the extents. Tail transfer, backfill, reads and repair all use it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::peer::{
    ExtentList, FetchExtents, FetchPurpose, FetchedExtents, GroupFence, ListExtents, PeerRefusal,
};
use epochfs_replication::{Phase, VersionSet};
use epochfs_runtime::{attach_permit, get_random_u64, record_coverage};
use epochfs_store::{ExtentContent, LogPosition, NewExtent, Operation};
use epochfs_transport::Reply;
use epochfs_types::{
    DataId, Descriptor, Epoch, Extent, ExtentKind, GroupIndex, MAX_EXTENT_BYTES, ServerId, Version, compute_checksums,
};
use tokio::sync::Semaphore;

use crate::maintenance::deletion::Deleter;
use crate::migration::transfer_source::MAX_LISTED_EXTENTS;
use crate::node::{DISK_CALL_TIMEOUT, Node};
use crate::peer::Peer;

/// Payload size from which a fetch takes no further extent. It bounds the delay that a fetch can cause a client.
const FETCH_TARGET_BYTES: u64 = 64 * 1024;

/// Restricts a list of extents.
pub enum ExtentFilter {
    All,
    /// The extents that overlap these offsets of one file.
    FileRange(DataId, Range<u64>),
    Coded,
}

/// Another server's copy of a group, in the configuration of `epoch`.
pub struct Source {
    pub peer: Arc<Peer>,
    pub group: GroupIndex,
    pub epoch: Epoch,
}

impl Source {
    fn get_fence(&self) -> GroupFence {
        GroupFence { server_id: self.peer.server_id, group: self.group, epoch: self.epoch }
    }

    /// Lists the lowest extents within `versions`. Returns `None` if the source fails or covers none of them.
    pub async fn list_extents(&self, node: &Node, versions: &VersionSet, filter: &ExtentFilter) -> Option<ExtentList> {
        let (file_range, is_coded_only) = match filter {
            ExtentFilter::All => (None, false),
            ExtentFilter::FileRange(data_id, range) => (Some((*data_id, range.clone())), false),
            ExtentFilter::Coded => (None, true),
        };
        let request =
            ListExtents { fence: self.get_fence(), versions: versions.iter().collect(), file_range, is_coded_only };
        let reply = self.peer.call_with_relay(node, |peer| &peer.control, request, DISK_CALL_TIMEOUT).await;
        self.check_reply("list extents", reply.map(|reply| reply.response))
            .ok()
            .filter(|list| !list.versions.is_empty())
    }

    /// Logs a refusal of `operation`, or the lack of a reply.
    fn check_reply<T>(&self, operation: &'static str, reply: Option<Result<T, PeerRefusal>>) -> Result<T, PeerRefusal> {
        let refusal = match reply {
            Some(Ok(value)) => return Ok(value),
            failure => failure.and_then(Result::err),
        };
        self.peer.log_refusal(operation, self.group, refusal);
        Err(refusal.unwrap_or(PeerRefusal::WrongServer))
    }
}

/// Splits `extents` into the batches of one [`FetchExtents`] each, in their order.
pub fn split_into_fetches(extents: Vec<Extent>) -> Vec<Vec<Extent>> {
    let (mut batches, mut batch_bytes) = (Vec::<Vec<Extent>>::new(), 0);
    for extent in extents {
        let sum_bytes = batch_bytes + extent.get_payload_bytes();
        match batches.last_mut() {
            Some(batch) if sum_bytes <= FETCH_TARGET_BYTES && batch.len() < MAX_LISTED_EXTENTS => {
                batch.push(extent);
                batch_bytes = sum_bytes;
            }
            _ => {
                batches.push(vec![extent]);
                batch_bytes = extent.get_payload_bytes();
            }
        }
    }
    batches
}

/// Joins the fetched extents to their descriptors, or to their parts of `payloads`, which it verifies.
fn verify_fetched_extents(
    FetchedExtents { extents, descriptors }: FetchedExtents,
    mut payloads: Bytes,
) -> Result<Vec<NewExtent>, PeerRefusal> {
    let verify_extent = |(extent, checksums): (Extent, _)| {
        let content = match extent.kind {
            ExtentKind::Tombstone => ExtentContent::Zeros,
            ExtentKind::Coded => ExtentContent::Coded(descriptors.get(&extent.version)?.clone()),
            ExtentKind::Data => {
                let payload =
                    payloads.split_to(Some(extent.length as usize).filter(|length| *length <= payloads.len())?);
                (checksums == compute_checksums(extent.offset, &payload))
                    .then_some(ExtentContent::Data { checksums, payload })?
            }
        };
        Some(NewExtent { extent, content })
    };
    let verified: Option<_> = extents.into_iter().map(verify_extent).collect();
    verified.filter(|_| descriptors.values().all(|descriptor| descriptor.is_well_formed())).ok_or(PeerRefusal::Corrupt)
}

/// Copies extents from other servers.
pub struct Fetcher {
    node: Arc<Node>,
    deleter: Arc<Deleter>,
    /// One permit for each byte that this server is fetching from others.
    fetch_budget: Arc<Semaphore>,
}

impl Fetcher {
    pub fn new(node: &Arc<Node>, deleter: &Arc<Deleter>, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            deleter: deleter.clone(),
            fetch_budget: Arc::new(Semaphore::new(budget_bytes)),
        })
    }

    /// Returns the other copies of `group` that are up: reachable and complete ones first, and otherwise in random order.
    pub fn list_sources(&self, group: GroupIndex, phase: Phase) -> Vec<Source> {
        let mut holders: Vec<_> = self.node.groups.lock(group).get_row().iter_holders().collect();
        holders.retain(|(server_id, _)| self.node.follower.get_view().is_server_up(*server_id));
        let is_unreachable = |server_id: &ServerId| {
            let exclusion = self.node.follower.get_view().servers.get(server_id).and_then(|server| server.exclusion);
            exclusion.is_some_and(|exclusion| !exclusion.is_reachable)
        };
        holders
            .sort_by_cached_key(|(server_id, is_complete)| (is_unreachable(server_id), !is_complete, get_random_u64()));
        let peers = holders.into_iter().filter_map(|(server_id, _)| self.node.peers.get_peer(server_id));
        peers.map(|peer| Source { peer, group, epoch: phase.epoch }).collect()
    }

    /// Fetches one batch of [`split_into_fetches`], and verifies its checksums.
    pub async fn fetch_extents(
        &self,
        source: &Source,
        extents: Vec<Extent>,
        purpose: FetchPurpose,
    ) -> Result<Vec<NewExtent>, PeerRefusal> {
        let expected_bytes = extents.iter().map(Extent::get_payload_bytes).sum::<u64>().min(MAX_EXTENT_BYTES);
        let permit =
            self.fetch_budget.clone().acquire_many_owned(expected_bytes as u32).await.expect("the budget stays open");
        let request = FetchExtents { fence: source.get_fence(), extents, purpose };
        let reply = source.peer.call_with_relay(&self.node, |peer| &peer.transfer, request, DISK_CALL_TIMEOUT).await;
        // A tail has one source, so a link that damages payloads would keep its group sealed.
        let record_link_failure = |_: &PeerRefusal| {
            if purpose == FetchPurpose::Foreground {
                record_coverage("transfer: reply lost or damaged in transit");
                source.peer.record_failed_fetch();
            }
        };
        let Reply { response, payload } =
            source.check_reply("fetch extents", reply.map(Ok)).inspect_err(record_link_failure)?;
        let verified = response.and_then(|fetched| {
            verify_fetched_extents(fetched, attach_permit(payload, permit)).inspect_err(record_link_failure)
        });
        source.check_reply("fetch extents", Some(verified))
    }

    /// Fetches one batch of [`split_into_fetches`] from the first of `sources` that has it, or returns their refusals.
    pub async fn fetch_from_sources(
        &self,
        sources: &[Source],
        extents: &[Extent],
        purpose: FetchPurpose,
    ) -> Result<Vec<NewExtent>, Vec<PeerRefusal>> {
        let mut refusals = Vec::new();
        for source in sources {
            match self.fetch_extents(source, extents.to_vec(), purpose).await {
                Ok(fetched) => return Ok(fetched),
                Err(refusal) => refusals.push(refusal),
            }
            record_coverage("transfer: source failed");
        }
        Err(refusals)
    }

    /// Returns `None` if the store is full, or if the group has left `phase`.
    pub fn store_fetched_extents(
        &self,
        group: GroupIndex,
        phase: Phase,
        fetched: Vec<NewExtent>,
    ) -> Option<LogPosition> {
        let mut locked = self.node.groups.lock_in_phase(group, phase)?;
        let fetched = self.deleter.remove_deleted_extents(fetched);
        let payload_bytes = fetched.iter().map(|new| new.extent.get_payload_bytes()).sum();
        let position = locked.extents.commit(fetched.into_iter().map(Operation::Put).collect(), None).ok()?;
        self.node.metrics.backfill_moved_bytes.inc_by(payload_bytes);
        Some(position)
    }

    /// Lists the lowest extents of `versions` on the first of `sources` that covers any, and moves it to the front.
    pub async fn list_from_sources(
        &self,
        sources: &mut [Source],
        versions: &VersionSet,
        filter: &ExtentFilter,
    ) -> Option<ExtentList> {
        for index in 0..sources.len() {
            if let Some(list) = sources[index].list_extents(&self.node, versions, filter).await {
                sources[..=index].rotate_right(1);
                return Some(list);
            }
        }
        None
    }

    /// Removes the extents that this copy has, or that durable records supersede, or whose file was deleted.
    pub fn retain_missing_extents(&self, group: GroupIndex, extents: &mut Vec<Extent>) {
        let locked = self.node.groups.lock(group);
        let durable_version = locked.get_durable_version();
        extents.retain(|extent| {
            let pieces = locked.extents.resolve_range(extent.data_id, extent.get_range());
            let is_settled =
                |version| version == extent.version || (extent.version..=durable_version).contains(&version);
            let settled_pieces = pieces.iter().filter(|(_, stored)| is_settled(stored.get_extent().version));
            let settled_bytes: u64 = settled_pieces.map(|(piece, _)| piece.end - piece.start).sum();
            settled_bytes < extent.length && !self.deleter.is_recently_deleted(extent.data_id)
        });
    }

    /// Copies the extents in the gaps that may supersede `descriptor`, which has `version`. Returns whether it succeeded.
    pub async fn pull_newer_extents(&self, phase: Phase, version: Version, descriptor: &Descriptor) -> bool {
        let gaps = self.node.groups.lock(descriptor.group).list_gaps_above(version);
        if gaps.is_empty() {
            return true;
        }
        record_coverage("descriptor: range pulled from gaps");
        let filter = ExtentFilter::FileRange(descriptor.data_id, descriptor.ranges.get_span().unwrap_or_default());
        self.pull_extents(descriptor.group, phase, gaps, filter).await
    }

    /// Copies every extent of `versions` that `filter` selects. Returns whether it succeeded.
    pub async fn pull_extents(
        &self,
        group: GroupIndex,
        phase: Phase,
        mut versions: VersionSet,
        filter: ExtentFilter,
    ) -> bool {
        let mut sources = self.list_sources(group, phase);
        while !versions.is_empty() {
            let Some(mut list) = self.list_from_sources(&mut sources, &versions, &filter).await else {
                return false;
            };
            self.retain_missing_extents(group, &mut list.extents);
            for extents in split_into_fetches(list.extents) {
                let fetched = self.fetch_from_sources(&sources, &extents, FetchPurpose::Foreground).await.ok();
                if fetched.and_then(|fetched| self.store_fetched_extents(group, phase, fetched)).is_none() {
                    return false;
                }
            }
            list.versions.into_iter().for_each(|range| versions.remove(range));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use epochfs_types::{ExtentKind, Version};

    use super::*;

    #[test]
    fn small_extents_share_a_fetch_and_large_ones_do_not() {
        let create_extent =
            |length| Extent { version: Version::ZERO, data_id: DataId(1), offset: 0, length, kind: ExtentKind::Data };
        let lengths = [10, 20, MAX_EXTENT_BYTES, FETCH_TARGET_BYTES - 1, 1, 1];
        let batches = split_into_fetches(lengths.map(create_extent).to_vec());
        assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [2, 1, 2, 1]);
    }
}
