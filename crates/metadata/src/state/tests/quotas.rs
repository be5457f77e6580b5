//! The counters, limits, credits and reservations of quotas.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::sample::Index;

use super::paths::*;
use super::*;

impl Namespace {
    fn set_quota(&mut self, directory_id: InodeId, changes: QuotaChanges) {
        self.mutate(Operation::SetQuota { directory_id, changes: Box::new(changes), has_space: true }).unwrap();
    }

    fn get_report(&self, inode_id: InodeId, user_id: u32) -> QuotaReport {
        self.fixture.state.get_quota(GetQuota { inode_id, user_id }).unwrap().unwrap()
    }

    fn get_usage(&self, inode_id: InodeId) -> (u64, u64) {
        let usage = self.get_report(inode_id, USER_ID).tree;
        (usage.used_bytes, usage.used_files)
    }

    fn write_file(&mut self, path: &str, size: u64) -> InodeId {
        let handle = self.open_path(path, Access::Truncate).unwrap();
        let commit = self.fixture.build_commit(handle, size);
        self.fixture.close_file(handle, Some(commit));
        handle.inode_id
    }

    fn try_rename(&mut self, source: EntryName, target: EntryName, mode: RenameMode) -> Result<Outcome, MetadataError> {
        self.mutate(Operation::Rename { source, target, mode, user: None, replaced_id: None })
    }

    fn get_rename_error(&mut self, source: &str, target: &str, mode: RenameMode) -> Option<MetadataError> {
        self.try_rename(self.get_entry(source), self.get_entry(target), mode).err()
    }

    fn finish_recounts(&mut self) {
        while self.fixture.state.has_recounts() {
            self.fixture.apply(Change::CountQuotas).unwrap();
        }
    }

    fn acquire_credit(&mut self, handle: TestHandle, range: Range<u64>) -> Result<u64, MetadataError> {
        let Attributes { inode_id, user_id, quota_id, .. } = self.fixture.get_attributes(handle.inode_id);
        let account = QuotaAccount { quota_id: quota_id.unwrap(), user_id };
        let request = CreditRequest { account, inode_id, range, is_append: false, preferred_bytes: u64::MAX };
        match self.fixture.mutate(handle.session_id, Operation::AcquireQuotaCredit(Box::new(request)))? {
            Outcome::Credit(bytes) => Ok(bytes),
            outcome => panic!("expected a credit, got {outcome:?}"),
        }
    }

    /// Returns each entry below `directory_id`, with its attributes.
    fn list_tree(&self, directory_id: InodeId) -> Vec<(EntryName, Attributes)> {
        let request = ReadDirectory { inode_id: directory_id, after_cookie: 0, max_entry_count: 1000 };
        let mut entries = Vec::new();
        for DirectoryEntry { name, attributes, .. } in self.fixture.state.read_directory(&request).unwrap().entries {
            entries.push((EntryName { parent_id: directory_id, name }, attributes));
            if attributes.file_type == FileType::Directory {
                entries.extend(self.list_tree(attributes.inode_id));
            }
        }
        entries
    }
}

fn limit_bytes(bytes: u64) -> QuotaChanges {
    QuotaChanges { bytes: Some(QuotaLimit::AtMost(bytes)), ..Default::default() }
}

#[test]
fn file_limits_apply_to_the_tree_to_its_users_and_to_nested_trees() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [outer_id, inner_id, _] = namespace.create_paths(["/outer/", "/outer/inner/", "/outer/inner/1"]);
    let limit_files =
        |user_id, count| QuotaChanges { user_id, files: Some(QuotaLimit::AtMost(count)), ..Default::default() };
    namespace.set_quota(inner_id, limit_bytes(1));
    namespace.set_quota(outer_id, limit_files(None, 4));
    namespace.set_quota(outer_id, limit_files(Some(USER_ID), 3));
    let mut create = |name: &str, user_id| {
        let permissions = Permissions { user_id, ..PERMISSIONS }.into();
        namespace
            .mutate(Operation::Create { entry: build_entry(inner_id, name), node: NewNode::Regular, permissions })
            .err()
    };
    let results = [("2", USER_ID), ("3", USER_ID), ("3", OTHER_ID), ("4", OTHER_ID)].map(|(name, id)| create(name, id));
    assert_eq!(results, [None, Some(MetadataError::QuotaExceeded), None, Some(MetadataError::QuotaExceeded)]);
    let report = namespace.get_report(inner_id, OTHER_ID);
    assert_eq!((report.path.as_slice(), report.tree.used_files, report.user.used_files), (&b"/outer/inner"[..], 3, 1));
    assert_eq!(
        report.tightest,
        QuotaUsage { used_bytes: 0, used_files: 4, limit_bytes: Some(1), limit_files: Some(4) }
    );
}

