//! A holder's side of coded writes: it stores fragments, issues receipts and serves reads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_map::ServerState;
use epochfs_protocol::coding::{
    AdmitFragment, CheckFragments, FragmentState, PutFragment, ReadFragment, StoreFragment,
};
use epochfs_protocol::peer::PeerRefusal;
use epochfs_protocol::storage::Refusal;
use epochfs_runtime::record_coverage;
use epochfs_store::{FragmentError, StoreError};
use epochfs_transport::{Request, Responder};
use epochfs_types::{BLOCK_SIZE_BYTES, Checksums, Epoch, FragmentKey, MAX_EXTENT_BYTES, Receipt, compute_checksums};
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout};

use crate::coded::inventory::InventorySender;
use crate::node::{HOLD_TIMEOUT, Node};
use crate::priority_gate::GateRequest;
use crate::read::budget::ReadBudget;
use crate::space::admission::Space;
use crate::write::admission::MIN_CONCURRENT_WRITES;
use crate::write::fair_queue::Origin;
use crate::write::window::Window;

/// Time for which the payloads of puts may wait in the disk's queue. Each journal write waits behind them.
const MAX_PUT_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Puts in flight for each data directory, so that none is idle between two writes.
const MIN_PUTS_PER_DIRECTORY: usize = 3;
/// Limit on the fragments of one request that are verified at the same time.
const MAX_CONCURRENT_CHECKS: usize = 8;

/// Stores and serves fragments.
pub struct Holder {
    node: Arc<Node>,
    space: Arc<Space>,
    inventories: Arc<InventorySender>,
    /// Shared with the reads of extents.
    read_budget: Arc<ReadBudget>,
    /// The fragments whose payloads are not synced yet.
    pub put_window: Window,
}

impl Holder {
    pub fn new(
        node: &Arc<Node>,
        space: &Arc<Space>,
        inventories: &Arc<InventorySender>,
        read_budget: Arc<ReadBudget>,
        sync_latency: Duration,
    ) -> Arc<Self> {
        let directory_count = node.groups.store.list_directories().len();
        Arc::new(Self {
            node: node.clone(),
            space: space.clone(),
            inventories: inventories.clone(),
            read_budget,
            put_window: Window::new(MIN_CONCURRENT_WRITES.max(MIN_PUTS_PER_DIRECTORY * directory_count), sync_latency),
        })
    }

    pub async fn handle_put_fragment(
        self: Arc<Self>,
        request: Request<PutFragment>,
        responder: Responder<PutFragment>,
    ) {
        let Request { message: put, payload, is_high_priority, .. } = request;
        let fence = put.fence;
        responder.send(
            &self
                .put_fragment(put, payload, is_high_priority)
                .await
                .map_err(|refusal| self.node.attach_delta(&fence, refusal)),
        );
    }

    async fn put_fragment(
        &self,
        PutFragment { fence, key, checksums }: PutFragment,
        payload: Bytes,
        is_high_priority: bool,
    ) -> Result<Receipt, Refusal> {
        self.node.check_group_indexes(&[key.group])?;
        if fence.session_id != Some(key.session_id) {
            return Err(Refusal::Invalid(format!("session {:?} cannot put {key:?}", fence.session_id)));
        }
        let _client_write = self.node.pacer.start_client_write(payload.len() as u64);
        if let Err(refusal) = self.node.admit_request(&fence).await {
            // Every epoch refuses all that clients have in their socket buffers. Most of it is then only renewed.
            if matches!(refusal, Refusal::StaleEpoch { .. })
                && !payload.is_empty()
                && fence.server_id == self.node.identity.server_id
                && self.is_active()
                && self.node.follower.get_view().coding.is_enabled
                && self
                    .store_fragment(key, checksums, (payload, is_high_priority), Space::has_fragment_space)
                    .await
                    .is_ok()
            {
                record_coverage("put: payload retained");
            }
            return Err(refusal);
        }
        if !payload.is_empty() {
            let start_time = Instant::now();
            self.store_fragment(key, checksums, (payload, is_high_priority), Space::has_fragment_space).await?;
            self.node.metrics.put_duration_seconds.observe(start_time.elapsed().as_secs_f64());
        } else if self.node.groups.store.renew_fragment(&key).await.map_err(convert_store_error)? {
            record_coverage("put: receipt renewed");
        } else {
            return Err(Refusal::FragmentMissing);
        }
        Ok(self.create_receipt(fence.epoch))
    }

