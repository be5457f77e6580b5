//! What a restore rebuilds, and how it adjusts files.

use super::determinism::{Members, RowValues};
use super::paths::*;
use super::*;
use crate::state::keys::RowKind;

const HISTORY_COUNT: u64 = 60;
const COMMAND_COUNT: usize = 200;

fn read_parts(database: &Database) -> Vec<Part> {
    let (mut reader, mut parts) = (BackupReader::new(1, load_rows(database)), Vec::<Part>::new());
    while !parts.last().is_some_and(Part::is_last) {
        let bytes = reader.read_part(parts.len() as u64).unwrap().encode(FeatureVersion::LATEST);
        assert!(bytes.len() <= MAX_BACKUP_PART_BYTES, "a part has {} bytes", bytes.len());
        parts.push(Part::decode(&bytes).unwrap());
    }
    parts
}

/// Returns the changes that the leader proposes for `parts`.
fn build_restore(parts: Vec<Part>) -> impl Iterator<Item = Change> {
    parts.into_iter().map(Box::new).map(|part| match part.is_first() {
        true => Change::StartRestore { part, last_ended_session_id: SessionId(0) },
        false => Change::RestorePart(part),
    })
}

/// Returns the fields of the header that follow from the inodes.
///
/// The pattern has no `..`, so a new field must be either rebuilt by a restore or listed as one that starts again.
fn describe_header(state: &State) -> String {
    let Header {
        name_hash,
        inode_count,
        immutable_count,
        seal_count,
        // The comparison of each inode's policy covers these.
        policy_revision: _,
        has_priority_policy: _,
        purge: _,
        // These start again, or belong to the restored service.
        settings: _,
        last_id: _,
        protected_id_end: _,
        last_retired_id: _,
        last_session_id: _,
        last_lock_ticket: _,
        eviction_epoch: _,
        minimum_epoch: _,
        deletion_positions: _,
        restore: _,
        feature_version: _,
        allocations: _,
        elapsed_time: _,
    } = &state.header;
    format!("{:?}", (name_hash, inode_count, immutable_count, seal_count, state.has_purge_roots()))
}

/// Returns the keys of the rows that a restore brings back. A new kind of row is among them, unless it is listed here.
fn list_restored_keys(rows: &RowValues) -> Vec<String> {
    use RowKind::*;
    let omitted_kinds = [
        Deletion,
        Session,
        Slot,
        AllocatedPiece,
        UnwrittenPiece,
        UnreportedWrites,
        DeletedAllocation,
        UsageEstimate,
        CheckpointCheck,
        PurgeRecord,
        RecentCheckpoint,
        // The restore also counts the rules from before feature version 5.
        PurgeRuleCount,
    ];
    let keys = rows.keys().filter(|key| omitted_kinds.iter().all(|kind| *kind as u8 != key.0));
    keys.map(|key| format!("{key:?}")).collect()
}

/// Returns what the queries say about each inode, without what a restore changes by design.
fn describe_inodes(state: &State) -> Vec<String> {
    let describe_inode = |inode_id| {
        let attributes = get_refusal(state.get_committed_attributes(inode_id)).map(|attributes| Attributes {
            allocated_bytes: 0,
            allocation: Allocation::default(),
            contents: attributes.contents.map(|contents| Contents { generation: Default::default(), ..contents }),
            ..attributes
        });
        let quota = get_refusal(state.get_quota(GetQuota { inode_id, user_id: 1 })).ok().flatten();
        let quota =
            quota.map(|quota| (quota.path, quota.tree.used_files, quota.user.limit_bytes, quota.reserved_bytes));
        let (policy, extended_attributes) = (state.get_policy(inode_id), state.get_extended_attributes(inode_id));
        format!("{:?}", (attributes, quota, policy, extended_attributes))
    };
    let rows = state.rows.scan::<()>(RowKind::Inode.get_keys_from(0, 0), usize::MAX).unwrap();
    rows.into_iter().map(|(key, ())| describe_inode(InodeId(key.1))).collect()
}

#[test]
fn restore_of_a_random_namespace_rebuilds_everything_that_follows_from_its_inodes() {
    for seed in 0..HISTORY_COUNT {
        let version = [FeatureVersion::OLDEST_RUNNING, FeatureVersion::LATEST][seed as usize % 2];
        let (mut source, mut restored) = (Members::new(seed, version), Members::new(seed, FeatureVersion::LATEST));
        source.apply_random_commands(COMMAND_COUNT);
        source.apply_change(Change::RaiseFeatureVersion(FeatureVersion::LATEST)).unwrap();
        source.finish_sessions();
        build_restore(read_parts(&source.database)).for_each(|change| _ = restored.apply_change(change).unwrap());
        restored.finish_sessions();
        assert_eq!(describe_header(&source.leader), describe_header(&restored.leader), "seed {seed}");
        assert_eq!(list_restored_keys(&source.leader_rows), list_restored_keys(&restored.leader_rows), "seed {seed}");
        for (expected, actual) in describe_inodes(&source.leader).iter().zip(&describe_inodes(&restored.leader)) {
            assert_eq!(expected, actual, "seed {seed}");
        }
        restored.apply_random_commands(COMMAND_COUNT / 4);
    }
}

