//! Lets the leader find the [`MemberCondition`] of each member.
//!
//! Heartbeats and matched entries describe a member's past. Only its own answer shows that it still has that log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochfs_protocol::raft::{MemberCondition, MemberRole, MemberStatus};
use epochfs_transport::TransportError;
use futures::future::join_all;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::peer::messages::{Describe, Description};
use crate::peer::network::HEARTBEAT_CHANNEL;
use crate::space::monitor::SpaceMonitor;
use crate::types::{MemberId, MemberInfo};

/// Number of silence timeouts between two updates of [`MemberProber::get_usable_voter_count`].
const PROBE_INTERVAL_FACTOR: u32 = 3;

pub(crate) struct MemberProber {
    member: Arc<Member>,
    space_monitor: Arc<SpaceMonitor>,
    usable_voter_count: AtomicU64,
}

impl MemberProber {
    pub fn new(member: Arc<Member>, space_monitor: Arc<SpaceMonitor>) -> Self {
        Self { member, space_monitor, usable_voter_count: AtomicU64::new(0) }
    }

    /// Returns the number of voters that were [`MemberCondition::Usable`] at the last probe.
    pub fn get_usable_voter_count(&self) -> u64 {
        self.usable_voter_count.load(Ordering::Relaxed)
    }

    /// Keeps [`Self::get_usable_voter_count`] current on the leader.
    pub async fn probe_periodically(&self) {
        let mut leadership = self.member.leadership.subscribe();
        while leadership.wait_for(Option::is_some).await.is_ok() {
            self.probe_members().await;
            sleep(self.member.options.get_silence_timeout() * PROBE_INTERVAL_FACTOR).await;
        }
    }

    /// Returns the members, sorted by name. It takes up to a silence timeout if one of them has just become silent.
    pub async fn probe_members(&self) -> Vec<(MemberId, MemberStatus)> {
        let membership = self.member.get_membership();
        // The followers commit entries that the leader's own disk has not stored.
        let entry_count = membership.nodes().map(|(id, _)| self.member.get_matched_entry_count(*id)).max().unwrap_or(0);
        let probes = membership.nodes().map(|(&member_id, node)| {
            let role = match membership.voter_ids().any(|voter| voter == member_id) {
                true if member_id == self.member.log.member_id => MemberRole::Leader,
                true => MemberRole::Follower,
                false => MemberRole::Learner,
            };
            async move { (member_id, self.probe_member(member_id, node, role, entry_count).await) }
        });
        let mut members = join_all(Vec::from_iter(probes)).await;
        members.sort_by(|(_, first), (_, second)| first.name.cmp(&second.name));
        let voters = members.iter().filter(|(_, status)| status.role != MemberRole::Learner);
        let usable_count = voters.filter(|(_, status)| status.get_condition() == MemberCondition::Usable).count();
        self.usable_voter_count.store(usable_count as u64, Ordering::Relaxed);
        members
    }

    async fn probe_member(
        &self,
        member_id: MemberId,
        node: &MemberInfo,
        role: MemberRole,
        entry_count: u64,
    ) -> MemberStatus {
        let mut stored_count = self.member.get_matched_entry_count(member_id);
        let answer = self.describe_member(member_id, &node.address).await;
        if let Ok(description) = &answer {
            let has_log = description.member_id == member_id;
            stored_count = stored_count.min(description.last_log_id.filter(|_| has_log).next_index());
        }
        let missing_entry_count = entry_count.saturating_sub(stored_count);
        let condition = match answer {
            Err(condition) => condition,
            Ok(description) if description.member_id != member_id => MemberCondition::Emptied,
            Ok(description) if !description.is_recovered => MemberCondition::Recovering,
            Ok(_) if !self.member.is_reachable(member_id) => MemberCondition::Unreachable,
            Ok(description) => {
                let is_full = self.space_monitor.is_member_full(member_id);
                MemberCondition::from_intact_log(description.is_stalled, missing_entry_count, is_full)
            }
        };
        MemberStatus {
            name: node.name.clone(),
            address: node.address.clone(),
            role,
            is_reachable: condition.has_verified_log(),
            missing_entry_count,
            is_stalled: condition == MemberCondition::Stalled,
            condition: Some(condition),
        }
    }

    /// Returns the description of the node at the member's address, or the condition that its lack implies.
    async fn describe_member(&self, member_id: MemberId, address: &str) -> Result<Description, MemberCondition> {
        if member_id == self.member.log.member_id {
            return Ok(self.member.describe());
        }
        let (options, channel) = (&self.member.options, self.member.endpoint.get_channel(address, HEARTBEAT_CHANNEL));
        // A member that is only slow gets as long as its heartbeats do.
        let wait_until_unreachable = async {
            sleep(options.heartbeat_interval).await;
            while self.member.is_reachable(member_id) {
                sleep(options.heartbeat_interval).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = timeout(options.get_silence_timeout(), channel.call(&Describe, options.get_silence_timeout())) => result,
            () = wait_until_unreachable => return Err(MemberCondition::Unreachable),
        };
        match result {
            Ok(Ok(description)) => Ok(description),
            Err(_) | Ok(Err(TransportError::TimedOut)) if self.member.is_reachable(member_id) => {
                Err(MemberCondition::Unknown)
            }
            Err(_) | Ok(Err(_)) => Err(MemberCondition::Unreachable),
        }
    }
}
