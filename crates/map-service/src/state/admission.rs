//! Operators' changes to servers, and the rules that refuse them.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::{RepairReserve, Server, ServerState, compute_replica_quotas, plan_placement};
use epochfs_protocol::admin::{AdminRefusal, ChangeReport, ServerChange, ServerForecast};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{FeatureVersion, REPLICA_COUNT, ServerId};

use super::unreserved_space::CodedDemand;
use super::{Change, MapState, PoolSpace};
use crate::coded_reports::CodedSummary;
use crate::copies::is_reachable;
use crate::text::{format_bytes, join_arguments, join_names, validate_label};

const MAX_WEIGHT: u32 = 1_000_000;
/// A change may fill a server to this percentage. The rest absorbs the differences between the groups' sizes.
const MAX_FILL_PERCENT: u64 = 95;

type ServerTable = BTreeMap<ServerId, Server>;

impl MapState {
    /// Applies all of `changes` or none.
    pub(super) fn change_servers(
        &mut self,
        changes: &[(String, ServerChange)],
        coded: &CodedSummary,
        mut change: Change,
    ) -> Result<ChangeReport, AdminRefusal> {
        let (mut servers, mut names) = (self.map.servers.clone(), BTreeSet::new());
        for (name, server_change) in changes {
            if !names.insert(name) {
                return Err(AdminRefusal(format!("server {name} appears twice in the change. Name it once.")));
            }
            self.edit_server(&mut servers, name, server_change).map_err(AdminRefusal)?;
        }
        self.check_remaining_servers(&servers).map_err(AdminRefusal)?;
        let damaged_group_count = self.check_last_copies(changes, coded)?;
        self.check_removed_logs(changes)?;
        let previous = self.clone();
        self.replace_servers(servers, &mut change);
        self.revoke_removed_servers(changes, &previous, &mut change);
        self.commit_change(change);
        Ok(self.create_report(&previous, coded, damaged_group_count))
    }

    fn edit_server(&self, servers: &mut ServerTable, name: &str, server_change: &ServerChange) -> Result<(), String> {
        use ServerChange::{Add, CancelDrain, Configure, Drain, Remove, RemoveAwaited, RemoveLastCopies, RemoveLost};
        use ServerState::{Active, Drained, Draining, Lost, Standby};

        let Some((server_id, server)) = self.find_server(name).and_then(|id| Some((id, servers.get_mut(&id)?))) else {
            return match server_change {
                Remove | RemoveLost | RemoveAwaited | RemoveLastCopies => Ok(()),
                _ => Err(format!("no server is named {name}. Start it first, or see `epochfs status` for the names.")),
            };
        };
        let (is_up, argument) = (server.down_since.is_none(), join_arguments(std::slice::from_ref(&server.name)));
        match (server_change, server.state) {
            (Remove | RemoveLost | RemoveAwaited | RemoveLastCopies, Lost)
            | (Add | CancelDrain, Active)
            | (Drain, Draining | Drained) => {}
            (_, Lost) => {
                return Err(format!(
                    "server {name} was declared lost. Start it with empty directories and a new credential."
                ));
            }
            (Add | CancelDrain, _) if self.server_records[&server_id].is_superseded => {
                return Err(format!("server {name} is a replaced disk. To use it again, start a server on it."));
            }
            (CancelDrain, Standby) => {
                return Err(format!("server {name} was never added. Run `epochfs server add {argument}`."));
            }
            (Add | CancelDrain, Standby | Drained) if !is_up => {
                return Err(format!("server {name} is down. Start it, and retry."));
            }
            (Add | CancelDrain, _) => server.state = Active,
            (Drain, Standby) => server.state = Drained,
            // The flag remains from an earlier loss if the store has returned.
            (Drain, Active) => (server.state, server.was_active_at_loss) = (Draining, false),
            (Remove | RemoveLost | RemoveAwaited | RemoveLastCopies, Standby | Drained) => {
                _ = servers.remove(&server_id)
            }
            (Remove, _) => {
                return Err(format!(
                    "server {name} holds data. Run `epochfs server drain --wait {argument}` first, or, if its disks are gone for \
                     good, `epochfs server remove --lost {argument}`."
                ));
            }
            (RemoveLost | RemoveAwaited | RemoveLastCopies, _) if is_up => {
                return Err(format!("server {name} is up, so it is not lost. Drain it, or stop it and retry."));
            }
            (RemoveLost | RemoveAwaited | RemoveLastCopies, state) => {
                server.was_active_at_loss |= state == Active && self.map.feature_version >= FeatureVersion::V4;
                server.state = Lost;
            }
            (Configure { weight, failure_domain }, _) => configure_server(server, *weight, failure_domain.as_deref())?,
        }
        Ok(())
    }