/// Returns a namespace that has all parts of a backup of `source` but the last, and the change for that part.
fn start_restore(source: &Namespace, version: FeatureVersion) -> (Namespace, Change) {
    let (mut restored, mut changes) =
        (Namespace::new(version), Vec::from_iter(build_restore(read_parts(&source.fixture.database))));
    let last_change = changes.pop().unwrap();
    restored.fixture.apply_all(changes).into_iter().for_each(|result| _ = result.unwrap());
    (restored, last_change)
}

fn finish_restore(restored: &mut Namespace, last_change: Change) {
    restored.fixture.apply(last_change).unwrap();
    restored.session_id = restored.fixture.open_session();
}

fn write_file(namespace: &mut Namespace, path: &str) -> InodeId {
    let handle = namespace.open_path(path, Access::Truncate).unwrap();
    let commit = namespace.fixture.build_commit(handle, 10);
    namespace.fixture.close_file(handle, Some(commit));
    handle.inode_id
}

fn get_data_id(namespace: &Namespace, inode_id: InodeId) -> epochfs_types::DataId {
    namespace.fixture.get_attributes(inode_id).contents.unwrap().layout.data_id
}

#[test]
fn upgrade_brings_back_the_priority_that_an_earlier_restore_has_disabled() {
    let mut source = Namespace::new(FeatureVersion::V4);
    let [directory_id] = source.create_paths(["/tree/"]);
    let changes = Policy { priority: Some(Priority::High), ..Policy::default() };
    source.mutate(Operation::SetPolicy { directory_id, changes }).unwrap();
    let (mut restored, last_change) = start_restore(&source, FeatureVersion::V4);
    finish_restore(&mut restored, last_change);
    restored.fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V5)).unwrap();
    assert_eq!(restored.fixture.state.get_policy(directory_id).unwrap().priority, Priority::High);
}

#[test]
fn files_with_a_writer_at_the_backup_or_with_later_writes_are_no_part_of_a_checkpoint() {
    for version in [FeatureVersion::V4, FeatureVersion::V5] {
        let mut source = Namespace::new(FeatureVersion::V4);
        let root_ids = source.create_paths(["/open/", "/grown/", "/read/"]);
        _ = ["/open/file", "/grown/file", "/read/file"].map(|path| write_file(&mut source, path));
        source.open_path("/open/file", Access::Write).unwrap();
        source.open_path("/read/file", Access::Read).unwrap();
        let (mut restored, last_change) = start_restore(&source, version);
        let adjustment = (source.get_entry("/grown/file"), FileAdjustment::LimitSize(10));
        restored.fixture.apply(Change::AdjustRestoredFiles(vec![adjustment])).unwrap();
        finish_restore(&mut restored, last_change);
        let defects = root_ids.map(|root_id| {
            restored.mutate(Operation::BeginCheckpointCheck(root_id)).unwrap();
            let scan = ScanCheckpoint { root_id, check_id: None, user: None, ranges: vec![EntryRange::new(root_id)] };
            restored.fixture.state.scan_checkpoint(&scan).unwrap().err().map(|refusal| refusal.defect)
        });
        assert_eq!(defects, [Some(CheckpointDefect::LostWrite), Some(CheckpointDefect::LostWrite), None]);
    }
}

#[test]
fn restore_lists_and_adjusts_the_files_that_a_detached_tree_would_return() {
    let mut source = Namespace::new(FeatureVersion::V4);
    let [root_id, _] = source.create_paths(["/tree/", "/tree/inner/"]);
    for path in ["/tree/inner/deleted", "/tree/intact"] {
        let inode_id = write_file(&mut source, path);
        source.set_immutable(inode_id, true).unwrap();
    }
    let adjustment = (source.get_entry("/tree/inner/deleted"), FileAdjustment::Omit);
    source.detach_tree("/tree").unwrap();
    let (mut restored, last_change) = start_restore(&source, FeatureVersion::V5);
    let expected = ["inner/deleted", "intact"].map(|path| format!("/[removed directory {root_id}]/{path}"));
    assert_eq!(restored.list_files(), expected.into());
    restored.fixture.apply(Change::AdjustRestoredFiles(vec![adjustment])).unwrap();
    finish_restore(&mut restored, last_change);
    assert_eq!(restored.list_files(), BTreeSet::new());
    restored.finish_removals(1);
    assert_eq!(restored.list_files(), ["/tree/intact".to_owned()].into());
}

