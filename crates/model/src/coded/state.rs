//! The state of the model, and the properties that must hold after every step.

use std::collections::BTreeMap;

use super::Rule;
use super::map::{Map, Report};
use super::read::{Read, Selection};
use super::rebuild::Rebuild;
use super::release::Inventory;
use crate::rule::Rules;

pub const HOLDER_COUNT: usize = 5;
pub const WIDTH: usize = 4;
pub const PARITY_COUNT: usize = 2;
/// The length of the only block.
pub const BYTE_COUNT: usize = 2;

/// A property that a walk has violated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("a live descriptor lacks more fragments than were lost since the health was ok")]
    MissingFragment,
    #[error("the health is ok, but a live descriptor has an unusable fragment")]
    FalseHealth,
    #[error("a write took effect twice, or after it had failed")]
    LateWrite,
    #[error("a conversion or a rebuild changed a byte")]
    ChangedByte,
    #[error("a read is stale, or mixes two states of the block")]
    WrongRead,
    #[error("a read failed, although the data is readable")]
    FailedRead,
}

/// The index of a write, and that of one of its fragments.
pub type Key = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub holder_index: usize,
    pub incarnation: usize,
    pub epoch: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descriptor {
    pub encoding: usize,
    pub receipts: [Receipt; WIDTH],
}

/// A request to the primary, and then an entry of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// It is also the value of each byte that the record has.
    pub write_index: usize,
    /// `None` for a conversion or a rebuild.
    pub request_id: Option<usize>,
    pub bytes: [bool; BYTE_COUNT],
    pub descriptor: Option<Descriptor>,
}

impl Record {
    pub fn iter_fragments(&self) -> impl Iterator<Item = (Key, Receipt)> + use<> {
        let (write_index, receipts) = (self.write_index, self.descriptor.map(|descriptor| descriptor.receipts));
        receipts.into_iter().flatten().enumerate().map(move |(index, receipt)| ((write_index, index), receipt))
    }
}

/// Returns the version of the newest record of each byte. A version is an index into `log`.
pub fn resolve_versions(log: &[Record]) -> [Option<usize>; BYTE_COUNT] {
    std::array::from_fn(|byte| log.iter().rposition(|record| record.bytes[byte]))
}

pub fn resolve_values(log: &[Record]) -> [Option<usize>; BYTE_COUNT] {
    resolve_versions(log).map(|version| Some(log[version?].write_index))
}

#[derive(Clone, Copy)]
pub struct Fragment {
    pub encoding: usize,
    /// The holder's `put_count` at the last put or renewal.
    pub put_number: usize,
    pub is_synced: bool,
    pub is_corrupt: bool,
}

#[derive(Clone, Default)]
pub struct Holder {
    pub epoch: usize,
    pub incarnation: usize,
    /// Puts and renewals of this incarnation.
    pub put_count: usize,
    pub fragments: BTreeMap<Key, Fragment>,
    pub backup: BTreeMap<Key, Fragment>,
}

#[derive(Clone, Default)]
pub struct Primary {
    pub epoch: usize,
    pub configuration_epoch: usize,
    /// The group's log, including the records in this primary's gap.
    pub log: Vec<Record>,
    pub durable_count: usize,
    /// The primary lacks the records below this version, except for the descriptors that it has copied.
    pub gap_end: usize,
    pub has_copied_descriptors: bool,
    /// Coded commits of lower write indexes are refused.
    pub fence: usize,
    /// For each holder and fragment, the incarnation that has listed it last, and whether it was valid.
    pub evidence: BTreeMap<(usize, Key), (usize, bool)>,
    /// The version whose payload was fetched, and the bytes at which it was the newest then.
    pub conversion: Option<(usize, [bool; BYTE_COUNT])>,
    pub rebuild: Option<Rebuild>,
}

/// The client's progress with its current write. It sends one at a time.
#[derive(Clone, Default)]
pub struct Attempts {
    pub encoding: usize,
    /// Every receipt of the current encoding, by fragment index.
    pub receipts: [Vec<Receipt>; WIDTH],
    pub last_request: Option<Record>,
}

#[derive(Clone, Default)]
pub struct State {
    pub rules: Rules<Rule>,
    /// By epoch.
    pub maps: Vec<Map>,
    /// The newest report that the map service has received.
    pub report: Option<Report>,
    pub holders: [Holder; HOLDER_COUNT],
    /// The last one is current. Each of the others serves until it learns of its replacement.
    pub primaries: Vec<Primary>,
    /// The bytes of each write.
    pub writes: Vec<[bool; BYTE_COUNT]>,
    pub finished_write_count: usize,
    pub attempts: Attempts,
    pub read: Option<Read>,
    pub cached_selection: Option<Selection>,
    // Every message that was ever sent can be delivered at any time, and any number of times.
    pub requests: Vec<Record>,
    pub inventories: Vec<Inventory>,
    /// Each has only the released fragments of its inventory.
    pub answers: Vec<Inventory>,
    pub reports: Vec<Report>,
    /// Old disks and corrupt fragments since the health was last `ok`.
    pub loss_count: usize,
    pub violation: Option<Violation>,
}

impl State {
    pub fn new(rules: Rules<Rule>, writes: Vec<[bool; BYTE_COUNT]>) -> Self {
        Self { rules, writes, maps: vec![Map::default()], primaries: vec![Primary::default()], ..Self::default() }
    }

    pub fn get_epoch(&self) -> usize {
        self.maps.len() - 1
    }

    pub fn get_primary(&self) -> &Primary {
        self.primaries.last().expect("the group starts with a primary")
    }

    pub fn get_primary_mut(&mut self) -> &mut Primary {
        self.primaries.last_mut().expect("the group starts with a primary")
    }

    pub fn require_property(&mut self, is_satisfied: bool, violation: Violation) {
        self.violation = self.violation.or((!is_satisfied).then_some(violation));
    }

    /// Returns the number of fragments of `record` that are missing, corrupt, or of another encoding.
    pub fn count_invalid_fragments(&self, record: &Record) -> usize {
        let encoding = record.descriptor.map(|descriptor| descriptor.encoding);
        let fragments =
            record.iter_fragments().map(|(key, receipt)| self.holders[receipt.holder_index].fragments.get(&key));
        fragments
            .filter(|stored| stored.is_none_or(|stored| stored.is_corrupt || Some(stored.encoding) != encoding))
            .count()
    }

    /// Checks every record that a read can return, now or after the loss of any part of the tail.
    pub fn check_invariants(&mut self) -> Result<(), Violation> {
        let (Primary { log, durable_count, .. }, map) = (self.get_primary(), &self.maps[self.get_epoch()]);
        let versions = resolve_versions(&log[..*durable_count]).into_iter().flatten().chain(*durable_count..log.len());
        let is_ok = self.is_health_ok();
        for record in versions.map(|version| &log[version]) {
            let invalid_count = self.count_invalid_fragments(record);
            if invalid_count > self.loss_count {
                return Err(Violation::MissingFragment);
            }
            let is_holder_down = record.iter_fragments().any(|(_, receipt)| map.rows[receipt.holder_index].is_down);
            if is_ok && (invalid_count > 0 || is_holder_down) {
                return Err(Violation::FalseHealth);
            }
        }
        if is_ok {
            self.loss_count = 0;
        }
        self.violation.map_or(Ok(()), Err)
    }
}
