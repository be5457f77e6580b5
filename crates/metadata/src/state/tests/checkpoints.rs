//! The check, the commit and the removal of checkpoints.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use super::paths::*;
use super::*;
use crate::state::checkpoint_checks::MAX_CHECK_COUNT;

impl Namespace {
    /// Does what a client does before the commit, and returns the number of files.
    fn check_checkpoint(&mut self, path: &str, user: Option<User>) -> Result<u64, CheckpointRefusal> {
        let root_id = self.resolve_path(path).unwrap();
        self.fixture.state.get_checkpoint(root_id, user.as_ref()).unwrap()?;
        self.mutate(Operation::BeginCheckpointCheck(root_id)).unwrap();
        let mut request = ScanCheckpoint { root_id, check_id: None, user, ranges: vec![EntryRange::new(root_id)] };
        let mut file_count = 0;
        while !request.ranges.is_empty() {
            let page = self.fixture.state.scan_checkpoint(&request).unwrap()?;
            (request.check_id, request.ranges) = (Some(page.check_id), page.remaining_ranges);
            file_count += page.totals.file_count;
        }
        let summary =
            Box::new(CheckpointSummary { file_count, byte_count: 0, duration: Duration::ZERO, slowest_writer: None });
        let (check_id, user) = (request.check_id.unwrap(), request.user);
        self.mutate(Operation::PassCheckpointCheck { directory_id: root_id, check_id, user, summary }).unwrap();
        Ok(file_count)
    }

    fn build_commit(&self, path: &str, user: Option<User>, keep_count: u32) -> Operation {
        let (entry, directory_id) = (self.get_entry(path), self.resolve_path(path).unwrap());
        Operation::CommitCheckpoint { entry, directory_id, user, keep_count: NonZeroU32::new(keep_count) }
    }

    /// Creates and commits a checkpoint with one file. A `keep_count` of 0 keeps all.
    pub fn write_checkpoint(&mut self, path: &str, user_id: u32, keep_count: u32) {
        self.create_as(&format!("{path}/"), user_id, 0o777);
        self.create_as(&format!("{path}/file"), user_id, 0o644);
        let user = Some(User { user_id, ..build_user() });
        assert_eq!(self.check_checkpoint(path, user.clone()), Ok(1));
        self.mutate(self.build_commit(path, user, keep_count)).unwrap();
    }

    fn get_defect(&mut self, path: &str) -> (String, CheckpointDefect) {
        let refusal = self.check_checkpoint(path, Some(build_user())).unwrap_err();
        (String::from_utf8(refusal.path).unwrap(), refusal.defect)
    }

    fn read_latest(&self) -> Option<String> {
        let link_id = self.resolve_path("/run/latest").ok()?;
        String::from_utf8(self.fixture.state.read_link(link_id).unwrap()).ok()
    }

    fn expect_files(&self, expected: &[&str]) {
        assert_eq!(self.list_files(), BTreeSet::from_iter(expected.iter().map(|name| format!("/run/{name}/file"))));
    }
}

fn create_namespace() -> Namespace {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_as("/run/", 0, 0o777);
    namespace
}

const TREE_PATHS: [&str; 5] = ["/other", "/run/a/", "/run/a/inner/", "/run/a/inner/empty/", "/run/a/inner/file"];