#[test]
fn data_that_another_backup_may_need_is_neither_deleted_nor_converted_before_its_release() {
    let mut source = Namespace::new(FeatureVersion::V4);
    // The second write of a file replaces its data ID.
    let [kept_id, _, omitted_id, _, renewed_id] =
        ["/kept", "/omitted", "/omitted", "/renewed", "/renewed"].map(|path| write_file(&mut source, path));
    let (mut restored, last_change) = start_restore(&source, FeatureVersion::V5);
    let newer_id = write_file(&mut source, "/newer");
    let data_ids = [kept_id, omitted_id, renewed_id, newer_id].map(|inode_id| get_data_id(&source, inode_id));
    let cursor = restored.fixture.state.get_deletions(None).unwrap().next_cursor;
    let adjustments = [("/omitted", FileAdjustment::Omit), ("/renewed", FileAdjustment::RenewDataId)];
    let adjustments = adjustments.map(|(path, adjustment)| (source.get_entry(path), adjustment));
    restored.fixture.apply(Change::AdjustRestoredFiles(adjustments.into())).unwrap();
    finish_restore(&mut restored, last_change);

    let state = &restored.fixture.state;
    assert_eq!(state.get_deletions(Some(cursor)).unwrap().deleted.data_ids, []);
    assert_eq!(state.find_deleted_data(&data_ids).unwrap().data_ids, []);
    let redundancies = state.get_redundancies(&data_ids).unwrap();
    assert_eq!(redundancies.coded_data_ids, data_ids[1..]);

    restored.fixture.apply(Change::ReleaseUnreferencedData).unwrap();
    let state = &restored.fixture.state;
    assert_eq!(state.find_deleted_data(&data_ids).unwrap().data_ids, data_ids[1..]);
    let released = state.get_redundancies(&data_ids).unwrap();
    assert!(released.coded_data_ids.is_empty() && released.policy_revision > redundancies.policy_revision);
}

#[test]
fn largest_inodes_fit_into_the_parts_of_a_backup() {
    let mut source = Namespace::new(FeatureVersion::LATEST);
    let directory_ids = source.create_paths(["/a/", "/b/", "/c/"]);
    let build_entries = |first_id| BTreeMap::from_iter((first_id..first_id + 4000).map(|id| (id, 0o7)));
    let (users, groups) = (build_entries(1 << 30), build_entries(1 << 31));
    let acl = Acl { mode: 0o777, extended: Some(Box::new(ExtendedEntries { owning_group_bits: 0o7, users, groups })) };
    let mut operations = Vec::new();
    for (inode_id, value_bytes) in directory_ids.into_iter().zip([40 << 10, 40 << 10, 64 << 10]) {
        operations.extend((0..4).map(|index| Operation::SetExtendedAttribute {
            inode_id,
            name: format!("user.{index}").into(),
            value: vec![1; value_bytes],
            must_exist: None,
        }));
        operations.extend(AclKind::ALL.map(|kind| Operation::SetAttributes {
            inode_id,
            changes: AttributeChanges::default(),
            last_timestamp: None,
            required_owner_id: None,
            acl_change: Some(Box::new(AclChange { kind, acl: Some(acl.clone()), clears_set_group_id: false })),
        }));
    }
    operations.into_iter().for_each(|operation| _ = source.mutate(operation).unwrap());
    let lengths =
        read_parts(&source.fixture.database).into_iter().map(|part| part.encode(FeatureVersion::LATEST).len());
    // A quota and the user of a removal can add this much to the last record of a part.
    const MAX_ADDED_BYTES: usize = 256 << 10;
    assert!(lengths.max().unwrap() + MAX_ADDED_BYTES <= MAX_BACKUP_PART_BYTES);
}

#[test]
fn paths_in_replies_are_bounded_and_distinct_at_any_depth() {
    const DEPTH: usize = 300;
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    for root_name in ["/a", "/b"] {
        let mut path = root_name.to_owned();
        for _ in 0..DEPTH {
            namespace.create_as(&format!("{path}/"), USER_ID, 0o777);
            path = format!("{path}/{}", "n".repeat(MAX_NAME_BYTES));
        }
        namespace.write_checkpoint(&path, USER_ID, 0);
        let directory_id = namespace.resolve_path(&path).unwrap();
        namespace.mutate(Operation::SetQuota { directory_id, changes: Box::default(), has_space: true }).unwrap();
    }
    let restarted = State::load(load_rows(&namespace.fixture.database)).unwrap();
    let lists: [(Vec<Vec<u8>>, usize); 3] = [
        (namespace.list_files().into_iter().map(String::into_bytes).collect(), 64 << 10),
        (restarted.list_recent_checkpoints().unwrap().into_iter().map(|(path, _)| path).collect(), 4096),
        (restarted.list_quotas().unwrap().into_iter().map(|quota| quota.path).collect(), 4096),
    ];
    for (paths, max_bytes) in lists {
        assert!(paths.len() == 2 && paths[0] != paths[1]);
        assert!(paths.iter().all(|path| path.len() < max_bytes + 64 && path.starts_with(b"/[directory ")));
    }
}

#[test]
fn restarted_member_lists_the_last_100_commits() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let paths = Vec::from_iter((0..103).map(|index| format!("/run/step-{index}")));
    namespace.create_paths(["/run/"]);
    paths.iter().for_each(|path| namespace.write_checkpoint(path, USER_ID, 1));
    let commits = State::load(load_rows(&namespace.fixture.database)).unwrap().list_recent_checkpoints().unwrap();
    assert_eq!(Vec::from_iter(commits.into_iter().map(|(path, _)| String::from_utf8(path).unwrap())), paths[3..]);
}
