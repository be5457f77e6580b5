//! The rule for which members may coordinate a configuration change.
//!
//! Any two members may return with old or empty disks, and an old disk may go undetected. A set of candidates therefore
//! includes a member whose log is proven to be whole, or else every member whose disk is not known to have failed.

use std::collections::BTreeSet;

use epochfs_map::{Member, Proposal, ServerState};
use epochfs_protocol::admin::{AdminRefusal, ContinuationReport, ContinueWithoutServers};
use epochfs_protocol::map::ReportCorruptTail;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{REPLICA_COUNT, ServerId};
use smallvec::{SmallVec, smallvec};

use super::skipped_members::check_log_skip;
use super::{Change, Liveness, MapState, has_unrepaired_extents};
use crate::text::join_names;

type Candidates = SmallVec<[Member; 1]>;

impl MapState {
    /// Returns members of the active configuration of which the one with the longest log has every saved write.
    ///
    /// Returns `None` if the servers that are up cannot guarantee that, and the operator has not accepted the risk.
    pub(crate) fn select_coordinator_candidates(&self, group_index: usize) -> Option<Candidates> {
        let members = self.map.groups[group_index].configuration.as_ref()?.members;
        // A member with a corrupt tail counts as one of the two failures. A record that the others lack was not saved.
        let select_without = |holder_ids: &[ServerId]| {
            let others = Vec::from_iter(members.into_iter().filter(|member| !holder_ids.contains(&member.server_id)));
            self.select_among_members(&others).filter(|_| others.iter().any(|member| self.has_trusted_disk(*member)))
        };
        let record = &self.group_records[group_index];
        let successors = record.corrupt_tail_holder.and_then(|holder_id| {
            (record.previous_corrupt_tail_holder.and_then(|previous_id| select_without(&[previous_id, holder_id])))
                .or_else(|| select_without(&[holder_id]))
        });
        successors.or_else(|| self.select_among_members(&members)).or_else(|| self.get_running_candidates(group_index))
    }

    /// Returns whether the group needs no coordinator, or has a candidate without a corrupt tail.
    pub(crate) fn has_coordinator(&self, group_index: usize) -> bool {
        let (group, corrupt_id) = (&self.map.groups[group_index], self.group_records[group_index].corrupt_tail_holder);
        group.configuration.is_none()
            || self.has_three_complete_members(group)
            || (self.select_coordinator_candidates(group_index))
                .is_some_and(|candidates| candidates.iter().any(|member| Some(member.server_id) != corrupt_id))
    }

    pub(super) fn record_corrupt_tail(&mut self, report: ReportCorruptTail, change: &mut Change) {
        let proposal = self.map.groups.get(report.group.to_usize()).and_then(|group| group.proposal.as_ref());
        if proposal.is_some_and(|proposal| proposal.revision == report.proposal_revision) {
            record_coverage("map: a coordinator has a corrupt tail");
            let (record, holder_id) = (&mut self.group_records[report.group.to_usize()], report.coordinator.server_id);
            if record.corrupt_tail_holder != Some(holder_id) {
                record.previous_corrupt_tail_holder = record.corrupt_tail_holder.replace(holder_id);
            }
            change.groups.push(report.group);
        }
    }

    /// Selects the candidates as if the configuration's servers outside `members` were lost.
    fn select_among_members(&self, members: &[Member]) -> Option<Candidates> {
        // A corrupt record that no other member has would delay the transfer of the tail.
        let is_impaired = |member: &Member| {
            matches!(self.get_liveness(*member), Liveness::Partitioned | Liveness::Stalled)
                || has_unrepaired_extents(&self.server_records[&member.server_id].statistics)
        };
        let running_members = members.iter().copied().filter(|member| self.is_running(*member));
        let running_member =
            running_members.min_by_key(|member| (is_impaired(member), self.get_liveness(*member) as u8));
        if let Some(member) = running_member.filter(|member| !is_impaired(member)) {
            return Some(smallvec![member]);
        }

        let is_present = |member: &Member| self.has_trusted_disk(*member) && self.is_up(*member);
        let present_members = Vec::from_iter(members.iter().copied().filter(is_present));
        let reachable_members = Vec::from_iter(present_members.iter().copied().filter(|member| !is_impaired(member)));
        let has_whole_log = |members: &[Member]| {
            members.iter().any(|member| self.has_stopped_cleanly(*member))
                || (members.len() >= 2 && !is_safeguard_enabled(Safeguard::ThirdLog))
        };
        if has_whole_log(&reachable_members) {
            record_coverage("map: a member that stopped cleanly is a candidate");
            return Some(self.list_live_members(&reachable_members));
        }
        if let Some(member) = running_member {
            return Some(smallvec![member]);
        }
        if members.iter().any(|member| self.is_missing(*member)) && !has_whole_log(&present_members) {
            return None;
        }
        let has_current_log = !self.list_current_disks(&present_members).is_empty();
        has_current_log.then(|| {
            record_coverage("map: restarted members compare their logs");
            self.list_live_members(&present_members)
        })
    }

