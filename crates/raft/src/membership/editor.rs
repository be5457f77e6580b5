//! Lists and changes the members of a service.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochfs_protocol::LeaderResponse;
use epochfs_protocol::raft::{ChangeMembers, MemberChangeError, MemberStatus};
use epochfs_runtime::record_coverage;
use epochfs_transport::ServiceClient;
use openraft::{ChangeMembers as Edit, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::membership::probe::MemberProber;
use crate::peer::messages::Description;
use crate::types::{MemberId, MemberInfo};

/// Time in which every running process has queried the members, also if one query was lost.
const DISCOVERY_TIME: Duration = ServiceClient::REFRESH_INTERVAL.saturating_mul(2);

/// `None` means that this member is no longer the leader.
type ChangeResult<T> = Option<Result<T, MemberChangeError>>;

pub(crate) struct MembershipEditor {
    member: Arc<Member>,
    prober: Arc<MemberProber>,
    /// Held during a change of the members.
    change_lock: tokio::sync::Mutex<()>,
    /// By address, the time at which this node, as the leader, first saw the member.
    first_seen_times: Mutex<BTreeMap<String, Instant>>,
}

impl MembershipEditor {
    pub fn new(member: Arc<Member>, prober: Arc<MemberProber>) -> Self {
        Self { member, prober, change_lock: Default::default(), first_seen_times: Default::default() }
    }

    pub async fn handle_list(&self) -> LeaderResponse<Vec<MemberStatus>> {
        self.member.run_as_leader(self.member.get_leader_term()?, async { Some(self.list_members().await) }).await
    }

    pub async fn handle_change(
        &self,
        request: ChangeMembers,
    ) -> LeaderResponse<Result<Vec<MemberStatus>, MemberChangeError>> {
        Ok(match self.change_members_if(&request, || true).await? {
            Ok(()) => Ok(self.list_members().await),
            Err(error) => Err(error),
        })
    }

    async fn list_members(&self) -> Vec<MemberStatus> {
        self.prober.probe_members().await.into_iter().map(|(_, status)| status).collect()
    }

    /// As the leader, finishes interrupted changes, and swaps in nodes that have restarted with an empty directory.
    pub async fn maintain_members(&self) {
        let mut leadership = self.member.leadership.subscribe();
        while leadership.wait_for(Option::is_some).await.is_ok() {
            self.record_member_addresses();
            sleep(self.member.options.get_silence_timeout()).await;
            if let Ok(_guard) = self.change_lock.try_lock()
                && let Ok(term) = self.member.get_leader_term()
            {
                // A change that fails here is attempted again in the next iteration.
                let _ = self.member.run_as_leader(term, self.leave_joint_configuration()).await;
            }
            let membership = self.member.get_membership();
            for (member_id, member) in membership.nodes().filter(|(id, _)| !self.member.is_reachable(**id)) {
                let description = self.member.fetch_description(&member.address).await;
                if description.is_some_and(|description| description.member_id != *member_id) {
                    record_coverage("raft: empty member found");
                    // An operator's change that runs first may remove the member.
                    let request = ChangeMembers { add_address: Some(member.address.clone()), remove_member: None };
                    let result = self
                        .change_members_if(&request, || self.member.get_membership().get_node(member_id).is_some())
                        .await;
                    tracing::info!(address = member.address, ?result, "replacing a member that has a new directory");
                }
            }
        }
    }

    /// Applies `request` if `is_needed` returns `true` after the earlier changes have ended.
    async fn change_members_if(
        &self,
        request: &ChangeMembers,
        is_needed: impl Fn() -> bool,
    ) -> LeaderResponse<Result<(), MemberChangeError>> {
        let term = self.member.get_leader_term()?;
        self.member
            .run_as_leader(term, async {
                let _guard = self.change_lock.lock().await;
                self.leave_joint_configuration().await?;
                if is_needed() { self.apply_change(request).await } else { Some(Ok(())) }
            })
            .await
    }

    async fn apply_change(&self, request: &ChangeMembers) -> ChangeResult<()> {
        let membership = self.member.get_membership();
        // An added node replaces any earlier member at its address.
        let is_removed = |member: &MemberInfo| {
            request.remove_member.as_ref().is_some_and(|name| *name == member.name || *name == member.address)
                || request.add_address.as_ref() == Some(&member.address)
        };
        let mut removed_ids: BTreeSet<_> =
            membership.nodes().filter(|(_, member)| is_removed(member)).map(|(id, _)| *id).collect();
        let mut voters: BTreeSet<_> = membership.voter_ids().filter(|id| !removed_ids.contains(id)).collect();
        if let Some(address) = &request.add_address {
            let member_id = match self.add_learner(address, &removed_ids).await? {
                Ok(member_id) => member_id,
                Err(error) => return Some(Err(error)),
            };
            let is_voter = |id| membership.voter_ids().any(|voter| voter == id);
            if is_voter(member_id) && removed_ids.iter().any(|id| *id != member_id && is_voter(*id)) {
                return Some(Err(MemberChangeError::AlreadyMember { address: address.clone() }));
            }
            removed_ids.remove(&member_id);
            voters.insert(member_id);
        }
        if voters != membership.voter_ids().collect() {
            self.wait_for_known_voter(&voters).await;
            if let Err(error) = self.check_majority(&voters).await {
                return Some(Err(error));
            }
            self.member.raft.change_membership(Edit::ReplaceAllVoters(voters), false).await.ok()?;
            record_coverage("raft: voters changed");
        }
        removed_ids.retain(|id| self.member.get_membership().get_node(id).is_some());
        if !removed_ids.is_empty() {
            self.member.raft.change_membership(Edit::RemoveNodes(removed_ids), false).await.ok()?;
        }
        Some(Ok(()))
    }

    fn record_member_addresses(&self) {
        let (addresses, mut times) = (self.member.get_not_leader().member_addresses, self.first_seen_times.lock());
        times.retain(|address, _| addresses.contains(address));
        addresses.into_iter().for_each(|address| _ = times.entry(address).or_insert_with(Instant::now));
    }

    /// Waits until running processes have had time to learn a reachable one of `voters`. The others may stop at once.
    async fn wait_for_known_voter(&self, voters: &BTreeSet<MemberId>) {
        self.record_member_addresses();
        let membership = self.member.get_membership();
        let reachable_nodes =
            membership.nodes().filter(|(id, _)| voters.contains(id) && self.member.is_reachable(**id));
        let get_remaining_time = |(_, node): (_, &MemberInfo)| {
            let time = self.first_seen_times.lock().get(&node.address).copied();
            let time = time.filter(|_| !self.member.options.initial_members.contains(&node.address));
            time.map_or(Duration::ZERO, |time| DISCOVERY_TIME.saturating_sub(time.elapsed()))
        };
        let remaining_time = reachable_nodes.map(get_remaining_time).min().filter(|time| !time.is_zero());
        if let Some(remaining_time) = remaining_time {
            record_coverage("raft: waiting for the discovery of new members");
            sleep(remaining_time).await;
        }
    }

    /// Succeeds if a majority of `voters` can commit. A member that has just started gets a silence timeout for that.
    async fn check_majority(&self, voters: &BTreeSet<MemberId>) -> Result<(), MemberChangeError> {
        let deadline = Instant::now() + self.member.options.get_silence_timeout();
        loop {
            let mut members = self.prober.probe_members().await;
            members.retain(|(member_id, status)| voters.contains(member_id) && status.get_condition().can_commit());
            let (reachable_count, voter_count) = (members.len() as u32, voters.len() as u32);
            if reachable_count > voter_count / 2 {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(MemberChangeError::NoMajority { reachable_count, voter_count });
            }
            sleep(self.member.options.heartbeat_interval).await;
        }
    }

    /// Adds the node at `address` unless it is a member, and returns its ID when it has the current entries.
    async fn add_learner(&self, address: &str, removed_ids: &BTreeSet<MemberId>) -> ChangeResult<MemberId> {
        let unreachable = MemberChangeError::Unreachable { address: address.to_owned() };
        let Some(description) = self.member.fetch_description(address).await else { return Some(Err(unreachable)) };
        let member_id = description.member_id;
        let known_member = self.member.get_membership().get_node(&member_id).cloned();
        if let Some(member) = known_member.as_ref().filter(|member| member.address != address) {
            return Some(Err(MemberChangeError::DirectoryOfMember {
                address: address.to_owned(),
                name: member.name.clone(),
            }));
        }
        if known_member.is_none() {
            if let Err(error) = self.check_new_member(address, &description, removed_ids) {
                return Some(Err(error));
            }
            let member = MemberInfo { name: description.name, address: address.to_owned() };
            self.member.raft.add_learner(member_id, member, false).await.ok()?;
        }
        let required_entry_count = self.member.log.get_position().1.next_index();
        let start_time = Instant::now();
        while self.member.get_matched_entry_count(member_id) < required_entry_count {
            if start_time.elapsed() > self.member.options.get_silence_timeout() * 5
                && !self.member.is_reachable(member_id)
            {
                if self.member.get_membership().voter_ids().all(|voter| voter != member_id) {
                    self.member.raft.change_membership(Edit::RemoveNodes([member_id].into()), false).await.ok()?;
                }
                return Some(Err(unreachable));
            }
            sleep(self.member.options.heartbeat_interval).await;
        }
        Some(Ok(member_id))
    }

    fn check_new_member(
        &self,
        address: &str,
        description: &Description,
        removed_ids: &BTreeSet<MemberId>,
    ) -> Result<(), MemberChangeError> {
        let address = address.to_owned();
        let membership = self.member.get_membership();
        // A former member, or a learner whose addition was not committed, has a log that is consistent with this one.
        let is_same_service = description.membership.nodes().any(|(id, _)| membership.get_node(id).is_some());
        if description.service_name != self.member.service_name {
            let (expected_service, actual_service) =
                (self.member.service_name.to_owned(), description.service_name.clone());
            Err(MemberChangeError::WrongService { address, expected_service, actual_service })
        } else if description.membership.nodes().next().is_some() && !is_same_service {
            Err(MemberChangeError::NotEmpty { address })
        } else if membership.nodes().any(|(id, member)| member.name == description.name && !removed_ids.contains(id)) {
            Err(MemberChangeError::DuplicateName { name: description.name.clone() })
        } else {
            Ok(())
        }
    }

    /// Finishes a change of the voters that an earlier leader started.
    async fn leave_joint_configuration(&self) -> Option<()> {
        if let [_, new_voters] = self.member.get_membership().get_joint_config().as_slice() {
            record_coverage("raft: interrupted change finished");
            self.member.raft.change_membership(Edit::ReplaceAllVoters(new_voters.clone()), false).await.ok()?;
        }
        Some(())
    }
}
