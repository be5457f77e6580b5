//! The rule for which members may coordinate a configuration change.

use epochfs_map::{Member, ServerState};
use epochfs_protocol::map::ReportCorruptTail;
use epochfs_runtime::record_coverage;
use smallvec::{SmallVec, smallvec};

use super::{Change, Liveness, MapState, has_unrepaired_extents};

impl MapState {
    /// Returns members of the active configuration of which the one with the longest log has every saved write.
    ///
    /// Returns `None` if the servers that are up cannot guarantee that.
    pub(crate) fn select_coordinator_candidates(&self, group_index: usize) -> Option<SmallVec<[Member; 1]>> {
        let members = self.map.groups[group_index].configuration.as_ref()?.members;
        // A member with a corrupt tail counts as one of the two failures. A record that the others lack was not saved.
        let successors = self.group_records[group_index].corrupt_tail_holder.and_then(|holder_id| {
            let others = Vec::from_iter(members.into_iter().filter(|member| member.server_id != holder_id));
            self.select_among_members(&others).filter(|_| others.iter().any(|member| self.has_trusted_disk(*member)))
        });
        successors.or_else(|| self.select_among_members(&members))
    }

    pub(super) fn record_corrupt_tail(&mut self, report: ReportCorruptTail, change: &mut Change) {
        let proposal = self.map.groups.get(report.group.to_usize()).and_then(|group| group.proposal.as_ref());
        if proposal.is_some_and(|proposal| proposal.revision == report.proposal_revision) {
            record_coverage("map: a coordinator has a corrupt tail");
            self.group_records[report.group.to_usize()].corrupt_tail_holder = Some(report.coordinator.server_id);
            change.groups.push(report.group);
        }
    }

    /// Selects the candidates as if the configuration's servers outside `members` were lost.
    fn select_among_members(&self, members: &[Member]) -> Option<SmallVec<[Member; 1]>> {
        // A corrupt record that no other member has would delay the transfer of the tail.
        let is_impaired = |member: &Member| {
            self.get_liveness(*member) == Liveness::Partitioned
                || has_unrepaired_extents(&self.server_records[&member.server_id].statistics)
        };
        let is_running = |member: &Member| self.get_live_member(member.server_id) == Some(*member);
        let running_members = members.iter().copied().filter(is_running);
        let running_member =
            running_members.min_by_key(|member| (is_impaired(member), self.get_liveness(*member) as u8));
        if let Some(member) = running_member.filter(|member| !is_impaired(member)) {
            return Some(smallvec![member]);
        }

        // A restarted server's disk may be an old one that was not detected, so one disk alone proves nothing.
        let get_live_member = |member: &Member| self.get_live_member(member.server_id);
        let trusted_members = members.iter().filter(|member| self.has_trusted_disk(**member));
        let trusted_members: SmallVec<[Member; 1]> = trusted_members.filter_map(get_live_member).collect();
        let reachable_members: SmallVec<_> = trusted_members.iter().copied().filter(|m| !is_impaired(m)).collect();
        if reachable_members.len() >= 2 {
            record_coverage("map: restarted members compare their logs");
            return Some(reachable_members);
        }
        if let Some(member) = running_member {
            return Some(smallvec![member]);
        }

        // The other members are lost or have old disks. Those are the two failures that a group tolerates.
        let is_lost = |member: &&Member| self.map.servers[&member.server_id].state == ServerState::Lost;
        let remaining_members = members.iter().filter(|member| !is_lost(member));
        let remaining_members: SmallVec<_> = remaining_members.map(get_live_member).collect::<Option<_>>()?;
        let is_eligible = !trusted_members.is_empty() || remaining_members.len() == 1;
        is_eligible.then_some(remaining_members).inspect(|_| record_coverage("map: last members coordinate"))
    }

    /// Returns whether the server is known neither to be lost nor to have lost what `member` stored.
    pub(super) fn has_trusted_disk(&self, member: Member) -> bool {
        self.map.servers[&member.server_id].state != ServerState::Lost
            && self.server_records[&member.server_id].old_disk_incarnation <= member.incarnation
    }

    fn get_liveness(&self, member: Member) -> Liveness {
        self.server_records[&member.server_id].liveness
    }
}
