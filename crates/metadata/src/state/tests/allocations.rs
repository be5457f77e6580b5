//! Compares the reserved space with a model that has one state for each unit of a file.

use std::ops::Range;

use epochfs_types::DataId;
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
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V5)).unwrap();
    fixture.open_in_new_session("file", Access::Write)
}

fn allocate_range(
    fixture: &mut Fixture,
    handle: TestHandle,
    range: Range<u64>,
    bytes: u64,
) -> Result<(), MetadataError> {
    send_allocation(fixture, handle, range, bytes, false)
}

fn send_allocation(
    fixture: &mut Fixture,
    handle: TestHandle,
    range: Range<u64>,
    bytes: u64,
    is_zeroed: bool,
) -> Result<(), MetadataError> {
    let data_id = fixture.get_attributes(handle.inode_id).contents.unwrap().layout.data_id;
    let grant = Some(SpaceGrant { is_reserved: false, data_id, bytes, group_count: GROUP_COUNT });
    let request = Allocate { inode_id: handle.inode_id, range, stored_ranges: Vec::new(), data_id, grant, is_zeroed };
    fixture.mutate(handle.session_id, Operation::Allocate(request.into())).map(drop)
}

fn commit_writes(fixture: &mut Fixture, handle: TestHandle, written_ranges: WrittenRanges) {
    let commit = SizeCommit { written_ranges, ..fixture.build_commit(handle, 0) };
    fixture.mutate(handle.session_id, Operation::Commit { inode_id: handle.inode_id, commit }).unwrap();
}

fn build_exact_ranges(range: Range<u64>) -> WrittenRanges {
    WrittenRanges { exact_ranges: [(range.start, range.end), (0, 0), (0, 0)], remaining_span: None }
}

fn commit_span(fixture: &mut Fixture, handle: TestHandle, span: Range<u64>) -> UnreportedWrites {
    commit_writes(
        fixture,
        handle,
        WrittenRanges { remaining_span: Some((span.start, span.end)), ..Default::default() },
    );
    list_unreported_writes(fixture)[0]
}

fn list_unreported_writes(fixture: &Fixture) -> Vec<UnreportedWrites> {
    fixture.state.list_unreported_writes(DataId(0), usize::MAX).unwrap()
}

