use super::*;

const ROOT: InodeId = InodeId::ROOT;

#[test]
fn removal_lease_is_exclusive_until_its_session_is_evicted() {
    let mut fixture = Fixture::new();
    let (holder_id, other_id) = (fixture.open_in_new_session("file", Access::Read).session_id, fixture.open_session());
    let commit = Operation::CommitRemovals(vec![Removal { entry: build_entry(ROOT, "file"), time: Timestamp(5) }]);
    fixture.mutate(holder_id, Operation::AcquireRemovalLease(ROOT)).unwrap();
    fixture.mutate(other_id, Operation::ReturnRemovalLease(ROOT)).unwrap();
    for operation in [Operation::AcquireRemovalLease(ROOT), commit.clone()] {
        assert_eq!(fixture.mutate(other_id, operation), Err(MetadataError::LeaseHeld));
    }
    fixture.mutate(holder_id, commit).unwrap();
    let root = fixture.get_attributes(ROOT);
    assert_eq!((root.size, root.modification_time), (0, Timestamp(5)));
    fixture.evict_session(holder_id, Epoch(2));
    assert_eq!(fixture.state.list_removal_leases(), []);
}

#[test]
fn file_that_left_a_directory_is_deleted_with_its_last_retention_lease() {
    let mut fixture = Fixture::new();
    let handle = fixture.open_in_new_session("file", Access::Read);
    let session_ids = [handle.session_id, fixture.open_session()];
    for session_id in session_ids {
        fixture.mutate(session_id, Operation::AcquireRetentionLease(ROOT)).unwrap();
    }
    let create = Operation::Create {
        entry: build_entry(ROOT, "other"),
        node: NewNode::Directory,
        permissions: PERMISSIONS.into(),
    };
    let Ok(Outcome::Attributes(other)) = fixture.mutate(session_ids[0], create) else { panic!("no directory") };
    let (source, target) = (build_entry(ROOT, "file"), build_entry(other.inode_id, "file"));
    let rename =
        Operation::Rename { source, target: target.clone(), mode: RenameMode::Replace, user: None, replaced_id: None };
    for operation in [rename, Operation::Unlink(target, None), Operation::ReturnRetentionLease(ROOT, None)] {
        fixture.mutate(session_ids[0], operation).unwrap();
    }
    fixture.close_file(handle, None);
    assert_eq!(fixture.get_attributes(handle.inode_id).link_count, 0);
    assert_eq!(fixture.mutate(session_ids[0], Operation::AcquireRetentionLease(ROOT)), Err(MetadataError::LeaseHeld));
    fixture.evict_session(session_ids[1], Epoch(2));
    assert_eq!(get_refusal(fixture.state.get_committed_attributes(handle.inode_id)), Err(MetadataError::StaleInode));
}

#[test]
fn moved_file_is_not_opened_for_writing_by_name_beside_a_retention_lease() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    let handle = fixture.open_in_new_session("file", Access::Read);
    let writer_id = fixture.open_session();
    fixture.mutate(handle.session_id, Operation::AcquireRetentionLease(ROOT)).unwrap();
    let (source, entry) = (build_entry(ROOT, "file"), build_entry(ROOT, "moved"));
    let rename =
        Operation::Rename { source, target: entry.clone(), mode: RenameMode::Replace, user: None, replaced_id: None };
    fixture.mutate(writer_id, rename).unwrap();
    let open = Operation::OpenEntry { entry, create: None, is_exclusive: false, access: Access::Write };
    assert_eq!(fixture.mutate(writer_id, open.clone()), Err(MetadataError::LeaseHeld));
    fixture.mutate(handle.session_id, Operation::ReturnRetentionLease(ROOT, None)).unwrap();
    assert!(matches!(fixture.mutate(writer_id, open), Ok(Outcome::Opened(_))));
}