#[test]
fn committed_tree_is_immutable_also_after_a_restore() {
    let mut namespace = create_namespace();
    let [.., file_id] = namespace.create_paths(TREE_PATHS);
    namespace.link(file_id, "/run/a/link");
    assert_eq!(namespace.check_checkpoint("/run/a", Some(build_user())), Ok(2));
    assert_eq!(namespace.mutate(namespace.build_commit("/run/a", None, 0)), Err(MetadataError::CheckCancelled));
    namespace.mutate(namespace.build_commit("/run/a", Some(build_user()), 0)).unwrap();
    for mut namespace in [namespace.restore_backup(), namespace] {
        assert_eq!(namespace.read_latest().unwrap(), "a");
        TREE_PATHS[1..].iter().for_each(|path| namespace.expect_immutable(path));
        assert_eq!(namespace.set_immutable(file_id, false), Err(MetadataError::NotPermitted));
        assert_eq!(namespace.detach_tree("/run/a/inner"), Err(MetadataError::NotPermitted));
        assert_eq!(namespace.get_defect("/run/a/inner").1, CheckpointDefect::Nested);
        namespace.open_path("/run/a/link", Access::Read).unwrap();
        namespace.detach_tree("/run/a").unwrap();
        namespace.finish_removals(2);
        assert_eq!(
            namespace.mutate(Operation::Open { inode_id: file_id, access: Access::Write }),
            Err(MetadataError::NotPermitted)
        );
        assert_eq!((namespace.get_inode_count(), namespace.fixture.state.header.seal_count), (4, 0));
    }
}

#[test]
fn each_change_of_the_tree_cancels_its_check() {
    for path in &TREE_PATHS[1..] {
        for index in 0.. {
            let mut namespace = create_namespace();
            namespace.create_paths(TREE_PATHS);
            let Some(change) = namespace.list_changes(path).into_iter().nth(index) else { break };
            namespace.check_checkpoint("/run/a", None).unwrap();
            let commit = namespace.build_commit("/run/a", None, 0);
            if namespace.mutate(change.clone()).is_ok() {
                assert_eq!(namespace.mutate(commit), Err(MetadataError::CheckCancelled), "{change:?}");
            }
        }
    }
}

#[test]
fn reads_and_the_sweep_of_a_former_subtree_keep_the_check() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/a/", "/run/a/file", "/run/a/old/", "/run/a/old/1", "/run/a/old/2"]);
    let root_id = namespace.detach_tree("/run/a/old").unwrap();
    namespace.check_checkpoint("/run/a", None).unwrap();
    namespace.open_path("/run/a/file", Access::Read).unwrap();
    namespace.create_paths(["/run/b/"]);
    namespace.fixture.apply(Change::SweepTree { root_id, step_count: 1 }).unwrap();
    namespace.mutate(namespace.build_commit("/run/a", None, 0)).unwrap();
    namespace.finish_removals(1);
    namespace.expect_files(&["a"]);
}

#[test]
fn incomplete_files_are_refused() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/a/", "/run/a/inner/"]);
    let expect_defect = |namespace: &mut Namespace, defect| {
        assert_eq!(namespace.get_defect("/run/a"), ("inner/file".to_owned(), defect))
    };
    let handle = namespace.open_path("/run/a/inner/file", Access::Write).unwrap();
    expect_defect(&mut namespace, CheckpointDefect::OpenForWriting);
    let commit = SizeCommit { has_lost_write: true, ..namespace.fixture.build_commit(handle, 10) };
    namespace.fixture.close_file(handle, Some(commit));
    expect_defect(&mut namespace, CheckpointDefect::LostWrite);

    let handle = namespace.open_path("/run/a/inner/file", Access::Truncate).unwrap();
    expect_defect(&mut namespace, CheckpointDefect::OpenForWriting);
    namespace.mutate(Operation::ReleaseLease { inode_id: handle.inode_id, commit: None }).unwrap();
    namespace.fixture.evict_session(handle.session_id, Epoch(2));
    namespace.session_id = namespace.fixture.open_session();
    expect_defect(&mut namespace, CheckpointDefect::LostWrite);

    let handle = namespace.open_path("/run/a/inner/file", Access::Write).unwrap();
    namespace
        .mutate(Operation::Resize { inode_id: handle.inode_id, size: 0, is_grow_only: false, commit: None })
        .unwrap();
    namespace.fixture.close_file(handle, None);
    assert_eq!(namespace.check_checkpoint("/run/a", None), Ok(1));
    namespace.link(handle.inode_id, "/outside");
    expect_defect(&mut namespace, CheckpointDefect::OutsideLink);
}

