//! The replacement of one holder of a live descriptor, which can start at any time and choose any spare.

use super::Rule;
use super::state::{BYTE_COUNT, Fragment, Key, PARITY_COUNT, Receipt, Record, State, Violation, resolve_values};
use crate::rule::require_condition;

/// A fragment that the primary has decoded.
#[derive(Clone, Copy)]
pub struct Rebuild {
    version: usize,
    pub key: Key,
    pub spare_index: usize,
    /// The bytes at which `version` was the newest when it was decoded.
    bytes: [bool; BYTE_COUNT],
    receipt: Option<Receipt>,
}

impl State {
    /// Decodes the fragment `index` of the live descriptor with `descriptor_index`. It abandons an earlier rebuild.
    pub(super) fn start_rebuild(&mut self, descriptor_index: usize, index: usize, spare_index: usize) -> Option<()> {
        let primary = self.get_primary();
        self.rules.enforce_rule(Rule::RebuildPull, primary.gap_end == 0)?;
        let (version, record) = primary.iter_live_descriptors(self.rules).nth(descriptor_index)?;
        require_condition(self.count_invalid_fragments(record) <= PARITY_COUNT)?;
        let (key, bytes) = ((record.write_index, index), primary.list_newest_bytes(version, primary.log.len()));
        self.get_primary_mut().rebuild = Some(Rebuild { version, key, spare_index, bytes, receipt: None });
        Some(())
    }

    /// A replaced primary can do this too.
    pub(super) fn store_rebuilt_fragment(&mut self, primary_index: usize) -> Option<()> {
        let primary = &mut self.primaries[primary_index];
        let rebuild = primary.rebuild.as_mut().filter(|rebuild| rebuild.receipt.is_none())?;
        let (holder, encoding) =
            (&mut self.holders[rebuild.spare_index], primary.log[rebuild.version].descriptor?.encoding);
        if self.rules.contains(Rule::RebuildEpoch) {
            holder.epoch = holder.epoch.max(primary.epoch);
        }
        holder.put_count += 1;
        let fragment = Fragment { encoding, put_number: holder.put_count, is_synced: true, is_corrupt: false };
        holder.fragments.insert(rebuild.key, fragment);
        rebuild.receipt =
            Some(Receipt { holder_index: rebuild.spare_index, incarnation: holder.incarnation, epoch: primary.epoch });
        Some(())
    }

    /// Appends a descriptor with the new receipt, for the bytes at which the old one is still the newest.
    pub(super) fn finish_rebuild(&mut self) -> Option<()> {
        let (rules, primary) = (self.rules, self.get_primary());
        let Rebuild { version, key, spare_index, mut bytes, receipt } = primary.rebuild?;
        let (receipt, rows, mut descriptor) =
            (receipt?, self.maps[primary.epoch].rows, primary.log[version].descriptor?);
        rules.enforce_rule(Rule::SpareActive, !rows[spare_index].is_leaving)?;
        rules.enforce_rule(Rule::SpareUp, !rows[spare_index].is_down)?;
        rules.enforce_rule(Rule::SpareIncarnation, rows[spare_index].incarnation == receipt.incarnation)?;
        if !rules.contains(Rule::RetainedReceipts) {
            descriptor.receipts.iter_mut().for_each(|other| other.incarnation = rows[other.holder_index].incarnation);
        }
        descriptor.receipts[key.1] = receipt;
        let fragment_count = descriptor.receipts.iter().filter(|other| other.holder_index == spare_index).count();
        rules.enforce_rule(Rule::DistinctSpare, fragment_count == 1)?;
        if rules.contains(Rule::RebuildSelection) {
            bytes = primary.list_newest_bytes(version, primary.log.len());
        }
        require_condition(bytes.contains(&true))?;
        let primary = self.get_primary_mut();
        let old_values = resolve_values(&primary.log);
        primary.log.push(Record { request_id: None, bytes, descriptor: Some(descriptor), ..primary.log[version] });
        primary.evidence.remove(&(spare_index, key));
        primary.rebuild = None;
        let is_unchanged = resolve_values(&primary.log) == old_values;
        self.require_property(is_unchanged, Violation::ChangedByte);
        Some(())
    }
}
