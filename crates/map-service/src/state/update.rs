//! The difference between two states. It is what the Raft log carries, and part of the stored format.
//!
//! Only the leader runs the planner and the other rules. Members whose versions decide differently therefore still
//! agree on the state.

use std::collections::BTreeMap;
use std::mem::take;

use epochfs_map::{Group, Server};
use epochfs_protocol::admin::EpochRecord;
use epochfs_types::{FeatureVersion, ServerId};
use serde::{Deserialize, Serialize};

use super::{GroupRecord, MapState, ServerRecord};

/// The rows that changed. `None` removes a row.
type ServerChanges<T> = Vec<(ServerId, Option<T>)>;

#[derive(Debug, Serialize, Deserialize)]
pub struct StateUpdate {
    base_update_count: u64,
    /// The new state without its tables, and with only the changed credentials.
    header: MapState,
    servers: ServerChanges<Server>,
    server_records: ServerChanges<ServerRecord>,
    group_count: usize,
    groups: Vec<(usize, Group, GroupRecord)>,
    epoch_record_count: usize,
    new_epoch_records: Vec<EpochRecord>,
}

impl StateUpdate {
    /// Returns the update that turns `base`, and no other state, into `result`.
    pub fn compute(base: &MapState, mut result: MapState) -> Self {
        result.update_count = base.update_count + u64::from(result != *base);
        result.map.credentials = result.map.credentials.compute_changes(base.map.revision);
        let group_count = result.map.groups.len();
        let rows = take(&mut result.map.groups).into_iter().zip(take(&mut result.group_records)).enumerate();
        let changed_rows = rows.filter(|(index, (group, record))| {
            (base.map.groups.get(*index), base.group_records.get(*index)) != (Some(group), Some(record))
        });
        let last_epoch = base.epoch_records.back().map(|record| record.epoch);
        let epoch_records = take(&mut result.epoch_records);
        Self {
            base_update_count: base.update_count,
            servers: list_server_changes(&base.map.servers, take(&mut result.map.servers)),
            server_records: list_server_changes(&base.server_records, take(&mut result.server_records)),
            group_count,
            groups: changed_rows.map(|(index, (group, record))| (index, group, record)).collect(),
            epoch_record_count: epoch_records.len(),
            new_epoch_records: epoch_records.into_iter().filter(|record| Some(record.epoch) > last_epoch).collect(),
            header: result,
        }
    }

    /// Returns the feature version of the resulting state.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.header.map.feature_version
    }

    /// Returns `false` without a change if this update was computed from another state than `state`.
    pub fn apply(self, state: &mut MapState) -> bool {
        let is_in_range = self.groups.iter().all(|(index, ..)| *index < self.group_count);
        if self.base_update_count != state.update_count || !is_in_range {
            return false;
        }
        let base = std::mem::replace(state, self.header);
        let changed_credentials = std::mem::replace(&mut state.map.credentials, base.map.credentials);
        state.map.credentials.apply_changes(&changed_credentials);
        state.map.servers = apply_server_changes(base.map.servers, self.servers);
        state.server_records = apply_server_changes(base.server_records, self.server_records);
        (state.map.groups, state.group_records) = (base.map.groups, base.group_records);
        state.map.groups.resize(self.group_count, Group::default());
        state.group_records.resize(self.group_count, GroupRecord::default());
        for (index, group, record) in self.groups {
            (state.map.groups[index], state.group_records[index]) = (group, record);
        }
        state.epoch_records = base.epoch_records;
        state.epoch_records.extend(self.new_epoch_records);
        state.epoch_records.drain(..state.epoch_records.len().saturating_sub(self.epoch_record_count));
        true
    }
}

fn list_server_changes<T: PartialEq>(base: &BTreeMap<ServerId, T>, result: BTreeMap<ServerId, T>) -> ServerChanges<T> {
    let mut changes: Vec<_> = base.keys().filter(|id| !result.contains_key(id)).map(|id| (*id, None)).collect();
    changes.extend(result.into_iter().filter(|(id, row)| base.get(id) != Some(row)).map(|(id, row)| (id, Some(row))));
    changes
}

fn apply_server_changes<T>(mut rows: BTreeMap<ServerId, T>, changes: ServerChanges<T>) -> BTreeMap<ServerId, T> {
    for (server_id, row) in changes {
        _ = match row {
            Some(row) => rows.insert(server_id, row),
            None => rows.remove(&server_id),
        };
    }
    rows
}
