//! Size commits, times, truncation and repairs.

use epochfs_protocol::storage::WriteSummary;
use epochfs_types::{FeatureVersion, Generation};

use super::*;

fn build_end_offset(contents: Contents, end_offset: u64, last_write_time: Option<Timestamp>) -> EndOffset {
    EndOffset { contents, writes: WriteSummary { end_offset, last_write_time } }
}

fn resize_file(
    fixture: &mut Fixture,
    handle: TestHandle,
    size: u64,
    observed_offset: Option<u64>,
) -> Result<(), MetadataError> {
    let contents = fixture.get_attributes(handle.inode_id).contents.unwrap();
    let operation = Operation::Resize { inode_id: handle.inode_id, size, is_grow_only: false, commit: None };
    let request = fixture.build_request(handle.session_id, operation);
    fixture.send_request(request, observed_offset.map(|offset| build_end_offset(contents, offset, None))).map(drop)
}

/// Finishes the file's truncation, and returns its `size` and `used_size`.
fn finish_truncation(fixture: &mut Fixture, inode_id: InodeId) -> (u64, u64) {
    let Some(Repair::Truncate { contents, size, used_size }) = fixture.state.get_repair(inode_id).unwrap() else {
        panic!("inode {inode_id} has no truncation");
    };
    fixture.apply(Change::FinishTruncation { inode_id, contents }).unwrap();
    (size, used_size)
}

/// Finishes the file's truncation, which must skip the groups that do not store it, and returns its `size`.
fn finish_stored_truncation(fixture: &mut Fixture, inode_id: InodeId) -> u64 {
    let Some(Repair::TruncateStoredGroups { contents, size }) = fixture.state.get_repair(inode_id).unwrap() else {
        panic!("inode {inode_id} has no truncation of its stored groups");
    };
    assert_eq!(Vec::from_iter(fixture.state.list_batched_truncations()), [(inode_id, contents, size)]);
    fixture.apply(Change::FinishTruncation { inode_id, contents }).unwrap();
    size
}

fn open_with_range_leases(fixture: &mut Fixture) -> [TestHandle; 2] {
    let writers = [(); 2].map(|()| fixture.open_in_new_session("file", Access::Write));
    assert_eq!(fixture.return_lease(writers[0], None), Lease::Range);
    writers
}

/// Returns two `Uncached` handles.
fn open_shared_file(fixture: &mut Fixture) -> [TestHandle; 2] {
    open_with_range_leases(fixture).map(|writer| {
        assert_eq!(fixture.return_lease(writer, None), Lease::Uncached);
        writer
    })
}

fn open_file_with_size(fixture: &mut Fixture, size: u64) -> TestHandle {
    let writer = fixture.open_in_new_session("file", Access::Write);
    let commit = fixture.build_commit(writer, size);
    fixture.mutate(writer.session_id, Operation::Commit { inode_id: writer.inode_id, commit }).unwrap();
    writer
}

#[test]
fn modification_time_is_the_last_write_unless_it_was_set_later() {
    let mut fixture = Fixture::new();
    let [first, second] = open_shared_file(&mut fixture);
    let (inode_id, early_commit) = (first.inode_id, fixture.build_commit(first, 10));
    let changes = AttributeChanges { modification_time: Some(NewTime::At(Timestamp(-5))), ..Default::default() };
    fixture
        .mutate(
            second.session_id,
            Operation::SetAttributes {
                inode_id,
                changes,
                last_timestamp: None,
                required_owner_id: None,
                acl_change: None,
            },
        )
        .unwrap();
    fixture.close_file(first, Some(early_commit));
    assert_eq!(
        (fixture.get_attributes(inode_id).modification_time, fixture.get_attributes(inode_id).size),
        (Timestamp(-5), 10)
    );
    let late_commit = fixture.build_commit(second, 5);
    fixture.close_file(second, Some(late_commit));
    let attributes = fixture.get_attributes(inode_id);
    assert_eq!((attributes.modification_time, attributes.size), (late_commit.modification_time, 10));
}

