//! Rebuilds the state of a lost map service.
//!
//! The group table of a backup is never used: servers would discard what they have stored since. It comes from the
//! running storage servers. The backup adds what only the map service knew.

use std::collections::BTreeMap;

use epochfs_map::ClusterMap;
use epochfs_protocol::admin::AdminRefusal;
use epochfs_types::{Epoch, Revision, ServerId};

use super::{Change, GroupRecord, Liveness, MapState, ServerRecord, Totals};

/// Exceeds the epochs, revisions and server IDs that the lost service can have issued without any server seeing them.
const COUNTER_MARGIN: u32 = 1_000_000;

#[derive(Clone, Debug)]
pub struct Restoration {
    /// The newest map of any storage server.
    pub map: ClusterMap,
    /// The revision of the backup, and its other parts.
    pub backup_revision: Revision,
    pub server_records: BTreeMap<ServerId, ServerRecord>,
    pub next_server_id: ServerId,
    pub retired_totals: Totals,
}

impl MapState {
    /// Returns whether the backup has yet to be restored.
    pub fn check_restorable(&self, backup_revision: Revision) -> Result<bool, AdminRefusal> {
        if self.restored_revision == Some(backup_revision) || self.map.servers.is_empty() {
            return Ok(self.map.servers.is_empty());
        }
        Err(AdminRefusal(format!(
            "the map service is not empty: it has {} servers. Restore only into members that started with empty directories.",
            self.map.servers.len()
        )))
    }

    pub(super) fn restore_backup(
        &mut self,
        restoration: Restoration,
        mut change: Change,
    ) -> Result<Epoch, AdminRefusal> {
        let Restoration { mut map, backup_revision, mut server_records, next_server_id, retired_totals } = restoration;
        if !self.check_restorable(backup_revision)? {
            return Ok(self.map.epoch);
        }
        map.epoch = Epoch(map.epoch.max(self.map.epoch).0 + u64::from(COUNTER_MARGIN));
        map.revision = Revision(map.revision.max(self.map.revision).0 + u64::from(COUNTER_MARGIN));
        let records = map.servers.iter().map(|(server_id, server)| {
            let record = server_records.remove(server_id).unwrap_or_default();
            let liveness = match server.exclusion {
                None => Liveness::Healthy,
                Some(_) if server.down_since.is_some() => Liveness::Down,
                Some(exclusion) if exclusion.is_reachable => Liveness::Slow,
                Some(_) => Liveness::Partitioned,
            };
            (
                *server_id,
                ServerRecord {
                    liveness,
                    is_superseded: server.name.contains('~'),
                    clean_incarnations: Default::default(),
                    ..record
                },
            )
        });
        let highest_id = map.servers.keys().copied().fold(next_server_id, ServerId::max);
        let interim_credentials = self.map.credentials.clone();
        *self = Self {
            server_records: records.collect(),
            group_records: map.groups.iter().map(create_group_record).collect(),
            map,
            next_server_id: ServerId(highest_id.0 + COUNTER_MARGIN),
            retired_totals,
            restored_revision: Some(backup_revision),
            ..Self::default()
        };

        change = Change::new(self, change.time);
        change.start_epoch("restored from a backup".to_owned());
        self.mark_servers_changed(&mut change);
        self.restore_report_epochs(&change);
        self.merge_restored_credentials(&interim_credentials, &mut change);
        // Any group may be sealed by a proposal that the source of the map had not seen.
        self.map.groups.iter_mut().for_each(|group| group.require_new_configuration(change.revision));
        self.plan_targets();
        self.commit_change(change);
        Ok(self.map.epoch)
    }
}

fn create_group_record(group: &epochfs_map::Group) -> GroupRecord {
    let target = group.configuration.as_ref().map(|active| active.members.map(|member| member.server_id));
    GroupRecord { target, ..GroupRecord::default() }
}
