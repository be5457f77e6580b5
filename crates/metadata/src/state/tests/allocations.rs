//! Compares the reserved space with a model that has one state for each unit of a file.

use std::ops::Range;

use proptest::prelude::*;

use super::*;

const GROUP_COUNT: u32 = 3;
const UNIT_COUNT: u64 = 40;
/// A stripe has four units.
const UNIT_BYTES: u64 = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Unit {
    Unallocated,
    Reserved,
    Written,
}

fn open_new_file(fixture: &mut Fixture) -> TestHandle {
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    fixture.open_in_new_session("file", Access::Write)
}

fn allocate_range(
    fixture: &mut Fixture,
    handle: TestHandle,
    range: Range<u64>,
    bytes: u64,
) -> Result<(), MetadataError> {
    let data_id = fixture.get_attributes(handle.inode_id).contents.unwrap().layout.data_id;
    let grant = Some(SpaceGrant { data_id, bytes, group_count: GROUP_COUNT });
    let request = Allocate { inode_id: handle.inode_id, range, stored_ranges: Vec::new(), data_id, grant };
    fixture.mutate(handle.session_id, Operation::Allocate(request.into())).map(drop)
}

fn commit_writes(fixture: &mut Fixture, handle: TestHandle, written_ranges: WrittenRanges) {
    let commit = SizeCommit { written_ranges, ..fixture.build_commit(handle, 0) };
    fixture.mutate(handle.session_id, Operation::Commit { inode_id: handle.inode_id, commit }).unwrap();
}

/// Returns the bytes by group, which a restarted member must derive too.
fn get_group_bytes(fixture: &Fixture) -> Option<Vec<u64>> {
    let restarted = State::load(load_rows(&fixture.database)).unwrap();
    assert_eq!(restarted.get_unwritten_group_bytes(), fixture.state.get_unwritten_group_bytes());
    restarted.get_unwritten_group_bytes().map(<[u64]>::to_vec)
}

proptest! {
    #![proptest_config(build_config(40))]

    #[test]
    fn each_group_has_exactly_its_unwritten_bytes(steps in prop::collection::vec((0..5, 0..UNIT_COUNT, 1..20u64), 1..40)) {
        let (mut fixture, mut units) = (Fixture::new(), [Unit::Unallocated; UNIT_COUNT as usize]);
        let handle = open_new_file(&mut fixture);
        let (inode_id, layout) = (handle.inode_id, handle.opened.attributes.contents.unwrap().layout);
        for (kind, start, length) in steps {
            let end = UNIT_COUNT.min(start + if kind < 2 { length } else { length.div_ceil(4) });
            let (range, selected) = (start * UNIT_BYTES..end * UNIT_BYTES, &mut units[start as usize..end as usize]);
            let is_allocated = fixture.state.find_allocation(layout.data_id, &range).unwrap().is_some();
            prop_assert_eq!(is_allocated, !selected.contains(&Unit::Unallocated));
            let mut replace_units = |old, new| selected.iter_mut().filter(|unit| **unit == old).for_each(|unit| *unit = new);
            match kind {
                0 | 1 => {
                    allocate_range(&mut fixture, handle, range, u64::MAX).unwrap();
                    replace_units(Unit::Unallocated, Unit::Reserved);
                }
                2 | 3 => {
                    commit_writes(&mut fixture, handle, WrittenRanges::Exact([(range.start, range.end), (0, 0), (0, 0)]));
                    replace_units(Unit::Reserved, Unit::Written);
                }
                _ => {
                    fixture.mutate(handle.session_id, Operation::Deallocate { inode_id, range }).unwrap();
                    selected.fill(Unit::Unallocated);
                }
            }
            let mut expected = vec![0; GROUP_COUNT as usize];
            for index in (0..UNIT_COUNT).filter(|index| units[*index as usize] == Unit::Reserved) {
                expected[layout.get_group(index * UNIT_BYTES, GROUP_COUNT).to_usize()] += UNIT_BYTES;
            }
            prop_assert_eq!(fixture.get_attributes(inode_id).allocation.unwritten_bytes, expected.iter().sum::<u64>());
            prop_assert_eq!(get_group_bytes(&fixture), units.iter().any(|unit| *unit != Unit::Unallocated).then_some(expected));
        }
        fixture.close_file(handle, None);
        fixture.mutate(handle.session_id, Operation::Unlink(build_entry(InodeId::ROOT, "file"), None)).unwrap();
        prop_assert_eq!(get_group_bytes(&fixture), None);
    }
}

#[test]
fn interleaved_writers_release_exactly_their_part_of_the_file() {
    const RECORD_BYTES: u64 = 47_008;
    const RANK_COUNT: u64 = 7;
    const BYTES_PER_RANK: u64 = 100 * RECORD_BYTES;
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    allocate_range(&mut fixture, handle, 0..2 * RANK_COUNT * BYTES_PER_RANK, u64::MAX).unwrap();
    for (index, rank) in (1..).zip([3, 0, 6, 1, 5, 2, 4]) {
        let start_offset = rank * RECORD_BYTES;
        let end_offset = start_offset + (99 * RANK_COUNT + 1) * RECORD_BYTES;
        commit_writes(
            &mut fixture,
            handle,
            WrittenRanges::Scattered { start_offset, end_offset, bytes: BYTES_PER_RANK },
        );
        let unwritten_bytes = fixture.get_attributes(handle.inode_id).allocation.unwritten_bytes;
        assert_eq!(unwritten_bytes, (2 * RANK_COUNT - index) * BYTES_PER_RANK);
    }
}

#[test]
fn allocation_that_needs_more_than_its_grant_is_repeated() {
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    assert_eq!(allocate_range(&mut fixture, handle, 0..100, 99), Err(MetadataError::Pending));
    assert_eq!(get_group_bytes(&fixture), None);
    assert_eq!(allocate_range(&mut fixture, handle, 0..100, 100), Ok(()));
    assert_eq!(allocate_range(&mut fixture, handle, 50..110, 10), Ok(()));
}
