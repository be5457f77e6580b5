//! Which servers are known to hold each part of a group's history. It serves reports and discards, not releases.

use std::collections::BTreeSet;

use epochfs_map::{Configuration, Group, PastRange, ServerState};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{GroupIndex, PARITY_COUNT, REPLICA_COUNT, ServerId, Version};
use serde::{Deserialize, Serialize};

use super::{Change, MapState};
use crate::coded_reports::CodedSummary;
use crate::copies::CopyCondition;

/// Limit on the holder sets of one group. Beyond it, sets are merged, which understates the copies, even to none.
/// [`Group::past_ranges`] is exact, so the sets are read only for a row that has none.
const MAX_HOLDER_SETS: usize = 16;

/// For each range of versions below the active configuration's base, the servers that hold it.
///
/// It is empty until the base has advanced since the last release. Until then, the complete members and former members
/// of the group's row hold all of those versions, and no other server holds any. A set that includes another is omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyHistory {
    holder_sets: Vec<BTreeSet<ServerId>>,
}

impl CopyHistory {
    /// Returns what the row alone proves, for a restored map. It can understate the copies.
    pub(super) fn infer_from_row(group: &Group) -> Self {
        if !group.past_ranges.is_empty() {
            return Self::from_ranges(&group.past_ranges);
        }
        let mut history = Self::default();
        let Some(active) = group.configuration.as_ref().filter(|_| !group.former_members.is_empty()) else {
            return history;
        };
        let discarded_version = group.data_loss.as_ref().map_or(Version::ZERO, |loss| loss.last_version);
        let range_ends = group.former_members.iter().map(|former| former.last_version).chain([active.base_version]);
        for range_end in range_ends.filter(|version| *version > discarded_version) {
            let has_left_before = |server_id| {
                group
                    .former_members
                    .iter()
                    .any(|former| former.server_id == server_id && former.last_version < range_end)
            };
            let holders = || group.iter_holders().filter(|(server_id, _)| !has_left_before(*server_id));
            let complete_ids = BTreeSet::from_iter(holders().filter(|(_, is_complete)| *is_complete).map(|(id, _)| id));
            // Only complete holders count for the oldest range. Without any, the lost history had an empty set too.
            if complete_ids.is_empty() && group.iter_holders().any(|(_, is_complete)| is_complete) {
                // Any incomplete holder may have the only copy. An empty set would declare the range lost.
                holders().for_each(|(server_id, _)| history.add_range([server_id].into()));
            } else {
                history.add_range(complete_ids);
            }
        }
        history
    }

    pub(super) fn from_ranges(ranges: &[PastRange]) -> Self {
        let mut history = Self::default();
        ranges.iter().for_each(|range| history.add_range(range.holder_ids.clone()));
        history
    }

    /// Records the range that a configuration ordered.
    fn add_range(&mut self, mut holders: BTreeSet<ServerId>) {
        if self.holder_sets.len() >= MAX_HOLDER_SETS {
            self.holder_sets.sort_by_key(|set| set.intersection(&holders).count());
            holders = &holders & &self.holder_sets.pop().unwrap_or_default();
        }
        if !self.holder_sets.iter().any(|set| set.is_subset(&holders)) {
            self.holder_sets.retain(|set| !holders.is_subset(set));
            self.holder_sets.push(holders);
        }
    }

    fn iter_sets<'a>(&'a mut self, group: &'a mut Group) -> impl Iterator<Item = &'a mut BTreeSet<ServerId>> {
        self.holder_sets.iter_mut().chain(group.past_ranges.iter_mut().map(|range| &mut range.holder_ids))
    }

    /// Adds the server to every set, and to every past range of `group`.
    pub(super) fn add_complete_holder(&mut self, group: &mut Group, server_id: ServerId) {
        self.iter_sets(group).for_each(|set| _ = set.insert(server_id));
    }

    fn remove_holder(&mut self, group: &mut Group, server_id: ServerId) {
        self.iter_sets(group).for_each(|set| _ = set.remove(&server_id));
    }
}

