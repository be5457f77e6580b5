//! Checks the results of the system calls on one file.
//!
//! Each word has two registers: its value, and whether the file's size includes it. A read of a register must return the value of
//! a write that has started before its end, and that no other write lies wholly between. A write whose value is unique has
//! taken effect once a read has returned it, which also excludes a read of a newer and then an older value.
//!
//! The kernel discards the pages of a hole punch after its reply, and waits for their reads. A store into that range during
//! the call can therefore be lost while an earlier one of the same period stays.

use std::collections::BTreeMap;
use std::ops::Range;

use super::WORD_BYTES;
use crate::history::Tick;

/// The workload keeps the file below this size.
pub const MAX_WORD_COUNT: u64 = 128;
/// The names of two kinds of [`Call`].
pub const STORE_NAME: &str = "store";
pub const PUNCH_NAME: &str = "punch";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Register {
    /// It is 0 in a hole and beyond the end. All other values are unique.
    Value { word_index: u64 },
    /// It is 1 if the file includes the word, and otherwise 0.
    Presence { word_index: u64 },
}

/// A system call, with the ticks of its start and its end.
#[derive(Clone)]
pub struct Call {
    pub name: &'static str,
    pub client_index: usize,
    pub ticks: Range<Tick>,
}

impl std::fmt::Debug for Call {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} on client {} at ticks {:?}", self.name, self.client_index, self.ticks)
    }
}

#[derive(Default)]
struct Accesses {
    reads: Vec<(Call, u64)>,
    writes: Vec<(Call, u64)>,
}

/// The finished calls on a file that starts empty.
#[derive(Default)]
pub struct FileHistory(BTreeMap<Register, Accesses>);

impl FileHistory {
    fn record_write(&mut self, call: &Call, register: Register, value: u64) {
        self.0.entry(register).or_default().writes.push((call.clone(), value));
    }

    fn record_read(&mut self, call: &Call, register: Register, value: u64) {
        self.0.entry(register).or_default().reads.push((call.clone(), value));
    }

    /// Records that `call` has set the words from `offset` on to `values`, without a change of the size.
    pub fn record_stores(&mut self, call: &Call, offset: u64, values: impl IntoIterator<Item = u64>) {
        for (word_index, value) in (offset / WORD_BYTES..).zip(values) {
            self.record_write(call, Register::Value { word_index }, value);
        }
    }

    pub fn record_loads(&mut self, call: &Call, offset: u64, values: impl IntoIterator<Item = u64>) {
        for (word_index, value) in (offset / WORD_BYTES..).zip(values) {
            self.record_read(call, Register::Value { word_index }, value);
        }
    }

    /// Records that `call` has made the size at least `size`.
    pub fn record_growth(&mut self, call: &Call, size: u64) {
        assert!(size <= MAX_WORD_COUNT * WORD_BYTES, "size {size} is beyond the history");
        (0..size / WORD_BYTES).for_each(|word_index| self.record_write(call, Register::Presence { word_index }, 1));
    }

    pub fn record_truncation(&mut self, call: &Call, size: u64) {
        self.record_growth(call, size);
        for word_index in size / WORD_BYTES..MAX_WORD_COUNT {
            self.record_write(call, Register::Presence { word_index }, 0);
            self.record_write(call, Register::Value { word_index }, 0);
        }
    }

    /// Records that `call` has found the word at `offset` within the file, or beyond its end.
    pub fn record_presence(&mut self, call: &Call, offset: u64, is_present: bool) {
        self.record_read(call, Register::Presence { word_index: offset / WORD_BYTES }, is_present.into());
    }

    pub fn record_size(&mut self, call: &Call, size: u64) {
        self.record_presence(call, size, false);
        size.checked_sub(WORD_BYTES).into_iter().for_each(|offset| self.record_presence(call, offset, true));
    }

    /// Returns a description of the first read that no order of the calls explains.
    pub fn find_violation(self) -> Option<String> {
        let violations = self.0.into_iter().filter_map(|(register, accesses)| accesses.find_violation(register));
        violations.min().map(|(_, description)| description)
    }
}

impl Accesses {
    fn find_violation(mut self, register: Register) -> Option<(Tick, String)> {
        self.writes.push((Call { name: "create", client_index: 0, ticks: 0..0 }, 0));
        if matches!(register, Register::Value { .. }) {
            for (write, value) in self.writes.iter_mut().filter(|(_, value)| *value != 0) {
                let read_ends = self.reads.iter().filter(|read| read.1 == *value).map(|(read, _)| read.ticks.end);
                write.ticks.end = read_ends.fold(write.ticks.end, Tick::min).max(write.ticks.start);
            }
        }
        let is_punched = |store: &Call| {
            let is_concurrent = |call: &Call| call.ticks.start < store.ticks.end && store.ticks.start < call.ticks.end;
            let is_local_punch = |call: &Call| call.name == PUNCH_NAME && call.client_index == store.client_index;
            store.name == STORE_NAME && self.writes.iter().any(|(call, _)| is_local_punch(call) && is_concurrent(call))
        };
        let lasting_writes = Vec::from_iter(self.writes.iter().filter(|(write, _)| !is_punched(write)));
        self.reads.iter().find_map(|(read, value)| {
            let finished_writes = lasting_writes.iter().filter(|(write, _)| write.ticks.end < read.ticks.start);
            let last_write = finished_writes.max_by_key(|(write, _)| write.ticks.start)?;
            let is_source = |(write, written_value): &(Call, u64)| {
                written_value == value
                    && write.ticks.start < read.ticks.end
                    && write.ticks.end >= last_write.0.ticks.start
            };
            let kind = if matches!(register, Register::Value { .. }) { "wrong data" } else { "wrong size" };
            let describe = || format!("{kind}: {read:?} has found {value} in {register:?}, after {last_write:?}");
            (!self.writes.iter().any(is_source)).then(|| (read.ticks.end, describe()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_call(ticks: Range<Tick>) -> Call {
        Call { name: "call", client_index: 0, ticks }
    }

    /// Each access has its ticks and its value.
    fn is_accepted(stores: &[(Range<Tick>, u64)], loads: &[(Range<Tick>, u64)]) -> bool {
        let mut history = FileHistory::default();
        stores.iter().for_each(|(ticks, value)| history.record_stores(&build_call(ticks.clone()), 0, [*value]));
        loads.iter().for_each(|(ticks, value)| history.record_loads(&build_call(ticks.clone()), 0, [*value]));
        history.find_violation().is_none()
    }

    #[test]
    fn load_returns_only_the_last_or_a_concurrent_store() {
        let stores = [(1..2, 7), (3..4, 8), (5..9, 9), (10..11, 10)];
        assert_eq!(
            [0, 7, 8, 9, 10].map(|value| is_accepted(&stores, &[(6..7, value)])),
            [false, false, true, true, false]
        );
    }

    #[test]
    fn older_value_may_not_follow_a_newer_one() {
        let stores = [(1..2, 7), (3..20, 8)];
        assert!(is_accepted(&stores, &[(4..5, 7), (6..7, 8)]));
        assert!(!is_accepted(&stores, &[(4..5, 8), (6..7, 7)]));
    }

    #[test]
    fn size_follows_a_finished_truncation() {
        let is_size_accepted = |size| {
            let mut history = FileHistory::default();
            history.record_growth(&build_call(1..2), 80);
            history.record_truncation(&build_call(3..4), 16);
            history.record_size(&build_call(5..6), size);
            history.find_violation().is_none()
        };
        assert_eq!([8, 16, 80].map(is_size_accepted), [false, true, false]);
    }
}