/// Applies the result of a query, and returns the file's reserved bytes.
fn apply_stored_range(fixture: &mut Fixture, writes: UnreportedWrites, range: Range<u64>) -> u64 {
    let stored = StoredRanges { writes, ranges: vec![range], is_last_part: true };
    fixture.apply(Change::FillAllocation(stored.into())).unwrap();
    fixture.get_attributes(writes.inode_id).allocation.unwritten_bytes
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
    fn each_group_has_exactly_its_unwritten_bytes(steps in prop::collection::vec((0..6, 0..UNIT_COUNT, 1..20u64), 1..40)) {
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
                    commit_writes(&mut fixture, handle, build_exact_ranges(range));
                    replace_units(Unit::Reserved, Unit::Written);
                }
                4 => {
                    send_allocation(&mut fixture, handle, range, u64::MAX, true).unwrap();
                    selected.fill(Unit::Reserved);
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
fn span_releases_only_the_stored_ranges() {
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    allocate_range(&mut fixture, handle, 0..1000, u64::MAX).unwrap();
    let first_writes = commit_span(&mut fixture, handle, 100..500);
    assert_eq!(fixture.get_attributes(handle.inode_id).allocation.unwritten_bytes, 1000);
    let second_writes = commit_span(&mut fixture, handle, 300..900);
    assert_eq!(apply_stored_range(&mut fixture, first_writes, 100..200), 900);
    // The first query can have missed the second commit's writes.
    assert_eq!(list_unreported_writes(&fixture), [second_writes]);
    assert_eq!(
        fixture.state.list_reserved_ranges(&second_writes).unwrap().unwrap().as_slice(),
        std::slice::from_ref(&(200..900))
    );
    assert_eq!(apply_stored_range(&mut fixture, second_writes, 150..400), 700);
    assert_eq!(list_unreported_writes(&fixture), []);
    commit_span(&mut fixture, handle, 0..1000);
    fixture.close_file(handle, None);
    fixture.mutate(handle.session_id, Operation::Unlink(build_entry(InodeId::ROOT, "file"), None)).unwrap();
    assert_eq!(list_unreported_writes(&fixture), []);
}

#[test]
fn writes_before_a_hole_punch_do_not_release_its_new_reservation() {
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    allocate_range(&mut fixture, handle, 0..1000, u64::MAX).unwrap();
    let reserve_again = |fixture: &mut Fixture, handle: TestHandle| {
        fixture.mutate(handle.session_id, Operation::Deallocate { inode_id: handle.inode_id, range: 0..100 }).unwrap();
        allocate_range(fixture, handle, 0..100, u64::MAX).unwrap();
    };
    let writes = commit_span(&mut fixture, handle, 0..100);
    reserve_again(&mut fixture, handle);
    assert_eq!(apply_stored_range(&mut fixture, writes, 0..100), 1000);
    let other_handle = fixture.open_in_new_session("file", Access::Write);
    reserve_again(&mut fixture, handle);
    commit_writes(&mut fixture, other_handle, build_exact_ranges(0..200));
    let writes = list_unreported_writes(&fixture)[0];
    assert_eq!(apply_stored_range(&mut fixture, writes, 100..200), 900);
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

#[test]
fn zeroed_range_needs_a_grant_for_its_data() {
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    allocate_range(&mut fixture, handle, 0..100, 100).unwrap();
    commit_writes(&mut fixture, handle, build_exact_ranges(0..60));
    assert_eq!(send_allocation(&mut fixture, handle, 10..120, 69, true), Err(MetadataError::Pending));
    assert_eq!(fixture.get_attributes(handle.inode_id).allocation.unwritten_bytes, 40);
    assert_eq!(send_allocation(&mut fixture, handle, 10..120, 70, true), Ok(()));
    assert_eq!(fixture.get_attributes(handle.inode_id).allocation.unwritten_bytes, 110);
}

#[test]
fn trim_of_an_empty_file_keeps_its_allocation_from_version_5() {
    for (version, expected_bytes) in [(FeatureVersion::V4, 0), (FeatureVersion::V5, 100)] {
        let mut fixture = Fixture::new();
        fixture.apply(Change::RaiseFeatureVersion(version)).unwrap();
        let handle = fixture.open_in_new_session("file", Access::Write);
        allocate_range(&mut fixture, handle, 0..100, 100).unwrap();
        fixture.evict_session(handle.session_id, Epoch(1));
        assert_eq!(fixture.get_attributes(handle.inode_id).allocation.unwritten_bytes, expected_bytes);
    }
}

/// Gives the file `piece_count` disjoint pieces of one byte.
fn allocate_pieces(fixture: &mut Fixture, handle: TestHandle, piece_count: u64) {
    let (inode_id, data_id) = (handle.inode_id, handle.opened.attributes.contents.unwrap().layout.data_id);
    let grant = Some(SpaceGrant { is_reserved: false, data_id, bytes: 1, group_count: GROUP_COUNT });
    let changes = Vec::from_iter((0..piece_count).map(|index| {
        let range = 2 * index..2 * index + 1;
        let request = Allocate { inode_id, range, stored_ranges: Vec::new(), data_id, grant, is_zeroed: false };
        let request = fixture.build_request(handle.session_id, Operation::Allocate(request.into()));
        Change::Mutate { request, end_offset: None }
    }));
    assert!(fixture.apply_all(changes).iter().all(Result::is_ok));
}

#[test]
fn deletion_and_truncation_to_zero_remove_many_pieces_in_steps() {
    for is_unlinked in [false, true] {
        let mut fixture = Fixture::new();
        let handle = open_new_file(&mut fixture);
        let TestHandle { session_id, inode_id, .. } = handle;
        let resize = |size| Operation::Resize { inode_id, size, is_grow_only: false, commit: None };
        fixture.mutate(session_id, resize(5000)).unwrap();
        allocate_pieces(&mut fixture, handle, 2500);
        commit_span(&mut fixture, handle, 0..100);
        let unlink = Operation::Unlink(build_entry(InodeId::ROOT, "file"), None);
        fixture.mutate(session_id, if is_unlinked { unlink } else { resize(0) }).unwrap();
        fixture.close_file(handle, None);
        assert_eq!(list_unreported_writes(&fixture), []);
        let mut reserved_bytes = Vec::new();
        while fixture.state.has_deleted_allocations().unwrap() {
            reserved_bytes.push(get_group_bytes(&fixture).unwrap().iter().sum::<u64>());
            fixture.apply(Change::ReleaseDeletedPieces).unwrap();
        }
        assert_eq!((reserved_bytes, get_group_bytes(&fixture)), (vec![2500, 1476, 452], None));
    }
}

/// An expected failure: only the deletion of whole contents leaves their pieces to later commits.
#[test]
#[should_panic(expected = "one apply has removed")]
fn hole_punch_removes_a_bounded_number_of_pieces() {
    let mut fixture = Fixture::new();
    let handle = open_new_file(&mut fixture);
    allocate_pieces(&mut fixture, handle, 2500);
    fixture.mutate(handle.session_id, Operation::Deallocate { inode_id: handle.inode_id, range: 1..5000 }).unwrap();
    let removed_count = 2500 - get_group_bytes(&fixture).unwrap().iter().sum::<u64>();
    assert!(removed_count <= 1024, "one apply has removed {removed_count} pieces");
}
