//! Liveness, inventories, and the release of fragments.

use super::Rule;
use super::state::{BYTE_COUNT, Key, Primary, Record, State};
use crate::rule::{Rules, require_condition};

#[derive(Clone)]
pub struct Inventory {
    holder_index: usize,
    incarnation: usize,
    epoch: usize,
    /// The holder's `put_count` when it began the inventory.
    mark: usize,
    /// Each fragment, and whether it is valid. All are offered for release.
    entries: Vec<(Key, bool)>,
}

impl Primary {
    pub fn is_ready(&self) -> bool {
        self.gap_end == 0 || self.has_copied_descriptors
    }

    fn has_record(&self, version: usize) -> bool {
        version >= self.gap_end || (self.has_copied_descriptors && self.log[version].descriptor.is_some())
    }

    /// Returns the bytes of `version` that none of this primary's records below `end_version` supersedes.
    pub fn list_newest_bytes(&self, version: usize, end_version: usize) -> [bool; BYTE_COUNT] {
        std::array::from_fn(|byte| {
            self.log[version].bytes[byte]
                && !(version + 1..end_version).any(|newer| self.has_record(newer) && self.log[newer].bytes[byte])
        })
    }

    /// Returns the versions and records of the descriptors that this primary considers live.
    pub fn iter_live_descriptors(&self, rules: Rules<Rule>) -> impl Iterator<Item = (usize, &Record)> {
        let end_version = if rules.contains(Rule::DurableLiveness) { self.durable_count } else { self.log.len() };
        self.log.iter().enumerate().filter(move |&(version, record)| {
            record.descriptor.is_some()
                && self.has_record(version)
                && (version < self.durable_count || rules.contains(Rule::TailIsLive))
                && self.list_newest_bytes(version, end_version).contains(&true)
        })
    }
}

impl State {
    pub(super) fn copy_descriptors(&mut self) -> Option<()> {
        require_condition(!std::mem::replace(&mut self.get_primary_mut().has_copied_descriptors, true))
    }

    pub(super) fn send_inventory(&mut self, holder_index: usize) -> Option<()> {
        let holder = &self.holders[holder_index];
        let entries = Vec::from_iter(holder.fragments.iter().map(|(key, fragment)| (*key, !fragment.is_corrupt)));
        require_condition(!entries.is_empty())?;
        let (incarnation, epoch, mark) = (holder.incarnation, holder.epoch, holder.put_count);
        self.inventories.push(Inventory { holder_index, incarnation, epoch, mark, entries });
        Some(())
    }

    pub(super) fn answer_inventory(&mut self, primary_index: usize, inventory_index: usize) -> Option<()> {
        let (mut inventory, rules) = (self.inventories.get(inventory_index)?.clone(), self.rules);
        let (primary, holder_index) = (&mut self.primaries[primary_index], inventory.holder_index);
        if rules.contains(Rule::InventoryEpoch) {
            primary.epoch = primary.epoch.max(inventory.epoch);
        }
        let map = &self.maps[primary.epoch];
        require_condition(map.configuration_epoch == primary.configuration_epoch)?;
        rules.enforce_rule(Rule::ReadyForRelease, primary.is_ready())?;
        let incarnation = match rules.contains(Rule::InventoryIncarnation) {
            true => inventory.incarnation,
            false => map.rows[holder_index].incarnation,
        };
        primary
            .evidence
            .extend(inventory.entries.iter().map(|&(key, is_valid)| ((holder_index, key), (incarnation, is_valid))));
        inventory.entries.retain(|(key, _)| {
            let is_pinned =
                primary.rebuild.is_some_and(|rebuild| (rebuild.key, rebuild.spare_index) == (*key, holder_index));
            let is_named =
                primary.iter_live_descriptors(rules).any(|(_, record)| record.names_fragment(holder_index, *key));
            !(is_named || is_pinned && rules.contains(Rule::RebuildPin))
        });
        primary.fence = inventory.entries.iter().fold(primary.fence, |fence, (key, _)| fence.max(key.0 + 1));
        self.answers.push(inventory);
        Some(())
    }

    pub(super) fn apply_answer(&mut self, answer_index: usize) -> Option<()> {
        let (answer, rules) = (self.answers.get(answer_index)?, self.rules);
        let holder = &mut self.holders[answer.holder_index];
        rules.enforce_rule(Rule::AnswerIncarnation, holder.incarnation == answer.incarnation)?;
        let old_count = holder.fragments.len();
        holder.fragments.retain(|key, fragment| {
            let is_renewed = fragment.put_number > answer.mark && rules.contains(Rule::InventoryMark);
            (is_renewed || answer.entries.iter().all(|(released_key, _)| released_key != key))
                && (!fragment.is_corrupt || rules.contains(Rule::CorruptFragmentListing))
        });
        require_condition(holder.fragments.len() < old_count)
    }
}