    fn create_receipt(&self, epoch: Epoch) -> Receipt {
        Receipt { server_id: self.node.identity.server_id, incarnation: self.node.identity.incarnation, epoch }
    }

    pub async fn handle_admit_fragment(self: Arc<Self>, request: AdmitFragment) -> Result<(), PeerRefusal> {
        self.node.admit_peer_request(request.server_id, Epoch(0), []).await?;
        let bytes = request.bytes.min(MAX_EXTENT_BYTES);
        if !self.is_active() || !self.space.has_rebuild_space(bytes) {
            return Err(PeerRefusal::StoreUnavailable);
        }
        // `put_window` then bounds the disk's queue.
        let admission = timeout(HOLD_TIMEOUT, self.node.pacer.wait_for_peer_permit(bytes, request.purpose));
        admission.await.map(drop).map_err(|_| PeerRefusal::Busy)
    }

    pub async fn handle_store_fragment(
        self: Arc<Self>,
        request: Request<StoreFragment>,
        responder: Responder<StoreFragment>,
    ) {
        responder.send(&self.store_rebuilt_fragment(request.message, request.payload).await);
    }

    pub async fn store_rebuilt_fragment(
        &self,
        StoreFragment { server_id, epoch, key, checksums }: StoreFragment,
        payload: Bytes,
    ) -> Result<Receipt, PeerRefusal> {
        self.node.admit_peer_request(server_id, epoch, [key.group]).await?;
        let bytes = payload.len() as u64;
        self.store_fragment(key, checksums, (payload, false), Space::has_rebuild_space).await.map_err(|refusal| {
            match refusal {
                Refusal::ChecksumMismatch => PeerRefusal::Corrupt,
                Refusal::Invalid(_) => PeerRefusal::Invalid,
                _ => PeerRefusal::StoreUnavailable,
            }
        })?;
        self.node.metrics.backfill_moved_bytes.inc_by(bytes);
        Ok(self.create_receipt(epoch))
    }

    fn is_active(&self) -> bool {
        self.node
            .follower
            .get_view()
            .servers
            .get(&self.node.identity.server_id)
            .is_some_and(|row| row.state == ServerState::Active)
    }

    async fn store_fragment(
        &self,
        key: FragmentKey,
        checksums: Checksums,
        (payload, is_high_priority): (Bytes, bool),
        has_space: fn(&Space, u64) -> bool,
    ) -> Result<(), Refusal> {
        if compute_checksums(0, &payload) != checksums {
            return Err(Refusal::ChecksumMismatch);
        }
        let (store, bytes) = (&self.node.groups.store, payload.len() as u64);
        let get_origin = || Origin { session_id: Some(key.session_id), ..Origin::default() };
        let gate_request = GateRequest { is_high_priority, session_id: Some(key.session_id), bytes };
        let acquire_permit = || self.put_window.acquire_permit(bytes, get_origin);
        let (gate_permit, permit) = self.node.priority_gate.admit_write(gate_request, acquire_permit).await;
        if !has_space(&self.space, bytes) {
            record_coverage("put: holder full");
            return Err(Refusal::HolderFull);
        }
        let fragment = store.write_fragment(checksums, payload).await.map_err(convert_store_error)?;
        permit.finish_with_disk_time(fragment.disk_time, MAX_PUT_QUEUE_DELAY);
        gate_permit.finish();
        store.commit_fragment(key, fragment).await.map_err(convert_store_error)?;
        self.inventories.check_new_fragment(&key);
        Ok(())
    }

