//! Which servers are known to hold each part of a group's history. It serves reports and `ok-to-stop`, not releases.

use std::collections::BTreeSet;

use epochfs_map::ServerState;
use epochfs_types::{GroupIndex, ServerId};
use serde::{Deserialize, Serialize};

use super::{Change, MapState};

/// Limit on the holder sets of one group. Beyond it, sets are merged, which can only understate the copies.
const MAX_HOLDER_SETS: usize = 16;

/// For each range of versions below the active configuration's base, the servers that hold it.
///
/// It is empty while three complete members hold everything. A set that includes another one is omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyHistory {
    holder_sets: Vec<BTreeSet<ServerId>>,
}

impl CopyHistory {
    /// Records the range that a configuration ordered.
    pub(super) fn add_range(&mut self, mut holders: BTreeSet<ServerId>) {
        if self.holder_sets.len() >= MAX_HOLDER_SETS {
            self.holder_sets.sort_by_key(|set| set.intersection(&holders).count());
            holders = &holders & &self.holder_sets.pop().unwrap_or_default();
        }
        if !self.holder_sets.iter().any(|set| set.is_subset(&holders)) {
            self.holder_sets.retain(|set| !holders.is_subset(set));
            self.holder_sets.push(holders);
        }
    }

    pub(super) fn add_complete_holder(&mut self, server_id: ServerId) {
        self.holder_sets.iter_mut().for_each(|set| _ = set.insert(server_id));
    }
}

impl MapState {
    /// Returns the holders of the part of a group's data that has the fewest holders for which `is_counted` is true.
    ///
    /// Returns `None` for a group that has never had a configuration, and so has no data.
    pub fn find_weakest_holders(
        &self,
        group: GroupIndex,
        is_counted: impl Fn(ServerId) -> bool,
    ) -> Option<Vec<ServerId>> {
        let configuration = self.map.groups[group.to_usize()].configuration.as_ref()?;
        let members = configuration.members.iter().filter(|member| self.has_trusted_disk(**member));
        let older_sets = self.group_records[group.to_usize()].copies.holder_sets.iter();
        let sets = older_sets.map(|set| set.iter().copied().collect::<Vec<_>>());
        sets.chain([members.map(|member| member.server_id).collect()])
            .min_by_key(|set| (set.iter().filter(|server_id| is_counted(**server_id)).count(), set.len()))
    }

    /// Returns the number of copies, on servers that are up, of the group's least redundant data.
    pub fn count_live_copies(&self, group: GroupIndex) -> Option<usize> {
        let is_up = |server_id| self.get_live_member(server_id).is_some();
        Some(self.find_weakest_holders(group, is_up)?.into_iter().filter(|server_id| is_up(*server_id)).count())
    }

    /// Returns the groups that have data with no holder at all.
    pub(super) fn list_groups_with_lost_data(&self) -> Vec<GroupIndex> {
        let groups = self.map.iter_groups().map(|(group, _)| group);
        groups.filter(|group| self.find_weakest_holders(*group, |_| true).is_some_and(|ids| ids.is_empty())).collect()
    }

    /// Stops counting the copies of a server that is lost or has an old disk.
    pub(super) fn forget_copies(&mut self, server_id: ServerId, change: &mut Change) {
        let is_lost = self.map.servers[&server_id].state == ServerState::Lost;
        for (group, record) in self.map.groups.iter_mut().zip(&mut self.group_records) {
            record.copies.holder_sets.iter_mut().for_each(|set| _ = set.remove(&server_id));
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