/// The result of [`MapState::find_last_copies`].
#[derive(Default)]
pub(super) struct LastCopies {
    pub groups: BTreeSet<GroupIndex>,
    /// The number of `groups` that are listed only because their next report on coded data is pending.
    pub pending_group_count: usize,
    /// The number of `groups` that cannot report, and that lack fragments only if a restarted server has an old disk.
    pub unconfirmed_group_count: usize,
    /// The other servers that may have that data. None has an intact, reachable copy.
    pub other_holder_ids: BTreeSet<ServerId>,
}

impl MapState {
    /// Returns the holders of each part of a group's data. A group that has never had a configuration has no part.
    pub(crate) fn list_holder_sets(&self, group: GroupIndex) -> Vec<BTreeSet<ServerId>> {
        let Some(active) = &self.map.groups[group.to_usize()].configuration else { return Vec::new() };
        let ranges = self.list_past_ranges(group.to_usize(), active);
        let mut sets = Vec::from_iter(ranges.into_iter().map(|range| range.holder_ids));
        sets.push(self.list_current_disks(&active.members).into_iter().map(|member| member.server_id).collect());
        sets
    }

    fn list_trusted_members(&self, configuration: &Configuration) -> BTreeSet<ServerId> {
        let members = configuration.members.iter().filter(|member| self.has_trusted_disk(**member));
        members.map(|member| member.server_id).collect()
    }

    /// Returns the history of the group `index`, with the set that an empty history implies.
    fn expand_history(&self, index: usize, active: &Configuration) -> CopyHistory {
        let (group, mut history) = (&self.map.groups[index], self.group_records[index].copies.clone());
        let discarded_version = group.data_loss.as_ref().map_or(Version::ZERO, |loss| loss.last_version);
        if history.holder_sets.is_empty()
            && active.base_version > discarded_version
            && is_safeguard_enabled(Safeguard::IdleGroupCopies)
        {
            history.add_range(group.iter_holders().filter(|(_, is_complete)| *is_complete).map(|(id, _)| id).collect());
        }
        history
    }

    /// Returns the past ranges of the group `index`. If its row has none, any holder set may end at the base version.
    pub(super) fn list_past_ranges(&self, index: usize, active: &Configuration) -> Vec<PastRange> {
        let mut ranges = self.map.groups[index].past_ranges.clone();
        if ranges.is_empty() {
            let sets = self.expand_history(index, active).holder_sets.into_iter();
            ranges.extend(sets.map(|holder_ids| PastRange { last_version: active.base_version, holder_ids }));
        }
        ranges
    }

    /// Stores the holders that the completeness of the members of the group `index` implies, before that is withdrawn.
    pub(super) fn store_implied_history(&mut self, index: usize) {
        let Some(active) = &self.map.groups[index].configuration else { return };
        (self.group_records[index].copies, self.map.groups[index].past_ranges) =
            (self.expand_history(index, active), self.list_past_ranges(index, active));
    }

    /// Records the holders of the versions up to the base of `next`, which is about to replace the active configuration.
    pub(super) fn record_copies(&mut self, index: usize, next: &Configuration, is_partial: [bool; REPLICA_COUNT]) {
        let Some(active) = &self.map.groups[index].configuration.clone() else { return };
        let (mut history, mut ranges) = (self.expand_history(index, active), self.list_past_ranges(index, active));
        if next.base_version > active.base_version {
            let holder_ids = self.list_trusted_members(active);
            history.add_range(holder_ids.clone());
            // An older range with these holders cannot be lost without the new one.
            ranges.retain(|range| !holder_ids.is_subset(&range.holder_ids));
            ranges.push(PastRange { last_version: next.base_version, holder_ids });
        }
        let group = &mut self.map.groups[index];
        group.past_ranges = ranges;
        for ((member, is_complete), is_partial) in next.members.iter().zip(next.is_complete).zip(is_partial) {
            if is_complete || (is_partial && is_safeguard_enabled(Safeguard::PartialHolders)) {
                history.add_complete_holder(group, member.server_id);
            } else if active.find_member(member.server_id).is_some_and(|position| active.is_complete[position]) {
                // A complete member has gaps only if it has restarted with an old disk.
                history.remove_holder(group, member.server_id);
            }
        }
        self.group_records[index].copies = history;
    }

