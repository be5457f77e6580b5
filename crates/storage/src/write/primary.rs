//! The primary's side of the requests that change a file.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::peer::{HoldPurpose, Shortage};
use epochfs_protocol::storage::{Occupation, Refusal, ServerTime, Truncate, Write, WriteContent, WriteStage};
use epochfs_replication::{Assignment, Phase, Replica, SessionState};
use epochfs_runtime::{Safeguard, get_boot_time, get_random_u64, get_wall_time, is_safeguard_enabled, record_coverage};
use epochfs_store::StoreError;
use epochfs_transport::{Request, Responder};
use epochfs_types::{
    DataId, Descriptor, ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES, MAX_RANGE_COUNT, MAX_WIDTH, MIN_WIDTH,
    PayloadRanges, SessionId,
};
use tokio::time::Instant;

use crate::group::LockedGroup;
use crate::migration::transfer::{ExtentFilter, Fetcher};
use crate::node::{Node, create_backoff};
use crate::range_locks::RangeLocks;
use crate::read::end_offset::EndOffsets;
use crate::space::admission::{RESERVATION_TIMEOUT, Reservation, Space};
use crate::write::admission::WritePermit;
use crate::write::append::{Replication, Replicator};
use crate::write::record_content::RecordContent;
use crate::write::replicated_share::ReplicatedShare;
use crate::write::retention::RetainedPayloads;
use crate::write::window::Window;

/// The space of one write on the other two members.
type MemberReservations = [Option<Reservation>; 2];

/// Orders the writes and truncations of clients.
pub struct Writer {
    node: Arc<Node>,
    space: Arc<Space>,
    replicator: Arc<Replicator>,
    end_offsets: Arc<EndOffsets>,
    fetcher: Arc<Fetcher>,
    range_locks: Arc<RangeLocks>,
    replicated_share: ReplicatedShare,
    retained_payloads: RetainedPayloads,
    /// See [`ServerTime::clock_id`].
    clock_id: u64,
}

