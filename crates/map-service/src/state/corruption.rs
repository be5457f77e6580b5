//! The storage servers' reports of data that they cannot repair.

use std::collections::BTreeSet;

use epochfs_protocol::map::{ReportUnrepairableData, UnrepairableData};
use epochfs_types::ServerId;

use super::{MapState, ServerRecord, has_unrepaired_extents};

impl ServerRecord {
    pub fn get_unrepairable_data(&self) -> &[UnrepairableData] {
        self.unrepairable_report.as_ref().map_or(&[], |report| &report.entries)
    }

    /// Returns whether the server is known to store an invalid copy of some data.
    pub fn has_corrupt_data(&self) -> bool {
        has_unrepaired_extents(&self.statistics) || !self.get_unrepairable_data().is_empty()
    }
}

impl MapState {
    pub(super) fn record_unrepairable_data(&mut self, mut report: ReportUnrepairableData) {
        report.entries.retain(|entry| entry.group.to_usize() < self.map.groups.len());
        let is_current = self.is_current(report.member);
        if let Some(record) = self.server_records.get_mut(&report.member.server_id).filter(|_| is_current)
            && record
                .unrepairable_report
                .iter()
                .all(|old| (old.member, old.sequence) < (report.member, report.sequence))
        {
            record.unrepairable_report = Some(report);
        }
    }

    /// Returns the entries of the servers that are up and still hold the entry's group.
    pub(crate) fn list_unrepairable_data(&self) -> BTreeSet<UnrepairableData> {
        let is_holder = |server_id: ServerId, entry: &UnrepairableData| {
            self.map.groups[entry.group.to_usize()].iter_holders().any(|(holder_id, _)| holder_id == server_id)
        };
        let live_servers = self.iter_servers().filter(|(_, server, _)| server.down_since.is_none());
        let entries = live_servers.flat_map(|(server_id, _, record)| {
            record.get_unrepairable_data().iter().filter(move |entry| is_holder(server_id, entry))
        });
        entries.copied().collect()
    }
}
