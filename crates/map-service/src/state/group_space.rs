//! Whether a server has space for a copy of a group.
//!
//! The map service estimates that before a move. The new member then reserves the exact bytes, or reports a refusal.
//! A refused group goes to a server with space, or back to its former member, so every move that copies data can end.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::ServerState;
use epochfs_protocol::map::ReportRefusedGroups;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{Epoch, FeatureVersion, REPLICA_COUNT, ServerId};
use serde::{Deserialize, Serialize};

use super::{Change, MapState, PoolSpace};

/// A server's report that it cannot reserve what it lacks of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceRefusal {
    /// The configuration in which the server was a member.
    epoch: Epoch,
    missing_bytes: u64,
    /// [`PoolSpace::group_bytes`] at that time.
    group_bytes: u64,
}

impl SpaceRefusal {
    /// Nobody measures the group again after its return, so the figure shrinks with the mean of all groups.
    fn estimate_missing_bytes(&self, group_bytes: u64) -> u64 {
        let scaled_bytes = u128::from(self.missing_bytes) * u128::from(group_bytes.min(self.group_bytes));
        scaled_bytes.checked_div(self.group_bytes.into()).map_or(self.missing_bytes, |bytes| bytes as u64)
    }
}

/// The last refusal of each server, until the group is complete on its target.
pub type SpaceRefusals = BTreeMap<ServerId, SpaceRefusal>;

/// The space that a server has for further groups.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpareSpace {
    /// The available bytes, less those that it has yet to copy.
    pub free_bytes: u64,
    /// The part that a move should leave, so that the server is not full afterwards and keeps its write reserve.
    pub margin_bytes: u64,
    /// Whether `margin_bytes` includes a repair reserve, which a repair may need to its end.
    pub has_repair_reserve: bool,
}

/// How well a group fits on a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// The server has the group or is admitted to it, or the group fits beside the margin.
    Ample,
    /// It needs a part of the margin.
    Tight,
    None,
}

impl MapState {
    /// Replaces the refusals of `member` in the active configurations.
    pub(super) fn record_space_refusals(&mut self, report: &ReportRefusedGroups, change: &mut Change) {
        if !self.is_current(report.member)
            || self.map.feature_version < FeatureVersion::V4
            || !is_safeguard_enabled(Safeguard::RefusedGroupReturn)
        {
            return;
        }
        let (server_id, group_bytes) = (report.member.server_id, PoolSpace::new(self, &[]).group_bytes);
        let refused_groups = BTreeMap::from_iter(report.groups.iter().map(|entry| (entry.group, entry)));
        for ((index, group), record) in self.map.iter_groups().zip(&mut self.group_records) {
            let Some(active) = group.configuration.as_ref().filter(|active| active.members.contains(&report.member))
            else {
                continue;
            };
            let entry = refused_groups.get(&index).filter(|entry| entry.epoch == active.epoch);
            if let Some(entry) = entry {
                record_coverage("map: a member refuses a group");
                let refusal = SpaceRefusal { epoch: entry.epoch, missing_bytes: entry.missing_bytes, group_bytes };
                record.space_refusals.insert(server_id, refusal);
                change.groups.push(index);
            } else if record.space_refusals.get(&server_id).is_some_and(|refusal| refusal.epoch == active.epoch) {
                record.space_refusals.remove(&server_id);
            }
        }
    }

    /// Returns the members of the group `index` that cannot reserve what they lack.
    pub(super) fn iter_refusing_members(&self, index: usize) -> impl Iterator<Item = ServerId> {
        let active = self.map.groups[index].configuration.as_ref();
        let refusals = self.group_records[index].space_refusals.iter().filter(move |(server_id, refusal)| {
            active.is_some_and(|active| {
                active.epoch == refusal.epoch
                    && active.find_member(**server_id).is_some_and(|at| !active.is_complete[at])
            })
        });
        refusals.map(|(server_id, _)| *server_id)
    }

