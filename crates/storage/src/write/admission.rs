//! Decides when a primary orders a client's write. The rest wait unordered, in the receive buffers.
//!
//! All writes share one window, which follows the speed of the pool. A member that is much slower than the others, or
//! frozen, would fill it with its own writes and stop all the rest. Such a member is *lagging*: its writes leave the
//! shared window, and wait in one of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_protocol::storage::Fence;
use epochfs_runtime::record_coverage;
use epochfs_types::{GroupIndex, REPLICA_COUNT};
use tokio::time::Instant;

use crate::node::Node;
use crate::peer::Peer;
use crate::priority_gate::{GatePermit, GateRequest};
use crate::write::fair_queue::Origin;
use crate::write::replicated_share::ReplicatedShare;
use crate::write::window::{Window, WindowPermit};

/// Time for which ordered writes may wait for the members' disks.
///
/// A configuration change must transfer and sync what is ordered, so this bounds the time for which it stalls writes.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// Writes in flight that a slow disk still gets.
pub const MIN_CONCURRENT_WRITES: usize = 4;
/// Writes up to this size do not wait behind a checkpoint's.
const MAX_UNQUEUED_BYTES: u64 = 16 * 1024;

/// Whether a peer is lagging, and the writes to it that were diverted for that reason.
pub struct PeerLag {
    is_lagging: AtomicBool,
    window: Window,
}

impl PeerLag {
    /// The peer's window takes the shared one's base latency, because its own writes all start behind a long queue.
    pub fn new(shared_window: &Window) -> Self {
        Self { is_lagging: AtomicBool::new(false), window: Window::new(1, shared_window.get_min_latency()) }
    }

    /// Ends the lag, after the peer has synced a record in time.
    pub fn clear(&self) {
        if self.is_lagging.load(Ordering::Relaxed) {
            self.is_lagging.store(false, Ordering::Relaxed);
        }
    }

    /// Starts the lag, after the peer has not synced a record of `start_time` in time.
    pub fn start(&self, shared_window: &Window, start_time: Instant) {
        self.is_lagging.store(true, Ordering::Relaxed);
        shared_window.finish_older_operations(start_time, MAX_QUEUE_DELAY);
    }
}

/// A write in flight.
pub struct WritePermit<'a>(GatePermit<'a>, WindowPermit);

impl WritePermit<'_> {
    /// Releases the permit after the write is saved.
    pub fn finish(self) {
        self.0.finish();
        self.1.finish(MAX_QUEUE_DELAY);
    }
}

/// Limits the writes that a primary has in flight.
pub struct WriteAdmission {
    node: Arc<Node>,
    /// The client writes that this server has ordered as a primary, and that are not saved yet.
    pub write_window: Window,
}

impl WriteAdmission {
    pub fn new(node: &Arc<Node>, sync_latency: Duration) -> Self {
        let min_write_count = MIN_CONCURRENT_WRITES.max(node.groups.store.list_directories().len());
        Self { node: node.clone(), write_window: Window::new(min_write_count, sync_latency) }
    }

    /// Waits until a write of `bytes`, which a client sent with `fence`, may be ordered.
    pub async fn acquire_write_permit(
        &self,
        group: GroupIndex,
        (bytes, is_high_priority): (u64, bool),
        fence: &Fence,
        share: &ReplicatedShare,
    ) -> Option<WritePermit<'_>> {
        if bytes <= MAX_UNQUEUED_BYTES {
            return None;
        }
        let get_origin = || Origin {
            session_id: fence.session_id,
            request_epoch: fence.epoch,
            configuration_epoch: self.node.groups.lock(group).get_phase().epoch,
        };
        let gate_request =
            GateRequest { is_high_priority, session_id: fence.session_id, bytes: REPLICA_COUNT as u64 * bytes };
        let acquire_permit = || self.write_window.acquire_permit(bytes, get_origin);
        let (gate_permit, permit) = self.node.priority_gate.admit_write(gate_request, acquire_permit).await;
        share.wait_for_turn(bytes, self.write_window.count_waiting_sessions()).await;
        let Some(peer) = self.find_lagging_member(group) else { return Some(WritePermit(gate_permit, permit)) };
        record_coverage("write: waited for a lagging member");
        drop(permit);
        let get_origin = || Origin { session_id: fence.session_id, ..Origin::default() };
        Some(WritePermit(gate_permit, peer.lag.window.acquire_permit(bytes, get_origin).await))
    }

    fn find_lagging_member(&self, group: GroupIndex) -> Option<Arc<Peer>> {
        let peers = self.node.peers.get_other_members(self.node.groups.lock(group).get_primary_configuration()?)?;
        peers.into_iter().find(|peer| peer.lag.is_lagging.load(Ordering::Relaxed))
    }
}
