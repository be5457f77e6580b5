//! Each group's newest report on its coded extents. Only the leader has them, in memory.
//!
//! A primary commits no descriptor that names a server which is inactive, down or restarted in its map. A report thus
//! covers every such event up to its epoch, and the reports of different groups need not have the same epoch.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::Member;
use epochfs_protocol::coding::{CodedGroupReport, ReportCodedGroups};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use epochfs_types::{DataId, Epoch, GroupIndex, PARITY_COUNT, REPLICA_COUNT, ServerId};

use crate::state::MapState;

#[derive(Clone)]
struct Entry {
    sender: Member,
    sequence: u64,
    report: CodedGroupReport,
}

#[derive(Default)]
pub struct CodedReports {
    /// By group index.
    entries: Vec<Option<Entry>>,
}

/// What the reports of all groups say. A report is *current* if its epoch is at least `holder_epoch`.
#[derive(Clone, Debug, Default)]
pub struct CodedSummary {
    /// [`MapState::holder_epoch`] of the state for which this summary is valid.
    pub holder_epoch: Option<Epoch>,
    /// Groups without a current report, or whose report leaves open whether an extent is damaged.
    pub unreported_groups: Vec<GroupIndex>,
    /// Whether a group has no report since the operator's last request for conversion.
    pub is_request_unreported: bool,
    pub coded_bytes: u64,
    pub permanent_bytes: u64,
    pub due_bytes: u64,
    pub requested_bytes: u64,
    pub blocked_move_bytes: u64,
    /// Bytes that a repair or a drain converts, each of which is written three times. A rebuilt byte counts as a third.
    pub migration_bytes: u64,
    pub inactive_holder_bytes: BTreeMap<ServerId, u64>,
    /// The groups that have a discarded extent.
    pub discarded_groups: BTreeSet<GroupIndex>,
    // The remaining fields count only current reports.
    pub degraded_bytes: u64,
    /// The groups that have some of `degraded_bytes`.
    pub degraded_groups: Vec<GroupIndex>,
    pub max_unusable_fragment_count: u8,
    pub shared_domain_group_count: u32,
    pub damaged_files: BTreeSet<DataId>,
    /// The groups that have an extent with too few confirmed fragments, each with the holders that it needs.
    pub needed_holders: BTreeMap<GroupIndex, Vec<ServerId>>,
    /// The inactive holders of the groups that have a damaged extent.
    pub blocked_holders: BTreeSet<ServerId>,
}

impl CodedReports {
    pub fn record_reports(&mut self, state: &MapState, request: ReportCodedGroups) {
        let ReportCodedGroups { member: sender, sequence, groups } = request;
        self.entries.resize(state.map.groups.len(), None);
        for report in groups.into_iter().filter(|_| state.is_current(sender)) {
            let is_newer = |old: &Entry| {
                old.report.epoch > report.epoch
                    || (old.report.epoch == report.epoch && old.sender == sender && old.sequence > sequence)
            };
            if let Some(entry) = self.entries.get_mut(report.group.to_usize())
                && !entry.as_ref().is_some_and(is_newer)
            {
                *entry = Some(Entry { sender, sequence, report });
            }
        }
    }

    /// Returns each group with its primary and its report. It omits groups without a configuration, which have no data.
    fn iter_groups<'a>(
        &'a self,
        state: &'a MapState,
    ) -> impl Iterator<Item = (GroupIndex, ServerId, Option<&'a CodedGroupReport>)> {
        state.map.iter_groups().filter_map(|(group, row)| {
            let entry = self.entries.get(group.to_usize()).and_then(Option::as_ref);
            Some((group, row.configuration.as_ref()?.members[0].server_id, entry.map(|entry| &entry.report)))
        })
    }

    /// Returns the primaries of the groups whose reports are too old for the health, a drain or a requested conversion.
    pub fn list_awaited_primaries(&self, state: &MapState) -> BTreeSet<ServerId> {
        let Some(holder_epoch) = state.holder_epoch else { return BTreeSet::new() };
        let departure_epochs = state.server_records.values().filter_map(|record| record.departure_epoch);
        let epoch = departure_epochs.fold(holder_epoch.max(state.map.coding.convert_before_epoch), Epoch::max);
        let groups = self.iter_groups(state).filter(|(.., report)| report.is_none_or(|report| report.epoch < epoch));
        groups.map(|(_, primary_id, _)| primary_id).collect()
    }

    /// Returns the leaving servers that no live descriptor names, each with the departure epoch for which that holds.
    pub fn list_unused_holders(&self, state: &MapState) -> Vec<(ServerId, Epoch)> {
        let records = state.server_records.iter();
        let mut holders = BTreeMap::from_iter(records.filter_map(|(id, record)| Some((*id, record.departure_epoch?))));
        let mut oldest_epoch = Epoch(u64::MAX);
        for (.., report) in self.iter_groups(state) {
            let Some(report) = report.filter(|_| !holders.is_empty()) else { return Vec::new() };
            oldest_epoch = oldest_epoch.min(report.epoch);
            report.inactive_holders.iter().for_each(|(server_id, _)| _ = holders.remove(server_id));
        }
        holders.retain(|_, epoch| *epoch <= oldest_epoch || !is_safeguard_enabled(Safeguard::DrainReportEpoch));
        Vec::from_iter(holders)
    }

    pub fn create_summary(&self, state: &MapState) -> CodedSummary {
        let mut summary = CodedSummary { holder_epoch: state.holder_epoch, ..CodedSummary::default() };
        let Some(holder_epoch) = state.holder_epoch else { return summary };
        for (group, _, report) in self.iter_groups(state) {
            summary.is_request_unreported |=
                report.map_or(Epoch(0), |report| report.epoch) < state.map.coding.convert_before_epoch;
            report.into_iter().for_each(|report| summary.add_sizes(report));
            match report
                .filter(|report| report.epoch >= holder_epoch || !is_safeguard_enabled(Safeguard::HealthReportEpoch))
            {
                Some(report) => {
                    summary.add_conditions(report);
                    summary.unreported_groups.extend(has_unconfirmed_damage(report).then_some(group));
                }
                None => summary.unreported_groups.push(group),
            }
        }
        summary
    }
}

