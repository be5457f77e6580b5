//! Planned stops, during which no repair starts for the stopped servers. See `journal/design/maintenance.md`.
//!
//! Only the leader compares times. A storage server waits for as long as the row has a [`Maintenance`].

use std::time::{Duration, SystemTime};

use epochfs_map::Maintenance;
use epochfs_protocol::admin::{AdminRefusal, SetMaintenance};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, ServerId};

use super::{Change, Liveness, MapState};
use crate::coded_reports::CodedSummary;
use crate::status::check_stop;

const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

/// A request, with what the leader knew at its arrival.
#[derive(Clone, Debug)]
pub struct MaintenanceRequest {
    pub request: SetMaintenance,
    pub silent_ids: Vec<ServerId>,
    pub coded: CodedSummary,
}

impl MapState {
    /// The approval is a part of the command, so each one sees all earlier ones.
    pub(super) fn set_maintenance(
        &mut self,
        MaintenanceRequest { request: SetMaintenance { names, duration }, silent_ids, coded }: &MaintenanceRequest,
        change: &mut Change,
    ) -> Result<(), AdminRefusal> {
        if self.map.feature_version < FeatureVersion::V4 {
            return Err(AdminRefusal("a maintenance can start only after `epochfs upgrade finish`.".to_owned()));
        }
        let server_ids = self.find_servers(names)?;
        let Some(duration) = *duration else {
            self.end_maintenance(&server_ids, change);
            return Ok(());
        };
        if duration.is_zero() || duration > MAX_DURATION {
            return Err(AdminRefusal(format!(
                "the duration is {duration:?}, and must be positive and at most 7 days."
            )));
        }
        check_stop(self, names, silent_ids, coded)?;
        for server in self.map.servers.iter_mut().filter(|(id, _)| server_ids.contains(id)).map(|(_, server)| server) {
            let (start_time, has_stopped) = (change.time, server.down_since.is_some());
            server.maintenance = Some(Maintenance { start_time, end_time: start_time + duration, has_stopped });
        }
        self.mark_servers_changed(change);
        Ok(())
    }

    pub fn find_servers(&self, names: &[String]) -> Result<Vec<ServerId>, AdminRefusal> {
        let create_refusal = |name| AdminRefusal(format!("no server is named {name}. See `epochfs status`."));
        names.iter().map(|name| self.find_server(name).ok_or_else(|| create_refusal(name))).collect()
    }

    pub fn list_maintained_servers(&self) -> Vec<ServerId> {
        self.map.servers.iter().filter(|(_, server)| server.maintenance.is_some()).map(|(id, _)| *id).collect()
    }

    /// Returns the servers whose maintenance has expired at `time`, or that have returned from it.
    pub fn list_finished_maintenance(&self, time: SystemTime) -> Vec<ServerId> {
        let servers = self.iter_servers().filter(|(_, server, record)| {
            server.maintenance.is_some_and(|Maintenance { start_time, end_time, has_stopped }| {
                let has_returned = has_stopped && record.liveness == Liveness::Healthy && !record.is_unconfirmed_holder;
                // A clock that is behind by more than the duration cannot tell the end.
                let duration = end_time.duration_since(start_time).unwrap_or_default();
                has_returned || time >= end_time || time + duration < start_time
            })
        });
        servers.map(|(server_id, ..)| server_id).collect()
    }

    /// Those of `server_ids` that are still down are repaired at once, because the maintenance replaces the repair delay.
    pub(super) fn end_maintenance(&mut self, server_ids: &[ServerId], change: &mut Change) {
        let expired_time =
            change.time.checked_sub(self.map.migration.repair_delay).filter(|time| *time > SystemTime::UNIX_EPOCH);
        for server_id in server_ids {
            if let Some(server) = self.map.servers.get_mut(server_id).filter(|server| server.maintenance.is_some()) {
                server.maintenance = None;
                for exclusion in server.exclusion.iter_mut().filter(|exclusion| !exclusion.is_reachable) {
                    exclusion.start_time = exclusion.start_time.min(expired_time.unwrap_or(SystemTime::UNIX_EPOCH));
                }
                self.mark_servers_changed(change);
            }
        }
    }

    /// Records that `server_id` has restarted, or with `has_failed` that it cannot be used. An unplanned failure ends
    /// every maintenance.
    pub(super) fn record_outage(&mut self, server_id: ServerId, has_failed: bool, change: &mut Change) {
        let Some(server) = self.map.servers.get_mut(&server_id) else { return };
        if let Some(maintenance) = &mut server.maintenance {
            maintenance.has_stopped = true;
        } else if has_failed && server.is_in_service() && is_safeguard_enabled(Safeguard::MaintenanceAbort) {
            let server_ids = self.list_maintained_servers();
            server_ids.first().inspect(|_| record_coverage("map: a failure ends a maintenance"));
            self.end_maintenance(&server_ids, change);
        }
    }
}
