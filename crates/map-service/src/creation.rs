//! Keeps an empty service from acting before the authority has created a cluster, or an operator has restored one.
//!
//! An empty service knows no revocation, and cannot tell a new cluster from one whose map is lost.

use std::sync::Arc;

use epochfs_protocol::admin::{AdminRefusal, CreateCluster, GetStatus, RestoreMap};
use epochfs_protocol::map::{Heartbeat, RegisterServer};
use epochfs_protocol::map_offer::OfferMap;
use epochfs_protocol::raft::{ChangeMembers, ListMembers};
use epochfs_protocol::storage::GetRouting;
use epochfs_protocol::{LeaderResponse, Method};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_transport::{Router, TransportError};

use crate::backup::LOST_STATE_REFUSAL;
use crate::service::Service;
use crate::state::Operation;

/// Returns whether an empty service handles the method. None of these changes or reveals a map.
fn is_served_while_empty(method_id: u16) -> bool {
    // A storage server learns from its registration or its heartbeat that it must offer its map.
    let offer_ids = [RegisterServer::ID, Heartbeat::ID, OfferMap::ID];
    let operator_ids = [CreateCluster::ID, RestoreMap::ID, GetStatus::ID, ListMembers::ID];
    let is_for_raft = (ChangeMembers::ID + 1..800).contains(&method_id);
    // A client takes the empty routing table as a reason to wait.
    offer_ids.contains(&method_id) || operator_ids.contains(&method_id) || is_for_raft || method_id == GetRouting::ID
}

impl Service {
    /// Adds the handler that commits `format`, and refuses most other methods until the service has a map.
    pub fn add_creation_handlers(self: &Arc<Self>, router: &mut Router, format: Operation) {
        let service = self.clone();
        router.add_method(move |CreateCluster| service.clone().create_cluster(format.clone()));
        let service = self.clone();
        router.set_method_filter(move |method_id| {
            let is_checked = !is_served_while_empty(method_id) && is_safeguard_enabled(Safeguard::EmptyMapFilter);
            if is_checked { service.check_created() } else { Ok(()) }
        });
    }

    pub fn is_created(&self) -> bool {
        !self.get_view().state.map.groups.is_empty()
    }

    pub fn check_created(&self) -> Result<(), TransportError> {
        // Only a leader has applied its log. Before that, a member of any service can look empty.
        let is_leader = self.node.watch_leadership().borrow().is_some();
        match self.is_created() {
            true => Ok(()),
            false if is_leader => Err(TransportError::NotCreated),
            false => Err(TransportError::Unreachable("the member has no map yet".to_owned())),
        }
    }

    pub async fn wait_for_creation(&self) {
        if !self.is_created() {
            tracing::warn!("{}", TransportError::NotCreated);
            let mut views = self.node.get_state().view.subscribe();
            drop(views.wait_for(|view| !view.state.map.groups.is_empty()).await);
        }
    }

    async fn create_cluster(self: Arc<Self>, format: Operation) -> LeaderResponse<Result<bool, AdminRefusal>> {
        self.node.confirm_leadership().await?;
        if self.is_state_lost() {
            return Ok(Err(AdminRefusal(format!("the cluster exists, but {LOST_STATE_REFUSAL}"))));
        }
        let is_new = !self.is_created();
        if is_new {
            self.commit_operation(format).await?;
        }
        Ok(Ok(is_new))
    }
}