    pub async fn handle_read_fragment(
        self: Arc<Self>,
        request: Request<ReadFragment>,
        responder: Responder<ReadFragment>,
    ) {
        match self.read_fragment(&request.message, request.is_high_priority, &responder).await {
            Ok((checksums, data)) => responder.send_with_payload(&Ok(checksums), data.into()),
            Err(refusal) => responder.send(&Err(self.node.attach_delta(&request.message.fence, refusal))),
        }
    }

    async fn read_fragment(
        &self,
        &ReadFragment { fence, key, offset, length, accepts_unverified }: &ReadFragment,
        is_high_priority: bool,
        responder: &Responder<ReadFragment>,
    ) -> Result<(Checksums, Bytes), Refusal> {
        self.node.check_group_indexes(&[key.group])?;
        self.node.admit_request(&fence).await?;
        // The store reads whole blocks, and the reply keeps their buffer.
        let buffer_bytes = length.clamp(BLOCK_SIZE_BYTES as u32, MAX_EXTENT_BYTES as u32);
        let gate_request = GateRequest { is_high_priority, session_id: fence.session_id, bytes: buffer_bytes.into() };
        let admission = async {
            let gate_permit = self.node.priority_gate.admit_read(gate_request).await;
            (gate_permit, self.read_budget.acquire_permit(fence.session_id, buffer_bytes).await)
        };
        let (gate_permit, permit) = responder.run_until_abandoned(admission).await.ok_or(Refusal::Unavailable)?;
        self.node.pacer.record_client_read(length.into());
        let (store, range) = (&self.node.groups.store, offset.into()..u64::from(offset) + u64::from(length));
        let result = if accepts_unverified && let Some(data) = store.read_unverified_part(&key, &range).await {
            Ok((data.clone(), compute_checksums(range.start, &data)))
        } else {
            store.read_fragment(&key, range).await
        };
        let (data, checksums) = result.map_err(|error| match error {
            FragmentError::Missing => Refusal::FragmentMissing,
            FragmentError::Corrupt => Refusal::DataUnreadable,
            FragmentError::InvalidRange { .. } => Refusal::Invalid(error.to_string()),
        })?;
        gate_permit.finish();
        self.node.metrics.client_read_bytes.inc_by(data.len() as u64);
        Ok((checksums, permit.attach_data(data)))
    }

    pub async fn handle_check_fragments(
        self: Arc<Self>,
        CheckFragments { fence, keys, should_read }: CheckFragments,
    ) -> Result<Vec<FragmentState>, Refusal> {
        let max_count = CheckFragments::MAX_KEY_COUNT;
        if keys.len() > max_count {
            return Err(Refusal::Invalid(format!("the request has {} keys; the limit is {max_count}", keys.len())));
        }
        self.node.check_group_indexes(&Vec::from_iter(keys.iter().map(|key| key.group)))?;
        self.node.admit_request(&fence).await.map_err(|refusal| self.node.attach_delta(&fence, refusal))?;
        let store = &self.node.groups.store;
        let check_fragment = |key| async move {
            let has_failed = should_read && store.verify_fragment(&key).await == Err(FragmentError::Corrupt);
            match store.get_fragment(&key) {
                None => FragmentState::Missing,
                Some(fragment) if fragment.is_corrupt || has_failed => FragmentState::Corrupt,
                Some(_) => FragmentState::Valid,
            }
        };
        Ok(stream::iter(keys).map(check_fragment).buffered(MAX_CONCURRENT_CHECKS).collect().await)
    }
}

fn convert_store_error(error: StoreError) -> Refusal {
    match error {
        StoreError::Full => Refusal::HolderFull,
        StoreError::InvalidArgument(text) => Refusal::Invalid(text),
        _ => Refusal::Unavailable,
    }
}