#[test]
fn name_in_a_checked_subtree_is_inside_and_one_in_a_checked_sibling_is_not() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/a/", "/run/a/inner/", "/run/a/file", "/run/b/"]);
    let file_id = namespace.resolve_path("/run/a/file").unwrap();
    for (directory, expected) in [("/run/a/inner", Ok(2)), ("/run/b", Err(CheckpointDefect::OutsideLink))] {
        namespace.link(file_id, &format!("{directory}/link"));
        namespace.mutate(Operation::BeginCheckpointCheck(namespace.resolve_path(directory).unwrap())).unwrap();
        assert_eq!(namespace.check_checkpoint("/run/a", None).map_err(|refusal| refusal.defect), expected);
    }
}

#[test]
fn missing_permissions_and_other_entries_are_refused() {
    let mut namespace = create_namespace();
    namespace.create_as("/run/foreign/", OTHER_ID, 0o777);
    assert_eq!(namespace.get_defect("/run/foreign").1, CheckpointDefect::NotOwner);
    namespace.create_paths(["/run/a/"]);
    namespace.create_as("/run/a/foreign/", OTHER_ID, 0o755);
    namespace.create_as("/run/a/foreign/file", OTHER_ID, 0o644);
    let expected = ("foreign/file".to_owned(), CheckpointDefect::Protected(Protection::UnwritableParent));
    assert_eq!(namespace.get_defect("/run/a"), expected);
    namespace.create_paths(["/run/b/"]);
    namespace.write_checkpoint("/run/b/inner", USER_ID, 0);
    assert_eq!(namespace.get_defect("/run/b"), ("inner".to_owned(), CheckpointDefect::Nested));
    namespace.create_paths(["/run/latest"]);
    assert_eq!(namespace.get_defect("/run/a").1, CheckpointDefect::LatestIsNoLink);
    namespace.write_checkpoint("/foreign", OTHER_ID, 0);
    assert_eq!(namespace.check_checkpoint("/run", None).unwrap_err().defect, CheckpointDefect::Nested);
    namespace.create_paths(["/own/"]);
    assert_eq!(namespace.get_defect("/own").1, CheckpointDefect::ProtectedLatest(Protection::StickyParent));
}

#[test]
fn only_own_committed_siblings_expire_in_the_order_of_their_commits() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/partial/", "/run/partial/file"]);
    for (path, user_id) in [("/run/z", USER_ID), ("/run/y", USER_ID), ("/run/foreign", OTHER_ID)] {
        namespace.write_checkpoint(path, user_id, 0);
    }
    let mut namespace = namespace.restore_backup();
    namespace.write_checkpoint("/run/x", USER_ID, 2);
    namespace.mutate(namespace.build_commit("/run/y", Some(build_user()), 1)).unwrap();
    namespace.finish_removals(100);
    namespace.expect_files(&["foreign", "partial", "x", "y"]);
    assert_eq!(namespace.read_latest().unwrap(), "x");

    assert_eq!(namespace.detach_tree("/run/foreign"), Err(MetadataError::NotPermitted));
    namespace.detach_tree("/run/x").unwrap();
    assert_eq!(namespace.read_latest().unwrap(), "y");
    let mut namespace = namespace.restore_backup();
    namespace.detach_tree("/run/y").unwrap();
    assert_eq!(namespace.read_latest(), None);
}

#[test]
fn removal_of_an_enclosing_tree_leaves_foreign_checkpoints_whole() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_as("/run/", USER_ID, 0o777);
    namespace.write_checkpoint("/run/own", USER_ID, 0);
    assert_eq!(namespace.check_removal("/run", &build_user()), None);
    namespace.write_checkpoint("/run/foreign", OTHER_ID, 0);
    let expected = ProtectedEntry { path: b"foreign".to_vec(), protection: Protection::ForeignCheckpoint };
    assert_eq!(namespace.check_removal("/run", &build_user()), Some(expected));
    namespace.detach_tree("/run").unwrap();
    namespace.finish_removals(1);
    namespace.expect_files(&["foreign"]);
}