#[test]
fn renames_must_fit_and_links_stay_under_one_quota() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id, _] = namespace.create_paths(["/tree/", "/directory/"]);
    let linked_id = namespace.write_file("/tree/linked", 30);
    namespace.link(linked_id, "/earlier-link");
    namespace.write_file("/directory/file", 80);
    namespace.set_quota(tree_id, limit_bytes(100));
    let rename = |namespace: &mut Namespace, source, target| {
        namespace.try_rename(namespace.get_entry(source), namespace.get_entry(target), RenameMode::Replace).err()
    };
    assert_eq!(rename(&mut namespace, "/directory", "/tree/directory"), Some(MetadataError::QuotaExceeded));
    assert_eq!(rename(&mut namespace, "/directory/file", "/tree/file"), Some(MetadataError::QuotaExceeded));
    assert_eq!(rename(&mut namespace, "/tree/linked", "/linked"), Some(MetadataError::CrossesQuota));
    let link = Operation::Link { inode_id: linked_id, entry: namespace.get_entry("/link") };
    assert_eq!(namespace.mutate(link), Err(MetadataError::CrossesQuota));
    namespace.mutate(Operation::Unlink(namespace.get_entry("/tree/linked"), None)).unwrap();
    assert_eq!(rename(&mut namespace, "/directory", "/tree/directory"), None);
    assert_eq!(namespace.get_usage(tree_id), (80, 2));
}

#[test]
fn unlinked_file_counts_until_its_close_also_after_its_quota_is_gone() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [inner_id] = namespace.create_paths(["/inner/"]);
    [InodeId::ROOT, inner_id].into_iter().for_each(|id| namespace.set_quota(id, limit_bytes(100)));
    namespace.write_file("/inner/file", 10);
    let handle = namespace.open_path("/inner/file", Access::Write).unwrap();
    namespace.acquire_credit(handle, 10..20).unwrap();
    namespace.detach_tree("/inner").unwrap();
    namespace.finish_removals(10);
    assert_eq!(namespace.get_usage(InodeId::ROOT), (10, 1));
    assert_eq!(namespace.fixture.state.list_recalls(), [(handle.session_id, Notification::RecallQuotaCredits)]);
    assert_eq!(namespace.restore_backup().get_usage(InodeId::ROOT), (0, 0));
    namespace.fixture.close_file(handle, None);
    assert_eq!(namespace.get_usage(InodeId::ROOT), (0, 0));
}

#[test]
fn credits_are_recalled_before_a_write_is_refused() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.set_quota(InodeId::ROOT, limit_bytes(100));
    let [first, second] = ["first", "second"].map(|name| namespace.fixture.open_in_new_session(name, Access::Write));
    assert_eq!(namespace.acquire_credit(first, 0..1), Ok(50));
    assert_eq!(namespace.acquire_credit(second, 0..60), Err(MetadataError::LeaseHeld));
    assert_eq!(namespace.fixture.list_notifications(), [(first.session_id, Notification::RecallQuotaCredits)]);
    let commit = namespace.fixture.build_commit(first, 40);
    namespace.fixture.mutate(first.session_id, Operation::Commit { inode_id: first.inode_id, commit }).unwrap();
    assert_eq!(namespace.acquire_credit(second, 0..60), Err(MetadataError::LeaseHeld));
    namespace.fixture.mutate(first.session_id, Operation::ReleaseQuotaCredits).unwrap();
    assert_eq!(namespace.acquire_credit(second, 0..61), Err(MetadataError::QuotaExceeded));
    assert_eq!(namespace.acquire_credit(second, 0..60), Ok(60));
    assert_eq!(namespace.acquire_credit(first, 40..41), Err(MetadataError::LeaseHeld));
    assert_eq!(namespace.acquire_credit(first, 0..40), Ok(40), "an overwrite needs no room");
    namespace.fixture.evict_session(second.session_id, Epoch(2));
    assert_eq!(namespace.acquire_credit(first, 40..60), Ok(20));
}

