//! Answers the requests about the identity of the namespace.

use std::sync::Arc;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::namespace::{
    AbandonNamespace, FenceNamespace, GetMemberIncarnations, GetNamespaceQuorums, GetNamespaceRecord, NamespaceQuorums,
    NamespaceRecord, RecordMemberIncarnation, RecordNamespacePosition, RecordNamespaceQuorums, RegisterNamespace,
};
use epochfs_transport::Router;

use crate::service::Service;
use crate::state::{NamespaceOperation, Operation, Outcome};

impl Service {
    pub fn add_namespace_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_method(router, Self::get_namespace_record);
        self.add_method(router, Self::get_namespace_quorums);
        self.add_method(router, Self::record_namespace_quorums);
        self.add_method(router, |service, RegisterNamespace(identity)| {
            service.change_namespace(NamespaceOperation::Register(identity))
        });
        self.add_method(router, |service, FenceNamespace(identity)| {
            service.change_namespace(NamespaceOperation::Fence(identity))
        });
        self.add_method(router, |service, request: RecordNamespacePosition| {
            service.change_namespace(NamespaceOperation::RecordPosition(request))
        });
        self.add_method(router, |service, request: RecordMemberIncarnation| async move {
            service.change_namespace(NamespaceOperation::RecordIncarnation(request)).await.map(drop)
        });
        self.add_method(router, |service, GetMemberIncarnations| async move {
            service.node.confirm_leadership().await?;
            Ok(service.get_view().state.quorum_record.member_incarnations.clone())
        });
        self.add_method(router, |service, request: AbandonNamespace| {
            service.change_namespace(NamespaceOperation::Abandon(request))
        });
    }

    async fn get_namespace_record(self: Arc<Self>, _: GetNamespaceRecord) -> LeaderResponse<NamespaceRecord> {
        self.node.confirm_leadership().await?;
        if self.is_state_lost() {
            return Err(self.node.get_not_leader());
        }
        let state = &self.get_view().state;
        let mut live_ids =
            state.map.servers.keys().filter(|id| state.is_in_service(**id) && state.get_live_member(**id).is_some());
        let is_unconfirmed = self
            .access_observations(|observations| live_ids.any(|id| !observations.offers.confirming_ids.contains(id)))?;
        Ok(NamespaceRecord { is_unconfirmed, ..state.create_namespace_record() })
    }

    async fn get_namespace_quorums(self: Arc<Self>, _: GetNamespaceQuorums) -> LeaderResponse<NamespaceQuorums> {
        self.node.confirm_leadership().await?;
        Ok(self.get_view().state.create_namespace_quorums())
    }

    async fn record_namespace_quorums(self: Arc<Self>, request: RecordNamespaceQuorums) -> LeaderResponse<bool> {
        match self.commit_operation(Operation::RecordNamespaceQuorums(request)).await? {
            Outcome::QuorumsRecorded(is_recorded) => Ok(is_recorded),
            outcome => unreachable!("recording the quorums has the outcome {outcome:?}"),
        }
    }

    async fn change_namespace(self: Arc<Self>, operation: NamespaceOperation) -> LeaderResponse<NamespaceRecord> {
        // A registration depends on the servers' latest `stored_bytes`.
        match operation {
            NamespaceOperation::Register(_) => {
                self.commit_command(self.create_informed_command(Operation::ChangeNamespace(operation))?).await?
            }
            _ => self.commit_operation(Operation::ChangeNamespace(operation)).await?,
        };
        if matches!(operation, NamespaceOperation::Fence(_)) {
            self.wait_for_distribution(self.get_view().state.map.ended_sessions_revision).await?;
        }
        Ok(self.get_view().state.create_namespace_record())
    }
}
