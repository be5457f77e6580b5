//! The conversion of a live descriptor, which can start at any time.

use super::Rule;
use super::state::{PARITY_COUNT, Record, State, Violation, resolve_values};
use crate::rule::require_condition;

impl State {
    pub(super) fn pull_gap(&mut self) -> Option<()> {
        require_condition(std::mem::take(&mut self.get_primary_mut().gap_end) > 0)
    }

    /// Fetches the payload of the live descriptor with `descriptor_index`.
    pub(super) fn start_conversion(&mut self, descriptor_index: usize) -> Option<()> {
        let primary = self.get_primary();
        self.rules.enforce_rule(Rule::ConversionPull, primary.gap_end == 0)?;
        let (version, record) = primary.iter_live_descriptors(self.rules).nth(descriptor_index)?;
        require_condition(primary.conversion.is_none() && self.count_invalid_fragments(record) <= PARITY_COUNT)?;
        self.get_primary_mut().conversion = Some((version, primary.list_newest_bytes(version, primary.log.len())));
        Some(())
    }

    pub(super) fn finish_conversion(&mut self) -> Option<()> {
        let (rules, primary) = (self.rules, self.get_primary_mut());
        let (version, mut bytes) = primary.conversion.take()?;
        if rules.contains(Rule::ConversionSelection) {
            bytes = primary.list_newest_bytes(version, primary.log.len());
        }
        require_condition(bytes.contains(&true))?;
        let old_values = resolve_values(&primary.log);
        primary.log.push(Record { request_id: None, bytes, descriptor: None, ..primary.log[version] });
        let is_unchanged = resolve_values(&primary.log) == old_values;
        self.require_property(is_unchanged, Violation::ChangedByte);
        Some(())
    }
}