#[test]
fn reservation_covers_its_tree_until_it_is_used() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id] = namespace.create_paths(["/tree/"]);
    let changes = QuotaChanges { reserved_bytes: Some(800), ..Default::default() };
    let refused = Operation::SetQuota { directory_id: tree_id, changes: Box::new(changes), has_space: false };
    assert_eq!((namespace.mutate(refused), namespace.fixture.state.has_quotas()), (Err(MetadataError::NoSpace), false));
    namespace.set_quota(tree_id, changes);
    let is_covered = |namespace: &Namespace, id| {
        let data_id = namespace.fixture.get_attributes(id).contents.unwrap().layout.data_id;
        namespace.fixture.state.find_reserved_range(data_id).unwrap().is_some()
    };
    let [inside_id, outside_id] = ["/tree/file", "/file"].map(|path| namespace.write_file(path, 300));
    assert_eq!([inside_id, outside_id].map(|id| is_covered(&namespace, id)), [true, false]);
    assert_eq!(namespace.restore_backup().fixture.state.sum_withheld_bytes(), Some(600));
    namespace.write_file("/tree/other", 500);
    assert!(!is_covered(&namespace, inside_id));
}

#[test]
fn others_cannot_take_a_reservation_through_an_enclosing_limit() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id] = namespace.create_paths(["/tree/"]);
    namespace.set_quota(InodeId::ROOT, QuotaChanges { files: Some(QuotaLimit::AtMost(2)), ..limit_bytes(100) });
    namespace.set_quota(tree_id, QuotaChanges { reserved_bytes: Some(50), ..Default::default() });
    namespace.write_file("/filler", 100);
    let handle = namespace.open_path("/tree/file", Access::Write).unwrap();
    assert_eq!(namespace.acquire_credit(handle, 0..50), Ok(50));
    let commit = namespace.fixture.build_commit(handle, 50);
    namespace.mutate(Operation::Commit { inode_id: handle.inode_id, commit }).unwrap();
    assert_eq!(namespace.acquire_credit(handle, 50..51), Err(MetadataError::QuotaExceeded));
}

#[test]
fn writes_within_a_reservation_and_beside_it_do_not_wait_for_each_other() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [outer_id, tree_id] = namespace.create_paths(["/outer/", "/outer/tree/"]);
    namespace.set_quota(outer_id, limit_bytes(100));
    namespace.set_quota(tree_id, QuotaChanges { reserved_bytes: Some(50), ..Default::default() });
    let [inner, outer] =
        ["/outer/tree/file", "/outer/file"].map(|path| namespace.open_path(path, Access::Write).unwrap());
    for (end, is_limited) in [(50, false), (51, true)] {
        let (account, inode_id) = (QuotaAccount { quota_id: tree_id, user_id: USER_ID }, inner.inode_id);
        let request = CreditRequest { account, inode_id, range: 0..end, is_append: false, preferred_bytes: 0 };
        let operation = Operation::AcquireQuotaCredit(Box::new(request));
        let demand = namespace.fixture.state.find_credit_demand(inner.session_id, &operation).unwrap().unwrap();
        assert_eq!(demand.joined_groups.contains(&CreditGroup::Scope(outer_id, None)), is_limited);
    }
    assert_eq!(namespace.acquire_credit(inner, 0..50), Ok(50));
    assert_eq!(namespace.acquire_credit(outer, 0..90), Ok(90));
    assert_eq!(namespace.acquire_credit(outer, 90..101), Err(MetadataError::LeaseHeld));
}