    /// Refuses a change that moves data unless the active servers that are up can hold three copies of everything.
    fn check_remaining_servers(&self, servers: &ServerTable) -> Result<(), String> {
        let list_changed = |is_changed: fn(&Server, &Server) -> bool| -> Vec<_> {
            let pairs = servers.iter().map(|(server_id, server)| (&self.map.servers[server_id], server));
            let pairs = pairs.filter(|(old, new)| old.state == ServerState::Active && is_changed(old, new));
            pairs.map(|(_, server)| &server.name).collect()
        };
        let drained_names = list_changed(|_, new| new.state == ServerState::Draining);
        let configured_names =
            list_changed(|old, new| old.weight != new.weight || old.failure_domain != new.failure_domain);
        let has_plan = self.group_records.iter().any(|record| record.target.is_some());
        let action = match (drained_names.is_empty(), configured_names.is_empty()) {
            (false, _) => format!("drain {}", join_names(&drained_names)),
            (true, false) if has_plan => format!("change {}", join_names(&configured_names)),
            (true, _) => return Ok(()),
        };
        self.check_capacity(servers).map_err(|reason| format!("cannot {action}: {reason}"))
    }

    /// Returns the reason and the remedy if the active servers that are up cannot hold three copies of everything.
    ///
    /// In a pool with spare failure domains, the coded data that no drain converts needs only its fragments.
    pub(crate) fn check_capacity(&self, servers: &ServerTable) -> Result<(), String> {
        self.check_copy_capacity(servers, false)
    }

    /// With `converts_all`, all coded data needs three copies, unless a policy keeps it coded.
    pub(super) fn check_copy_capacity(&self, servers: &ServerTable, converts_all: bool) -> Result<(), String> {
        let space = PoolSpace::new(self, &[]);
        let reserve = self.map.compute_repair_reserve(servers).filter(|reserve| reserve.has_spare_domains);
        let reserve = reserve.map(|reserve| RepairReserve { permille: reserve.max_permille, ..reserve });
        let permanent_permille = space.get_permanent_permille();
        let (copy_permille, fragment_permille) = match reserve {
            None => (1000, 0),
            Some(_) if converts_all => (1000 - permanent_permille, permanent_permille),
            Some(_) => (space.estimate_drain_permille(servers), 1000),
        };
        let demand = CodedDemand { copy_permille, fragment_permille };
        // A requested conversion moves no group, so it can wait for a restart.
        let candidates = space.list_candidates(servers, |server| converts_all || is_reachable(server));
        let Some(quotas) = compute_replica_quotas(&candidates, self.map.groups.len() as u32) else {
            let domains: BTreeSet<_> = candidates.iter().map(|candidate| candidate.failure_domain).collect();
            return Err(format!(
                "remaining_server_count is {} (active, up and reachable) in {} failure domains, and replica_count is {REPLICA_COUNT}. \
                 Add or restart servers in {} more failure domains, or cancel another drain.",
                candidates.len(),
                domains.len(),
                REPLICA_COUNT - domains.len()
            ));
        };
        for (candidate, quota) in candidates.iter().zip(quotas) {
            let (required_bytes, total_bytes) = space.estimate_server_bytes(candidate.server_id, quota as u64, demand);
            let usable_bytes = total_bytes - reserve.map_or(0, |reserve| reserve.scale_bytes(total_bytes));
            if required_bytes > usable_bytes / 100 * MAX_FILL_PERCENT {
                return Err(format!(
                    "server {} would store {}, which is more than {MAX_FILL_PERCENT}% of its usable capacity of {}. \
                     Add servers, or delete files.",
                    servers[&candidate.server_id].name,
                    format_bytes(required_bytes),
                    format_bytes(usable_bytes)
                ));
            }
        }
        Ok(())
    }

