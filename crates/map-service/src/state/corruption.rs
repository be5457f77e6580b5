//! The storage servers' reports of data that they cannot repair.

use std::collections::BTreeSet;

use epochfs_protocol::map::{ReportUnrepairableData, UnrepairableData};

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
    ///
    /// It omits an entry while a reachable holder has not confirmed it, because that holder may have a valid copy.
    pub(crate) fn list_unrepairable_data(&self) -> BTreeSet<UnrepairableData> {
        let is_confirmed = |report: &ReportUnrepairableData, entry: &UnrepairableData| {
            let iter_holder_ids = || self.map.groups[entry.group.to_usize()].iter_holders().map(|(id, _)| id);
            let mut members =
                iter_holder_ids().filter(|id| self.is_reachable(*id)).filter_map(|id| self.get_live_member(id));
            iter_holder_ids().any(|holder_id| holder_id == report.member.server_id)
                && report.confirming_members.as_ref().is_none_or(|confirming_members| {
                    members.all(|member| member == report.member || confirming_members.contains(&member))
                })
        };
        let live_servers = self.iter_servers().filter(|(_, server, _)| server.down_since.is_none());
        let reports = live_servers.filter_map(|(.., record)| record.unrepairable_report.as_ref());
        let entries = reports.flat_map(|report| report.entries.iter().filter(move |entry| is_confirmed(report, entry)));
        entries.copied().collect()
    }
}