#[test]
fn reservation_lifts_the_enclosing_limits_only_for_what_it_covers() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [outer_id, tree_id] = namespace.create_paths(["/outer/", "/outer/tree/"]);
    namespace.set_quota(outer_id, QuotaChanges { files: Some(QuotaLimit::AtMost(1)), ..limit_bytes(100) });
    namespace.set_quota(tree_id, QuotaChanges { reserved_bytes: Some(5000), ..Default::default() });
    let handle = namespace.open_path("/outer/tree/file", Access::Write).unwrap();
    assert_eq!(namespace.acquire_credit(handle, 0..5001), Err(MetadataError::QuotaExceeded));
    for (size, expected) in [(5001, Some(MetadataError::QuotaExceeded)), (4000, None)] {
        namespace.write_file("/moved", size);
        assert_eq!(namespace.get_rename_error("/moved", "/outer/tree/moved", RenameMode::Replace), expected);
    }
    assert_eq!(namespace.acquire_credit(handle, 0..1000), Ok(1000));
    assert_eq!(namespace.open_path("/outer/tree/third", Access::Write).err(), Some(MetadataError::QuotaExceeded));
}

#[test]
fn file_counts_while_it_has_a_name_under_its_quota() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id, other_id, ..] = namespace.create_paths(["/tree/", "/other/", "/tree/copy/", "/third/"]);
    [tree_id, other_id].into_iter().for_each(|id| namespace.set_quota(id, limit_bytes(100)));
    let file_id = namespace.write_file("/tree/file", 80);
    namespace.link(file_id, "/tree/copy/file");
    let error = namespace.get_rename_error("/tree/copy", "/other/copy", RenameMode::Replace);
    assert_eq!(error, Some(MetadataError::CrossesQuota));
    namespace.rename("/tree/copy", "/copy");
    namespace.rename("/copy/file", "/third/file");
    assert_eq!(namespace.get_usage(tree_id), (80, 1));
    namespace.rename("/third", "/tree/third");
    namespace.rename("/tree/third", "/third");
    let third_id = namespace.resolve_path("/third").unwrap();
    namespace.set_quota(third_id, limit_bytes(100));
    namespace.link(file_id, "/third/link");
    assert_eq!([tree_id, third_id].map(|id| namespace.get_usage(id)), [(80, 1), (0, 0)]);
    namespace.mutate(Operation::Unlink(namespace.get_entry("/tree/file"), None)).unwrap();
    assert_eq!([tree_id, third_id].map(|id| namespace.get_usage(id)), [(0, 0), (80, 1)]);
}

#[test]
fn name_that_the_inode_does_not_record_keeps_its_quota() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id, _] = namespace.create_paths(["/tree/", "/tree/copies/"]);
    namespace.set_quota(tree_id, limit_bytes(100));
    let file_id = namespace.write_file("/tree/copies/file", 80);
    for index in 0..63 {
        namespace.create_paths([&format!("/tree/copies/{index}/")]);
        namespace.link(file_id, &format!("/tree/copies/{index}/file"));
    }
    namespace.link(file_id, "/tree/file");
    namespace.rename("/tree/copies", "/copies");
    assert_eq!(namespace.get_usage(tree_id), (80, 1));
}

#[test]
fn rename_subtracts_what_it_deletes_or_exchanges() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id] = namespace.create_paths(["/tree/"]);
    namespace.set_quota(tree_id, QuotaChanges { files: Some(QuotaLimit::AtMost(1)), ..limit_bytes(100) });
    namespace.write_file("/tree/state", 90);
    for mode in [RenameMode::Replace, RenameMode::Exchange] {
        for (size, expected) in [(101, Some(MetadataError::QuotaExceeded)), (100, None)] {
            namespace.write_file("/new", size);
            assert_eq!(namespace.get_rename_error("/new", "/tree/state", mode), expected);
        }
    }
    assert_eq!(namespace.get_rename_error("/tree/state", "/new", RenameMode::Exchange), None);
    assert_eq!(namespace.get_usage(tree_id), (100, 1));
    namespace.open_path("/tree/state", Access::Read).unwrap();
    let error = namespace.get_rename_error("/new", "/tree/state", RenameMode::Replace);
    assert_eq!(error, Some(MetadataError::QuotaExceeded), "an open file counts until its close");
}

