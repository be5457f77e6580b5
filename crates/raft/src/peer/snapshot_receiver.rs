//! Receives the chunks of a snapshot, and installs it.

use std::sync::Arc;

use openraft::raft::SnapshotResponse;
use tokio::sync::Mutex;

use crate::member::Member;
use crate::peer::messages::{Addressed, InstallSnapshot, PeerError, PeerResult, SendChunk};
use crate::state::snapshot::{IncomingSnapshot, Snapshot};
use crate::storage::database::run_storage_operation;
use crate::types::TypeConfig;

pub(crate) struct SnapshotReceiver {
    member: Arc<Member>,
    incoming_snapshot: Mutex<Option<IncomingSnapshot>>,
}

impl SnapshotReceiver {
    pub fn new(member: Arc<Member>) -> Self {
        Self { member, incoming_snapshot: Mutex::new(None) }
    }

    /// Discards a transfer between two chunks. One that its sender has given up keeps the state from reusing pages.
    pub fn discard_idle_transfer(&self) {
        drop(self.incoming_snapshot.try_lock().map(|mut snapshot| snapshot.take()));
    }

    pub async fn handle_chunk(&self, Addressed { request: message, .. }: Addressed<SendChunk>) -> PeerResult<()> {
        let mut incoming_snapshot = self.incoming_snapshot.lock().await;
        let snapshot = match message.chunk_index {
            0 => None,
            _ => Some(take_transfer(&mut incoming_snapshot, message.transfer_id, message.chunk_index)?),
        };
        // An earlier transfer must free its space first.
        *incoming_snapshot = None;
        let (disk, store) = (self.member.disk.clone(), self.member.store.clone());
        let result = run_storage_operation(move || {
            let create_snapshot =
                || store.open_view().map(|base| IncomingSnapshot::create(disk, message.transfer_id, base));
            let mut snapshot = snapshot.map_or_else(create_snapshot, Ok)?;
            snapshot.add_chunk(&message.chunk)?;
            Ok(snapshot)
        });
        *incoming_snapshot = Some(result.await.map_err(PeerError::from_failure)?);
        Ok(())
    }

    pub async fn handle_installation(
        &self,
        Addressed { request: message, .. }: Addressed<InstallSnapshot>,
    ) -> PeerResult<SnapshotResponse<TypeConfig>> {
        let incoming_snapshot =
            take_transfer(&mut *self.incoming_snapshot.lock().await, message.transfer_id, message.chunk_count)?;
        let result = run_storage_operation(move || {
            let view = incoming_snapshot.into_view()?;
            Ok(Snapshot { meta: view.read_meta()?, snapshot: view })
        });
        let snapshot = result.await.map_err(PeerError::from_failure)?;
        self.member.check_leader_log(message.vote, snapshot.meta.last_log_id.into_iter())?;
        self.member.raft.install_full_snapshot(message.vote, snapshot).await.map_err(PeerError::from_failure)
    }
}

/// Takes `snapshot` if it is the transfer `transfer_id` and has exactly `chunk_count` chunks.
fn take_transfer(
    snapshot: &mut Option<IncomingSnapshot>,
    transfer_id: u64,
    chunk_count: u64,
) -> PeerResult<IncomingSnapshot> {
    let snapshot =
        snapshot.take_if(|snapshot| (snapshot.transfer_id, snapshot.chunk_count) == (transfer_id, chunk_count));
    snapshot.ok_or_else(|| PeerError::Failed(format!("no transfer {transfer_id} with chunk_count {chunk_count}")))
}
