use epochfs_protocol::metadata::FileType;

use super::*;

const DIRECTORY: InodeId = InodeId(10);
const FILE: InodeId = InodeId(11);
const NOW: Duration = Duration::from_secs(100);

fn build_attributes(inode_id: InodeId, file_type: FileType, size: u64) -> Attributes {
    let time = Timestamp(0);
    Attributes {
        inode_id,
        file_type,
        mode: 0o755,
        user_id: 0,
        group_id: 0,
        link_count: 1,
        device: 0,
        size,
        committed_size: size,
        allocated_bytes: 0,
        access_time: time,
        modification_time: time,
        change_time: time,
        minimum_write_timestamp: time,
        contents: None,
        has_writers: false,
        acl_ids: Default::default(),
        allocation: Default::default(),
        is_high_priority: false,
        is_immutable: false,
        quota_id: None,
    }
}

fn build_cursor(sequence: u64) -> RecallCursor {
    RecallCursor { leader_id: 7, sequence }
}

/// Returns the grant of `DIRECTORY` with the entry `file`, which is one of `entry_count`.
fn build_grant(entry_count: u64) -> LeaseGrant {
    let entries = vec![(b"file".to_vec(), LeasedEntry::File(build_attributes(FILE, FileType::Regular, 0)))];
    let attributes = build_attributes(DIRECTORY, FileType::Directory, entry_count);
    LeaseGrant {
        cursor: build_cursor(0),
        recalled_ids: Vec::new(),
        minimum_epoch: Epoch(1),
        directories: vec![LeasedDirectory { attributes, entries }],
    }
}

fn create_cache(entry_count: u64) -> DirectoryCache {
    let mut cache = DirectoryCache::default();
    cache.apply_grant(cache.begin_query(NOW), build_grant(entry_count));
    assert_eq!(find_file(&cache, NOW), Some(Some(FILE)));
    cache
}

fn find_file(cache: &DirectoryCache, now: Duration) -> Option<Option<InodeId>> {
    Some(cache.find_entry(DIRECTORY, b"file", now)?.map(|attributes| attributes.inode_id))
}

#[test]
fn unknown_name_is_missing_only_in_a_complete_directory() {
    assert_eq!(create_cache(1).find_entry(DIRECTORY, b"other", NOW), Some(None));
    assert_eq!(create_cache(1).find_entry(DIRECTORY, b"..", NOW), None);
    assert_eq!(create_cache(2).find_entry(DIRECTORY, b"other", NOW), None);
}

#[test]
fn expired_lease_is_renewed_unless_it_may_have_been_recalled() {
    let later = NOW + DIRECTORY_LEASE_TIME;
    for (cursor, recalled_ids, expected) in [
        (build_cursor(1), vec![InodeId(99)], Some(Some(FILE))),
        (build_cursor(1), vec![DIRECTORY], None),
        (build_cursor(2), vec![InodeId(99)], None),
        (RecallCursor { leader_id: 8, sequence: 0 }, Vec::new(), None),
    ] {
        let mut cache = create_cache(1);
        assert_eq!(find_file(&cache, later), None);
        cache.apply_grant(cache.begin_query(later), LeaseGrant { cursor, recalled_ids, ..LeaseGrant::default() });
        assert_eq!(find_file(&cache, later), expected, "{cursor:?}");
        assert_eq!(cache.find_attributes(FILE, later).is_some(), expected.is_some(), "{cursor:?}");
    }
}

#[test]
fn grant_that_a_recall_or_another_leader_has_overtaken_is_ignored() {
    for cursor in [build_cursor(1), RecallCursor { leader_id: 8, sequence: 1 }] {
        let mut cache = create_cache(1);
        let start = cache.begin_query(NOW);
        cache.apply_recalls(cursor, &[DIRECTORY]);
        cache.apply_grant(start, build_grant(1));
        assert_eq!((find_file(&cache, NOW), cache.item_count), (None, 0));
    }
}

#[test]
fn own_removal_suspends_the_directory_and_outdates_earlier_grants() {
    let mut cache = create_cache(1);
    let start = cache.begin_query(NOW);
    cache.begin_mutation(&[DIRECTORY]);
    assert_eq!((find_file(&cache, NOW), cache.find_attributes(FILE, NOW)), (None, None));
    let operation = Operation::Unlink(EntryName { parent_id: DIRECTORY, name: b"file".to_vec() }, None);
    cache.finish_mutation(&[DIRECTORY], &operation, &Ok(Outcome::Done));
    cache.apply_grant(start, build_grant(1));
    assert_eq!((find_file(&cache, NOW), cache.find_attributes(DIRECTORY, NOW)), (Some(None), None));
}

#[test]
fn own_removal_with_its_time_keeps_the_attributes_of_the_directory() {
    let (mut cache, time) = (create_cache(1), Timestamp(5));
    cache.begin_mutation(&[DIRECTORY]);
    let operation = Operation::Unlink(EntryName { parent_id: DIRECTORY, name: b"file".to_vec() }, None);
    cache.finish_mutation(&[DIRECTORY], &operation, &Ok(Outcome::Unlinked(time)));
    let directory = cache.find_attributes(DIRECTORY, NOW).unwrap();
    assert_eq!((directory.size, directory.modification_time, directory.change_time), (0, time, time));
}