#[test]
fn retained_file_counts_only_while_it_has_a_handle() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [tree_id] = namespace.create_paths(["/tree/"]);
    namespace.set_quota(tree_id, limit_bytes(100));
    let inode_id = namespace.write_file("/tree/file", 80);
    namespace.mutate(Operation::AcquireRetentionLease(tree_id)).unwrap();
    namespace.mutate(Operation::Unlink(namespace.get_entry("/tree/file"), None)).unwrap();
    assert_eq!(namespace.get_usage(tree_id), (0, 0));
    for access in [Access::Read, Access::Write] {
        let Ok(Outcome::Opened(opened)) = namespace.mutate(Operation::Open { inode_id, access }) else {
            panic!("expected a handle of the retained file")
        };
        assert_eq!(namespace.get_usage(tree_id), (80, 1));
        namespace.fixture.close_file(TestHandle { session_id: namespace.session_id, inode_id, opened }, None);
        assert_eq!(namespace.get_usage(tree_id), (0, 0));
    }
    namespace.mutate(Operation::ReturnRetentionLease(tree_id, None)).unwrap();
    assert_eq!((namespace.get_usage(tree_id), namespace.get_inode_count()), ((0, 0), 2));
}

#[test]
fn change_of_a_small_tree_reads_no_sibling_quota() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [outer_id, tree_id, _, inner_id] =
        namespace.create_paths(["/o/", "/o/tree/", "/o/tree/a/", "/o/tree/a/inner/"]);
    let sibling_ids = namespace.create_paths(["/o/1/", "/o/2/", "/o/3/"]);
    [outer_id, inner_id].into_iter().chain(sibling_ids).for_each(|id| namespace.set_quota(id, limit_bytes(100)));
    namespace.write_file("/o/tree/a/inner/file", 80);
    // The apply fails if it reads one of these rows.
    sibling_ids.into_iter().for_each(|id| namespace.fixture.state.rows.remove(keys::get_inode_key(id)));
    namespace.rename("/o/tree", "/tree");
    assert_eq!(namespace.get_usage(outer_id), (0, 3));
    namespace.rename("/tree", "/o/tree");
    namespace.set_quota(tree_id, limit_bytes(100));
    assert_eq!([outer_id, tree_id].map(|id| namespace.get_usage(id)), [(80, 7), (80, 3)]);
}

#[test]
fn measurement_lowers_the_usage_of_a_sparse_file_only_to_an_upper_bound() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.set_quota(InodeId::ROOT, limit_bytes(100));
    let handle = namespace.open_path("/file", Access::Write).unwrap();
    let commit_writes = |namespace: &mut Namespace, written_bytes, freed_bytes| {
        let written_ranges = WrittenRanges { exact_ranges: [(0, written_bytes), (0, 0), (0, 0)], remaining_span: None };
        let commit =
            SizeCommit { written_bytes, freed_bytes, written_ranges, ..namespace.fixture.build_commit(handle, 1000) };
        namespace.mutate(Operation::Commit { inode_id: handle.inode_id, commit }).unwrap();
    };
    let find_estimate = |namespace: &Namespace| namespace.fixture.state.list_estimates(InodeId(0), 1).unwrap().pop();
    let correct_estimate = |namespace: &mut Namespace, estimate: Option<Estimate>, stored_bytes| {
        namespace.fixture.apply(Change::CorrectEstimate { estimate: estimate.unwrap(), stored_bytes }).unwrap();
        namespace.get_usage(InodeId::ROOT).0
    };
    commit_writes(&mut namespace, 10, 0);
    assert_eq!(find_estimate(&namespace), None, "the first writes fill only holes");
    (0..8).for_each(|_| commit_writes(&mut namespace, 10, 0));
    let estimate = find_estimate(&namespace);
    commit_writes(&mut namespace, 30, 0);
    assert_eq!(correct_estimate(&mut namespace, estimate, 10), 40, "the measurement can have missed the last commit");

    // The measurement sees a hole of 20 bytes before the commit of its punch.
    let estimate = find_estimate(&namespace);
    assert_eq!((correct_estimate(&mut namespace, estimate, 10), find_estimate(&namespace)), (10, None));
    commit_writes(&mut namespace, 0, 20);
    assert_eq!(namespace.get_usage(InodeId::ROOT).0, 10);

    let estimate = find_estimate(&namespace);
    namespace.fixture.evict_session(handle.session_id, Epoch(2));
    assert_eq!(correct_estimate(&mut namespace, estimate, 10), 1000, "the evicted writer has uncommitted writes");
}

