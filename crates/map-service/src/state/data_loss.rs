//! Guards the last copy of data, and lets a group continue after it has lost one.

use std::collections::BTreeSet;

use epochfs_map::{DataLoss, Group};
use epochfs_protocol::admin::{AdminRefusal, DiscardLostData, ServerChange};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{ServerId, Version};

use super::skipped_members::describe_log_skip;
use super::{Change, CopyHistory, MapState};
use crate::coded_reports::CodedSummary;
use crate::text::{join_arguments, join_names};

impl MapState {
    /// Returns the number of groups of which `changes` may give up a last copy. Only `RemoveLastCopies` may do so.
    pub(super) fn check_last_copies(
        &self,
        changes: &[(String, ServerChange)],
        coded: &CodedSummary,
    ) -> Result<u32, AdminRefusal> {
        let list_ids = |kind: ServerChange| -> BTreeSet<ServerId> {
            changes
                .iter()
                .filter(|(_, change)| *change == kind)
                .filter_map(|(name, _)| self.find_server(name))
                .collect()
        };
        let lost_ids = &list_ids(ServerChange::RemoveLost) | &list_ids(ServerChange::RemoveAwaited);
        let last_copies = self.find_last_copies(&lost_ids, coded);
        // `RemoveAwaited` accepts the risk that a restarted server has an old disk.
        let has_consent = list_ids(ServerChange::RemoveLost).is_empty();
        let accepted_count = if has_consent { last_copies.unconfirmed_group_count } else { 0 };
        if last_copies.groups.len() == accepted_count || !is_safeguard_enabled(Safeguard::LastCopyCheck) {
            return Ok(self.find_last_copies(&list_ids(ServerChange::RemoveLastCopies), coded).groups.len() as u32);
        }
        let lost_names = self.list_server_names(&lost_ids);
        let damaged_count =
            last_copies.groups.len() - last_copies.pending_group_count - last_copies.unconfirmed_group_count;
        if damaged_count == 0 && last_copies.unconfirmed_group_count > accepted_count {
            self.check_removed_logs(changes)?;
            return Err(AdminRefusal(format!(
                "cannot declare {0} lost: {1} groups cannot confirm the fragments of the servers that have restarted. \
                 Start {0}. {2}",
                join_names(&lost_names),
                last_copies.unconfirmed_group_count,
                describe_log_skip("remove --lost", &lost_names)
            )));
        }
        if damaged_count == 0 {
            record_coverage("map: a removal waits for reports");
            return Err(AdminRefusal::create_transient(format!(
                "cannot declare {} lost yet: {} groups have not reported on their coded data since the last failure, \
                 restart or election. `epochfs status` shows what they wait for.",
                join_names(&lost_names),
                last_copies.pending_group_count
            )));
        }
        Err(AdminRefusal(format!(
            "cannot declare {} lost: {} groups have data with no valid copy, or too few confirmed fragments, on \
             servers that are up and reachable, so this may give up its last copy. `epochfs locate --damaged` lists the \
             files. Start or repair those of {} whose disks still exist, and retry. \
             To give up the data, run `epochfs server remove --lost --accept-data-loss {}`.",
            join_names(&lost_names),
            damaged_count,
            join_names(&self.list_server_names(last_copies.other_holder_ids.iter().chain(&lost_ids))),
            join_arguments(&lost_names)
        )))
    }

    pub(super) fn discard_lost_data(&mut self, request: DiscardLostData, mut change: Change) -> Option<u32> {
        if request.epoch != self.map.epoch {
            return None;
        }
        let (mut group_count, previous_ids) = (0, self.map.list_group_members());
        for index in self.list_groups_with_lost_data().iter().map(|group| group.to_usize()) {
            if !request.erases_suspected_copies && !self.list_suspected_members(index).is_empty() {
                continue;
            }
            let active = self.map.groups[index].configuration.clone()?;
            let has_member = !self.list_current_disks(&active.members).is_empty();
            let mut ranges = self.list_past_ranges(index, &active);
            let (group, record) = (&mut self.map.groups[index], &mut self.group_records[index]);
            let last_version = if has_member {
                record_coverage("map: a group continues without its older data");
                let Some(lost_index) = ranges.iter().rposition(|range| range.holder_ids.is_empty()) else { continue };
                let last_version = ranges[lost_index].last_version;
                ranges.retain(|range| range.last_version > last_version);
                group.past_ranges = ranges;
                group.require_new_configuration(change.revision);
                last_version
            } else {
                // The group starts again like a new one, and its former members discard their copies.
                record_coverage("map: a lost group starts empty");
                *group = Group::default();
                Version { epoch: active.epoch, sequence: u64::MAX }
            };
            let loss = DataLoss { epoch: change.epoch, last_version, files: request.files.clone() };
            (group.data_loss, group.changed_revision) = (Some(Box::new(loss)), change.use_revision());
            (record.copies, record.corrupt_tail_holder) = (CopyHistory::from_ranges(&group.past_ranges), None);
            group_count += 1;
        }
        if group_count > 0 {
            change.start_epoch(format!("discarded the lost data of {group_count} groups"));
            self.record_group_members(&previous_ids, &change);
            self.mark_servers_changed(&mut change);
            self.require_new_reports(&change);
        }
        self.discard_diverged_copies(&mut change);
        self.discard_lost_fragments(&request.damaged_extents, &mut change);
        self.commit_change(change);
        Some(group_count)
    }
}