    /// Returns the groups that have data with no holder at all.
    pub(super) fn list_groups_with_lost_data(&self) -> Vec<GroupIndex> {
        let groups = self.map.iter_groups().map(|(group, _)| group);
        groups.filter(|group| self.list_holder_sets(*group).iter().any(BTreeSet::is_empty)).collect()
    }

    /// Finds the data of which `server_ids`, which are down, may have the last valid copy or a needed fragment.
    ///
    /// The copy of another unreachable server does not count, because its disks may be gone too. Any member or former
    /// member among `server_ids` counts, because an unfinished backfill or an old disk can have more than is recorded.
    pub(super) fn find_last_copies(&self, server_ids: &BTreeSet<ServerId>, coded: &CodedSummary) -> LastCopies {
        let mut last_copies = LastCopies::default();
        let is_given_up = |id: ServerId| server_ids.contains(&id) && self.map.servers[&id].state != ServerState::Lost;
        for (group, row) in self.map.iter_groups().filter(|(_, row)| row.iter_holders().any(|(id, _)| is_given_up(id)))
        {
            let holder_sets = self.list_holder_sets(group);
            let is_intact = |id: &ServerId| self.get_copy_condition(row, &holder_sets, *id) == CopyCondition::Intact;
            let sets = Vec::from_iter(holder_sets.iter().filter(|set| !set.iter().any(is_intact)));
            last_copies.groups.extend((!sets.is_empty()).then_some(group));
            last_copies.other_holder_ids.extend(sets.iter().flat_map(|set| set.difference(server_ids)));
        }
        let is_holder = |id: &ServerId| is_given_up(*id) && self.may_hold_fragments(*id);
        if server_ids.iter().any(is_holder) && is_safeguard_enabled(Safeguard::LastFragmentCheck) {
            let pending_groups = self.list_groups_with_pending_reports(coded);
            let has_too_many_failures = self.count_failed_holders() > PARITY_COUNT;
            for group in self.list_undecodable_groups(coded, |holder_ids| holder_ids.iter().any(is_holder)) {
                let holder_ids = coded.needed_holders.get(&group).into_iter().flatten();
                last_copies
                    .other_holder_ids
                    .extend(holder_ids.filter(|id| !server_ids.contains(id) && self.is_in_service(**id)));
                if !last_copies.groups.insert(group) {
                    continue;
                } else if pending_groups.contains(&group) {
                    last_copies.pending_group_count += 1;
                } else if !has_too_many_failures && !coded.needed_holders.contains_key(&group) {
                    last_copies.unconfirmed_group_count += 1;
                }
            }
            // A fragment on a failed disk counts as valid in the reports until a read of it has failed.
            let disk_ids = self.server_records.iter().filter(|(_, record)| record.has_unrepaired_disk());
            let disk_ids = Vec::from_iter(disk_ids.map(|(id, _)| *id).filter(|id| !server_ids.contains(id)));
            if has_too_many_failures && !disk_ids.is_empty() {
                last_copies.groups.extend(&coded.degraded_groups);
                last_copies.other_holder_ids.extend(disk_ids);
            }
        }
        last_copies
    }

    /// Stops counting the copies of a server that is lost or has an old disk.
    pub(super) fn forget_copies(&mut self, server_id: ServerId, change: &mut Change) {
        let is_lost = self.map.servers[&server_id].state == ServerState::Lost;
        for (group, record) in self.map.groups.iter_mut().zip(&mut self.group_records) {
            record.copies.remove_holder(group, server_id);
            if let Some(configuration) = &mut group.configuration
                && let Some(position) = configuration.find_member(server_id)
            {
                configuration.is_complete[position] = false;
                group.changed_revision = change.use_revision();
            }
            if let Some(position) = group.former_members.iter().position(|former| former.server_id == server_id) {
                group.former_members[position].was_complete = false;
                if is_lost {
                    group.former_members.remove(position);
                }
                group.changed_revision = change.use_revision();
            }
        }
    }
}
