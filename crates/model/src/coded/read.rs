//! A read of the whole block. Any number of steps can pass between its selection and its decoding.

use super::Rule;
use super::state::{BYTE_COUNT, PARITY_COUNT, Record, State, Violation, resolve_values, resolve_versions};
use crate::rule::require_condition;

/// The newest record of each byte.
pub type Selection = [Option<Record>; BYTE_COUNT];

#[derive(Clone, Copy, Default)]
pub struct Read {
    /// The number of durable records at its start.
    start_count: usize,
    selection: Option<Selection>,
    /// The record that the previous attempt could not decode.
    failed_record: Option<Record>,
    retained_selection: Selection,
}

impl State {
    /// Starts or repeats a read. A replaced primary answers without confirmation, and so only under a lease.
    pub(super) fn select_extents(&mut self, primary_index: usize) -> Option<()> {
        let [log, current_log] =
            [&self.primaries[primary_index], self.get_primary()].map(|primary| &primary.log[..primary.durable_count]);
        let mut read = self.read.unwrap_or(Read { start_count: current_log.len(), ..Read::default() });
        require_condition(read.selection.is_none())?;
        if primary_index + 1 < self.primaries.len() {
            // A lease excludes writes, but not conversions.
            require_condition(resolve_values(log) == resolve_values(current_log))?;
            self.rules.enforce_rule(Rule::ConfirmedReadRetry, read.failed_record.is_none())?;
        }
        let versions = resolve_versions(log);
        let selection =
            std::array::from_fn(|byte| read.retained_selection[byte].or_else(|| Some(log[versions[byte]?])));
        let cached_selection =
            self.cached_selection.take().filter(|_| !self.rules.contains(Rule::DescriptorCacheScope));
        read.selection = cached_selection.or(Some(selection));
        self.read = Some(read);
        Some(())
    }

    pub(super) fn decode_extents(&mut self) -> Option<()> {
        let mut read = self.read?;
        let selection = read.selection.take()?;
        let failed_record =
            selection.into_iter().flatten().find(|record| self.count_invalid_fragments(record) > PARITY_COUNT);
        if failed_record.is_some() {
            self.require_property(failed_record != read.failed_record, Violation::FailedRead);
            if !self.rules.contains(Rule::WholeReadRetry) {
                read.retained_selection = selection.map(|record| record.filter(|record| record.descriptor.is_none()));
            }
            self.read = Some(Read { failed_record, ..read });
            return Some(());
        }
        let (values, log) = (selection.map(|record| Some(record?.write_index)), &self.get_primary().log);
        let is_valid = (read.start_count..=log.len()).any(|count| resolve_values(&log[..count]) == values);
        self.require_property(is_valid, Violation::WrongRead);
        let is_coded = selection.iter().all(|record| record.is_some_and(|record| record.descriptor.is_some()));
        (self.read, self.cached_selection) = (None, is_coded.then_some(selection));
        Some(())
    }
}
