//! The primary's side of the requests that change a file.

use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::storage::{Fence, Refusal, Truncate, Write, WriteContent, WriteStage};
use epochfs_protocol::{Fragments, MAX_FRAGMENT_COUNT};
use epochfs_replication::Replica;
use epochfs_store::StoreError;
use epochfs_transport::{Request, Responder};
use epochfs_types::{ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES};

use crate::admission::MAX_QUEUE_DELAY;
use crate::append::Replication;
use crate::server::Server;
use crate::space::Reservation;
use crate::window::WindowPermit;

impl Server {
    pub async fn handle_write(self: Arc<Self>, request: Request<Write>, responder: Responder<Write>) {
        let Request { message: mut write, payload, .. } = request;
        let payload = self.retained_payloads.restore_write(&mut write).unwrap_or(payload);
        let result = async {
            let (group, fragments) = self.validate_write(&write, &payload)?;
            let _client_write = self.pacer.start_client_write(payload.len() as u64);
            let result = self.admit_write(&write, group, (fragments, payload.clone())).await;
            if matches!(result, Err(Refusal::StaleEpoch { .. } | Refusal::Unavailable)) {
                self.retain_payload(group, &write, &payload);
            }
            drop(payload);
            let (replication, permit) = result?;
            self.finish_replication(replication, || responder.send_progress(&Ok(WriteStage::Acknowledged))).await?;
            permit.into_iter().for_each(|permit| permit.finish(MAX_QUEUE_DELAY));
            Ok(())
        };
        let result = result.await;
        responder.send(&self.complete_refusal(&write.fence, result).await.map(|()| WriteStage::Saved));
    }

    /// Turns the refusal of a sealed group into one that carries the next map, if that arrives in time.
    pub async fn complete_refusal<T>(&self, fence: &Fence, result: Result<T, Refusal>) -> Result<T, Refusal> {
        match result {
            Ok(value) => Ok(value),
            Err(Refusal::Unavailable) => Err(self.attach_delta(fence, self.wait_for_next_epoch(fence).await)),
            Err(refusal) => Err(self.attach_delta(fence, refusal)),
        }
    }

    /// Checks a write on its arrival, and orders it when the window has room for it.
    async fn admit_write(
        &self,
        write: &Write,
        group: GroupIndex,
        (fragments, payload): (Fragments, Bytes),
    ) -> Result<(Replication, Option<WindowPermit>), Refusal> {
        self.admit_request(&write.fence).await?;
        if !fragments.verify_payload(&payload) {
            return Err(Refusal::ChecksumMismatch);
        }
        let permit = self.acquire_write_permit(group, payload.len() as u64, write.fence.epoch).await;
        Ok((self.order_write(write, group, (fragments, payload)).await?, permit))
    }

    /// Gives `write` its version, stores it, and starts sending it to the other members.
    async fn order_write(
        &self,
        write: &Write,
        group: GroupIndex,
        (fragments, payload): (Fragments, Bytes),
    ) -> Result<Replication, Refusal> {
        let session_id = write.fence.session_id.ok_or_else(|| Refusal::Invalid("a write needs a session".into()))?;
        let payload_bytes = payload.len() as u64;
        let reservations = self.reserve_member_space(group, payload_bytes).await?;

        let mut locked = self.groups.lock(group);
        self.check_admitted_fence(&write.fence, locked.get_phase().epoch)?;
        let assign_write = |replica: &Replica, has_space| {
            let assign = |session: &mut _| replica.assign_write(write, (session_id, session), has_space);
            self.sessions.update_session(session_id, assign)
        };
        let assignment = assign_write(&locked, reservations.is_some())?;
        if write.shared_write_time.is_some()
            && locked.get_file_state(write.layout.data_id).shared_writes.end_offset == 0
        {
            self.shared_files.add_group([write.layout.data_id], group);
        }
        let reservations = reservations.unwrap_or_default();
        match self.start_replication(group, &mut locked, assignment, (fragments, payload), reservations) {
            Ok(Some(replication)) => Ok(replication),
            Err(StoreError::Full) => Err(assign_write(&locked, false).err().unwrap_or(Refusal::NoSpace)),
            Ok(None) | Err(_) => Err(Refusal::Unavailable),
        }
    }

    /// Returns the group of `write`, and the fragments of its payload.
    fn validate_write(&self, write: &Write, payload: &Bytes) -> Result<(GroupIndex, Fragments), Refusal> {
        let (length, kind, fragments) = match &write.content {
            WriteContent::Data(fragments) => {
                let span = fragments.get_span().filter(|span| span.start == write.offset).ok_or_else(|| {
                    Refusal::Invalid(format!(
                        "expected 1 to {MAX_FRAGMENT_COUNT} ascending fragments from offset {}",
                        write.offset
                    ))
                })?;
                (span.end - span.start, ExtentKind::Data, fragments.clone())
            }
            WriteContent::Zeros { length } => (*length, ExtentKind::Tombstone, Fragments::default()),
            WriteContent::Acknowledged | WriteContent::Resent => (1, ExtentKind::Tombstone, Fragments::default()),
        };
        let group = self.locate_range(&write.layout, write.offset, length, kind)?;
        let (expected_bytes, actual_bytes) = (fragments.get_payload_bytes(), payload.len());
        if expected_bytes != actual_bytes {
            return Err(Refusal::Invalid(format!("the payload has {actual_bytes} bytes; expected {expected_bytes}")));
        }
        Ok((group, fragments))
    }

    /// Reserves `bytes` on the other members, in their order. Returns `None` if any member is full.
    async fn reserve_member_space(
        &self,
        group: GroupIndex,
        bytes: u64,
    ) -> Result<Option<[Option<Reservation>; 2]>, Refusal> {
        if bytes == 0 {
            return Ok(Some([None, None]));
        }
        let (phase, peers) = {
            let locked = self.groups.lock(group);
            (locked.get_phase(), locked.get_primary_configuration().and_then(|active| self.get_other_members(active)))
        };
        let peers = peers.ok_or(Refusal::Unavailable)?;
        self.groups.run_in_phase(group, phase, self.reserve_space(&peers, bytes)).await.ok_or(Refusal::Unavailable)
    }

    pub async fn handle_truncate(self: Arc<Self>, truncate: Truncate) -> Result<(), Refusal> {
        let result = async {
            self.check_group_indexes(&truncate.groups)?;
            if truncate.size >= MAX_FILE_SIZE_BYTES {
                return Err(Refusal::Invalid(format!("size {} is not below {MAX_FILE_SIZE_BYTES}", truncate.size)));
            }
            self.admit_request(&truncate.fence).await?;
            // Each record is replicated by its own task: an abandoned record would stall the later ones of its group.
            let tasks = truncate.groups.iter().map(|group| {
                let (server, replication) = (self.clone(), self.order_truncate(&truncate, *group)?);
                Ok(epochfs_runtime::spawn(async move { server.finish_replication(replication, || ()).await }))
            });
            for task in tasks.collect::<Result<Vec<_>, Refusal>>()? {
                task.await.map_err(|_| Refusal::Unavailable)??;
            }
            Ok(())
        };
        self.complete_refusal(&truncate.fence, result.await).await
    }

    fn order_truncate(&self, truncate: &Truncate, group: GroupIndex) -> Result<Replication, Refusal> {
        let mut locked = self.groups.lock(group);
        self.check_fence(&truncate.fence)?;
        let assignment = locked.assign_truncate(truncate)?;
        let replication = self.start_replication(group, &mut locked, assignment, Default::default(), [None, None]);
        replication.ok().flatten().ok_or(Refusal::Unavailable)
    }
}