/// An expected failure: a restore counts each file with its whole size, and has none of them measured.
#[test]
#[should_panic(expected = "no measurement is due")]
fn restored_sparse_file_counts_with_its_stored_bytes() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.set_quota(InodeId::ROOT, limit_bytes(100));
    let handle = namespace.open_path("/file", Access::Write).unwrap();
    let commit = SizeCommit { written_bytes: 10, ..namespace.fixture.build_commit(handle, 1000) };
    namespace.fixture.close_file(handle, Some(commit));
    let mut reader = BackupReader::new(1, load_rows(&namespace.fixture.database));
    let mut restored = Namespace::new(FeatureVersion::LATEST);
    for index in 0.. {
        let part = Part::decode(&reader.read_part(index).unwrap().encode(FeatureVersion::LATEST)).unwrap();
        let is_last = part.is_last();
        restored.fixture.apply(Change::RestorePart(Box::new(part))).unwrap();
        if is_last {
            break;
        }
    }
    let (used_bytes, _) = restored.get_usage(InodeId::ROOT);
    let has_estimates = restored.fixture.state.may_have_estimates(InodeId::ROOT).unwrap();
    assert!(used_bytes == 10 || has_estimates, "used_bytes is {used_bytes}, and no measurement is due");
}

#[test]
fn count_of_a_large_tree_survives_renames_and_a_restore() {
    const FILE_COUNT: u64 = 2500;
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace
        .fixture
        .apply(Change::Configure {
            settings: Settings { stripe_size_bytes: 1 << 20, max_inode_count: 10_000, max_deletion_count: 64 },
            name_hash: NameHash::default(),
        })
        .unwrap();
    let [tree_id, inner_id] = namespace.create_paths(["/tree/", "/tree/inner/"]);
    let build_name =
        |index: u64| build_entry(if index.is_multiple_of(2) { tree_id } else { inner_id }, &index.to_string());
    let changes = (0..FILE_COUNT).map(|index| {
        let operation =
            Operation::Create { entry: build_name(index), node: NewNode::Regular, permissions: PERMISSIONS.into() };
        Change::Mutate { request: namespace.fixture.build_request(namespace.session_id, operation), end_offset: None }
    });
    let changes = changes.collect();
    let file_count = namespace.fixture.apply_all(changes).iter().filter(|result| result.is_ok()).count() as u64;
    namespace.set_quota(tree_id, limit_bytes(1));
    assert!(namespace.get_report(tree_id, 0).is_counting && file_count > 2048);
    for index in 0..8 {
        namespace
            .try_rename(build_name(index), build_name(FILE_COUNT + index / 2 + 8 * index), RenameMode::Replace)
            .ok();
    }
    for mut namespace in [namespace.restore_backup(), namespace] {
        namespace.finish_recounts();
        assert_eq!(namespace.get_usage(tree_id), (0, file_count + 1));
    }
}

