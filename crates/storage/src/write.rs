//! The primary's side of the requests that change a file.

use std::sync::Arc;

use bytes::Bytes;
use epochfs_protocol::storage::{Fence, Refusal, Truncate, Write, WriteContent, WriteStage};
use epochfs_replication::Replica;
use epochfs_runtime::get_wall_time;
use epochfs_store::StoreError;
use epochfs_transport::{Request, Responder};
use epochfs_types::{
    Descriptor, ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES, MAX_RANGE_COUNT, MAX_WIDTH, MIN_WIDTH, PayloadRanges,
};

use crate::admission::MAX_QUEUE_DELAY;
use crate::append::Replication;
use crate::record_content::RecordContent;
use crate::server::Server;
use crate::space::Reservation;
use crate::window::WindowPermit;

impl Server {
    pub async fn handle_write(self: Arc<Self>, request: Request<Write>, responder: Responder<Write>) {
        let Request { message: mut write, payload, .. } = request;
        let payload = self.retained_payloads.restore_write(&mut write).unwrap_or(payload);
        let result = async {
            let (group, content) = self.validate_write(&write, &payload)?;
            let _client_write = self.pacer.start_client_write(payload.len() as u64);
            let result = self.admit_write(&write, group, content).await;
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
        content: RecordContent,
    ) -> Result<(Replication, Option<WindowPermit>), Refusal> {
        self.admit_request(&write.fence).await?;
        if !content.verify_payload() {
            return Err(Refusal::ChecksumMismatch);
        }
        let permit = self.acquire_write_permit(group, content.get_payload().len() as u64, write.fence.epoch).await;
        Ok((self.order_write(write, group, content).await?, permit))
    }

    /// Gives `write` its version, stores it, and starts sending it to the other members.
    async fn order_write(
        &self,
        write: &Write,
        group: GroupIndex,
        content: RecordContent,
    ) -> Result<Replication, Refusal> {
        let session_id = write.fence.session_id.ok_or_else(|| Refusal::Invalid("a write needs a session".into()))?;
        let reservations = self.reserve_member_space(group, content.get_data_bytes()).await?;

        let mut locked = self.groups.lock(group);
        self.check_admitted_fence(&write.fence, locked.get_phase().epoch)?;
        let servers = self.follower.get_view().servers.clone();
        let assign_write = |replica: &Replica, has_space| {
            let assign = |session: &mut _| replica.assign_write(write, (session_id, session), &servers, has_space);
            self.sessions.update_session(session_id, assign)
        };
        let assignment = assign_write(&locked, reservations.is_some())?;
        if write.shared_write_time.is_some()
            && locked.get_file_state(write.layout.data_id).shared_writes.end_offset == 0
        {
            self.shared_files.add_group([write.layout.data_id], group);
        }
        let reservations = reservations.unwrap_or_default();
        match self.start_replication(group, &mut locked, assignment, content, reservations) {
            Ok(Some(replication)) => Ok(replication),
            Err(StoreError::Full) => Err(assign_write(&locked, false).err().unwrap_or(Refusal::NoSpace)),
            Ok(None) | Err(_) => Err(Refusal::Unavailable),
        }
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
        let (group, actual_bytes) = (self.locate_range(&write.layout, write.offset, length, kind)?, payload.len());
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

fn validate_descriptor(descriptor: &Descriptor, write: &Write, group: GroupIndex) -> Result<(), Refusal> {
    let actual = (descriptor.group, descriptor.data_id, Some(descriptor.session_id), descriptor.request_id);
    let expected = (group, write.layout.data_id, write.fence.session_id, write.request_id);
    let text = if actual != expected {
        format!("the descriptor names {actual:?}; expected {expected:?}")
    } else if !descriptor.is_well_formed() {
        format!("a descriptor needs {MIN_WIDTH} to {MAX_WIDTH} receipts, and one checksum for each block")
    } else if write.shared_write_time.is_some() {
        "a write with a shared_write_time cannot be coded".to_owned()
    } else {
        return Ok(());
    };
    Err(Refusal::Invalid(text))
}
