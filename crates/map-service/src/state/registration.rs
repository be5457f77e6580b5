//! Incarnations, liveness, and the detection of old and empty disks.

use epochfs_map::{Exclusion, Member, Server, ServerState};
use epochfs_protocol::map::{CodingStatistics, RegisterServer, RegistrationRefusal, ServerStatistics};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, Incarnation, ServerId};

use super::replacement::compute_directory_checksum;
use super::{Change, Liveness, MapState, ServerRecord, ServerReport, has_unrepaired_extents, is_full};
use crate::text::validate_label;

const DEFAULT_WEIGHT: u32 = 100;
const MAX_SERVER_COUNT: usize = 8192;
/// The [`ServerRecord::configured_failure_domain`] after a restore that could not learn it. It is no valid label.
pub(super) const UNKNOWN_FAILURE_DOMAIN: &str = "";

impl MapState {
    pub(super) fn register_server(
        &mut self,
        request: RegisterServer,
        change: &mut Change,
    ) -> Result<Member, RegistrationRefusal> {
        let known_id = self.iter_servers().find(|(_, server, _)| server.store_id == request.store_id).map(|row| row.0);
        let same_name_id = self.find_server(&request.name).filter(|server_id| Some(*server_id) != known_id);
        self.validate_registration(&request, known_id, same_name_id).map_err(RegistrationRefusal::Invalid)?;
        if let Some(server_id) = known_id.filter(|id| self.server_records[id].start_id == request.start_id) {
            return Ok(Member { server_id, incarnation: self.map.servers[&server_id].incarnation });
        }
        let predecessor = self.find_named_member(&request.name);
        if request.predecessor != predecessor {
            return Err(RegistrationRefusal::WrongPredecessor(predecessor));
        }

        // Only one process can listen on an address.
        let evicted =
            self.iter_servers().filter(|(id, row, _)| row.address == request.address && Some(*id) != known_id);
        for member in evicted.filter_map(|(server_id, ..)| self.get_live_member(server_id)).collect::<Vec<_>>() {
            self.set_liveness(member, Liveness::Down, change);
        }
        let server_id = known_id.unwrap_or_else(|| self.insert_server(&request, same_name_id));
        let needs_plan = self.start_incarnation(server_id, request, change);
        if let Some(same_name_id) = same_name_id {
            self.supersede_server(same_name_id, server_id, change);
        }
        if needs_plan || same_name_id.is_some() {
            self.plan_targets();
        }
        Ok(Member { server_id, incarnation: self.map.servers[&server_id].incarnation })
    }

    /// Returns the process that last registered under `name`.
    pub(super) fn find_named_member(&self, name: &str) -> Option<Member> {
        self.find_server(name)
            .map(|server_id| Member { server_id, incarnation: self.map.servers[&server_id].incarnation })
    }

    fn validate_registration(
        &self,
        request: &RegisterServer,
        known_id: Option<ServerId>,
        same_name_id: Option<ServerId>,
    ) -> Result<(), String> {
        let RegisterServer { name, address, stored_incarnation, .. } = request;
        validate_labels(request)?;
        let is_removed =
            known_id.map_or(stored_incarnation.0 > 0, |id| self.map.servers[&id].state == ServerState::Lost);
        if is_removed {
            return Err(format!(
                "the store of {name} (incarnation {stored_incarnation}) is not in the map: it was removed or declared \
                 lost. To join as a new server, start with empty data directories. If instead the map service has lost its \
                 state, keep them, and run `epochfs restore map FILE` first."
            ));
        }
        if known_id.is_none() && self.map.servers.len() >= MAX_SERVER_COUNT {
            return Err(format!("the map has {MAX_SERVER_COUNT} servers, which is the limit. Remove drained servers."));
        }
        let existing_servers =
            [same_name_id, known_id].into_iter().flatten().map(|server_id| &self.map.servers[&server_id]);
        match existing_servers.into_iter().find(|server| server.down_since.is_none() && server.address != *address) {
            Some(existing_server) => Err(format!(
                "server {} is running at {} with the same name or store as {name} at {address}. Stop it first, or give \
                 this server its own name and data directories.",
                existing_server.name, existing_server.address
            )),
            None => match (known_id, same_name_id) {
                (None, Some(old_id)) => {
                    self.check_replacement(request, old_id)?;
                    self.check_examined_directories(request, old_id)
                }
                (Some(id), None) if self.server_records[&id].is_old_disk(request) => {
                    self.check_examined_directories(request, id)
                }
                _ => Ok(()),
            },
        }
    }