impl Writer {
    pub fn new(
        node: &Arc<Node>,
        space: &Arc<Space>,
        replicator: &Arc<Replicator>,
        end_offsets: &Arc<EndOffsets>,
        (fetcher, range_locks): (&Arc<Fetcher>, &Arc<RangeLocks>),
        put_window: &Window,
        budget_bytes: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            space: space.clone(),
            replicator: replicator.clone(),
            end_offsets: end_offsets.clone(),
            fetcher: fetcher.clone(),
            range_locks: range_locks.clone(),
            replicated_share: ReplicatedShare::new(put_window.clone()),
            retained_payloads: RetainedPayloads::new(budget_bytes),
            clock_id: get_random_u64().max(1),
        })
    }

    pub async fn handle_write(self: Arc<Self>, request: Request<Write>, responder: Responder<Write>) {
        let Request { message: mut write, payload, is_high_priority, .. } = request;
        let payload = self.retained_payloads.restore_write(&mut write).unwrap_or(payload);
        let result = async {
            let start_time = Instant::now();
            let (group, content) = self.validate_write(&write, &payload)?;
            let _client_write = self.node.pacer.start_client_write(payload.len() as u64);
            let result = self.admit_write(&write, group, content, is_high_priority).await;
            if matches!(result, Err(Refusal::StaleEpoch { .. } | Refusal::Unavailable | Refusal::Expired(_))) {
                self.retained_payloads.retain_payload(&self.node, group, &write, &payload);
            }
            drop(payload);
            let (replication, permit) = result?;
            self.replicator
                .finish_replication(replication, || responder.send_progress(&Ok(WriteStage::Acknowledged)))
                .await?;
            permit.into_iter().for_each(WritePermit::finish);
            self.node.metrics.write_duration_seconds.observe(start_time.elapsed().as_secs_f64());
            Ok(())
        };
        let result = result.await;
        responder.send(&self.node.complete_refusal(&write.fence, result).await.map(|()| WriteStage::Saved));
    }

    /// Checks a write on its arrival, and orders it when the window has room for it.
    async fn admit_write(
        &self,
        write: &Write,
        group: GroupIndex,
        content: RecordContent,
        is_high_priority: bool,
    ) -> Result<(Replication, Option<WritePermit<'_>>), Refusal> {
        self.node.admit_request(&write.fence).await?;
        if !content.verify_payload() {
            return Err(Refusal::ChecksumMismatch);
        }
        let waits_for_locks = write.shared_write_time.is_some() && !write.ignores_range_locks;
        let _access = match get_written_range(write).filter(|_| waits_for_locks) {
            Some(range) => {
                let key = (write.layout.data_id, group);
                Some(self.range_locks.queue.begin_access(key, write.fence.session_id, range).await)
            }
            None => None,
        };
        let pulled_phase = self.pull_preserved_extents(write, group).await?;
        let session_id = write.fence.session_id.ok_or_else(|| Refusal::Invalid("a write needs a session".into()))?;
        let (permit, reservations) =
            self.acquire_resources((session_id, write), group, &content, is_high_priority).await?;
        Ok((self.order_write((session_id, write), group, content, pulled_phase, reservations)?, permit))
    }

    /// Waits for a permit of the window, and for space on all members. Returns no reservations if any member is full.
    ///
    /// A write holds no permit while it waits for space, because other writes would wait for that and their timeouts
    /// would add up. All copies of a request share one deadline, because the client abandons each one before it.
    async fn acquire_resources(
        &self,
        (session_id, write): (SessionId, &Write),
        group: GroupIndex,
        content: &RecordContent,
        is_high_priority: bool,
    ) -> Result<(Option<WritePermit<'_>>, Option<MemberReservations>), Refusal> {
        let (admission, payload_bytes) = (&self.replicator.admission, content.get_payload().len() as u64);
        let (mut backoff, arrival_time) = (create_backoff(), self.node.start_time.elapsed());
        let (data_id, withheld) = (write.layout.data_id, &self.space.withheld);
        let mut is_allocated = withheld.is_known_allocation(data_id, get_written_range(write)).then_some(true);
        loop {
            let purpose = if is_allocated == Some(true) { HoldPurpose::AllocatedWrite } else { HoldPurpose::Write };
            let permit = admission
                .acquire_write_permit(group, (payload_bytes, is_high_priority), &write.fence, &self.replicated_share)
                .await;
            match self.reserve_member_space(group, content.get_data_bytes(), purpose).await? {
                Ok(_) if self.awaits_index_space(write, group) => drop(permit),
                Ok(reservations) => return Ok((permit, Some(reservations))),
                Err(_) if is_allocated.is_none() && withheld.has_allocations() => {
                    drop(permit);
                    is_allocated = Some(withheld.query_allocation(data_id, list_written_ranges(write)).await?);
                    continue;
                }
                Err(Shortage::Full) => return Ok((permit, None)),
                Err(Shortage::Temporary) => drop(permit),
            }
            record_coverage("write: waited for space");
            let uptime = self.node.start_time.elapsed();
            let record_wait = |session: &mut SessionState| session.record_space_wait(write.request_id, uptime);
            let wait_duration = match is_safeguard_enabled(Safeguard::SharedSpaceDeadline) {
                true => self.node.sessions.update_session(session_id, record_wait),
                false => Some(uptime - arrival_time),
            };
            if wait_duration.is_none_or(|duration| duration > RESERVATION_TIMEOUT) {
                return Ok((None, None));
            }
            backoff.wait_for_retry().await;
        }
    }

    /// Returns whether `write` is a hole punch that this primary would refuse, although others can take its groups.
    fn awaits_index_space(&self, write: &Write, group: GroupIndex) -> bool {
        matches!(write.content, WriteContent::Zeros { .. })
            && !self.node.groups.store.has_index_space()
            && self.space.get_policy().is_shortage_temporary
            && self.node.groups.lock(group).get_primary_configuration().is_some()
    }

    /// Copies the extents that decide a conditional write and that the gaps may hide. Returns the phase in which it did.
    async fn pull_preserved_extents(&self, write: &Write, group: GroupIndex) -> Result<Option<Phase>, Refusal> {
        if write.preserved_size.is_none() || starts_append(write) {
            return Ok(None);
        }
        let (phase, gaps, range) = {
            let locked = self.node.groups.lock(group);
            let is_needed = !locked.get_gaps().is_empty() && find_preserved_range(write, &locked).is_some();
            let Some(range) = get_written_range(write).filter(|_| is_needed) else { return Ok(None) };
            (locked.get_phase(), locked.get_gaps().iter().collect(), range)
        };
        let pull = self.fetcher.pull_extents(group, phase, gaps, ExtentFilter::FileRange(write.layout.data_id, range));
        let is_pulled = self.node.groups.run_in_phase(group, phase, pull).await == Some(true);
        if is_pulled { Ok(Some(phase)) } else { Err(Refusal::Unavailable) }
    }

    /// The group must stay locked until `write` has its version, so that every write after the deadline gets a higher one.
    fn check_deadline(&self, write: &Write) -> Result<(), Refusal> {
        let Some(deadline) = write.deadline.filter(|_| is_safeguard_enabled(Safeguard::WriteDeadline)) else {
            return Ok(());
        };
        let now = ServerTime { clock_id: self.clock_id, boot_time: get_boot_time() };
        if deadline.clock_id == now.clock_id && now.boot_time < deadline.boot_time {
            return Ok(());
        }
        record_coverage("write: expired");
        Err(Refusal::Expired(now))
    }

    /// Gives `write` its version, stores it, and starts sending it to the other members.
    fn order_write(
        &self,
        (session_id, write): (SessionId, &Write),
        group: GroupIndex,
        content: RecordContent,
        pulled_phase: Option<Phase>,
        reservations: Option<MemberReservations>,
    ) -> Result<Replication, Refusal> {
        let mut locked = self.node.groups.lock(group);
        self.node.check_admitted_fence(&write.fence, locked.get_phase().epoch)?;
        let servers = self.node.follower.get_view().servers.clone();
        let assign_write = |replica: &Replica, has_space| {
            let assign = |session: &mut _| replica.assign_write(write, (session_id, session), &servers, has_space);
            self.node.sessions.update_session(session_id, assign)
        };
        let has_space = match write.content {
            // A hole inside an extent frees nothing.
            WriteContent::Zeros { .. } => self.node.groups.store.has_index_space(),
            _ => reservations.is_some(),
        };
        let assignment = assign_write(&locked, has_space)?;
        if matches!(assignment, Assignment::New(_)) {
            self.check_deadline(write)?;
        }
        if write.preserved_size.is_some() && matches!(assignment, Assignment::New(_)) {
            let occupation = find_occupation(write, &locked, pulled_phase)?;
            let record = |session: &mut SessionState| session.record_occupation(write.request_id, occupation);
            if let Some(occupation) = self.node.sessions.update_session(session_id, record) {
                record_coverage("write: conditional write refused");
                return Err(Refusal::Occupied(occupation));
            }
        }
        if write.shared_write_time.is_some()
            && write.append_token.is_none()
            && let Some(range) = get_written_range(write)
        {
            locked.record_observed_size(write.layout.data_id, range.end);
        }
        if write.shared_write_time.is_some()
            && locked.get_file_state(write.layout.data_id).shared_writes.end_offset == 0
        {
            self.end_offsets.shared_files.add_group([write.layout.data_id], group);
        }
        let reservations = reservations.unwrap_or_default();
        match self.replicator.start_replication(group, &mut locked, assignment, content, reservations) {
            Ok(Some(replication)) => Ok(replication),
            Err(StoreError::Full) => Err(assign_write(&locked, false).err().unwrap_or(Refusal::NoSpace)),
            Ok(None) | Err(_) => Err(Refusal::Unavailable),
        }
    }

    /// Returns whether a tombstone for `range` frees data, or leaves the journal room for the records of deletions.
    fn has_tombstone_space(&self, locked: &LockedGroup, data_id: DataId, range: Range<u64>) -> bool {
        self.node.groups.store.has_index_space()
            || locked
                .extents
                .resolve_range(data_id, range)
                .iter()
                .any(|(_, stored)| stored.get_extent().kind.has_data())
    }

    /// Returns the group of `write`, and what it stores.
    fn validate_write(&self, write: &Write, payload: &Bytes) -> Result<(GroupIndex, RecordContent), Refusal> {
        let get_length = |ranges: &PayloadRanges| {
            let span = ranges.get_span().filter(|span| span.start == write.offset);
            span.map(|span| span.end - span.start).ok_or_else(|| {
                Refusal::Invalid(format!(
                    "expected 1 to {MAX_RANGE_COUNT} ascending ranges from offset {}",
                    write.offset
                ))
            })
        };
        let (length, kind, expected_bytes) = match &write.content {
            WriteContent::Data(ranges) => (get_length(ranges)?, ExtentKind::Data, ranges.get_payload_bytes()),
            WriteContent::Coded(descriptor) => (get_length(&descriptor.ranges)?, ExtentKind::Coded, 0),
            WriteContent::Zeros { length } => (*length, ExtentKind::Tombstone, 0),
            WriteContent::Acknowledged | WriteContent::Resent => (1, ExtentKind::Tombstone, 0),
        };
        let (group, actual_bytes) = (self.node.locate_range(&write.layout, write.offset, length, kind)?, payload.len());
        if expected_bytes != actual_bytes {
            return Err(Refusal::Invalid(format!("the payload has {actual_bytes} bytes; expected {expected_bytes}")));
        }
        let content = match &write.content {
            WriteContent::Data(ranges) => RecordContent::Data(ranges.clone(), payload.clone()),
            WriteContent::Coded(descriptor) => {
                validate_descriptor(descriptor, write, group)?;
                RecordContent::Coded(Arc::new(Descriptor {
                    commit_time: get_wall_time(),
                    ..Descriptor::clone(descriptor)
                }))
            }
            WriteContent::Zeros { .. } | WriteContent::Acknowledged | WriteContent::Resent => RecordContent::Zeros,
        };
        Ok((group, content))
    }

    /// Reserves `bytes` on the other members, in their order.
    async fn reserve_member_space(
        &self,
        group: GroupIndex,
        bytes: u64,
        purpose: HoldPurpose,
    ) -> Result<Result<MemberReservations, Shortage>, Refusal> {
        if bytes == 0 {
            return Ok(Ok([None, None]));
        }
        let (phase, peers) = {
            let locked = self.node.groups.lock(group);
            (
                locked.get_phase(),
                locked.get_primary_configuration().and_then(|active| self.node.peers.get_other_members(active)),
            )
        };
        let peers = peers.ok_or(Refusal::Unavailable)?;
        self.node
            .groups
            .run_in_phase(group, phase, self.space.try_reserve_space(&peers, bytes, purpose))
            .await
            .ok_or(Refusal::Unavailable)
    }

    pub async fn handle_truncate(self: Arc<Self>, truncate: Truncate) -> Result<(), Refusal> {
        let result = async {
            self.node.check_group_indexes(&truncate.groups)?;
            if truncate.size >= MAX_FILE_SIZE_BYTES {
                return Err(Refusal::Invalid(format!("size {} is not below {MAX_FILE_SIZE_BYTES}", truncate.size)));
            }
            self.node.admit_request(&truncate.fence).await?;
            // Each record is replicated by its own task: an abandoned record would stall the later ones of its group.
            let tasks = truncate.groups.iter().map(|group| {
                let (writer, replication) = (self.clone(), self.order_truncate(&truncate, *group)?);
                Ok(epochfs_runtime::spawn(
                    async move { writer.replicator.finish_replication(replication, || ()).await },
                ))
            });
            // A group without space must not keep the later ones from freeing it.
            for task in tasks.collect::<Vec<Result<_, Refusal>>>().into_iter().collect::<Result<Vec<_>, _>>()? {
                task.await.map_err(|_| Refusal::Unavailable)??;
            }
            Ok(())
        };
        self.node.complete_refusal(&truncate.fence, result.await).await
    }

    fn order_truncate(&self, truncate: &Truncate, group: GroupIndex) -> Result<Replication, Refusal> {
        let mut locked = self.node.groups.lock(group);
        self.node.check_fence(&truncate.fence)?;
        let assignment = locked.assign_truncate(truncate)?;
        if matches!(assignment, Assignment::New(_))
            && !self.has_tombstone_space(&locked, truncate.data_id, truncate.size..MAX_FILE_SIZE_BYTES)
        {
            return Err(Refusal::Unavailable);
        }
        let replication =
            self.replicator.start_replication(group, &mut locked, assignment, Default::default(), [None, None]);
        replication.ok().flatten().ok_or(Refusal::Unavailable)
    }
}

