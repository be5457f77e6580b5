//! The row changes that no transaction has taken yet.
//!
//! A change has the whole row, so it can be thousands of times larger than its log entry. The replay of a log would
//! exceed the memory and redb's limit on a value if every change were kept, or if all were one record.

use std::collections::BTreeMap;

use super::{ByteString, Key, append_encoded, decode_changes};

/// Shorter records keep their superseded changes.
const MIN_COMPACTED_BYTES: usize = 1 << 20;
/// A shorter change counts only with a fraction of its length, because a compaction would take longer than it saves.
const MIN_LARGE_CHANGE_BYTES: usize = 1024;
const SMALL_CHANGE_DIVISOR: usize = 32;
/// A record ends with the change that reaches this length.
const TARGET_RECORD_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct PendingChanges {
    /// The encoded changes, oldest first.
    records: Vec<Vec<u8>>,
    /// Their counted length.
    total_bytes: usize,
    /// `total_bytes` after the last compaction.
    compacted_bytes: usize,
    /// The length of the last taken record. The next one starts with that capacity, which saves copying it as it grows.
    last_record_bytes: usize,
}

impl PendingChanges {
    /// Adds the new `value` of the row `key`, or its removal.
    pub fn add_change(&mut self, key: Key, value: Option<&[u8]>) {
        self.append_change(key, value);
        if self.total_bytes > MIN_COMPACTED_BYTES + 2 * self.compacted_bytes {
            self.remove_superseded_changes();
        }
    }

    /// Returns the journal records, of which there is at least one.
    pub fn take_records(&mut self) -> Vec<Vec<u8>> {
        let records = std::mem::take(self).records;
        self.last_record_bytes = records.last().map_or(0, Vec::len);
        if records.is_empty() { vec![Vec::new()] } else { records }
    }

    fn append_change(&mut self, key: Key, value: Option<&[u8]>) {
        if self.records.last().is_none_or(|record| record.len() >= TARGET_RECORD_BYTES) {
            self.records.push(Vec::with_capacity(self.last_record_bytes));
        }
        let record = self.records.last_mut().expect("a record was added");
        let old_bytes = record.len();
        append_encoded(record, &(key, value.map(ByteString)));
        let change_bytes = record.len() - old_bytes;
        self.total_bytes +=
            change_bytes.div_ceil(if change_bytes < MIN_LARGE_CHANGE_BYTES { SMALL_CHANGE_DIVISOR } else { 1 });
    }

    fn remove_superseded_changes(&mut self) {
        let records = self.take_records();
        let changes = records.iter().flat_map(|record| decode_changes(record));
        let mut last_values = BTreeMap::new();
        last_values.extend(changes.map(|change| change.expect("this process has encoded the change")));
        last_values.into_iter().for_each(|(key, value)| self.append_change(key, value));
        self.compacted_bytes = self.total_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE_BYTES: usize = 256 << 10;

    fn replay_records(records: &[Vec<u8>]) -> BTreeMap<u64, Option<u8>> {
        let mut rows = BTreeMap::new();
        for change in records.iter().flat_map(|record| decode_changes(record)) {
            let (key, value) = change.unwrap();
            rows.insert(key.1, value.map(|value| value[0]));
        }
        rows
    }

    #[test]
    fn repeated_changes_keep_only_recent_values() {
        let mut changes = PendingChanges::default();
        changes.add_change(Key(0, 2, 0), None);
        (0..=255).for_each(|byte| changes.add_change(Key(0, u64::from(byte % 2), 0), Some(&vec![byte; VALUE_BYTES])));
        let records = changes.take_records();
        assert!(records.concat().len() < 10 * VALUE_BYTES);
        assert_eq!(replay_records(&records), [(0, Some(254)), (1, Some(255)), (2, None)].into());
    }

    #[test]
    fn changes_of_many_rows_are_split_into_records() {
        let mut changes = PendingChanges::default();
        (0..100).for_each(|byte| changes.add_change(Key(0, byte.into(), 0), Some(&vec![byte; VALUE_BYTES])));
        let records = changes.take_records();
        assert!(records.iter().all(|record| record.len() < TARGET_RECORD_BYTES + 2 * VALUE_BYTES));
        assert_eq!(replay_records(&records), (0..100).map(|byte| (byte.into(), Some(byte))).collect());
    }
}
