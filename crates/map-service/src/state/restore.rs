//! Rebuilds the state of a map service that has lost it, or has returned to an earlier one.
//!
//! The group table of an old backup is never used: servers would discard what they have stored since. It comes from
//! the storage servers. The backup adds what only the map service knew, as far as that cannot have changed.

use std::collections::BTreeMap;

use epochfs_map::quorums::{RESTORE_MARGIN, list_missing_witnesses};
use epochfs_map::{ClusterMap, Exclusion, Group, Server, ServerState};
use epochfs_protocol::admin::AdminRefusal;
use epochfs_protocol::map_offer::OfferMap;
use epochfs_types::{Epoch, Revision, ServerId};

use super::registration::UNKNOWN_FAILURE_DOMAIN;
use super::{Change, CopyHistory, GroupRecord, Liveness, MapState, ServerRecord, Totals};
use crate::text::join_names;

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

impl Restoration {
    /// Brings the records of `backup` up to `map`. `offers` are by store ID.
    pub fn new(backup: MapState, map: ClusterMap, offers: &BTreeMap<u64, OfferMap>) -> Self {
        let restore_record = |(server_id, server): (&ServerId, &Server)| {
            let old_server = backup.map.servers.get(server_id).filter(|old| old.store_id == server.store_id);
            let mut record = old_server.map(|_| backup.server_records[server_id].clone()).unwrap_or_default();
            if let Some(offer) = offers.get(&server.store_id).filter(|offer| offer.is_registered) {
                record.configured_failure_domain.clone_from(&offer.registration.failure_domain);
                record.mount_points.clone_from(&offer.registration.mount_points);
            } else if old_server.is_none_or(|old| old.incarnation != server.incarnation) {
                record.configured_failure_domain = Some(UNKNOWN_FAILURE_DOMAIN.to_owned());
            }
            if old_server.is_some_and(|old| old.incarnation != server.incarnation) {
                // Each incarnation numbers its reports from 1.
                record.directory_sequence = record.directory_sequence.map(|_| 0);
            }
            record.old_disk_incarnation = record.old_disk_incarnation.max(server.old_disk_incarnation);
            if old_server.is_some_and(|old| old.incarnation < record.old_disk_incarnation) {
                // The backup has the position of the disk that the old one has replaced.
                record.log_position = 0;
            }
            (*server_id, record)
        };
        let mut server_records = BTreeMap::from_iter(map.servers.iter().map(restore_record));
        // A server becomes a member only after its store has recorded the incarnation.
        for member in map.groups.iter().flat_map(|group| &group.configuration).flat_map(|active| active.members) {
            server_records.entry(member.server_id).and_modify(|record| {
                record.stored_incarnation = record.stored_incarnation.max(member.incarnation);
            });
        }
        let MapState { next_server_id, retired_totals, .. } = backup;
        Self { map, backup_revision: backup.map.revision, server_records, next_server_id, retired_totals }
    }

    /// Checks that no data can depend on a newer map, given the servers that have shown that they have none.
    pub fn check_witnesses(&self, has_answered: impl Fn(ServerId, &Server) -> bool) -> Result<(), AdminRefusal> {
        let silent_names = list_missing_witnesses(&self.map, false, has_answered);
        if silent_names.is_empty() {
            return Ok(());
        }
        Err(AdminRefusal(format!(
            "{} servers do not answer ({}), or have old disks, and may have data under a newer map than revision {}. \
             Start all but two storage servers, and at least three, with their current disks. If their disks are gone, \
             run `epochfs restore map` with --accept-stale-data.",
            silent_names.len(),
            join_names(&silent_names),
            self.map.revision
        )))
    }

    /// Returns whether the sender of `offer` cannot have stored data under a newer map than this one.
    pub fn covers_offer(&self, server_id: ServerId, offer: &OfferMap) -> bool {
        let is_old_disk = self.server_records[&server_id].is_old_disk(&offer.registration);
        offer.is_registered || (offer.installed_epoch <= self.map.epoch && !is_old_disk)
    }
}

impl MapState {
    /// Returns whether the backup has yet to be restored.
    pub fn check_restorable(&self, backup_revision: Revision) -> Result<bool, AdminRefusal> {
        if self.restored_revision == Some(backup_revision) || !self.map.is_in_use() {
            return Ok(!self.map.is_in_use());
        }
        Err(AdminRefusal(format!(
            "the map service is not empty: it has {} servers. Restore only into members that started with empty directories.",
            self.map.servers.len()
        )))
    }

    /// A map that is in use is replaced only if it has itself served as the backup, because it is outdated.
    pub(super) fn restore_backup(&mut self, restoration: Restoration, change: Change) -> Result<Epoch, AdminRefusal> {
        if self.map.revision == restoration.backup_revision || self.check_restorable(restoration.backup_revision)? {
            self.replace_map(restoration, change);
        }
        Ok(self.map.epoch)
    }

    fn replace_map(&mut self, restoration: Restoration, mut change: Change) {
        let Restoration { mut map, backup_revision, mut server_records, next_server_id, retired_totals } = restoration;
        map.epoch = Epoch(map.epoch.max(self.map.epoch).0 + u64::from(RESTORE_MARGIN));
        map.revision = Revision(map.revision.max(self.map.revision).0 + u64::from(RESTORE_MARGIN));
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
        let restored_state = Self {
            server_records: records.collect(),
            group_records: map.groups.iter().map(create_group_record).collect(),
            map,
            next_server_id: ServerId(highest_id.0 + RESTORE_MARGIN),
            retired_totals,
            restored_revision: Some(backup_revision),
            ..Self::default()
        };
        let interim_map = std::mem::replace(self, restored_state).map;

        change = Change::new(self, change.time);
        change.start_epoch("restored from a backup".to_owned());
        self.mark_servers_changed(&mut change);
        if !interim_map.is_in_use() {
            interim_map.servers.into_values().for_each(|server| self.keep_interim_server(server, &change));
        }
        self.map.ended_sessions.extend(interim_map.ended_sessions);
        self.map.ended_sessions_revision = change.revision;
        self.restore_report_epochs(&change);
        self.merge_restored_credentials(&interim_map.credentials, &mut change);
        // Any group may be sealed by a proposal that the source of the map had not seen.
        self.map.groups.iter_mut().for_each(|group| group.require_new_configuration(change.revision));
        self.plan_targets();
        self.commit_change(change);
    }

    /// Gives a new ID to a store that has registered with the empty service. Its process exits, and registers again.
    fn keep_interim_server(&mut self, server: Server, change: &Change) {
        if self.map.servers.values().any(|other| other.store_id == server.store_id) {
            return;
        }
        let server_id = self.next_server_id;
        self.next_server_id.0 += 1;
        let name = match self.find_server(&server.name) {
            Some(_) => format!("{}~{server_id}", server.name),
            None => server.name.clone(),
        };
        let (down_since, exclusion) =
            (Some(change.time), Some(Exclusion { start_time: change.time, is_reachable: false }));
        self.map
            .servers
            .insert(server_id, Server { name, state: ServerState::Standby, down_since, exclusion, ..server });
        self.server_records.insert(server_id, ServerRecord { liveness: Liveness::Down, ..ServerRecord::default() });
    }
}

fn create_group_record(group: &Group) -> GroupRecord {
    let target = group.configuration.as_ref().map(|active| active.members.map(|member| member.server_id));
    GroupRecord { target, copies: CopyHistory::infer_from_row(group), ..GroupRecord::default() }
}