#[test]
fn restore_withdraws_the_checkpoints_whose_data_is_gone() {
    let mut namespace = create_namespace();
    ["/run/a", "/run/b", "/run/c"].into_iter().for_each(|path| namespace.write_checkpoint(path, USER_ID, 0));
    let adjustments =
        [("a", FileAdjustment::LimitSize(0)), ("b", FileAdjustment::Quarantine), ("c", FileAdjustment::Omit)];
    let adjustments =
        adjustments.map(|(name, adjustment)| (namespace.get_entry(&format!("/run/{name}/file")), adjustment));
    let mut restored = namespace.restore_with_adjustments(adjustments.to_vec());
    assert_eq!((restored.read_latest().unwrap().as_str(), restored.fixture.state.header.seal_count), ("a", 1));
    restored.create_paths(["/run/c/file"]);
}

#[test]
fn large_directory_is_scanned_in_ranges() {
    const FILE_COUNT: u64 = 5000;
    let mut namespace = create_namespace();
    let [root_id] = namespace.create_paths(["/run/a/"]);
    let state = &mut namespace.fixture.state;
    (state.header.settings.max_inode_count, state.header.name_hash) = (u64::MAX, NameHash::new(1));
    for index in 0..FILE_COUNT {
        state.create(&build_entry(root_id, &index.to_string()), NewNode::Regular, PERMISSIONS.into()).unwrap();
    }
    state.begin_checkpoint_check(root_id).unwrap();
    let mut request = ScanCheckpoint { root_id, check_id: None, user: None, ranges: vec![EntryRange::new(root_id)] };
    let mut file_counts = Vec::new();
    while !request.ranges.is_empty() {
        let page = state.scan_checkpoint(&request).unwrap().unwrap();
        file_counts.push(page.totals.file_count);
        request.ranges = page.remaining_ranges;
    }
    assert_eq!(file_counts, [0, 2048, 2048, FILE_COUNT - 4096]);
}

#[test]
fn immutable_entry_keeps_its_checkpoint_also_after_a_restore() {
    let mut namespace = create_namespace();
    namespace.write_checkpoint("/run/a", USER_ID, 0);
    let flagged_ids = ["/run/a", "/run/a/file"].map(|path| namespace.resolve_path(path).unwrap());
    flagged_ids.iter().for_each(|id| namespace.set_immutable(*id, true).unwrap());
    let mut namespace = namespace.restore_backup();
    for (flagged_id, name) in flagged_ids.into_iter().zip(["b", "c"]) {
        namespace.write_checkpoint(&format!("/run/{name}"), USER_ID, 1);
        assert_eq!(namespace.detach_tree("/run/a"), Err(MetadataError::NotPermitted));
        namespace.finish_removals(100);
        namespace.expect_files(&["a", name]);
        namespace.set_immutable(flagged_id, false).unwrap();
    }
    namespace.write_checkpoint("/run/d", USER_ID, 1);
    assert_eq!(namespace.set_immutable(flagged_ids[1], true), Err(MetadataError::StaleInode));
    namespace.finish_removals(100);
    namespace.expect_files(&["d"]);
}

#[test]
fn own_file_in_a_directory_that_the_user_cannot_empty_is_refused() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/a/"]);
    namespace.create_as("/run/a/foreign/", OTHER_ID, 0o755);
    namespace.create_paths(["/run/a/foreign/file"]);
    let expected = ("foreign/file".to_owned(), CheckpointDefect::Protected(Protection::UnwritableParent));
    assert_eq!(namespace.get_defect("/run/a"), expected);
}

#[test]
fn checks_of_one_user_cancel_none_of_another() {
    let mut namespace = create_namespace();
    namespace.create_paths(["/run/a/", "/run/a/file"]);
    namespace.check_checkpoint("/run/a", None).unwrap();
    for index in 0..2 * MAX_CHECK_COUNT {
        let root_id = namespace.create_as(&format!("/{index}/"), OTHER_ID, 0o755);
        namespace.mutate(Operation::BeginCheckpointCheck(root_id)).unwrap();
    }
    namespace.mutate(namespace.build_commit("/run/a", None, 0)).unwrap();
}

