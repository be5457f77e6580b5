//! The replication of records from the primary to the other members, and the spread of the durable version.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::peer::{AdvanceDurable, Append, AppendResponse, GroupFence, PeerRefusal, Record, RecordOrigin};
use epochfs_protocol::storage::Refusal;
use epochfs_replication::{Acceptance, Assignment, Commit, CommitStep, MemberProgress, Phase, Update};
use epochfs_runtime::record_coverage;
use epochfs_store::{LogPosition, StoreError};
use epochfs_transport::{Call, Request, Responder};
use epochfs_types::{GroupIndex, Version};
use futures::future::join3;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::group::LockedGroup;
use crate::migration::pacer::DiskPermit;
use crate::node::{CALL_TIMEOUT, HOLD_TIMEOUT, Node, create_backoff};
use crate::peer::{MAX_FAILED_TRANSFER_COUNT, OVERDUE_INTERVAL, Peer};
use crate::space::admission::{Reservation, Space};
use crate::write::admission::{MAX_QUEUE_DELAY, WriteAdmission};
use crate::write::record_content::RecordContent;
use crate::write::window::Window;

/// Time for which durable versions are collected for one message to a member.
const DURABLE_NOTICE_DELAY: Duration = Duration::from_millis(20);

/// A version on its way to the other members. It must be passed to [`Replicator::finish_replication`].
#[must_use]
pub struct Replication {
    group: GroupIndex,
    phase: Phase,
    version: Version,
    local_position: LogPosition,
    deliveries: [Delivery; 2],
}

/// A version on its way to one member.
struct Delivery {
    peer: Arc<Peer>,
    request: Append,
    payload: Bytes,
    reservation: Option<Reservation>,
    call: Call<Append>,
    start_time: Instant,
    /// The time after which the member is lagging.
    lag_time: Instant,
    progress: MemberProgress,
}

impl Delivery {
    /// Waits for the member's next reply, and sends the request again after each failure.
    ///
    /// The caller abandons this when the configuration is sealed, which is how a failed member ends it.
    async fn receive_reply(&mut self, write_window: &Window) {
        let (mut backoff, mut rejection_count, mut failure_report) = (create_backoff(), 0, None);
        loop {
            let now = Instant::now();
            let check_time = Some(self.lag_time).filter(|time| *time > now).unwrap_or(now + OVERDUE_INTERVAL);
            let reply = timeout_at(check_time.min(now + OVERDUE_INTERVAL), self.call.receive_reply()).await;
            match reply.map(|reply| reply.map(|reply| reply.response)) {
                Ok(Ok(Ok(response))) => {
                    self.peer.space.set_credit_bytes(response.credit_bytes);
                    (self.request.record, self.payload, self.reservation) = (None, Bytes::new(), None);
                    self.progress = if response.is_synced { MemberProgress::Synced } else { MemberProgress::Received };
                    return;
                }
                Ok(failure) => {
                    record_coverage("append: sent again");
                    let refusal = failure.ok().and_then(Result::err);
                    self.peer.log_refusal("replicate a record", self.request.fence.group, refusal);
                    if matches!(refusal, None | Some(PeerRefusal::WrongServer)) {
                        self.peer.suspect_failure();
                    }
                    // A damaged payload that is encrypted ends the connection, and gets no refusal.
                    rejection_count +=
                        u32::from(matches!(refusal, None | Some(PeerRefusal::Corrupt | PeerRefusal::Invalid)));
                    if rejection_count >= MAX_FAILED_TRANSFER_COUNT {
                        failure_report.get_or_insert_with(|| self.peer.start_failure_report());
                    }
                    backoff.wait_for_retry().await;
                    let channel = self.peer.get_replication_channel(self.request.fence.group);
                    self.call = channel.start_call(&self.request, self.payload.clone().into());
                }
                Err(_) => {
                    if Instant::now() >= self.lag_time {
                        self.peer.lag.start(write_window, self.start_time);
                    }
                    self.peer.record_overdue_record(self.start_time.elapsed());
                }
            }
        }
    }

    /// Returns the member's progress, once it is at least `required`.
    async fn wait_for_progress(&mut self, required: MemberProgress, write_window: &Window) -> MemberProgress {
        while self.progress < required {
            self.receive_reply(write_window).await;
        }
        if required == MemberProgress::Synced {
            if Instant::now() < self.lag_time {
                self.peer.lag.clear();
            }
            self.peer.record_sync_latency(self.start_time.elapsed());
        }
        self.progress
    }
}

/// Sends records as a primary, and accepts them as another member.
pub struct Replicator {
    node: Arc<Node>,
    space: Arc<Space>,
    pub admission: WriteAdmission,
}

