//! The map service, which finishes drains and computes the health from reports, and the failures that it records.

use super::Rule;
use super::state::{HOLDER_COUNT, PARITY_COUNT, Primary, State};
use crate::rule::require_condition;

#[derive(Clone, Copy, Default)]
pub struct HolderRow {
    pub incarnation: usize,
    pub is_down: bool,
    /// Whether it is draining or drained.
    pub is_leaving: bool,
    /// The epoch from which reports can finish its drain.
    drain_epoch: Option<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct Map {
    pub rows: [HolderRow; HOLDER_COUNT],
    pub configuration_epoch: usize,
    /// The epoch of the last failure or restart of a holder.
    failure_epoch: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Report {
    epoch: usize,
    sequence: usize,
    is_degraded: bool,
    /// For each holder, whether it is leaving and a live descriptor names it.
    is_needed: [bool; HOLDER_COUNT],
}

impl State {
    /// Starts an epoch. `change_map` gets its map and its number.
    fn start_epoch(&mut self, change_map: impl FnOnce(&mut Map, usize)) {
        let mut map = self.maps[self.get_epoch()];
        change_map(&mut map, self.maps.len());
        self.maps.push(map);
    }

    /// Starts or cancels the drain of a holder. A drained one returns empty.
    pub(super) fn toggle_drain(&mut self, holder_index: usize) {
        let keeps_first_epoch = !self.rules.contains(Rule::LatestDrainEpoch);
        self.start_epoch(|map, epoch| {
            let row = &mut map.rows[holder_index];
            (row.is_leaving, row.drain_epoch) =
                (!row.is_leaving, row.drain_epoch.filter(|_| keeps_first_epoch).or(Some(epoch)));
        });
    }

    /// The operator erases the holder at once.
    pub(super) fn finish_drain(&mut self, holder_index: usize) -> Option<()> {
        let (row, report) = (self.maps[self.get_epoch()].rows[holder_index], self.report?);
        require_condition(row.is_leaving && !self.holders[holder_index].fragments.is_empty())?;
        self.rules.enforce_rule(Rule::HolderRetirement, !report.is_needed[holder_index])?;
        self.rules.enforce_rule(Rule::DrainReportEpoch, Some(report.epoch) >= row.drain_epoch)?;
        self.holders[holder_index].fragments.clear();
        self.restart_holder(holder_index, false)
    }

    pub(super) fn toggle_liveness(&mut self, holder_index: usize) {
        self.start_epoch(|map, epoch| {
            map.rows[holder_index].is_down ^= true;
            map.failure_epoch = epoch;
        });
    }

    pub(super) fn restart_holder(&mut self, holder_index: usize, has_old_disk: bool) -> Option<()> {
        if has_old_disk {
            self.reserve_loss()?;
            self.holders[holder_index].fragments = self.holders[holder_index].backup.clone();
        }
        self.start_epoch(|map, epoch| {
            let row = &mut map.rows[holder_index];
            (row.incarnation, row.is_down, map.failure_epoch) = (row.incarnation + 1, false, epoch);
        });
        let (epoch, holder) = (self.get_epoch(), &mut self.holders[holder_index]);
        (holder.incarnation, holder.epoch, holder.put_count) = (holder.incarnation + 1, epoch, 0);
        holder.fragments.retain(|_, fragment| fragment.is_synced);
        holder.fragments.values_mut().for_each(|fragment| fragment.put_number = 0);
        Some(())
    }

    /// The holder notices it at once.
    pub(super) fn corrupt_fragment(&mut self, holder_index: usize) -> Option<()> {
        require_condition(!self.holders[holder_index].fragments.is_empty())?;
        self.reserve_loss()?;
        self.holders[holder_index].fragments.values_mut().next_back().map(|fragment| fragment.is_corrupt = true)
    }

    fn reserve_loss(&mut self) -> Option<()> {
        require_condition(self.loss_count < PARITY_COUNT).map(|()| self.loss_count += 1)
    }

    /// The next configuration keeps up to `tail_length` records of the tail. Its primary may lack the earlier ones.
    pub(super) fn replace_primary(&mut self, tail_length: usize, is_empty: bool) {
        self.start_epoch(|map, epoch| map.configuration_epoch = epoch);
        let (epoch, previous) = (self.get_epoch(), self.get_primary());
        let durable_count = previous.log.len().min(previous.durable_count + tail_length);
        let (log, gap_end) =
            (previous.log[..durable_count].to_vec(), if is_empty { previous.durable_count } else { 0 });
        self.primaries.push(Primary {
            epoch,
            configuration_epoch: epoch,
            log,
            durable_count,
            gap_end,
            ..Primary::default()
        });
    }

    pub(super) fn apply_map(&mut self, primary_index: usize) -> Option<()> {
        let epoch = self.get_epoch();
        require_condition(std::mem::replace(&mut self.primaries[primary_index].epoch, epoch) < epoch)
    }

    pub(super) fn send_report(&mut self, primary_index: usize) -> Option<()> {
        let primary = &self.primaries[primary_index];
        let map = &self.maps[primary.epoch];
        require_condition(map.configuration_epoch == primary.configuration_epoch)?;
        self.rules.enforce_rule(Rule::ReadyForReport, primary.is_ready())?;
        let mut report = Report { epoch: primary.epoch, sequence: self.reports.len(), ..Report::default() };
        for (key, receipt) in primary.iter_live_descriptors(self.rules).flat_map(|(_, record)| record.iter_fragments())
        {
            let row = map.rows[receipt.holder_index];
            let is_valid = match primary.evidence.get(&(receipt.holder_index, key)) {
                Some(&(incarnation, is_valid)) if incarnation == row.incarnation => is_valid,
                _ => receipt.incarnation == row.incarnation || !self.rules.contains(Rule::RestartedHolder),
            };
            report.is_degraded |= row.is_down || !is_valid;
            report.is_needed[receipt.holder_index] = row.is_leaving;
        }
        self.reports.push(report);
        Some(())
    }

    pub(super) fn deliver_report(&mut self, report_index: usize) -> Option<()> {
        let report = *self.reports.get(report_index)?;
        require_condition(self.report.is_none_or(|old| (old.epoch, old.sequence) < (report.epoch, report.sequence)))?;
        self.report = Some(report);
        Some(())
    }

    pub(super) fn is_health_ok(&self) -> bool {
        let min_epoch =
            self.maps[self.get_epoch()].failure_epoch * usize::from(self.rules.contains(Rule::HealthReportEpoch));
        let mut fragments = self.holders.iter().flat_map(|holder| holder.fragments.values());
        self.report.is_some_and(|report| !report.is_degraded && report.epoch >= min_epoch)
            && !(self.rules.contains(Rule::CorruptFragmentReport) && fragments.any(|fragment| fragment.is_corrupt))
    }
}