    /// Returns whether the group `index` has a member that is not in its target.
    pub(super) fn is_displaced(&self, index: usize) -> bool {
        let placement = self.map.groups[index].configuration.as_ref().zip(self.group_records[index].target);
        placement
            .is_some_and(|(active, target)| active.members.iter().any(|member| !target.contains(&member.server_id)))
    }

    /// Returns the servers whose lack of space keeps a group from three complete members, or keeps it on a draining one.
    pub(crate) fn list_blocking_servers(&self, space: &PoolSpace) -> BTreeSet<ServerId> {
        let is_draining = |server_id| self.map.servers[&server_id].state == ServerState::Draining;
        let mut server_ids = BTreeSet::new();
        for (index, (group, record)) in self.map.groups.iter().zip(&self.group_records).enumerate() {
            server_ids.extend(self.iter_refusing_members(index));
            let mut members = group.configuration.iter().flat_map(|active| active.members);
            if group.proposal.is_none() && members.any(|member| is_draining(member.server_id)) {
                let lacks_space = |server_id: &ServerId| {
                    self.is_in_service(*server_id)
                        && self.assess_fit(index, *server_id, space.get_spare_space(*server_id), space.group_bytes)
                            == Fit::None
                };
                server_ids.extend(record.target.into_iter().flatten().filter(lacks_space));
            }
        }
        server_ids
    }

    /// Returns the bytes that `server_id` must find for the group `index`, or `None` if it is a member or proposed one.
    pub(super) fn estimate_required_bytes(&self, index: usize, server_id: ServerId, group_bytes: u64) -> Option<u64> {
        let (group, refusals) = (&self.map.groups[index], &self.group_records[index].space_refusals);
        let proposed_members = group.proposal.iter().filter_map(|proposal| proposal.members).flatten();
        let mut members = group.configuration.as_ref()?.members.into_iter().chain(proposed_members);
        if members.any(|member| member.server_id == server_id) {
            return None;
        }
        let estimate_bytes = |refusal: &SpaceRefusal| refusal.estimate_missing_bytes(group_bytes);
        Some(match self.has_former_copy(index, server_id) {
            true => refusals.get(&server_id).map_or(0, estimate_bytes),
            false => refusals.values().map(estimate_bytes).fold(group_bytes, u64::max),
        })
    }

    /// Returns whether the server lacks only what was written since it left the group `index`.
    fn has_former_copy(&self, index: usize, server_id: ServerId) -> bool {
        self.map.groups[index].former_members.iter().any(|former| former.server_id == server_id && former.was_complete)
    }

    /// Returns whether three servers that are up have a complete copy of the group `index`.
    fn has_all_copies(&self, index: usize) -> bool {
        let is_up = |server_id| self.map.servers.get(&server_id).is_some_and(|server| server.down_since.is_none());
        let holders = self.map.groups[index].iter_holders();
        holders.filter(|(server_id, is_complete)| *is_complete && is_up(*server_id)).count() >= REPLICA_COUNT
    }

    /// Returns how the group `index` fits on `server_id`, which has `spare`. The mean group has `group_bytes`.
    pub(super) fn assess_fit(&self, index: usize, server_id: ServerId, spare: SpareSpace, group_bytes: u64) -> Fit {
        let Some(required_bytes) = self.estimate_required_bytes(index, server_id, group_bytes) else {
            return if self.iter_refusing_members(index).any(|id| id == server_id) { Fit::None } else { Fit::Ample };
        };
        let margin_bytes = if self.has_former_copy(index, server_id) { 0 } else { spare.margin_bytes };
        // After a refusal, the group would otherwise go to each server with a tight fit in turn.
        let refusals = &self.group_records[index].space_refusals;
        let may_use_margin = refusals.is_empty()
            || spare.has_repair_reserve && !refusals.contains_key(&server_id) && !self.has_all_copies(index);
        if required_bytes.saturating_add(margin_bytes) <= spare.free_bytes {
            Fit::Ample
        } else if required_bytes < spare.free_bytes && may_use_margin {
            Fit::Tight
        } else {
            Fit::None
        }
    }
}
