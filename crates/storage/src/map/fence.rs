//! The checks that precede every request, and the refusals that teach clients the new map.

use std::sync::Arc;

use epochfs_map::{Layout, Member, RoutingDelta};
use epochfs_protocol::peer::{GroupFence, PeerRefusal, Ping};
use epochfs_protocol::storage::{Fence, GetRouting, Refusal};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{
    BLOCK_SIZE_BYTES, Epoch, ExtentKind, GroupIndex, MAX_EXTENT_BYTES, MAX_FILE_SIZE_BYTES, Revision, ServerId,
};
use tokio::time::timeout;

use crate::node::{HOLD_TIMEOUT, Node};

impl Node {
    /// Catches up to the epoch of a client's request, and checks its fence.
    pub async fn admit_request(&self, fence: &Fence) -> Result<(), Refusal> {
        if !self.follower.catch_up_to_epoch(fence.epoch).await {
            return Err(Refusal::Unavailable);
        }
        self.check_fence(fence)
    }

    /// Checks a fence against the current map. To be atomic with an operation, call it under the group's lock.
    pub fn check_fence(&self, fence: &Fence) -> Result<(), Refusal> {
        let view = self.follower.get_view();
        if fence.session_id.is_some_and(|session_id| view.has_session_ended(session_id))
            && is_safeguard_enabled(Safeguard::SessionFence)
        {
            record_coverage("fence: ended session refused");
            return Err(Refusal::Evicted);
        }
        if fence.epoch < view.epoch && is_safeguard_enabled(Safeguard::EpochCheck) {
            return Err(Refusal::StaleEpoch { server_epoch: view.epoch, delta: None });
        }
        if fence.server_id == self.identity.server_id { Ok(()) } else { Err(Refusal::Unavailable) }
    }

    /// Checks again, under its group's lock, a request that was current on arrival and has waited since.
    ///
    /// Epochs that changed only other groups do not refuse it, or each of them would discard all queued payloads.
    pub fn check_admitted_fence(&self, fence: &Fence, configuration_epoch: Epoch) -> Result<(), Refusal> {
        match self.check_fence(fence) {
            Err(Refusal::StaleEpoch { .. }) if configuration_epoch <= fence.epoch => Ok(()),
            // The group has applied a map that the view does not show yet.
            Ok(()) if configuration_epoch > fence.epoch && is_safeguard_enabled(Safeguard::EpochCheck) => {
                Err(Refusal::Unavailable)
            }
            result => result,
        }
    }

    /// Holds a request whose group is sealed until the next epoch, so that the client need not poll for it.
    pub async fn wait_for_next_epoch(&self, fence: &Fence) -> Refusal {
        let _ = timeout(HOLD_TIMEOUT, self.follower.wait_for_view(|view| view.epoch > fence.epoch)).await;
        self.check_fence(fence).err().unwrap_or(Refusal::Unavailable)
    }

    /// Turns the refusal of a sealed group into one that carries the next map, if that arrives in time.
    pub async fn complete_refusal<T>(&self, fence: &Fence, result: Result<T, Refusal>) -> Result<T, Refusal> {
        match result {
            Ok(value) => Ok(value),
            Err(Refusal::Unavailable) => Err(self.attach_delta(fence, self.wait_for_next_epoch(fence).await)),
            Err(refusal) => Err(self.attach_delta(fence, refusal)),
        }
    }

    /// Adds the map delta to a refusal of an old epoch. No group may be locked.
    pub fn attach_delta(&self, fence: &Fence, refusal: Refusal) -> Refusal {
        let Refusal::StaleEpoch { server_epoch, .. } = refusal else { return refusal };
        record_coverage("fence: stale epoch refused");
        self.metrics.stale_requests.inc();
        let is_due = fence.session_id.is_none_or(|session_id| {
            self.sessions.update_session(session_id, |session| session.take_notification(server_epoch))
        });
        Refusal::StaleEpoch { server_epoch, delta: is_due.then(|| self.follower.get_routing_delta(fence.epoch)) }
    }

