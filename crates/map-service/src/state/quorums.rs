//! Tracks which storage servers could confirm the namespace to a metadata service that is cut off.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::namespace::{NamespaceQuorums, RecordMemberIncarnation, RecordNamespaceQuorums};
use epochfs_types::{Epoch, FeatureVersion, ServerId};
use serde::{Deserialize, Serialize};

use super::{Change, MapState};

/// The [`NamespaceQuorums`] without the current map, whose servers every update of the state would repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumRecord {
    member_addresses: BTreeSet<String>,
    /// The servers that have left their last group since the metadata service's last report.
    departed_ids: BTreeSet<ServerId>,
    /// The lowest number of servers with groups in an earlier map since that report.
    min_server_count: Option<usize>,
    /// The last epoch in which the servers with groups changed.
    changed_epoch: Epoch,
    /// See [`epochfs_protocol::namespace::GetMemberIncarnations`].
    #[serde(with = "epochfs_types::since_v5")]
    pub member_incarnations: BTreeMap<u64, u64>,
}

impl MapState {
    /// `previous_ids` is the result of [`epochfs_map::ClusterMap::list_group_members`] before `change`.
    pub(super) fn record_group_members(&mut self, previous_ids: &BTreeSet<ServerId>, change: &Change) {
        let (server_ids, record) = (self.map.list_group_members(), &mut self.quorum_record);
        if server_ids != *previous_ids && !previous_ids.is_empty() {
            record.departed_ids.extend(previous_ids.difference(&server_ids));
            record.min_server_count = record.min_server_count.into_iter().chain([previous_ids.len()]).min();
            record.changed_epoch = change.epoch;
        }
    }

    pub(super) fn record_namespace_quorums(&mut self, request: RecordNamespaceQuorums) -> bool {
        let changed_epoch = self.quorum_record.changed_epoch;
        let is_current = self.map.feature_version >= FeatureVersion::V4
            && (changed_epoch..=self.map.epoch).contains(&request.epoch)
            && !self.create_namespace_record().excludes(&request.identity);
        if is_current {
            let member_addresses = request.member_addresses;
            let member_incarnations = std::mem::take(&mut self.quorum_record.member_incarnations);
            self.quorum_record =
                QuorumRecord { member_addresses, changed_epoch, member_incarnations, ..QuorumRecord::default() };
        }
        is_current
    }

    pub(super) fn record_member_incarnation(
        &mut self,
        RecordMemberIncarnation { member_id, number }: RecordMemberIncarnation,
    ) {
        if self.map.feature_version >= FeatureVersion::V5 {
            let recorded_number = self.quorum_record.member_incarnations.entry(member_id).or_default();
            *recorded_number = number.max(*recorded_number);
        }
    }

    pub fn create_namespace_quorums(&self) -> NamespaceQuorums {
        let (server_ids, record) = (self.map.list_group_members(), &self.quorum_record);
        NamespaceQuorums {
            member_addresses: record.member_addresses.clone(),
            min_server_count: server_ids.len().min(record.min_server_count.unwrap_or(usize::MAX)),
            server_ids: &server_ids | &record.departed_ids,
        }
    }
}
