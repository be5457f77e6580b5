//! Lets a group continue after it has lost the last copy of some data.

use epochfs_map::{DataLoss, Group};
use epochfs_protocol::admin::DiscardLostData;
use epochfs_runtime::record_coverage;
use epochfs_types::Version;

use super::{Change, CopyHistory, MapState};

impl MapState {
    pub(super) fn discard_lost_data(&mut self, request: DiscardLostData, mut change: Change) -> Option<u32> {
        if request.epoch != self.map.epoch {
            return None;
        }
        let groups = self.list_groups_with_lost_data();
        for index in groups.iter().map(|group| group.to_usize()) {
            let active = self.map.groups[index].configuration.clone()?;
            let has_member = active.members.iter().any(|member| self.has_trusted_disk(*member));
            let (group, record) = (&mut self.map.groups[index], &mut self.group_records[index]);
            let last_version = if has_member {
                record_coverage("map: a group continues without its older data");
                group.require_new_configuration(change.revision);
                active.base_version
            } else {
                // The group starts again like a new one, and its former members discard their copies.
                record_coverage("map: a lost group starts empty");
                *group = Group::default();
                Version { epoch: active.epoch, sequence: u64::MAX }
            };
            let loss = DataLoss { epoch: change.epoch, last_version, files: request.files.clone() };
            (group.data_loss, group.changed_revision) = (Some(Box::new(loss)), change.use_revision());
            (record.copies, record.corrupt_tail_holder) = (CopyHistory::default(), None);
        }
        if !groups.is_empty() {
            change.start_epoch(format!("discarded the lost data of {} groups", groups.len()));
            self.mark_servers_changed(&mut change);
        }
        self.commit_change(change);
        Some(groups.len() as u32)
    }
}
