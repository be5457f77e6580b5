//! Reads: the selection of extents, its confirmation, and the assembly of the reply.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::coding::CodedExtent;
use epochfs_protocol::storage::{Read, ReadResponse, Refusal};
use epochfs_replication::{ConfirmationStep, Phase, ReadConfirmation, SelectionSummary};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_store::{PayloadLocation, StoredExtent};
use epochfs_transport::{Payload, Request, Responder};
use epochfs_types::{
    BLOCK_SIZE_BYTES, Checksums, DataId, ExtentKind, Generation, GroupIndex, Version, compute_checksum,
    compute_checksums, split_into_blocks,
};
use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};

use crate::group::LockedGroup;
use crate::maintenance::repair::Repairer;
use crate::migration::transfer::{ExtentFilter, Fetcher};
use crate::node::{Node, create_backoff};
use crate::peer::Peer;
use crate::priority_gate::GateRequest;
use crate::range_locks::RangeLocks;
use crate::read::budget::ReadBudget;
use crate::read::confirmation::{ConfirmationRequest, Confirmer};

/// Limit on the extents of one read that are read from the store at the same time.
const MAX_CONCURRENT_PIECES: usize = 16;

/// A read in one phase of its group.
struct Query {
    group: GroupIndex,
    phase: Phase,
    data_id: DataId,
    range: Range<u64>,
    may_redirect: bool,
    omit_payload: bool,
    saved_generation: Option<Generation>,
    observed_size: u64,
    /// The other members, of which the first is the primary unless this server is. `None` for a degraded read.
    peers: Option<[Arc<Peer>; 2]>,
}

/// For each byte of a read's range that is not a hole, the extent with the highest version.
struct Selection {
    pieces: Vec<(Range<u64>, StoredExtent)>,
    generation: Generation,
    /// The group's durable version when `pieces` were selected.
    durable_version: Version,
}

impl Selection {
    fn is_current(&self, query: &Query) -> bool {
        let summary = SelectionSummary {
            generation: self.generation,
            has_hole: !self.covers_range(&query.range),
            is_durable: self.get_highest_version() <= self.durable_version,
        };
        query.peers.is_some() && summary.is_current(query.saved_generation)
    }

    fn iter_versions(&self) -> impl Iterator<Item = (&Range<u64>, Version)> {
        self.pieces.iter().map(|(range, stored)| (range, stored.get_extent().version))
    }

    fn iter_data(&self) -> impl Iterator<Item = &(Range<u64>, StoredExtent)> {
        self.pieces.iter().filter(|(_, stored)| stored.get_extent().kind.has_data())
    }

    /// Returns the end offset of the zeros that the reader gets after the last data, if there are any.
    fn find_hole_end_offset(&self, query: &Query) -> Option<u64> {
        let data_end_offset = self.iter_data().last().map_or(query.range.start, |(piece, _)| piece.end);
        Some(query.observed_size.min(query.range.end)).filter(|end_offset| *end_offset > data_end_offset)
    }

    fn list_coded_extents(&self) -> Vec<CodedExtent> {
        let mut extents = BTreeMap::new();
        for (piece, stored) in &self.pieces {
            if let Some(descriptor) = stored.get_descriptor() {
                let version = stored.get_extent().version;
                let create_extent = || CodedExtent { version, descriptor: descriptor.clone(), ranges: Vec::new() };
                extents.entry(version).or_insert_with(create_extent).ranges.push(piece.clone());
            }
        }
        extents.into_values().collect()
    }

    /// Returns the checksums of the selected `data` at `offset`. It computes only those that are not stored.
    fn collect_checksums(&self, offset: u64, data: &[u8]) -> Checksums {
        let get_checksum = |block: Range<u64>| {
            let covering_piece = self.pieces.get(self.pieces.partition_point(|(piece, _)| piece.end < block.end));
            let stored = covering_piece.filter(|(piece, _)| piece.start <= block.start);
            let block_data = &data[(block.start - offset) as usize..(block.end - offset) as usize];
            stored.and_then(|(_, stored)| stored.find_checksum(&block)).unwrap_or_else(|| compute_checksum(block_data))
        };
        split_into_blocks(offset..offset + data.len() as u64).map(get_checksum).collect()
    }

    fn get_highest_version(&self) -> Version {
        self.iter_versions().map(|(_, version)| version).max().unwrap_or(Version::ZERO)
    }

