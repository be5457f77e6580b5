//! Answers the requests about credentials, and records the credential of each storage server.

use std::sync::Arc;

use epochfs_map::{CredentialTable, Member};
use epochfs_protocol::LeaderResponse;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::credentials::{RecordCredential, RevokeCredential, WatchCredentials};
use epochfs_protocol::map::{Heartbeat, RegisterServer};
use epochfs_transport::{Request, Responder, Router};
use epochfs_types::CredentialId;

use crate::handlers::WATCH_TIMEOUT;
use crate::service::Service;
use crate::state::{CredentialOperation, Operation};

impl Service {
    /// Adds the handlers that read or change the credential table.
    pub fn add_credential_handlers(self: &Arc<Self>, router: &mut Router) {
        let service = self.clone();
        router.add_handler(move |request, responder| service.clone().handle_registration(request, responder));
        let service = self.clone();
        router.add_handler(move |request, responder| service.clone().handle_heartbeat(request, responder));
        self.add_method(router, Self::watch_credentials);
        self.add_method(router, Self::record_credential);
        self.add_method(router, Self::revoke_credential);
    }

    async fn handle_registration(
        self: Arc<Self>,
        request: Request<RegisterServer>,
        responder: Responder<RegisterServer>,
    ) {
        // Any other store may have a map to offer.
        if request.message.stored_incarnation.0 == 0
            && let Err(error) = self.check_created()
        {
            return responder.send_failure(error);
        }
        let mut response = self.clone().register_server(request.message).await;
        if let Ok(Ok(registration)) = &response {
            let result = self.assign_credential(registration.member, responder.get_caller_credential_id()).await;
            response = result.and(response);
        }
        responder.send(&response);
    }

    /// A server that registered with an earlier release gets its row with a heartbeat.
    async fn handle_heartbeat(self: Arc<Self>, request: Request<Heartbeat>, responder: Responder<Heartbeat>) {
        let (member, id) = (request.message.member, responder.get_caller_credential_id());
        responder.send(&self.clone().record_heartbeat(request.message).await);
        // The next heartbeat retries a failed commit.
        _ = self.assign_credential(member, id).await;
    }

    async fn assign_credential(&self, member: Member, id: Option<CredentialId>) -> LeaderResponse<()> {
        match id.filter(|id| self.get_view().state.needs_credential_assignment(member, *id)) {
            Some(id) => self.change_credentials(CredentialOperation::AssignToServer(member, id)).await,
            None => Ok(()),
        }
    }

    async fn change_credentials(&self, operation: CredentialOperation) -> LeaderResponse<()> {
        self.commit_operation(Operation::ChangeCredentials(operation)).await.map(drop)
    }

    async fn watch_credentials(self: Arc<Self>, request: WatchCredentials) -> LeaderResponse<CredentialTable> {
        let WatchCredentials { known_revision, unrecorded } = request;
        self.access_observations(|_| ())?;
        let view = self.get_view();
        // A service without servers may be waiting for a restore, and its revision must stay below the servers'.
        if !unrecorded.is_empty() && !view.state.map.servers.is_empty() {
            self.change_credentials(CredentialOperation::Record(unrecorded)).await?;
        }
        drop(view);
        let view = self.wait_for_view(WATCH_TIMEOUT, |view| view.state.map.credentials.get_revision() > known_revision);
        Ok(view.await.state.map.credentials.compute_changes(known_revision))
    }

    async fn record_credential(self: Arc<Self>, request: RecordCredential) -> LeaderResponse<()> {
        self.change_credentials(CredentialOperation::Record(vec![request.0])).await
    }

    async fn revoke_credential(self: Arc<Self>, request: RevokeCredential) -> LeaderResponse<Result<(), AdminRefusal>> {
        self.change_credentials(CredentialOperation::Revoke(request.0)).await?;
        // A map that is not in use has no servers to distribute it to, and a restore keeps it.
        if self.get_view().state.map.is_in_use() {
            _ = self.wait_for_confirmation().await;
            if self.is_state_lost() {
                return Err(self.node.get_not_leader());
            }
            if self.diagnose_awaited_witnesses()?.is_some() || !self.is_distribution_possible() {
                return Ok(Err(AdminRefusal(
                    "the map service has recorded the revocation, but too few storage servers are up to confirm it. \
                     Start those that `epochfs status` names, and repeat the command."
                        .to_owned(),
                )));
            }
            self.wait_for_distribution(self.get_view().state.map.credentials.get_revision()).await?;
        }
        Ok(Ok(()))
    }
}