    fn insert_server(&mut self, request: &RegisterServer, same_name_id: Option<ServerId>) -> ServerId {
        let server_id = self.next_server_id;
        self.next_server_id.0 += 1;
        let same_name_server = same_name_id.map(|server_id| &self.map.servers[&server_id]);
        let server = Server {
            store_id: request.store_id,
            name: request.name.clone(),
            address: request.address.clone(),
            failure_domain: same_name_server.map_or(&request.name, |server| &server.failure_domain).clone(),
            weight: same_name_server.map_or(DEFAULT_WEIGHT, |server| server.weight),
            capacity_bytes: request.capacity_bytes,
            state: ServerState::Standby,
            incarnation: Incarnation(0),
            down_since: None,
            exclusion: None,
            old_disk_incarnation: Incarnation(0),
            copied_disk_incarnation: Incarnation(0),
            confirmed_incarnation: Incarnation(0),
            maintenance: None,
            was_active_at_loss: false,
            directory_checksum: 0,
        };
        let configured_failure_domain =
            same_name_id.and_then(|id| self.server_records[&id].configured_failure_domain.clone());
        let record = ServerRecord { configured_failure_domain, ..ServerRecord::default() };
        self.map.servers.insert(server_id, server);
        self.server_records.insert(server_id, record);
        server_id
    }

    /// Returns whether the server's failure domain changed.
    fn start_incarnation(&mut self, server_id: ServerId, request: RegisterServer, change: &mut Change) -> bool {
        self.mark_servers_changed(change);
        let (Some(server), Some(record)) =
            (self.map.servers.get_mut(&server_id), self.server_records.get_mut(&server_id))
        else {
            return false;
        };
        record.update_clean_incarnations(server.incarnation, &request);
        server.incarnation = Incarnation(server.incarnation.max(request.stored_incarnation).0.saturating_add(1));
        let is_old_disk = record.is_old_disk(&request);
        if is_old_disk {
            record_coverage("map: old disk detected");
            record.old_disk_incarnation = server.incarnation;
        }
        server.old_disk_incarnation = record.old_disk_incarnation;
        if request.is_copy && is_safeguard_enabled(Safeguard::CopyDetection) {
            record_coverage("map: copied disk detected");
            server.copied_disk_incarnation = server.incarnation;
        }
        if record.configured_failure_domain.as_deref() == Some(UNKNOWN_FAILURE_DOMAIN) {
            record.configured_failure_domain.clone_from(&request.failure_domain);
        }
        let has_new_domain = request.failure_domain != record.configured_failure_domain;
        if has_new_domain {
            server.failure_domain = request.failure_domain.clone().unwrap_or_else(|| request.name.clone());
            record.configured_failure_domain = request.failure_domain;
        }
        (server.name, server.address) = (request.name, request.address);
        (server.capacity_bytes, record.mount_points) = (request.capacity_bytes, request.mount_points);
        (record.stored_incarnation, record.log_position) = (request.stored_incarnation, request.log_position);
        if self.map.feature_version >= FeatureVersion::V5 {
            server.directory_checksum = compute_directory_checksum(&record.mount_points);
        }
        record.directory_sequence = (self.map.feature_version >= FeatureVersion::V5).then_some(0);
        (record.start_id, record.is_superseded) = (request.start_id, false);
        // A server that is down stays so until its first heartbeat. Its groups would otherwise be sealed while it starts.
        if record.liveness != Liveness::Down {
            (record.liveness, server.exclusion) = (Liveness::Healthy, None);
        }
        self.retired_totals.add_statistics(&record.statistics);
        let stored_bytes = record.statistics.stored_bytes;
        let coding = CodingStatistics { migrated_bytes: 0, ..record.statistics.coding };
        let available_bytes = request.capacity_bytes.saturating_sub(stored_bytes).saturating_sub(coding.fragment_bytes);
        let available_bytes = available_bytes.min(request.available_bytes.unwrap_or(u64::MAX));
        record.statistics = ServerStatistics { stored_bytes, available_bytes, coding, ..ServerStatistics::default() };

        if server.is_in_service() {
            let detail = if is_old_disk { " with an old disk" } else { "" };
            change.start_epoch(format!("{} restarted{detail}", server.name));
            record.is_unconfirmed_holder = self.holder_epoch.is_some();
            self.require_new_reports(change);
        }
        if is_old_disk {
            self.forget_copies(server_id, change);
            self.end_maintenance(&self.list_maintained_servers(), change);
        }
        self.record_outage(server_id, false, change);
        has_new_domain
    }