    /// Returns those of `members` that count as having all that they stored.
    ///
    /// A copy of a crashed server's files can have any age. One of three copies is current within the failure model.
    pub(super) fn list_current_disks(&self, members: &[Member]) -> Vec<Member> {
        let mut members = Vec::from_iter(members.iter().copied().filter(|member| self.has_trusted_disk(*member)));
        let is_copy = |member: &Member| {
            self.map.servers[&member.server_id].copied_disk_incarnation > member.incarnation
                && !self.has_stopped_cleanly(*member)
        };
        if members.len() < REPLICA_COUNT || !members.iter().all(is_copy) {
            members.retain(|member| !is_copy(member));
        }
        members
    }

    /// Returns the members whose disks are copies of unknown age, if the group has no current disk. Each may be intact.
    pub(crate) fn list_suspected_members(&self, group_index: usize) -> Vec<ServerId> {
        let Some(active) = &self.map.groups[group_index].configuration else { return Vec::new() };
        let is_needed = self.list_current_disks(&active.members).is_empty()
            && is_safeguard_enabled(Safeguard::SuspectedCopyRetention);
        let members = active.members.iter().filter(|member| is_needed && self.has_trusted_disk(**member));
        members.map(|member| member.server_id).collect()
    }

    /// Returns the candidates of the group's proposal if all of them still run. They are sealed, so they stay eligible.
    fn get_running_candidates(&self, group_index: usize) -> Option<Candidates> {
        let candidates = &self.map.groups[group_index].proposal.as_ref()?.coordinator_candidates;
        (!candidates.is_empty() && candidates.iter().all(|member| self.is_running(*member))).then(|| candidates.clone())
    }

    /// Returns the members for which a group waits, although another one is up, because only their logs can show
    /// whether that one has every saved write.
    pub(crate) fn list_awaited_servers(&self, group_index: usize) -> Vec<ServerId> {
        let Some(configuration) = &self.map.groups[group_index].configuration else { return Vec::new() };
        let is_waiting = self.is_waiting(group_index);
        let members = configuration.members.iter().filter(|member| is_waiting && self.is_missing(**member));
        members.map(|member| member.server_id).collect()
    }

    /// Returns whether the group has no eligible coordinator, although a member is up.
    fn is_waiting(&self, group_index: usize) -> bool {
        let mut members = self.map.groups[group_index].configuration.iter().flat_map(|active| active.members);
        members.any(|member| self.is_up(member)) && self.select_coordinator_candidates(group_index).is_none()
    }

    /// Returns the missing members whose logs the group's proposal omits because of `continue-without`.
    pub(super) fn list_skipped_servers(&self, group_index: usize) -> Vec<ServerId> {
        let Some(active) = &self.map.groups[group_index].configuration else { return Vec::new() };
        let is_continued =
            self.get_running_candidates(group_index).is_some() && self.select_among_members(&active.members).is_none();
        let record = &self.group_records[group_index];
        let corrupt_ids = [record.corrupt_tail_holder, record.previous_corrupt_tail_holder];
        let members = active.members.iter().filter(|member| is_continued && self.is_missing(**member));
        members.map(|member| member.server_id).filter(|server_id| !corrupt_ids.contains(&Some(*server_id))).collect()
    }

    /// Returns the skipped members that must return, or be declared lost, before the group accepts writes.
    pub(crate) fn list_write_blocking_servers(&self, group_index: usize) -> Vec<ServerId> {
        match self.group_records[group_index].has_incomplete_continuation {
            true => self.list_skipped_servers(group_index),
            false => Vec::new(),
        }
    }