proptest! {
    #![proptest_config(build_config(64))]

    #[test]
    fn counters_equal_the_sums_over_the_trees(steps in prop::collection::vec((0..13u8, any::<[Index; 2]>(), 1..1000u64), 1..40)) {
        let (mut namespace, mut quota_ids) = (Namespace::new(FeatureVersion::LATEST), Vec::new());
        let [first_id, ..] = namespace.create_paths(["/a/", "/a/b/", "/a/b/c/", "/d/"]);
        namespace.set_quota(first_id, limit_bytes(u64::MAX));
        quota_ids.push(first_id);
        for (step_index, (kind, [first, second], size)) in steps.into_iter().enumerate() {
            let entries = namespace.list_tree(InodeId::ROOT);
            let directories = entries.iter().filter(|(_, attributes)| attributes.file_type == FileType::Directory);
            let directory_ids = Vec::from_iter(directories.map(|(_, attributes)| attributes.inode_id).chain([InodeId::ROOT]));
            let (directory_id, user_id) = (*second.get(&directory_ids), USER_ID + size as u32 % 2);
            let new_entry = build_entry(directory_id, &step_index.to_string());
            let permissions = Permissions { user_id, ..PERMISSIONS }.into();
            let Some((entry, Attributes { inode_id, .. })) = entries.get(first.index(entries.len().max(1))).cloned() else { break };
            let other_entry = second.get(&entries).0.clone();
            let operation = match kind {
                0 | 1 => Operation::OpenEntry { entry: new_entry, create: Some(permissions), is_exclusive: false, access: Access::Write },
                2 => Operation::Open { inode_id, access: Access::Truncate },
                3 => Operation::Create { entry: new_entry, node: NewNode::Directory, permissions },
                4 | 5 => Operation::Rename { source: entry, target: new_entry, mode: RenameMode::Replace, user: None, replaced_id: None },
                6 => {
                    let mode = if size % 2 == 0 { RenameMode::Exchange } else { RenameMode::Replace };
                    Operation::Rename { source: entry, target: other_entry, mode, user: None, replaced_id: None }
                }
                7 => Operation::Link { inode_id, entry: new_entry },
                8 => Operation::Unlink(entry, None),
                9 => Operation::RemoveTree { entry, directory_id: inode_id, user: None },
                10 => {
                    let changes = AttributeChanges { user_id: Some(user_id), ..Default::default() };
                    Operation::SetAttributes { inode_id, changes, last_timestamp: None, required_owner_id: None, acl_change: None }
                }
                _ => {
                    quota_ids.push(directory_id);
                    Operation::SetQuota { directory_id, changes: Box::default(), has_space: true }
                }
            };
            if let Ok(Outcome::Opened(opened)) = namespace.mutate(operation) {
                let handle = TestHandle { session_id: namespace.session_id, inode_id: opened.attributes.inode_id, opened };
                let commit = namespace.fixture.build_commit(handle, size);
                namespace.fixture.close_file(handle, Some(commit));
            }
            namespace.finish_removals(100);
        }
        for namespace in [namespace.restore_backup(), namespace] {
            for &quota_id in quota_ids.iter().filter(|id| namespace.fixture.state.get_committed_attributes(**id).is_ok()) {
                let mut inodes = BTreeMap::new();
                for (_, attributes) in namespace.list_tree(quota_id) {
                    prop_assert!(attributes.quota_id.is_some(), "{:?} has a name under a quota", attributes);
                    inodes.entry(attributes.inode_id).or_insert((attributes, 0)).1 += 1;
                }
                // A file that had names on both sides before the quota or the move counts on one side.
                let is_counted = |(attributes, name_count): &&(Attributes, u32)| {
                    let is_within = |id| id == quota_id || inodes.contains_key(&id);
                    attributes.contents.is_none() || attributes.link_count == *name_count || attributes.quota_id.is_some_and(is_within)
                };
                let sum_usage = |user_id: Option<u32>| {
                    let own_inodes = inodes.values().filter(is_counted).filter(|(inode, _)| user_id.is_none_or(|id| id == inode.user_id));
                    own_inodes.fold((0, 0), |(bytes, files), (inode, _)| (bytes + inode.allocated_bytes, files + 1))
                };
                let QuotaReport { tree, user, .. } = namespace.get_report(quota_id, USER_ID);
                prop_assert_eq!([tree, user].map(|usage| (usage.used_bytes, usage.used_files)), [None, Some(USER_ID)].map(sum_usage));
            }
        }
    }
}