#[test]
fn growing_needs_no_repair_and_leaves_a_hole() {
    let mut fixture = Fixture::new();
    let writer = open_file_with_size(&mut fixture, 100);
    resize_file(&mut fixture, writer, 1 << 40, None).unwrap();
    let attributes = fixture.get_attributes(writer.inode_id);
    assert_eq!((attributes.size, attributes.allocated_bytes), (1 << 40, 100));
    assert_eq!((attributes.contents, fixture.state.get_sizes().repair_count), (writer.opened.attributes.contents, 0));
    assert_eq!(resize_file(&mut fixture, writer, 1 << 63, None), Err(MetadataError::FileTooLarge));
}

#[test]
fn only_writer_truncates_its_used_groups_or_replaces_the_data() {
    let mut fixture = Fixture::new();
    let writer = open_file_with_size(&mut fixture, 100);
    resize_file(&mut fixture, writer, 30, None).unwrap();
    assert_eq!(finish_truncation(&mut fixture, writer.inode_id), (30, 100));
    let old_contents = fixture.get_attributes(writer.inode_id).contents.unwrap();
    resize_file(&mut fixture, writer, 0, None).unwrap();
    assert!(fixture.get_attributes(writer.inode_id).contents.unwrap().layout.data_id > old_contents.layout.data_id);
    assert_eq!(fixture.state.get_deletions(Some(1)).unwrap().deleted.data_ids, [old_contents.layout.data_id]);
}

#[test]
fn shrinking_a_large_file_skips_empty_groups_only_if_no_other_session_knows_its_size() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V2)).unwrap();
    let writer = open_file_with_size(&mut fixture, 1 << 41);
    resize_file(&mut fixture, writer, 1 << 40, None).unwrap();
    assert_eq!(finish_stored_truncation(&mut fixture, writer.inode_id), 1 << 40);
    fixture.open_in_new_session("file", Access::Read);
    assert_eq!(fixture.return_lease(writer, None), Lease::Uncached);
    resize_file(&mut fixture, writer, 30, Some(0)).unwrap();
    assert_eq!(finish_truncation(&mut fixture, writer.inode_id), (30, 1 << 40));
}

#[test]
fn shared_truncation_keeps_the_first_used_size() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V2)).unwrap();
    let [writer @ TestHandle { inode_id, .. }, _] = open_shared_file(&mut fixture);
    resize_file(&mut fixture, writer, 50, Some(900)).unwrap();
    let repair = fixture.state.get_repair(inode_id).unwrap();
    let Some(Repair::FindUsedSize { contents, minimum_used_size: 900 }) = repair else { panic!("got {repair:?}") };
    for used_size in [u64::MAX, 1000] {
        fixture.apply(Change::SetUsedSize { inode_id, contents, used_size }).unwrap();
    }
    assert_eq!(finish_truncation(&mut fixture, inode_id), (50, u64::MAX));
}

#[test]
fn shared_truncation_counts_uncommitted_writes_and_ignores_their_late_commits() {
    let mut fixture = Fixture::new();
    let [first, second] = open_shared_file(&mut fixture);
    let (inode_id, commit) = (first.inode_id, fixture.build_commit(second, 900));
    assert_eq!(resize_file(&mut fixture, first, 50, None), Err(MetadataError::Pending));
    resize_file(&mut fixture, first, 50, Some(900)).unwrap();
    assert_eq!(fixture.state.get_size_source(inode_id, None), SizeSource::Repair);
    assert_eq!(fixture.get_attributes(inode_id).contents.unwrap().generation, Generation(0));
    fixture.mutate(second.session_id, Operation::Commit { inode_id, commit }).unwrap();
    assert_eq!(finish_truncation(&mut fixture, inode_id), (50, u64::MAX));
    fixture.close_file(second, Some(commit));
    let attributes = fixture.get_attributes(inode_id);
    assert_eq!((attributes.size, attributes.contents.unwrap().generation), (50, Generation(1)));
    let old_report = SizeReport::Shared(build_end_offset(commit.contents, 900, None));
    assert_eq!(fixture.state.merge_size_report(inode_id, old_report).unwrap(), None);
}

