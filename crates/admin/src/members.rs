//! The members of the two Raft services.

use anyhow::Result;
use epochfs_protocol::raft::{ListMembers, MemberRole, MemberStatus};
use serde::Serialize;

use crate::{AdminClient, Service};

/// One row of `epochfs member list`. See [`MemberStatus`] for the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct MemberView {
    pub service: Service,
    pub name: String,
    pub address: String,
    /// `leader`, `follower` or `learner`.
    pub role: &'static str,
    pub is_reachable: bool,
    pub missing_entry_count: u64,
}

impl MemberView {
    fn new(service: Service, member: MemberStatus) -> Self {
        let MemberStatus { name, address, role, is_reachable, missing_entry_count } = member;
        let role = match role {
            MemberRole::Leader => "leader",
            MemberRole::Follower => "follower",
            MemberRole::Learner => "learner",
        };
        Self { service, name, address, role, is_reachable, missing_entry_count }
    }
}

impl AdminClient {
    /// Returns the members of `service`, as its leader sees them.
    pub async fn list_members(&self, service: Service) -> Result<Vec<MemberView>> {
        let members = self.call_service(service, &ListMembers).await?;
        Ok(members.into_iter().map(|member| MemberView::new(service, member)).collect())
    }
}
