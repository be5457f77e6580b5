//! Diagnoses of nodes that reach the leader of a service only through a follower.

use std::time::Duration;

use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};
use epochfs_protocol::service::ListForwardedCallers;
use epochfs_transport::ServiceClient;
use epochfs_types::CredentialId;
use futures::future::join_all;

use crate::status::connectivity::join_nodes;
use crate::{AdminClient, MemberView};

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

impl AdminClient {
    /// Returns a diagnosis for each leader among `members` that has such callers.
    pub(crate) async fn diagnose_leader_links(&self, members: &[MemberView]) -> Vec<Diagnosis> {
        let leaders = members.iter().filter(|member| member.role == "leader");
        join_all(leaders.map(|leader| self.diagnose_forwarded_callers(leader))).await.into_iter().flatten().collect()
    }

    async fn diagnose_forwarded_callers(&self, leader: &MemberView) -> Option<Diagnosis> {
        let MemberView { service, name, address, .. } = leader;
        let channel = self.endpoint.get_channel(address, ServiceClient::CHANNEL);
        let ids = channel.call(&ListForwardedCallers, QUERY_TIMEOUT).await.ok().filter(|ids| !ids.is_empty())?;
        let map = self.clone().with_timeout(QUERY_TIMEOUT).get_map().await.unwrap_or_default();
        let describe_caller = |id: Option<CredentialId>| {
            let Some(id) = id else { return "a node".to_owned() };
            let row = map.credentials.get(id).filter(|row| !row.name.is_empty());
            format!("a node with the credential {}", row.map_or(id.to_string(), |row| row.name.clone()))
        };
        let callers = join_nodes(&Vec::from_iter(ids.into_iter().map(describe_caller)));
        Some(Diagnosis {
            kind: DiagnosisKind::LinkFailed,
            server_names: Vec::new(),
            message: format!(
                "The {service} leader {name} is unreachable from {callers}; a follower forwards the requests."
            ),
            remedy: format!(
                "Repair the network path to {address}; requests take the direct path again within seconds."
            ),
        })
    }
}