#[test]
fn open_waits_until_an_evicted_exclusive_holders_unsaved_bytes_are_trimmed() {
    let mut fixture = Fixture::new();
    let writer = open_file_with_size(&mut fixture, 100);
    let reader = fixture.open_in_new_session("file", Access::Read);
    fixture.evict_session(writer.session_id, Epoch(9));
    assert_eq!(fixture.complete_open(reader), None);
    assert_eq!(finish_truncation(&mut fixture, writer.inode_id), (100, u64::MAX));
    let opened = fixture.complete_open(reader).unwrap();
    assert_eq!((opened.minimum_epoch, opened.attributes.size), (Epoch(9), 100));
    assert_eq!(opened.attributes.contents.unwrap().generation, Generation(1));
}

#[test]
fn trim_skips_empty_groups_although_opens_wait_for_it() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V2)).unwrap();
    let writer = open_file_with_size(&mut fixture, 100);
    let reader = fixture.open_in_new_session("file", Access::Read);
    fixture.evict_session(writer.session_id, Epoch(9));
    assert_eq!((fixture.complete_open(reader), fixture.state.list_files_to_repair().count()), (None, 0));
    assert_eq!(finish_stored_truncation(&mut fixture, writer.inode_id), 100);
    assert_eq!(fixture.complete_open(reader).unwrap().attributes.contents.unwrap().generation, Generation(1));
}

#[test]
fn size_query_from_before_the_last_eviction_is_not_accepted() {
    let mut fixture = Fixture::new();
    let [first, second] = open_shared_file(&mut fixture);
    let (inode_id, contents) = (first.inode_id, first.opened.attributes.contents.unwrap());
    fixture.evict_session(first.session_id, Epoch(8));
    fixture.evict_session(second.session_id, Epoch(9));
    for (epoch, offset, expected_size, expected_open_file_count) in [(8, 10, 0, 1), (9, 70, 70, 0)] {
        let end_offset = build_end_offset(contents, offset, None);
        let (eviction_epoch, save_epoch) = (Epoch(epoch), Epoch(epoch + 100));
        fixture.apply(Change::FinishSizeRecovery { inode_id, eviction_epoch, end_offset, save_epoch }).unwrap();
        assert_eq!(fixture.state.get_minimum_epoch(), save_epoch);
        assert_eq!(fixture.get_attributes(inode_id).size, expected_size);
        assert_eq!(fixture.state.get_sizes().open_file_count, expected_open_file_count);
    }
}

#[test]
fn trim_after_an_evicted_range_holder_keeps_what_the_others_commit() {
    let mut fixture = Fixture::new();
    let [evicted, other_writer] = open_with_range_leases(&mut fixture);
    let inode_id = evicted.inode_id;
    fixture.evict_session(evicted.session_id, Epoch(8));
    let [(recalled_id, Notification::Recall { .. })] = fixture.state.list_recalls()[..] else { panic!("no recall") };
    assert_eq!((recalled_id, fixture.state.get_repair(inode_id).unwrap()), (other_writer.session_id, None));
    assert_eq!(resize_file(&mut fixture, other_writer, 900, None), Err(MetadataError::LeaseHeld));
    let second_handle = fixture.open_file(other_writer.session_id, "file", Access::Write);
    assert_eq!((second_handle.opened.lease, fixture.complete_open(second_handle)), (Lease::Uncached, None));

    fixture.return_lease(other_writer, Some(fixture.build_commit(other_writer, 70)));
    assert_eq!(fixture.complete_open(second_handle), None);
    assert_eq!(finish_truncation(&mut fixture, inode_id), (70, u64::MAX));
    assert_eq!(fixture.complete_open(second_handle).unwrap().attributes.size, 70);
}

#[test]
fn eviction_of_a_waiting_open_does_not_cut_the_writes_of_a_former_exclusive_holder() {
    let mut fixture = Fixture::new();
    let writer = open_file_with_size(&mut fixture, 100);
    let inode_id = writer.inode_id;
    let evicted = fixture.open_in_new_session("file", Access::Write);
    assert_eq!(evicted.opened.lease, Lease::Range);
    fixture.open_in_new_session("file", Access::Read);
    assert_eq!(fixture.return_lease(writer, None), Lease::Uncached);
    assert_eq!(fixture.complete_open(evicted).unwrap().lease, Lease::Uncached);

    fixture.evict_session(evicted.session_id, Epoch(8));
    assert!(matches!(fixture.state.get_repair(inode_id).unwrap(), Some(Repair::RecoverSize { .. })));
    assert!(!fixture.state.get_status(inode_id).needs_trim);
    let commit = fixture.build_commit(writer, 900);
    fixture.mutate(writer.session_id, Operation::Commit { inode_id, commit }).unwrap();
    assert_eq!(fixture.get_attributes(inode_id).size, 900);
}

