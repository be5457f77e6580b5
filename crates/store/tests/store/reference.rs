//! A reference model of one group, and random operations for it.

use std::collections::BTreeMap;
use std::ops::Range;

use epochfs_store::Operation;
use epochfs_types::{
    BLOCK_SIZE_BYTES, DataId, Extent, ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES, Version, VersionRange,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rangemap::{RangeMap, RangeSet};

use crate::support::{TestStore, add_payload, create_extent, create_version, list_extents};

pub const FILE_COUNT: u64 = 3;
const FILE_BYTES: u64 = 6 * BLOCK_SIZE_BYTES;

/// Keeps exactly the bytes that the store must keep: those that no durable extent has superseded.
#[derive(Clone, Default)]
pub struct ReferenceGroup {
    retained_ranges: BTreeMap<(DataId, Version), RangeSet<u64>>,
    /// Extents that were put and not discarded. The store may keep any of them, and reclaim what they supersede.
    put_extents: Vec<Extent>,
    staged_extents: Vec<Extent>,
    durable_version: Version,
    /// Extents up to this version have superseded others for good, so they cannot be discarded separately.
    highest_durable_version: Version,
    /// Every record that was generated. Old ones are put again, whole or in parts.
    records: Vec<Extent>,
}

impl ReferenceGroup {
    /// Returns a random operation, after applying it to the model.
    pub fn generate_operation(&mut self, random: &mut StdRng) -> Operation {
        let recent_version =
            create_version(self.records.len() as u64 - random.random_range(0..=self.records.len().min(4)) as u64);
        let operation = match random.random_range(0..100) {
            0..45 => Operation::Put(add_payload(self.generate_record(random))),
            45..60 => Operation::Put(add_payload(self.generate_part(random))),
            60..66 => Operation::Stage(add_payload(self.generate_part(random))),
            66..68 => Operation::DiscardStaged,
            68..72 => Operation::InstallStaged,
            72..77 => Operation::DiscardAbove(recent_version.max(self.highest_durable_version)),
            77 => Operation::DiscardAbove(Version::ZERO),
            _ => Operation::SetDurableVersion(recent_version),
        };
        self.apply_operation(&operation);
        operation
    }

    fn generate_record(&mut self, random: &mut StdRng) -> Extent {
        let max_length = *[1, 100, 20_000, 400_000].choose(random).unwrap();
        let alignment = *[1, 4096, BLOCK_SIZE_BYTES].choose(random).unwrap();
        let offset = random.random_range(0..FILE_BYTES) / alignment * alignment;
        let range = offset..offset + random.random_range(1..=max_length);
        let mut extent = create_extent(self.records.len() as u64 + 1, random.random_range(0..FILE_COUNT), range);
        if random.random_bool(0.1) {
            extent.kind = ExtentKind::Tombstone;
            extent.length = *[extent.length, MAX_FILE_SIZE_BYTES - offset].choose(random).unwrap();
        } else if extent.version.sequence.is_multiple_of(5) {
            extent.kind = ExtentKind::Coded;
        }
        self.records.push(extent);
        extent
    }

    fn generate_part(&mut self, random: &mut StdRng) -> Extent {
        let Some(&record) = self.records[self.records.len().saturating_sub(12)..].choose(random) else {
            return self.generate_record(random);
        };
        let skipped_bytes = random.random_range(0..record.length.min(FILE_BYTES));
        let length = random.random_range(1..=record.length - skipped_bytes);
        *[record, Extent { offset: record.offset + skipped_bytes, length, ..record }].choose(random).unwrap()
    }

    fn apply_operation(&mut self, operation: &Operation) {
        match operation {
            Operation::Put(content) => self.put_extent(content.extent),
            Operation::Stage(content) => self.staged_extents.push(content.extent),
            Operation::DiscardStaged => self.staged_extents.clear(),
            Operation::InstallStaged => {
                std::mem::take(&mut self.staged_extents).into_iter().for_each(|extent| self.put_extent(extent))
            }
            Operation::DiscardAbove(limit) => {
                self.retained_ranges.retain(|(_, version), _| version <= limit);
                self.put_extents.retain(|extent| extent.version <= *limit);
            }
            Operation::SetDurableVersion(version) => self.durable_version = *version,
        }
        self.highest_durable_version = self.highest_durable_version.max(self.durable_version);
        self.reclaim_superseded_bytes();
    }

    fn put_extent(&mut self, extent: Extent) {
        self.retained_ranges.entry((extent.data_id, extent.version)).or_default().insert(extent.get_range());
        self.put_extents.push(extent);
    }

    fn reclaim_superseded_bytes(&mut self) {
        for successor in self.put_extents.iter().filter(|extent| extent.version <= self.durable_version) {
            let lower_versions = (successor.data_id, Version::ZERO)..(successor.data_id, successor.version);
            self.retained_ranges.range_mut(lower_versions).for_each(|(_, ranges)| ranges.remove(successor.get_range()));
        }
        self.retained_ranges.retain(|_, ranges| !ranges.is_empty());
    }

    pub fn delete_data(&mut self, deleted_id: DataId) {
        self.retained_ranges.retain(|(data_id, _), _| *data_id != deleted_id);
        self.put_extents.retain(|extent| extent.data_id != deleted_id);
        self.staged_extents.retain(|extent| extent.data_id != deleted_id);
    }

    /// Panics unless `group` of `store` keeps every retained byte and resolves every offset as the model does.
    pub fn check_store(&self, store: &TestStore, group: GroupIndex, random: &mut StdRng) {
        let extents = list_extents(store, group);
        assert!(extents.is_sorted());
        let guard = store.lock_group(group);
        assert_eq!(guard.get_stored_bytes(), extents.iter().map(Extent::get_payload_bytes).sum::<u64>());
        let mut data_ids: Vec<_> = self.retained_ranges.keys().map(|(data_id, _)| *data_id).collect();
        data_ids.extend(self.staged_extents.iter().map(|extent| extent.data_id));
        data_ids.sort();
        data_ids.dedup();
        assert_eq!(guard.list_data_ids(), data_ids);
        let offset = random.random_range(0..FILE_BYTES);
        for range in [0..MAX_FILE_SIZE_BYTES, offset..offset + random.random_range(1..FILE_BYTES)] {
            for data_id in (0..FILE_COUNT).map(DataId) {
                let pieces = guard.resolve_range(data_id, range.clone());
                assert!(pieces.windows(2).all(|pair| pair[0].0.end <= pair[1].0.start));
                let versions = pieces.iter().map(|(piece, extent)| (piece.clone(), extent.get_extent().version));
                assert_eq!(versions.collect::<RangeMap<_, _>>(), self.resolve_range(data_id, &range));
                let listed_extents = guard.list_extents(VersionRange::ALL, Some((data_id, range.clone())), usize::MAX);
                let listed_extents: Vec<_> = listed_extents.iter().map(|extent| extent.get_extent()).collect();
                assert!(listed_extents.is_sorted() && listed_extents.iter().all(|extent| extents.contains(extent)));
                self.check_retention(&listed_extents, data_id, &range);
            }
        }
    }

    /// Returns the retained ranges of a file within `bounds`, lowest version first.
    fn list_ranges(&self, data_id: DataId, bounds: &Range<u64>) -> impl Iterator<Item = (Range<u64>, Version)> {
        self.retained_ranges.range((data_id, Version::ZERO)..=(data_id, Version::MAX)).flat_map(
            move |((_, version), ranges)| {
                ranges
                    .overlapping(bounds)
                    .map(|range| (range.start.max(bounds.start)..range.end.min(bounds.end), *version))
            },
        )
    }

    fn resolve_range(&self, data_id: DataId, range: &Range<u64>) -> RangeMap<u64, Version> {
        self.list_ranges(data_id, range).collect()
    }

    fn check_retention(&self, extents: &[Extent], data_id: DataId, bounds: &Range<u64>) {
        for (range, version) in self.list_ranges(data_id, bounds) {
            let parts = extents.iter().filter(|extent| extent.version == version);
            let stored_ranges: RangeSet<_> = parts.map(Extent::get_range).collect();
            assert_eq!(stored_ranges.gaps(&range).next(), None, "version {version} of data_id {data_id} lacks bytes");
        }
    }
}