    /// Estimates the coded data to convert, and the fragments to move, for the servers that are active only in `previous`.
    fn estimate_coded_moves(&self, previous: &MapState, coded: &CodedSummary) -> (u64, u64) {
        let is_active =
            |state: &MapState, id| state.map.servers.get(id).is_some_and(|row| row.state == ServerState::Active);
        let server_ids = previous.map.servers.keys().filter(|id| is_active(previous, *id) && !is_active(self, *id));
        let (mut convert_bytes, mut fragment_bytes) = (0u64, 0u64);
        for server_id in server_ids {
            convert_bytes = convert_bytes.saturating_add(previous.estimate_coded_bytes(*server_id));
            fragment_bytes =
                fragment_bytes.saturating_add(previous.server_records[server_id].statistics.coding.fragment_bytes);
        }
        let convert_bytes = convert_bytes.min(coded.coded_bytes.saturating_sub(coded.migration_bytes));
        (convert_bytes - coded.get_permanent_part(convert_bytes), coded.get_permanent_part(fragment_bytes))
    }

    fn replace_servers(&mut self, servers: ServerTable, change: &mut Change) {
        for (server_id, old_server) in self.map.servers.clone() {
            let Some(server) = servers.get(&server_id) else {
                change.start_epoch(format!("{} is removed", old_server.name));
                self.forget_server(server_id, change);
                continue;
            };
            if *server == old_server {
                continue;
            }
            self.map.servers.insert(server_id, server.clone());
            self.mark_servers_changed(change);
            let event = if server.state == old_server.state {
                format!("in {} with weight {}", server.failure_domain, server.weight)
            } else {
                format!("{:?}", server.state).to_lowercase()
            };
            change.start_epoch(format!("{} is {event}", server.name));
            if server.state == ServerState::Active {
                self.server_records.entry(server_id).and_modify(|record| record.departure_epoch = None);
            } else if old_server.state == ServerState::Active {
                self.record_departure(server_id, change);
            }
            if server.failure_domain != old_server.failure_domain {
                self.require_new_reports(change);
            }
            match (old_server.state, server.state) {
                (ServerState::Draining, ServerState::Active) => self.restore_targets(server_id),
                (_, ServerState::Lost) => {
                    self.forget_copies(server_id, change);
                    self.forget_skipped_member(server_id, change);
                }
                _ => {}
            }
        }
        if change.has_server_change {
            self.plan_targets();
        }
    }

    /// Returns to a server the groups whose data it still has, in place of servers that have not yet copied them.
    fn restore_targets(&mut self, server_id: ServerId) {
        for (group, record) in self.map.groups.iter().zip(&mut self.group_records) {
            let Some(target) = &mut record.target else { continue };
            let has_copy = |server_id: ServerId| group.iter_holders().any(|holder| holder == (server_id, true));
            if has_copy(server_id) && !target.contains(&server_id) {
                target.iter_mut().filter(|other| !has_copy(**other)).take(1).for_each(|other| *other = server_id);
            }
        }
    }

    /// Plans the groups on the active servers, up or down. With too few of them, the previous targets stay.
    pub(super) fn plan_targets(&mut self) {
        let current: Vec<_> = self.group_records.iter().filter_map(|record| record.target).collect();
        let candidates = PoolSpace::new(self, &[]).list_candidates(&self.map.servers, |_| true);
        let targets = plan_placement(&current, &candidates, self.map.groups.len() as u32).unwrap_or(current);
        self.group_records.iter_mut().zip(targets).for_each(|(record, target)| record.target = Some(target));
    }

    /// Returns the number of groups that target each server.
    pub(crate) fn count_targets(&self) -> BTreeMap<ServerId, u32> {
        let mut counts = BTreeMap::new();
        let server_ids = self.group_records.iter().filter_map(|record| record.target).flatten();
        server_ids.for_each(|server_id| *counts.entry(server_id).or_default() += 1);
        counts
    }