impl Replicator {
    pub fn new(node: &Arc<Node>, space: &Arc<Space>, sync_latency: Duration) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), space: space.clone(), admission: WriteAdmission::new(node, sync_latency) })
    }

    /// Stores a new record, and queues it for the other members while the group is locked, so in sequence.
    ///
    /// Returns `None` if this server is not the group's primary.
    pub fn start_replication(
        &self,
        group: GroupIndex,
        locked: &mut LockedGroup,
        assignment: Assignment,
        content: RecordContent,
        mut reservations: [Option<Reservation>; 2],
    ) -> Result<Option<Replication>, StoreError> {
        let Some(peers) =
            locked.get_primary_configuration().and_then(|active| self.node.peers.get_other_members(active))
        else {
            return Ok(None);
        };
        let (version, record, payload) = match assignment {
            Assignment::New(record) => {
                commit_record(locked, record.clone(), &content)?;
                if record.origin != RecordOrigin::Conversion {
                    self.node.metrics.client_written_bytes.inc_by(content.get_data_bytes());
                } else {
                    self.node.metrics.conversion_stored_bytes.inc_by(content.get_payload().len() as u64);
                }
                (record.extent.version, Some(record), content.get_payload())
            }
            Assignment::Existing(version) => (version, None, Bytes::new()),
        };
        let start_time = Instant::now();
        let lag_time = start_time + self.admission.write_window.get_overdue_time(MAX_QUEUE_DELAY);
        let deliveries = std::array::from_fn(|index| {
            let (peer, reservation) = (peers[index].clone(), reservations[index].take());
            let fence = GroupFence { server_id: peer.server_id, group, epoch: version.epoch };
            let request = match &record {
                Some(record) => content.create_append(fence, record.clone()),
                None => Append { fence, sequence: version.sequence, record: None, descriptor: None },
            };
            let call = peer.get_replication_channel(group).start_call(&request, payload.clone().into());
            Delivery {
                peer,
                request,
                payload: payload.clone(),
                reservation,
                call,
                start_time,
                lag_time,
                progress: MemberProgress::Sent,
            }
        });
        let (phase, local_position) = (locked.get_phase(), locked.extents.get_last_position());
        Ok(Some(Replication { group, phase, version, local_position, deliveries }))
    }

    /// Calls `on_replicated` when all members have received the version, and returns when all have synced it.
    pub async fn finish_replication(
        &self,
        replication: Replication,
        on_replicated: impl FnOnce(),
    ) -> Result<(), Refusal> {
        let Replication { group, phase, version, local_position, deliveries: [mut first, mut second] } = replication;
        let (window, mut commit, mut on_replicated) =
            (&self.admission.write_window, Commit::default(), Some(on_replicated));
        let wait_for_local_progress = async |required| match required {
            MemberProgress::Synced => self.node.groups.store.wait_synced(local_position).await.map(|()| required),
            MemberProgress::Sent | MemberProgress::Received => Ok(MemberProgress::Received),
        };
        let replicate = async {
            loop {
                match commit.take_step() {
                    CommitStep::Await(required) => {
                        let local = wait_for_local_progress(required[0]);
                        let first = first.wait_for_progress(required[1], window);
                        let second = second.wait_for_progress(required[2], window);
                        let (local, first, second) = join3(local, first, second).await;
                        commit.record_progress([local?, first, second]);
                    }
                    CommitStep::Acknowledge => {
                        self.advance_replicated(group, version);
                        on_replicated.take().expect("a commit is acknowledged once")();
                    }
                    CommitStep::Save => return Ok::<_, StoreError>(()),
                }
            }
        };
        let result = self.node.groups.run_in_phase(group, phase, replicate).await;
        result.and_then(Result::ok).ok_or(Refusal::Unavailable)?;
        if self.advance_durable(group, version) {
            for peer in [first.peer, second.peer] {
                let receiver = peer.clone();
                peer.durable_notices
                    .submit((group, version), move |versions| send_durable_notices(receiver.clone(), versions));
            }
        }
        Ok(())
    }

    /// Lets the durable version pass the tail that a new configuration started with.
    pub async fn save_installed_tail(self: Arc<Self>, group: GroupIndex) {
        let replication = {
            let mut locked = self.node.groups.lock(group);
            let assignment = Assignment::Existing(locked.get_log_end());
            self.start_replication(group, &mut locked, assignment, Default::default(), [None, None])
        };
        if let Ok(Some(replication)) = replication {
            // After a refusal, the next configuration saves the tail.
            let _ = self.finish_replication(replication, || ()).await;
        }
    }

    fn advance_replicated(&self, group: GroupIndex, version: Version) {
        let mut locked = self.node.groups.lock(group);
        locked.advance_replicated(version);
        locked.signal_progress();
    }

    /// Returns whether the durable version has advanced.
    fn advance_durable(&self, group: GroupIndex, version: Version) -> bool {
        let mut locked = self.node.groups.lock(group);
        locked.advance_durable(version).is_some_and(|update| locked.commit_update(update, Vec::new()).is_ok())
    }

    pub async fn handle_advance_durable(self: Arc<Self>, request: AdvanceDurable) {
        // The highest version of each group comes first, which makes the others free.
        for (group, version) in
            request.versions.into_iter().rev().filter(|(group, _)| self.node.groups.contains(*group))
        {
            self.advance_durable(group, version);
        }
    }

    pub async fn handle_append(self: Arc<Self>, request: Request<Append>, responder: Responder<Append>) {
        let create_response = |is_synced| AppendResponse { is_synced, credit_bytes: self.space.get_credit_bytes() };
        let is_conversion =
            matches!(request.message.record, Some((Record { origin: RecordOrigin::Conversion, .. }, _)));
        let (pacer, bytes) = (&self.node.pacer, request.payload.len() as u64);
        let _client_write = (!is_conversion).then(|| pacer.start_client_write(bytes));
        let disk_permit = (is_conversion && bytes > 0).then(|| pacer.start_conversion_record(bytes));
        self.node.metrics.conversion_stored_bytes.inc_by(bytes * u64::from(is_conversion));
        let result = async {
            let position = self.accept_record(request.message, request.payload).await?;
            responder.send_progress(&Ok(create_response(false)));
            self.node.groups.store.wait_synced(position).await.map_err(|_| PeerRefusal::StoreUnavailable)
        };
        let result = result.await;
        disk_permit.filter(|_| result.is_ok()).into_iter().for_each(DiskPermit::finish);
        responder.send(&result.map(|()| create_response(true)));
    }

    /// Stores the record once its predecessor is stored, and returns the log position that makes it durable.
    async fn accept_record(&self, append: Append, payload: Bytes) -> Result<LogPosition, PeerRefusal> {
        let Append { fence, sequence, record, descriptor } = append;
        let version = Version { epoch: fence.epoch, sequence };
        self.node.admit_group_request(&fence).await?;
        let validate_record = |(record, ranges): (Record, _)| {
            if record.extent.version != version {
                return Err(PeerRefusal::Invalid);
            }
            let content = RecordContent::from_append(&record.extent, ranges, descriptor, payload)?;
            if let RecordOrigin::Write { session_id, lowest_unsaved_request_id, .. } = record.origin {
                self.node.sessions.update_session(session_id, |session| session.raise_bound(lowest_unsaved_request_id));
            }
            Ok((record, content))
        };
        let mut record = record.map(validate_record).transpose()?;
        // A request without a record waits for the record itself, which is the predecessor of the next one.
        let awaited_sequence = sequence.saturating_add(u64::from(record.is_none()));
        let accept = pin!(self.node.groups.wait_for_predecessor(fence.group, awaited_sequence, |mut locked| {
            match locked.check_append(version) {
                Ok(Acceptance::Present) => Some(Ok(locked.extents.get_last_position())),
                Ok(Acceptance::Next) => record.take().map(|(record, content)| {
                    commit_record(&mut locked, record, &content).map_err(|_| PeerRefusal::StoreUnavailable)
                }),
                Err(PeerRefusal::OutOfSequence) => None,
                Err(refusal) => Some(Err(refusal)),
            }
        }));
        timeout(HOLD_TIMEOUT, accept).await.unwrap_or(Err(PeerRefusal::OutOfSequence))
    }
}

fn commit_record(locked: &mut LockedGroup, record: Record, content: &RecordContent) -> Result<LogPosition, StoreError> {
    // A complete member lacks the extent that a conversion replaces only if it has deleted the file before the primary.
    let is_deleted = record.origin == RecordOrigin::Conversion
        && locked.get_gaps().is_empty()
        && locked.extents.find_files(&[record.extent.data_id]).is_empty();
    let operations = if is_deleted { Vec::new() } else { content.list_operations(record.extent) };
    locked.commit_update(Update::Append(record), operations)
}

/// A lost notice only makes the member's next tail longer, and delays its reclamation until the group's next write.
async fn send_durable_notices(peer: Arc<Peer>, versions: Vec<(GroupIndex, Version)>) -> Vec<()> {
    let request = AdvanceDurable { versions };
    if peer.control.call(&request, CALL_TIMEOUT).await.is_err() {
        let _ = peer.control.call(&request, CALL_TIMEOUT).await;
    }
    sleep(DURABLE_NOTICE_DELAY).await;
    Vec::new()
}