/// Returns the file offsets from the first byte of a valid `write` to its last, unless it only refers to an earlier one.
fn get_written_range(write: &Write) -> Option<Range<u64>> {
    match &write.content {
        WriteContent::Data(ranges) => ranges.get_span(),
        WriteContent::Coded(descriptor) => descriptor.ranges.get_span(),
        WriteContent::Zeros { length } => Some(write.offset..write.offset + length),
        WriteContent::Acknowledged | WriteContent::Resent => None,
    }
}

/// Returns the file offsets of the data of `write`.
fn list_written_ranges(write: &Write) -> Vec<Range<u64>> {
    let ranges = match &write.content {
        WriteContent::Data(ranges) => ranges,
        WriteContent::Coded(descriptor) => &descriptor.ranges,
        WriteContent::Zeros { .. } | WriteContent::Acknowledged | WriteContent::Resent => return Vec::new(),
    };
    ranges.iter_payload_ranges().map(|(part, _)| part.range.clone()).collect()
}

fn starts_append(write: &Write) -> bool {
    write.preserved_size == Some(write.offset)
}

/// Returns the part of a conditional `write` that must not replace data, unless that is empty.
fn find_preserved_range(write: &Write, replica: &Replica) -> Option<Range<u64>> {
    let size = write.preserved_size?.max(replica.get_file_state(write.layout.data_id).shared_writes.end_offset);
    get_written_range(write).map(|range| range.start..range.end.min(size)).filter(|range| !range.is_empty())
}