    fn create_report(&self, previous: &MapState, coded: &CodedSummary, damaged_group_count: u32) -> ChangeReport {
        let mut gains = BTreeMap::<ServerId, u32>::new();
        for ((old, new), group) in previous.group_records.iter().zip(&self.group_records).zip(&previous.map.groups) {
            let Some((old_target, new_target)) = old.target.zip(new.target) else { continue };
            let has_copy = |id: ServerId| {
                group.iter_holders().any(|holder| holder == (id, true))
                    && is_safeguard_enabled(Safeguard::ExistingCopyForecast)
            };
            let needs_copy = |id: &ServerId| !old_target.contains(id) && !has_copy(*id);
            new_target.into_iter().filter(needs_copy).for_each(|id| *gains.entry(id).or_default() += 1);
        }
        let space = PoolSpace::new(previous, &[]);
        let copy_permille =
            if space.has_unreserved_data() { space.estimate_drain_permille(&self.map.servers).min(1000) } else { 1000 };
        let demand = CodedDemand { copy_permille, fragment_permille: 1000 - copy_permille };
        let get_bytes = |server_id, group_count: u32| match group_count {
            0 => 0,
            _ => space.estimate_server_bytes(server_id, group_count.into(), demand).0,
        };
        let (old_counts, new_counts) = (previous.count_targets(), self.count_targets());
        let forecasts = previous.iter_servers().map(|(server_id, server, record)| {
            let [group_count, resulting_group_count] =
                [&old_counts, &new_counts].map(|counts| counts.get(&server_id).copied().unwrap_or(0));
            ServerForecast {
                name: server.name.clone(),
                capacity_bytes: server.capacity_bytes,
                stored_bytes: record
                    .statistics
                    .stored_bytes
                    .saturating_add(space.servers[&server_id].statistics.coding.fragment_bytes),
                resulting_stored_bytes: get_bytes(server_id, resulting_group_count),
                group_count,
                resulting_group_count,
            }
        });
        // The server that receives most finishes last.
        let rate =
            [self.migration_rate_per_server, self.map.migration.max_bytes_per_second].into_iter().flatten().min();
        let (convert_bytes, fragment_bytes) = self.estimate_coded_moves(previous, coded);
        let copy_bytes = convert_bytes.saturating_mul(REPLICA_COUNT as u64).saturating_add(fragment_bytes);
        let get_move_bytes = |group_count: u32| space.replicated_group_bytes.saturating_mul(group_count.into());
        let max_gain_bytes = get_move_bytes(gains.values().copied().max().unwrap_or(0))
            .saturating_add(copy_bytes / new_counts.len().max(1) as u64);
        let moved_replica_count = gains.values().sum();
        ChangeReport {
            is_changed: self.map.revision != previous.map.revision,
            epoch: self.map.epoch,
            moved_replica_count,
            total_replica_count: (self.map.groups.len() * REPLICA_COUNT) as u32,
            move_bytes: get_move_bytes(moved_replica_count).saturating_add(copy_bytes),
            convert_bytes,
            estimated_seconds: rate.map(|rate| max_gain_bytes.div_ceil(rate)).or((max_gain_bytes == 0).then_some(0)),
            damaged_group_count,
            servers: forecasts.filter(|server| server.group_count + server.resulting_group_count > 0).collect(),
        }
    }
}

fn configure_server(server: &mut Server, weight: Option<u32>, failure_domain: Option<&str>) -> Result<(), String> {
    if let Some(weight) = weight {
        if !(1..=MAX_WEIGHT).contains(&weight) {
            return Err(format!(
                "weight is {weight}. Use 1 to {MAX_WEIGHT}; to empty server {}, drain it.",
                server.name
            ));
        }
        server.weight = weight;
    }
    if let Some(failure_domain) = failure_domain {
        validate_label("failure_domain", failure_domain)?;
        server.failure_domain = failure_domain.to_owned();
    }
    Ok(())
}