#[test]
fn totals_are_exact_for_a_file_that_has_several_names_and_was_read() {
    let mut namespace = create_namespace();
    let [root_id, file_id] = namespace.create_paths(["/run/a/", "/run/a/0"]);
    let creation_time = namespace.fixture.time;
    let handle = namespace.open_path("/run/a/0", Access::Write).unwrap();
    namespace.mutate(Operation::Resize { inode_id: file_id, size: 10, is_grow_only: true, commit: None }).unwrap();
    namespace.fixture.close_file(handle, None);
    (1..7).for_each(|index| namespace.link(file_id, &format!("/run/a/{index}")));
    namespace.fixture.apply(Change::RecordAccesses(vec![(file_id, namespace.fixture.time.get_next())])).unwrap();
    namespace.mutate(Operation::BeginCheckpointCheck(root_id)).unwrap();
    let request = ScanCheckpoint { root_id, check_id: None, user: None, ranges: vec![EntryRange::new(root_id)] };
    let totals = namespace.fixture.state.scan_checkpoint(&request).unwrap().unwrap().totals;
    assert_eq!((totals.byte_count, totals.period.unwrap().0), (10, creation_time));
}

#[test]
fn first_link_needs_room_under_the_file_limit() {
    let mut namespace = create_namespace();
    namespace.limit_file_count("/run", 2);
    namespace.create_paths(["/run/a/", "/run/a/file"]);
    namespace.check_checkpoint("/run/a", None).unwrap();
    assert_eq!(namespace.mutate(namespace.build_commit("/run/a", None, 0)), Err(MetadataError::QuotaExceeded));
    namespace.limit_file_count("/run", 3);
    namespace.mutate(namespace.build_commit("/run/a", None, 0)).unwrap();
}

#[test]
fn removal_of_a_damaged_checkpoint_continues_after_a_restore() {
    for (tree_path, adjustment) in [("/run/job/a", FileAdjustment::Omit), ("/run/job", FileAdjustment::Quarantine)] {
        let mut namespace = create_namespace();
        namespace.create_paths(["/run/job/", "/run/job/a/"]);
        namespace.create_as("/run/job/a/inner/", USER_ID, 0o555);
        namespace.create_paths(["/run/job/a/inner/damaged", "/run/job/a/inner/intact"]);
        namespace.check_checkpoint("/run/job/a", Some(build_user())).unwrap();
        namespace.mutate(namespace.build_commit("/run/job/a", Some(build_user()), 0)).unwrap();
        let adjustments = vec![(namespace.get_entry("/run/job/a/inner/damaged"), adjustment)];
        namespace.detach_tree(tree_path).unwrap();
        let mut restored = namespace.restore_with_adjustments(adjustments);
        restored.finish_removals(1);
        assert_eq!(restored.resolve_path(tree_path), Err(MetadataError::NotFound));
        assert_eq!(restored.fixture.state.header.seal_count, 0);
        let paths = restored.list_files();
        assert_eq!(paths.len(), usize::from(adjustment == FileAdjustment::Quarantine));
        for path in paths {
            restored.open_path(&path, Access::Write).unwrap();
        }
    }
}

#[test]
fn protected_checkpoint_that_a_restore_has_damaged_returns_without_its_seal() {
    let mut namespace = create_namespace();
    namespace.create_as("/run/tree/", USER_ID, 0o777);
    namespace.write_checkpoint("/run/tree/a", USER_ID + 1, 0);
    namespace.write_checkpoint("/run/tree/b", USER_ID + 1, 0);
    let adjustments = vec![(namespace.get_entry("/run/tree/b/file"), FileAdjustment::Omit)];
    namespace.detach_tree("/run/tree").unwrap();
    let mut restored = namespace.restore_with_adjustments(adjustments).restore_backup();
    restored.finish_removals(1);
    restored.expect_files(&["tree/a"]);
    assert_eq!(restored.fixture.state.header.seal_count, 1);
    restored.create_paths(["/run/tree/b/new"]);
}