/// Returns the data that a conditional `write` must not replace.
fn find_occupation(
    write: &Write,
    locked: &LockedGroup,
    pulled_phase: Option<Phase>,
) -> Result<Option<Occupation>, Refusal> {
    let data_id = write.layout.data_id;
    let shared_end_offset = locked.get_file_state(data_id).shared_writes.end_offset;
    let needs_token = starts_append(write) && is_safeguard_enabled(Safeguard::AppendToken);
    let new_token = write.append_token.filter(|_| needs_token).and_then(|token| {
        locked.lock_size_observations().check_append(locked.get_phase().epoch, (data_id, write.offset), token).err()
    });
    let range = if new_token.is_some() { get_written_range(write) } else { find_preserved_range(write, locked) };
    let Some(range) = range else { return Ok(None) };
    if starts_append(write) {
        return Ok(Some(Occupation { range, shared_end_offset, new_token }));
    }
    if !locked.get_gaps().is_empty() && pulled_phase != Some(locked.get_phase()) {
        return Err(Refusal::Unavailable);
    }
    let pieces = locked.extents.resolve_range(data_id, range);
    let first_piece = pieces.into_iter().find(|(_, stored)| stored.get_extent().kind.has_data());
    Ok(first_piece.map(|(range, _)| Occupation { range, shared_end_offset, new_token }))
}

fn validate_descriptor(descriptor: &Descriptor, write: &Write, group: GroupIndex) -> Result<(), Refusal> {
    let actual = (descriptor.group, descriptor.data_id, Some(descriptor.session_id), descriptor.request_id);
    let expected = (group, write.layout.data_id, write.fence.session_id, write.request_id);
    let text = if actual != expected {
        format!("the descriptor names {actual:?}; expected {expected:?}")
    } else if !descriptor.is_well_formed() {
        format!("a descriptor needs {MIN_WIDTH} to {MAX_WIDTH} receipts, and one checksum for each block")
    } else {
        return Ok(());
    };
    Err(Refusal::Invalid(text))
}
