//! The members of the two Raft services.

use std::time::Duration;

use anyhow::{Result, ensure};
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind};
use epochfs_protocol::raft::{ChangeMembers, ListMembers, MemberCondition, MemberRole, MemberStatus};
use serde::Serialize;

use crate::{AdminClient, Service};

/// A new member copies the service's whole state before it votes.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(3600);
/// A service with this many voters survives two crashes.
const MIN_VOTER_COUNT: usize = 5;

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
    pub is_stalled: bool,
    pub condition: MemberCondition,
}

impl MemberView {
    fn new(service: Service, member: MemberStatus) -> Self {
        let condition = member.get_condition();
        let MemberStatus { name, address, role, is_reachable, missing_entry_count, is_stalled, .. } = member;
        let role = match role {
            MemberRole::Leader => "leader",
            MemberRole::Follower => "follower",
            MemberRole::Learner => "learner",
        };
        Self { service, name, address, role, is_reachable, missing_entry_count, is_stalled, condition }
    }

    /// Returns whether a node answers at the member's address, whatever its log is.
    pub fn may_be_running(&self) -> bool {
        self.condition != MemberCondition::Unreachable
    }
}

/// Reports each service of `members` that would not survive the crash of two of them.
pub(crate) fn diagnose_small_services(members: &[MemberView]) -> Vec<Diagnosis> {
    let diagnose_service = |service| {
        let voter_count = members.iter().filter(|member| member.service == service && member.role != "learner").count();
        (1..MIN_VOTER_COUNT).contains(&voter_count).then(|| Diagnosis {
            kind: DiagnosisKind::MemberDown,
            server_names: Vec::new(),
            message: format!(
                "The {service} service has {voter_count} members, and needs {MIN_VOTER_COUNT} to survive two crashes."
            ),
            remedy: format!("Start another member, and run `epochfs member add {service} HOST:PORT`."),
        })
    };
    [Service::Map, Service::Metadata].into_iter().filter_map(diagnose_service).collect()
}

/// Reports the members of one service that are not usable. Each full member reports itself, with the missing space.
pub(crate) fn diagnose_members(members: &[MemberView]) -> Vec<Diagnosis> {
    let diagnose_member = |member: &MemberView| {
        let MemberView { service, name, missing_entry_count, .. } = member;
        let subject = format!("{name}, a member of the {service} service,");
        let wait_remedy = "Stop no other member until it has caught up. If `epochfs member list` shows no progress, \
                           check its disk and its network.";
        let (message, remedy) = match member.condition {
            MemberCondition::Usable | MemberCondition::Full | MemberCondition::Unreachable => return None,
            MemberCondition::Lagging if member.role != "follower" => return None,
            MemberCondition::Lagging => {
                (format!("{subject} lacks {missing_entry_count} log entries."), wait_remedy.to_owned())
            }
            MemberCondition::Stalled => (
                format!("A write to the disk of {subject} does not complete."),
                format!("Repair its disk, or run `epochfs member add {service} HOST:PORT --replace {name}`."),
            ),
            MemberCondition::Recovering => {
                (format!("{subject} has restarted, and has yet to verify its log."), wait_remedy.to_owned())
            }
            MemberCondition::Emptied => {
                (format!("{subject} has a new directory, and has yet to copy the state."), wait_remedy.to_owned())
            }
            MemberCondition::Unknown => (
                format!("{subject} has not told its leader whether its log is current."),
                "Stop no other member. Check its load and its network.".to_owned(),
            ),
        };
        Some(Diagnosis { kind: DiagnosisKind::MemberDown, server_names: vec![name.clone()], message, remedy })
    };
    diagnose_unreachable_members(members).into_iter().chain(members.iter().filter_map(diagnose_member)).collect()
}

fn diagnose_unreachable_members(members: &[MemberView]) -> Option<Diagnosis> {
    let unreachable_members = members.iter().filter(|member| !member.may_be_running());
    let server_names = Vec::from_iter(unreachable_members.clone().map(|member| member.name.clone()));
    let service = unreachable_members.map(|member| member.service).next()?;
    let message = format!(
        "The {service} service's leader cannot reach {}; {} of its {} members are left.",
        server_names.join(", "),
        members.len() - server_names.len(),
        members.len()
    );
    let remedy = format!("Restart each, or run `epochfs member add {service} HOST:PORT --replace NAME`.");
    Some(Diagnosis { kind: DiagnosisKind::MemberDown, server_names, message, remedy })
}

impl AdminClient {
    /// Applies `request`. A replacement of an unknown member is refused, unless it has been made already.
    pub async fn change_members(&self, service: Service, request: &ChangeMembers) -> Result<()> {
        if let (Some(address), Some(name)) = (&request.add_address, &request.remove_member) {
            let is_named = |member: &MemberView| {
                [&member.name, &member.address].contains(&name)
                    || (member.address == *address && member.role != "learner")
            };
            ensure!(
                self.list_members(service).await?.iter().any(is_named),
                "the {service} service has no member {name}; see `epochfs member list`"
            );
        }
        self.clone().with_timeout(CHANGE_TIMEOUT).with_long_attempts().call_service(service, request).await??;
        Ok(())
    }

    /// Returns the members of `service`, as its leader sees them.
    pub async fn list_members(&self, service: Service) -> Result<Vec<MemberView>> {
        let members = self.call_service(service, &ListMembers).await?;
        Ok(members.into_iter().map(|member| MemberView::new(service, member)).collect())
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::admin::Health;

    use super::*;

    #[test]
    fn only_a_lagging_follower_degrades_the_health() {
        let rows = [("current", "follower", 300), ("lagging", "follower", 15_820), ("new", "learner", 15_820)];
        let members = rows.map(|(name, role, missing_entry_count)| MemberView {
            service: Service::Metadata,
            name: name.to_owned(),
            address: String::new(),
            role,
            is_reachable: true,
            missing_entry_count,
            is_stalled: false,
            condition: MemberCondition::from_intact_log(false, missing_entry_count, false),
        });
        let results = diagnose_members(&members).into_iter().map(|entry| (entry.server_names, entry.kind.get_health()));
        assert_eq!(Vec::from_iter(results), [(vec!["lagging".to_owned()], Health::Degraded)]);
    }
}
