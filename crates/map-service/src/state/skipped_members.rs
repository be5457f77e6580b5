//! Requires consent before a group continues without a member's log, and tracks that member until its copy is compared.

use std::collections::BTreeSet;

use epochfs_map::SkippedMember;
use epochfs_protocol::admin::{AdminRefusal, ServerChange};
use epochfs_protocol::skipped_members::ReportSkippedCopies;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{FeatureVersion, GroupIndex, ServerId, Version};

use super::{Change, MapState};
use crate::text::{join_arguments, join_names};

/// Returns the sentences that offer `command`, which skips the awaited logs of the servers `names`.
pub fn describe_log_skip(command: &str, names: &[String]) -> String {
    format!(
        "If that is not possible, run `epochfs server {command} {} --accept-loss-if-restored`. Saved writes are then \
         lost if the running nodes were restored from snapshots or copies, which cannot always be detected.",
        join_arguments(names)
    )
}

/// Refuses `command` for the servers `names`, whose logs `group_count` groups wait for, unless it `has_consent`.
pub(super) fn check_log_skip(
    command: &str,
    names: &[String],
    group_count: usize,
    has_consent: bool,
) -> Result<(), AdminRefusal> {
    if group_count == 0 || has_consent || !is_safeguard_enabled(Safeguard::LogSkipConsent) {
        return Ok(());
    }
    let (advice, names) = (describe_log_skip(command, names), join_names(names));
    Err(AdminRefusal(format!(
        "{group_count} groups wait for {names}: their other members have restarted, and may lack saved writes. \
         Start {names}. {advice}"
    )))
}

impl MapState {
    /// Refuses a removal that skips an awaited log, or gives up a diverged copy, without the consent of its kind.
    pub(super) fn check_removed_logs(&self, changes: &[(String, ServerChange)]) -> Result<(), AdminRefusal> {
        use ServerChange::{Remove, RemoveAwaited, RemoveLost};
        let list_ids = |kinds: &[ServerChange]| {
            let names = changes.iter().filter(|(_, kind)| kinds.contains(kind));
            BTreeSet::from_iter(names.filter_map(|(name, _)| self.find_server(name)))
        };
        let diverged_ids = BTreeSet::from_iter(self.map.groups.iter().flat_map(|group| group.iter_diverged_ids()));
        let names = self.list_server_names(diverged_ids.intersection(&list_ids(&[Remove, RemoveLost, RemoveAwaited])));
        if !names.is_empty() {
            return Err(AdminRefusal(format!(
                "cannot remove {}: saved writes exist only there. `epochfs locate --damaged` lists the files. To give \
                 those writes up, run `epochfs discard-lost-data` first.",
                join_names(&names)
            )));
        }
        let lost_ids = list_ids(&[RemoveLost]);
        let is_affected = |index: &usize| self.list_awaited_servers(*index).iter().any(|id| lost_ids.contains(id));
        let group_count = (0..self.map.groups.len()).filter(|index| !lost_ids.is_empty() && is_affected(index)).count();
        check_log_skip("remove --lost", &self.list_server_names(&lost_ids), group_count, false)
    }

    /// Records the members that the proposal of the group `index` skips. It must precede that proposal's activation.
    pub(super) fn record_skipped_members(&mut self, index: usize, coordinator_log_end: Option<Version>) {
        let Some(coordinator_log_end) = coordinator_log_end.filter(|_| self.map.feature_version >= FeatureVersion::V4)
        else {
            return;
        };
        for server_id in self.list_skipped_servers(index) {
            let is_coordinator_stale = self.has_only_old_disks(index);
            let skipped = SkippedMember { server_id, coordinator_log_end, is_coordinator_stale, is_diverged: false };
            self.map.groups[index].skipped_members.push(skipped);
        }
    }

    pub(super) fn record_skipped_copies(&mut self, report: &ReportSkippedCopies, change: &mut Change) {
        let (server_id, mut diverged_count) = (report.member.server_id, 0);
        if !self.is_current(report.member) {
            return;
        }
        for (index, is_diverged) in &report.groups {
            let is_unreported = |skipped: &SkippedMember| skipped.server_id == server_id && !skipped.is_diverged;
            let Some(group) = self.map.groups.get_mut(index.to_usize()) else { continue };
            let Some(position) = group.skipped_members.iter().position(is_unreported) else { continue };
            match is_diverged {
                true => group.skipped_members[position].is_diverged = true,
                false => drop(group.skipped_members.remove(position)),
            }
            diverged_count += usize::from(*is_diverged);
            group.changed_revision = change.use_revision();
            change.groups.push(*index);
        }
        if diverged_count > 0 {
            let name = &self.map.servers[&server_id].name;
            change.start_epoch(format!("{name} has saved writes that {diverged_count} groups lack"));
        }
    }

    /// Lets the diverged servers erase their copies, and become members again.
    pub(super) fn discard_diverged_copies(&mut self, change: &mut Change) {
        let group_count = self.remove_skipped_members(|skipped| skipped.is_diverged, change);
        if group_count > 0 {
            change.start_epoch(format!("discarded the abandoned writes of {group_count} groups"));
        }
    }

    pub(super) fn forget_skipped_member(&mut self, server_id: ServerId, change: &mut Change) {
        self.remove_skipped_members(|skipped| skipped.server_id == server_id, change);
    }

    /// Returns the number of groups that have changed.
    fn remove_skipped_members(&mut self, is_removed: impl Fn(&SkippedMember) -> bool, change: &mut Change) -> usize {
        let mut group_count = 0;
        for (index, group) in (0..).map(GroupIndex).zip(&mut self.map.groups) {
            if group.skipped_members.extract_if(.., |skipped| is_removed(skipped)).count() > 0 {
                group.changed_revision = change.use_revision();
                change.groups.push(index);
                group_count += 1;
            }
        }
        group_count
    }
}