    fn covers_range(&self, range: &Range<u64>) -> bool {
        self.pieces.iter().map(|(piece, _)| piece.end - piece.start).sum::<u64>() == range.end - range.start
    }

    /// Returns the version below which no missing extent can change the result.
    fn get_lowest_version(&self, range: &Range<u64>) -> Version {
        let lowest_version = self.iter_versions().map(|(_, version)| version).min();
        lowest_version.filter(|_| self.covers_range(range)).unwrap_or(Version::ZERO)
    }
}

/// Answers the reads of clients.
pub struct Reader {
    node: Arc<Node>,
    fetcher: Arc<Fetcher>,
    repairer: Arc<Repairer>,
    confirmer: Arc<Confirmer>,
    range_locks: Arc<RangeLocks>,
    read_budget: Arc<ReadBudget>,
}

impl Reader {
    pub fn new(
        node: &Arc<Node>,
        fetcher: &Arc<Fetcher>,
        repairer: &Arc<Repairer>,
        confirmer: &Arc<Confirmer>,
        range_locks: &Arc<RangeLocks>,
        read_budget: Arc<ReadBudget>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            fetcher: fetcher.clone(),
            repairer: repairer.clone(),
            confirmer: confirmer.clone(),
            range_locks: range_locks.clone(),
            read_budget,
        })
    }

    pub async fn handle_read(self: Arc<Self>, request: Request<Read>, responder: Responder<Read>) {
        match self.read_range(&request.message, request.is_high_priority, &responder).await {
            Ok((response, data)) => responder.send_with_payload(&Ok(response), Payload::from(data)),
            Err(refusal) => responder.send(&Err(self.node.attach_delta(&request.message.fence, refusal))),
        }
    }

    async fn read_range(
        self: &Arc<Self>,
        read: &Read,
        is_high_priority: bool,
        responder: &Responder<Read>,
    ) -> Result<(ReadResponse, Bytes), Refusal> {
        let group = self.node.locate_range(&read.layout, read.offset, read.length.into(), ExtentKind::Data)?;
        self.node.admit_request(&read.fence).await?;
        let (key, range) = ((read.layout.data_id, group), read.offset..read.offset + u64::from(read.length));
        // With a saved generation, the reader's lease excludes other writers.
        let _access = match read.saved_generation {
            Some(_) => None,
            None if read.ignores_range_locks => None,
            None => Some(self.range_locks.queue.begin_access(key, read.fence.session_id, range).await),
        };
        let Some(query) = self.create_query(group, read)? else {
            return Err(self.node.wait_for_next_epoch(&read.fence).await);
        };
        // The store reads whole blocks, and the reply keeps their buffer.
        let buffer_bytes = read.length.max(BLOCK_SIZE_BYTES as u32);
        let bytes = if read.omit_payload { 0 } else { buffer_bytes.into() };
        let gate_request = GateRequest { is_high_priority, session_id: read.fence.session_id, bytes };
        let admission = async {
            let gate_permit = self.node.priority_gate.admit_read(gate_request).await;
            (gate_permit, self.read_budget.acquire_permit(read.fence.session_id, buffer_bytes).await)
        };
        let (gate_permit, permit) = responder.run_until_abandoned(admission).await.ok_or(Refusal::Unavailable)?;
        self.node.pacer.record_client_read(read.length.into());
        let result = self.node.groups.run_in_phase(group, query.phase, self.read_confirmed(&query)).await;
        // An eviction is followed by deletions that no version orders, so the session is checked after the selection.
        if let Err(Refusal::Evicted) = self.node.check_fence(&read.fence) {
            return Err(Refusal::Evicted);
        }
        let (selection, data) = result.ok_or(Refusal::Unavailable)??;
        gate_permit.finish();
        self.node.metrics.client_read_bytes.inc_by(data.len() as u64);
        let coded_extents = selection.list_coded_extents();
        let response = ReadResponse {
            checksums: match coded_extents.is_empty() {
                true => selection.collect_checksums(read.offset, &data),
                false => compute_checksums(read.offset, &data),
            },
            coded_extents,
            data_end_offset: selection.iter_data().last().map_or(read.offset, |(piece, _)| piece.end),
            stored_bytes: selection.iter_data().map(|(piece, _)| piece.end - piece.start).sum(),
            generation: selection.generation,
            is_backfilling: self.node.metrics.backfill_remaining_bytes.get() > 0,
        };
        Ok((response, permit.attach_data(data)))
    }

    /// Returns `None` if the group is changing its configuration.
    fn create_query(&self, group: GroupIndex, read: &Read) -> Result<Option<Query>, Refusal> {
        let locked = self.node.groups.lock(group);
        self.node.check_fence(&read.fence)?;
        let peers = match (locked.get_serving_configuration(), &locked.get_row().proposal) {
            (Some(configuration), _) => {
                Some(self.node.peers.get_other_members(configuration).ok_or(Refusal::Unavailable)?)
            }
            _ if locked.is_degraded_reader() => None,
            (None, Some(proposal)) if proposal.members.is_none() => return Err(Refusal::Unavailable),
            (None, _) => return Ok(None),
        };
        let (data_id, range) = (read.layout.data_id, read.offset..read.offset + u64::from(read.length));
        Ok(Some(Query {
            group,
            phase: locked.get_phase(),
            data_id,
            range,
            may_redirect: read.may_redirect,
            omit_payload: read.omit_payload,
            saved_generation: read.saved_generation,
            observed_size: read.observed_size,
            peers,
        }))
    }

    /// Reads from the store while the confirmation is in flight, and reads again if the result is outdated by then.
    async fn read_confirmed(self: &Arc<Self>, query: &Query) -> Result<(Selection, Bytes), Refusal> {
        self.pull_missing_extents(query).await?;
        let early_selection = self.select_extents(query)?;
        if early_selection.is_current(query) {
            record_coverage("read: needed no confirmation");
            let data = self.assemble_data(query, &early_selection).await?;
            return Ok((early_selection, data));
        }
        let hole_end_offset = early_selection.find_hole_end_offset(query);
        let (selection, early_data) =
            join(self.confirm_selection(query, hole_end_offset), self.assemble_data(query, &early_selection)).await;
        let selection = selection?;
        if selection.iter_versions().eq(early_selection.iter_versions()) {
            return Ok((selection, early_data?));
        }
        record_coverage("read: selection changed during the confirmation");
        let data = self.assemble_data(query, &selection).await?;
        Ok((selection, data))
    }

    /// Copies the extents of the range that this member's gaps may hide. A missing extent is never returned as zeros.
    async fn pull_missing_extents(self: &Arc<Self>, query: &Query) -> Result<(), Refusal> {
        let (gaps, complete_member) = {
            let locked = self.node.groups.lock(query.group);
            if locked.get_gaps().is_empty() {
                return Ok(());
            }
            let lowest_version = resolve_query(&locked, query).get_lowest_version(&query.range);
            let gaps: Vec<_> = locked.get_gaps().iter().filter(|gap| gap.until > lowest_version).collect();
            let members =
                locked.get_serving_configuration().map(|active| active.members.iter().zip(active.is_complete));
            let complete_member = members.and_then(|mut members| members.find(|(_, is_complete)| *is_complete));
            (gaps, complete_member.map(|(member, _)| member.server_id))
        };
        if gaps.is_empty() {
            return Ok(());
        }
        if let Some(server_id) = complete_member.filter(|_| query.may_redirect) {
            record_coverage("read: redirected");
            return Err(Refusal::Redirect { server_id });
        }
        record_coverage("read: pulled missing extents");
        let filter = ExtentFilter::FileRange(query.data_id, query.range.clone());
        let is_pulled = self.fetcher.pull_extents(query.group, query.phase, gaps.into_iter().collect(), filter).await;
        if is_pulled { Ok(()) } else { Err(Refusal::DataUnreachable) }
    }

    fn select_extents(&self, query: &Query) -> Result<Selection, Refusal> {
        let locked = self.node.groups.lock(query.group);
        if locked.get_phase() != query.phase {
            return Err(Refusal::Unavailable);
        }
        let selection = resolve_query(&locked, query);
        let is_lost = locked.get_row().may_have_lost(query.data_id, selection.get_lowest_version(&query.range));
        if is_lost { Err(Refusal::DataUnreadable) } else { Ok(selection) }
    }

    /// Returns a selection that includes every write that was ordered before the read, and only replicated ones.
    ///
    /// An append below `hole_end_offset` is either in the selection, or the primary refuses it.
    async fn confirm_selection(
        self: &Arc<Self>,
        query: &Query,
        hole_end_offset: Option<u64>,
    ) -> Result<Selection, Refusal> {
        let Query { group, phase, .. } = *query;
        if !is_safeguard_enabled(Safeguard::ReadConfirmation) {
            return self.select_extents(query);
        }
        let Some(peers) = &query.peers else { return self.confirm_degraded_selection(query).await };
        let observed_size = hole_end_offset.map(|size| (query.data_id, size));
        if let Some((data_id, size)) = observed_size {
            self.node.groups.lock(group).record_observed_size(data_id, size);
        }
        let request = ConfirmationRequest { group, epoch: phase.epoch, observed_size };
        let (mut confirmation, mut selection, mut backoff) = (ReadConfirmation::default(), None, create_backoff());
        loop {
            match confirmation.get_step() {
                ConfirmationStep::QueryMembers { is_retry } => {
                    if is_retry {
                        backoff.wait_for_retry().await;
                    }
                    confirmation.record_log_ends(self.confirmer.confirm_with_members(peers, request).await?);
                }
                ConfirmationStep::SelectAfter(version) => {
                    self.node
                        .groups
                        .wait_for_progress(group, |locked| (locked.get_log_end() >= version).then_some(()))
                        .await;
                    confirmation.record_selection(selection.insert(self.select_extents(query)?).get_highest_version());
                }
                ConfirmationStep::Reply => return Ok(selection.expect("a selection precedes the reply")),
            }
        }
    }

    /// Selects without the other members. This log has every saved write, but may differ from theirs in unsaved ones.
    async fn confirm_degraded_selection(self: &Arc<Self>, query: &Query) -> Result<Selection, Refusal> {
        record_coverage("read: degraded");
        self.confirmer.confirm_with_map_service().await?;
        let selection = self.select_extents(query)?;
        let (version, eviction_epoch) = (selection.get_highest_version(), self.node.follower.get_view().eviction_epoch);
        if query.saved_generation.is_some()
            || self.node.groups.lock(query.group).is_degraded_selection_final(version, eviction_epoch)
        {
            return Ok(selection);
        }
        record_coverage("read: degraded and refused");
        Err(Refusal::Unavailable)
    }

    /// Returns the bytes of the query's range that are not coded, with zeros for holes and tombstones.
    async fn assemble_data(self: &Arc<Self>, query: &Query, selection: &Selection) -> Result<Bytes, Refusal> {
        if query.omit_payload {
            return Ok(Bytes::new());
        }
        let read_piece = |(piece, stored): (Range<u64>, StoredExtent)| async move {
            let data = match stored.get_payload_location() {
                PayloadLocation::Local => self.repairer.read_or_repair(query.group, &stored, piece.clone()).await,
                PayloadLocation::Coded(_) => Ok(Bytes::new()),
                PayloadLocation::Zeros => unreachable!("iter_data skips tombstones"),
            };
            data.map(|data| (piece, data))
        };
        let pieces: Vec<_> = selection.iter_data().cloned().collect();
        if let [(piece, _)] = pieces.as_slice()
            && *piece == query.range
        {
            return Ok(read_piece(pieces[0].clone()).await?.1);
        }
        let coded_pieces = pieces.iter().filter(|(_, stored)| stored.get_descriptor().is_some());
        let coded_bytes: u64 = coded_pieces.map(|(piece, _)| piece.end - piece.start).sum();
        let mut buffer = Vec::with_capacity((query.range.end - query.range.start - coded_bytes) as usize);
        let mut next_offset = query.range.start;
        let mut results = stream::iter(pieces).map(read_piece).buffered(MAX_CONCURRENT_PIECES);
        while let Some((piece, data)) = results.try_next().await? {
            buffer.resize(buffer.len() + (piece.start - next_offset) as usize, 0);
            next_offset = piece.end;
            buffer.extend_from_slice(&data);
        }
        buffer.resize(buffer.len() + (query.range.end - next_offset) as usize, 0);
        Ok(buffer.into())
    }
}

fn resolve_query(locked: &LockedGroup, query: &Query) -> Selection {
    Selection {
        pieces: locked.extents.resolve_range(query.data_id, query.range.clone()),
        generation: locked.get_file_state(query.data_id).generation,
        durable_version: locked.get_durable_version(),
    }
}