    pub async fn handle_get_routing(self: Arc<Self>, request: GetRouting) -> Arc<RoutingDelta> {
        let wait = request.get_max_wait();
        let _ = timeout(wait, self.follower.wait_for_view(|view| view.epoch > request.known_epoch)).await;
        self.follower.get_routing_delta(request.known_epoch)
    }

    /// Validates the byte range of a client's request, and returns the group that stores it.
    pub fn locate_range(
        &self,
        layout: &Layout,
        offset: u64,
        length: u64,
        kind: ExtentKind,
    ) -> Result<GroupIndex, Refusal> {
        let stripe_size_bytes = u64::from(layout.stripe_size_bytes);
        if stripe_size_bytes == 0 || !stripe_size_bytes.is_multiple_of(BLOCK_SIZE_BYTES) {
            let text =
                format!("stripe_size_bytes {stripe_size_bytes} is not a positive multiple of {BLOCK_SIZE_BYTES}");
            return Err(Refusal::Invalid(text));
        }
        let max_length = match kind {
            ExtentKind::Data | ExtentKind::Coded => {
                MAX_EXTENT_BYTES.min(stripe_size_bytes - offset % stripe_size_bytes)
            }
            ExtentKind::Tombstone => MAX_FILE_SIZE_BYTES,
        };
        let max_length = max_length.min(MAX_FILE_SIZE_BYTES.saturating_sub(offset));
        if !(1..=max_length).contains(&length) {
            return Err(Refusal::Invalid(format!("length {length} at offset {offset} is not in 1..={max_length}")));
        }
        Ok(layout.get_group(offset, self.groups.get_group_count()))
    }

    /// Validates the group indexes of a client's request.
    pub fn check_group_indexes(&self, groups: &[GroupIndex]) -> Result<(), Refusal> {
        let group_count = self.groups.get_group_count();
        match groups.iter().find(|group| !self.groups.contains(**group)) {
            Some(group) => Err(Refusal::Invalid(format!("group {group} is not below group_count {group_count}"))),
            None => Ok(()),
        }
    }

    /// Checks that another server's request is meant for this one, names valid `groups`, and catches up to `epoch`.
    pub async fn admit_peer_request(
        &self,
        server_id: ServerId,
        epoch: Epoch,
        groups: impl IntoIterator<Item = GroupIndex>,
    ) -> Result<(), PeerRefusal> {
        if server_id != self.identity.server_id {
            Err(PeerRefusal::WrongServer)
        } else if !groups.into_iter().all(|group| self.groups.contains(group)) {
            Err(PeerRefusal::Invalid)
        } else if self.follower.catch_up_to_epoch(epoch).await {
            Ok(())
        } else {
            Err(PeerRefusal::MapBehind)
        }
    }

    /// Like [`Node::admit_peer_request`], for a request about one group.
    pub async fn admit_group_request(&self, fence: &GroupFence) -> Result<(), PeerRefusal> {
        self.admit_peer_request(fence.server_id, fence.epoch, [fence.group]).await
    }

    /// Checks that this process is `member`, and catches up to `proposals`.
    pub async fn admit_proposals(
        &self,
        member: Member,
        proposals: &[(GroupIndex, Revision)],
    ) -> Result<(), PeerRefusal> {
        let (groups, revisions): (Vec<_>, Vec<_>) = proposals.iter().copied().unzip();
        self.admit_peer_request(member.server_id, Epoch(0), groups).await?;
        if member != self.identity {
            return Err(PeerRefusal::WrongServer);
        }
        let revision = revisions.into_iter().max().unwrap_or_default();
        self.follower.catch_up_to_revision(revision).await.then_some(()).ok_or(PeerRefusal::MapBehind)
    }

    pub async fn handle_ping(self: Arc<Self>, request: Ping) -> Result<(), PeerRefusal> {
        self.admit_peer_request(request.server_id, Epoch(0), []).await
    }
}