#[test]
fn former_exclusive_holder_can_be_uncached_beside_its_own_range_lease() {
    let mut fixture = Fixture::new();
    let writer = open_file_with_size(&mut fixture, 100);
    fixture.open_in_new_session("file", Access::Write);
    assert_eq!(fixture.open_file(writer.session_id, "file", Access::Write).opened.lease, Lease::Range);
    fixture.open_in_new_session("file", Access::Read);
    assert_eq!(fixture.return_lease(writer, None), Lease::Uncached);
    assert_eq!(fixture.state.get_size_source(writer.inode_id, None), SizeSource::Claims);
    assert!(fixture.state.has_uncached_writer(writer.inode_id));
}

#[test]
fn discarded_writes_never_take_the_size_below_the_committed_one() {
    for (lost_offset, expected_size) in [(30, 100), (150, 150)] {
        let mut fixture = Fixture::new();
        let writer = open_file_with_size(&mut fixture, 100);
        let (inode_id, commit) = (writer.inode_id, fixture.build_commit(writer, lost_offset));
        // Its `Range` lease waits for the writer's, so the trim must not wait for it.
        let waiting_writer = fixture.open_in_new_session("file", Access::Write);
        let operation = Operation::DiscardWrites { inode_id, commit };
        assert_eq!(fixture.mutate(waiting_writer.session_id, operation.clone()), Err(MetadataError::BadHandle));
        fixture.mutate(writer.session_id, operation).unwrap();
        assert_eq!(finish_truncation(&mut fixture, inode_id), (expected_size, u64::MAX));
    }
}

#[test]
fn timestamp_from_before_a_truncation_stays_outdated_when_the_clock_has_stepped_back() {
    let mut fixture = Fixture::new();
    let [first, second] = open_shared_file(&mut fixture);
    let (inode_id, future_time) = (first.inode_id, Timestamp(1 << 60));
    let commit = SizeCommit { modification_time: future_time, ..fixture.build_commit(first, 10) };
    fixture.close_file(first, Some(commit));
    resize_file(&mut fixture, second, 20, Some(10)).unwrap();
    let report = SizeReport::Shared(build_end_offset(commit.contents, 10, Some(future_time)));
    let attributes = fixture.state.merge_size_report(inode_id, report).unwrap().unwrap();
    assert_eq!((attributes.modification_time, attributes.change_time), (fixture.time, future_time));
}

#[test]
fn explicit_time_replaces_timestamps_that_are_ahead_of_the_service() {
    let mut fixture = Fixture::new();
    let [first, second] = open_shared_file(&mut fixture);
    let (inode_id, future_time) = (first.inode_id, Timestamp(1 << 60));
    let commit = SizeCommit { modification_time: future_time, ..fixture.build_commit(first, 10) };
    let changes = AttributeChanges { modification_time: Some(NewTime::At(Timestamp(-5))), ..Default::default() };
    let operation = Operation::SetAttributes {
        inode_id,
        changes,
        last_timestamp: Some(future_time),
        required_owner_id: None,
        acl_change: None,
    };
    fixture.mutate(second.session_id, operation).unwrap();
    fixture.close_file(first, Some(commit));
    fixture.close_file(second, None);
    assert_eq!(fixture.get_attributes(inode_id).modification_time, Timestamp(-5));

    // The storage servers keep the timestamp, and a later change must not lower the limit for it.
    fixture.mutate(first.session_id, Operation::Link { inode_id, entry: build_entry(InodeId::ROOT, "link") }).unwrap();
    fixture.open_file(first.session_id, "link", Access::Write);
    let report = SizeReport::Shared(build_end_offset(commit.contents, 10, Some(future_time)));
    assert_eq!(fixture.state.merge_size_report(inode_id, report).unwrap().unwrap().modification_time, Timestamp(-5));
}