/// Returns whether an extent needs unreachable holders, and the primary has yet to find out whether it is damaged.
fn has_unconfirmed_damage(report: &CodedGroupReport) -> bool {
    !report.needed_holders.is_empty() && report.damaged_files.is_empty()
}

fn add_bytes(sum: &mut u64, bytes: u64) {
    *sum = sum.saturating_add(bytes);
}

impl CodedSummary {
    /// Returns whether every coded extent is known to survive the loss of two more failure domains.
    pub fn is_fully_redundant(&self) -> bool {
        self.unreported_groups.is_empty() && self.degraded_bytes == 0 && self.shared_domain_group_count == 0
    }

    /// Returns the part of `bytes` that stays coded, if they are typical of all coded data.
    pub fn get_permanent_part(&self, bytes: u64) -> u64 {
        let product = u128::from(bytes) * u128::from(self.permanent_bytes.min(self.coded_bytes));
        product.checked_div(self.coded_bytes.into()).map_or(0, |part| part as u64)
    }

    fn add_sizes(&mut self, report: &CodedGroupReport) {
        self.discarded_groups.extend(report.has_discarded_extent.then_some(report.group));
        add_bytes(&mut self.coded_bytes, report.coded_bytes);
        add_bytes(&mut self.permanent_bytes, report.permanent_bytes);
        add_bytes(&mut self.blocked_move_bytes, report.blocked_move_bytes);
        add_bytes(&mut self.due_bytes, report.due_bytes);
        add_bytes(&mut self.requested_bytes, report.requested_bytes);
        let mut migration_bytes = if report.has_shared_domain { report.due_bytes } else { report.degraded_bytes };
        for &(server_id, bytes) in &report.inactive_holders {
            add_bytes(self.inactive_holder_bytes.entry(server_id).or_default(), bytes);
            add_bytes(&mut migration_bytes, bytes);
        }
        // One descriptor can have several reasons.
        let migration_bytes = migration_bytes.min(report.due_bytes).max(report.degraded_bytes);
        add_bytes(&mut self.migration_bytes, migration_bytes.saturating_sub(report.rebuildable_bytes));
        add_bytes(&mut self.migration_bytes, report.rebuild_fragment_bytes.div_ceil(REPLICA_COUNT as u64));
    }

    fn add_conditions(&mut self, report: &CodedGroupReport) {
        if is_safeguard_enabled(Safeguard::DegradedExtentReport) {
            add_bytes(&mut self.degraded_bytes, report.degraded_bytes);
            self.shared_domain_group_count += u32::from(report.has_shared_domain);
        }
        self.degraded_groups.extend((report.degraded_bytes > 0).then_some(report.group));
        self.max_unusable_fragment_count = self.max_unusable_fragment_count.max(report.max_unusable_fragment_count);
        let is_damaged = !report.damaged_files.is_empty();
        if is_damaged || usize::from(report.max_unusable_fragment_count) > PARITY_COUNT {
            self.needed_holders.insert(report.group, report.needed_holders.clone());
        }
        if is_damaged && is_safeguard_enabled(Safeguard::DamagedExtentReport) {
            self.damaged_files.extend(&report.damaged_files);
            self.blocked_holders.extend(report.inactive_holders.iter().map(|(server_id, _)| server_id));
        }
    }
}