    /// Returns whether every member of the group that is up has an old disk, or a copy of unknown age.
    pub(crate) fn has_only_old_disks(&self, group_index: usize) -> bool {
        let members = self.map.groups[group_index].configuration.iter().flat_map(|active| active.members);
        self.list_current_disks(&Vec::from_iter(members.filter(|member| self.is_up(*member)))).is_empty()
    }

    /// Returns the members that are up, if the group waits because none of them has a current disk.
    pub(crate) fn list_old_disk_members(&self, group_index: usize) -> Vec<ServerId> {
        let is_waiting = self.is_waiting(group_index) && self.has_only_old_disks(group_index);
        let members = self.map.groups[group_index].configuration.iter().flat_map(|active| active.members);
        members.filter(|member| is_waiting && self.is_up(*member)).map(|member| member.server_id).collect()
    }

    /// Makes the members that are up the candidates of each group that waits only for the servers in `request`.
    pub(super) fn continue_without_servers(
        &mut self,
        request: &ContinueWithoutServers,
        mut change: Change,
    ) -> Result<ContinuationReport, AdminRefusal> {
        let find_server = |name: &String| {
            self.find_server(name)
                .ok_or_else(|| AdminRefusal(format!("no server is named {name}. See `epochfs status`.")))
        };
        let server_ids = request.names.iter().map(find_server).collect::<Result<BTreeSet<_>, _>>()?;
        let is_covered = |awaited_ids: &[ServerId]| awaited_ids.iter().all(|server_id| server_ids.contains(server_id));
        let skips = (0..self.map.groups.len()).map(|index| self.list_awaited_servers(index));
        let skip_count = skips.filter(|awaited_ids| !awaited_ids.is_empty() && is_covered(awaited_ids)).count();
        check_log_skip("continue-without", &request.names, skip_count, request.has_consent())?;
        let mut report = ContinuationReport::default();
        for index in 0..self.map.groups.len() {
            let awaited_ids = self.list_awaited_servers(index);
            let active = self.map.groups[index].configuration.as_ref().filter(|_| self.is_waiting(index));
            let Some(active) = active else { continue };
            if !is_covered(&awaited_ids) {
                report.waiting_group_count += 1;
                continue;
            }
            if self.has_only_old_disks(index) {
                report.old_disk_group_count += 1;
                if !request.accepts_stale_data {
                    continue;
                }
            }
            report.continued_group_count += 1;
            let coordinator_candidates = self.list_live_members(&active.members);
            self.group_records[index].has_incomplete_continuation = false;
            let group = &mut self.map.groups[index];
            group.changed_revision = change.use_revision();
            // The reconciliation keeps the candidates, and selects the members.
            group.proposal =
                Some(Box::new(Proposal { revision: change.revision, coordinator_candidates, members: None }));
        }
        if report.continued_group_count > 0 {
            let (count, names) = (report.continued_group_count, join_names(&request.names));
            change.start_epoch(format!("{count} groups continue without {names}"));
            change.has_server_change = true;
        }
        self.commit_change(change);
        Ok(report)
    }

    /// Returns whether the server is known neither to be lost nor to have lost what `member` stored.
    pub(super) fn has_trusted_disk(&self, member: Member) -> bool {
        self.map.servers[&member.server_id].state != ServerState::Lost
            && self.server_records[&member.server_id].old_disk_incarnation <= member.incarnation
    }

    /// Returns whether the server's disk has the last record that `member` wrote, and so all earlier ones.
    fn has_stopped_cleanly(&self, member: Member) -> bool {
        self.server_records[&member.server_id].clean_incarnations.contains(&member.incarnation)
    }

    /// Returns whether the server is down, and is not known to be lost or to have an old or replaced disk.
    fn is_missing(&self, member: Member) -> bool {
        !self.is_up(member) && self.has_trusted_disk(member) && !self.server_records[&member.server_id].is_superseded
    }

    /// Returns whether any incarnation of the server is up.
    fn is_up(&self, member: Member) -> bool {
        self.get_live_member(member.server_id).is_some()
    }

    fn is_running(&self, member: Member) -> bool {
        self.get_live_member(member.server_id) == Some(member)
    }

    /// Returns the current incarnations of those of `members` that are up.
    fn list_live_members(&self, members: &[Member]) -> Candidates {
        members.iter().filter_map(|member| self.get_live_member(member.server_id)).collect()
    }

    fn get_liveness(&self, member: Member) -> Liveness {
        self.server_records[&member.server_id].liveness
    }
}