    /// Gives the groups of a server to the new store with its name.
    ///
    /// The old store is drained and not declared lost, because it may only be unmounted. It is forgotten once its data
    /// has three copies elsewhere.
    fn supersede_server(&mut self, old_id: ServerId, new_id: ServerId, change: &mut Change) {
        record_coverage("map: another store takes over a name");
        self.end_maintenance(&self.list_maintained_servers(), change);
        self.server_records.entry(old_id).and_modify(|record| record.is_superseded = true);
        let Some(old_server) = self.map.servers.get_mut(&old_id) else { return };
        let name = old_server.name.clone();
        old_server.name = format!("{name}~{old_id}");
        if old_server.state != ServerState::Active {
            return;
        }
        old_server.state = ServerState::Draining;
        old_server.was_active_at_loss = self.map.feature_version >= FeatureVersion::V4;
        self.map.servers.entry(new_id).and_modify(|server| server.state = ServerState::Active);
        for target in self.group_records.iter_mut().filter_map(|record| record.target.as_mut()) {
            if !target.contains(&new_id) {
                target.iter_mut().filter(|server_id| **server_id == old_id).for_each(|server_id| *server_id = new_id);
            }
        }
        change.start_epoch(format!("{name} has another disk"));
        self.record_departure(old_id, change);
    }

    /// Returns whether the server is down, and one that is up has its address. Its process has then ended, so any
    /// heartbeat from it is a delayed one.
    pub(crate) fn has_lost_address(&self, server_id: ServerId) -> bool {
        self.map.servers.get(&server_id).is_some_and(|server| {
            server.down_since.is_some()
                && self.map.servers.values().any(|other| other.down_since.is_none() && other.address == server.address)
        })
    }

    pub(super) fn set_liveness(&mut self, member: Member, liveness: Liveness, change: &mut Change) {
        if self.has_lost_address(member.server_id) {
            return;
        }
        let is_current = self.is_current(member);
        let (Some(server), Some(record)) =
            (self.map.servers.get_mut(&member.server_id), self.server_records.get_mut(&member.server_id))
        else {
            return;
        };
        if !is_current || record.liveness == liveness || server.state == ServerState::Lost {
            return;
        }
        let was_usable = std::mem::replace(&mut record.liveness, liveness).is_usable();
        server.down_since = (liveness == Liveness::Down).then_some(change.time);
        let start_time = server.exclusion.map_or(change.time, |exclusion| exclusion.start_time);
        let is_excluded = !matches!(liveness, Liveness::Healthy | Liveness::Full);
        server.exclusion = is_excluded.then_some(Exclusion { start_time, is_reachable: liveness.is_usable() });
        if server.is_in_service() {
            change.start_epoch(format!("{} is {}", server.name, format!("{liveness:?}").to_lowercase()));
            if !was_usable || !liveness.is_usable() {
                self.require_new_reports(change);
            }
        }
        if was_usable && !liveness.is_usable() {
            self.record_outage(member.server_id, true, change);
        }
        self.mark_servers_changed(change);
    }

    /// A server sends heartbeats only after its store has recorded the incarnation.
    ///
    /// Returns whether a server has become full or corrupt, or has ceased to be.
    pub(crate) fn record_reports(&mut self, reports: &[ServerReport]) -> bool {
        let mut has_condition_changed = false;
        for report in reports {
            let is_current = self.is_current(report.member);
            if let Some(record) = self.server_records.get_mut(&report.member.server_id).filter(|_| is_current) {
                record.stored_incarnation = report.member.incarnation;
                record.log_position = record.log_position.max(report.log_position);
                let server = &self.map.servers[&report.member.server_id];
                let get_conditions = |statistics| (is_full(server, statistics), has_unrepaired_extents(statistics));
                has_condition_changed |= get_conditions(&record.statistics) != get_conditions(&report.statistics);
                record.statistics = report.statistics;
            }
        }
        has_condition_changed
    }
}

impl ServerRecord {
    /// Returns whether the store of `request` lacks what it is known to have synced.
    pub(super) fn is_old_disk(&self, request: &RegisterServer) -> bool {
        request.stored_incarnation < self.stored_incarnation || request.log_position < self.log_position
    }

    /// Records what `request`, which follows `last_incarnation`, proves about the store's disk.
    fn update_clean_incarnations(&mut self, last_incarnation: Incarnation, request: &RegisterServer) {
        let (incarnations, stored_incarnation) = (&mut self.clean_incarnations, request.stored_incarnation);
        // Only a disk that has recorded the last incarnation descends from the disk of the last registration.
        if stored_incarnation != last_incarnation {
            *incarnations = Default::default();
        }
        if request.has_stopped_cleanly {
            let start = if incarnations.end == stored_incarnation { incarnations.start } else { stored_incarnation };
            *incarnations = start..Incarnation(stored_incarnation.0.saturating_add(1));
        }
    }
}

/// Checks the text fields of a registration.
pub fn validate_labels(request: &RegisterServer) -> Result<(), String> {
    let RegisterServer { name, address, .. } = request;
    validate_label("name", name)?;
    validate_label("address", address)?;
    request.failure_domain.iter().try_for_each(|domain| validate_label("failure_domain", domain))?;
    if name.contains('~') {
        return Err(format!("name {name:?} contains `~`, which is reserved for replaced disks. Choose another name."));
    }
    Ok(())
}
