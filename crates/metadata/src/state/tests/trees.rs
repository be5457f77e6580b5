//! The removal of trees, and inherited policies.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::paths::*;
use super::*;

impl Namespace {
    fn set_redundancy(&mut self, path: &str, redundancy: Redundancy) {
        let changes = Policy { redundancy: Some(redundancy), ..Policy::default() };
        self.mutate(Operation::SetPolicy { directory_id: self.resolve_path(path).unwrap(), changes }).unwrap();
    }

    /// Returns what a storage server learns about the file.
    fn query_file(&self, inode_id: InodeId) -> (bool, u64) {
        let data_id = self.fixture.get_attributes(inode_id).contents.unwrap().layout.data_id;
        let reply = self.fixture.state.get_redundancies(&[data_id]).unwrap();
        let is_coded = self.fixture.state.get_policy(inode_id).unwrap().redundancy == Redundancy::Coded;
        assert_eq!(reply.coded_data_ids, Vec::from_iter(is_coded.then_some(data_id)));
        (is_coded, reply.policy_revision)
    }
}

#[test]
fn detached_directories_count_as_deleted() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [_, inner_id, _, _] = namespace.create_paths(["/tree/", "/tree/inner/", "/tree/inner/file", "/outside"]);
    namespace.detach_tree("/tree").unwrap();
    assert_eq!(namespace.resolve_path("/tree"), Err(MetadataError::NotFound));
    assert_eq!(namespace.list_files(), BTreeSet::from(["/outside".to_owned()]));
    assert_eq!(get_refusal(namespace.fixture.state.lookup(inner_id, b"file")), Err(MetadataError::StaleInode));
    let (inside, outside) = (build_entry(inner_id, "file"), build_entry(InodeId::ROOT, "outside"));
    let build_rename = |source: &EntryName, target: &EntryName| Operation::Rename {
        source: source.clone(),
        target: target.clone(),
        mode: RenameMode::Replace,
        user: None,
        replaced_id: None,
    };
    let create = Operation::Create {
        entry: build_entry(inner_id, "new"),
        node: NewNode::Regular,
        permissions: PERMISSIONS.into(),
    };
    for operation in [create, build_rename(&inside, &outside), build_rename(&outside, &inside)] {
        assert_eq!(namespace.mutate(operation), Err(MetadataError::StaleInode));
    }
    assert_eq!(namespace.fixture.get_attributes(InodeId::ROOT).link_count, 2);
}

#[test]
fn sweep_keeps_open_files_and_other_names() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [_, linked_id, twice_linked_id, _] =
        namespace.create_paths(["/tree/", "/tree/linked", "/tree/first", "/tree/empty/"]);
    namespace.link(linked_id, "/outside");
    namespace.link(twice_linked_id, "/tree/second");
    let handle = namespace.fixture.open_file(namespace.session_id, "open", Access::Write);
    namespace.rename("/open", "/tree/open");
    namespace.detach_tree("/tree").unwrap();
    namespace.finish_removals(100);
    let link_counts = [linked_id, handle.inode_id].map(|id| namespace.fixture.get_attributes(id).link_count);
    assert_eq!((link_counts, namespace.get_inode_count()), ([1, 0], 3));
    let commit = namespace.fixture.build_commit(handle, 1);
    namespace.fixture.close_file(handle, Some(commit));
    assert_eq!(namespace.get_inode_count(), 2);
    assert!(namespace.fixture.events.contains(&Event::Changed(Topic::Deletions)));
}

#[test]
fn removal_continues_after_a_restore() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_paths(["/tree/", "/tree/a/", "/tree/a/1", "/tree/a/2", "/tree/b/", "/tree/b/1", "/outside"]);
    let root_id = namespace.detach_tree("/tree").unwrap();
    namespace.fixture.apply(Change::SweepTree { root_id, step_count: 2 }).unwrap();
    let mut restored = namespace.restore_backup();
    assert_eq!(restored.list_files(), BTreeSet::from(["/outside".to_owned()]));
    restored.finish_removals(1);
    assert_eq!(restored.get_inode_count(), 2);
}

#[test]
fn protected_entries_get_another_name_if_theirs_is_gone() {
    for has_parent in [true, false] {
        let mut namespace = Namespace::new(FeatureVersion::LATEST);
        namespace.create_paths(["/parent/", "/parent/tree/"]);
        namespace.create_as("/parent/tree/foreign/", OTHER_ID, 0o755);
        namespace.create_as("/parent/tree/foreign/file", OTHER_ID, 0o644);
        let root_id = namespace.detach_tree("/parent/tree").unwrap();
        match has_parent {
            true => _ = namespace.create_paths(["/parent/tree/"]),
            false => _ = namespace.detach_tree("/parent").unwrap(),
        }
        namespace.finish_removals(100);
        let (parent, expected_owner_id) = if has_parent { ("/parent", USER_ID) } else { ("", 0) };
        assert_eq!(namespace.list_files(), BTreeSet::from([format!("{parent}/not-removed-{root_id}-0/foreign/file")]));
        assert_eq!(namespace.fixture.get_attributes(root_id).user_id, expected_owner_id);
    }
}

#[test]
fn unknown_groups_grant_only_what_every_group_would() {
    for (mode, is_removable) in [(0o777, true), (0o775, false), (0o757, false)] {
        let mut namespace = Namespace::new(FeatureVersion::LATEST);
        namespace.create_as("/parent/", OTHER_ID, mode);
        namespace.create_paths(["/parent/tree/"]);
        assert_eq!(namespace.check_removal("/parent/tree", &User::new(USER_ID)).is_none(), is_removable, "{mode:o}");
    }
}

/// An inode of a generated tree. The user is in its group.
#[derive(Clone, Debug)]
struct TestNode {
    path: String,
    is_own: bool,
    mode: u16,
}

impl TestNode {
    fn has_access(&self, access_bits: u16) -> bool {
        self.mode >> if self.is_own { 6 } else { 3 } & access_bits == access_bits
    }

    /// Adds the paths that `rm -r` would leave of this entry of `parent`.
    fn list_remainder(&self, parent: &Self, nodes: &[Self], is_reachable: bool, paths: &mut BTreeSet<String>) {
        let is_child = |node: &&Self| {
            let name = node.path.strip_prefix(&self.path).map(|name| name.trim_end_matches('/'));
            self.path.ends_with('/') && name.is_some_and(|name| !name.is_empty() && !name.contains('/'))
        };
        let old_count = paths.len();
        for child in nodes.iter().filter(is_child) {
            child.list_remainder(self, nodes, is_reachable && self.has_access(0o5), paths);
        }
        let is_sticky = parent.mode & 0o1000 != 0 && !parent.is_own && !self.is_own;
        if !is_reachable || !parent.has_access(0o3) || is_sticky || paths.len() > old_count {
            paths.insert(self.path.clone());
        }
    }
}

proptest! {
    #![proptest_config(build_config(48))]

    #[test]
    fn sweep_leaves_what_rm_would(
        shapes in prop::collection::vec(
            (any::<prop::sample::Index>(), any::<bool>(), prop::bool::weighted(0.7), prop::sample::select(&[0o777, 0o777, 0o755, 0o1777, 0o555, 0o333, 0o666][..])),
            0..16,
        ),
        step_count in 1..6u32,
    ) {
        let mut nodes = vec![TestNode { path: "/tree/".to_owned(), is_own: true, mode: 0o755 }];
        for (name, (parent_index, is_directory, is_own, mode)) in shapes.into_iter().enumerate() {
            let directories = Vec::from_iter(nodes.iter().filter(|node| node.path.ends_with('/')));
            let path = format!("{}{name}{}", parent_index.get(&directories).path, if is_directory { "/" } else { "" });
            nodes.push(TestNode { path, is_own, mode });
        }
        let mut namespace = Namespace::new(FeatureVersion::LATEST);
        for node in &nodes {
            namespace.create_as(&node.path, if node.is_own { USER_ID } else { OTHER_ID }, node.mode);
        }
        let (root, mut expected) = (TestNode { path: "/".to_owned(), is_own: false, mode: 0o1777 }, BTreeSet::new());
        nodes[0].list_remainder(&root, &nodes, true, &mut expected);
        prop_assert_eq!(namespace.check_removal("/tree", &build_user()).is_none(), expected.is_empty());
        namespace.detach_tree("/tree").unwrap();
        namespace.finish_removals(step_count);
        let remainder = BTreeSet::from_iter(nodes.into_iter().map(|node| node.path).filter(|path| namespace.resolve_path(path).is_ok()));
        prop_assert_eq!(namespace.get_inode_count(), 1 + expected.len() as u64);
        prop_assert_eq!(remainder, expected);
    }
}

#[test]
fn file_is_coded_only_while_all_of_its_names_are() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [.., file_id] = namespace.create_paths(["/coded/", "/other/", "/coded/inner/", "/coded/inner/file"]);
    let mut last_answer = namespace.query_file(file_id);
    assert_eq!(last_answer, (false, 0));
    type Step = (fn(&mut Namespace, InodeId), bool);
    let steps: [Step; 11] = [
        (|namespace, _| namespace.set_redundancy("/coded", Redundancy::Coded), true),
        (|namespace, file_id| namespace.link(file_id, "/coded/link"), true),
        (|namespace, _| namespace.rename("/coded/link", "/coded/inner/link"), true),
        (|namespace, _| namespace.rename("/coded/inner/link", "/other/link"), false),
        (|namespace, _| _ = namespace.mutate(Operation::Unlink(namespace.get_entry("/other/link"), None)), true),
        (|namespace, _| namespace.rename("/coded/inner", "/other/inner"), false),
        (|namespace, _| namespace.rename("/other/inner", "/coded/inner"), true),
        (|namespace, file_id| namespace.link(file_id, "/other/link"), false),
        (|namespace, _| _ = (namespace.create_paths(["/new"]), namespace.rename("/new", "/other/link")), true),
        (|namespace, _| _ = namespace.create_paths(["/coded/new"]), true),
        (|namespace, _| namespace.set_redundancy("/coded/inner", Redundancy::Copies), false),
    ];
    for (index, (apply_step, expected_is_coded)) in steps.into_iter().enumerate() {
        apply_step(&mut namespace, file_id);
        let answer @ (is_coded, revision) = namespace.query_file(file_id);
        let expected = (expected_is_coded, expected_is_coded != last_answer.0);
        assert_eq!((is_coded, revision > last_answer.1), expected, "step {index}");
        last_answer = answer;
    }
}

#[test]
fn policy_covers_replaced_contents_and_survives_a_restore() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.set_redundancy("/", Redundancy::Coded);
    let handle = namespace.fixture.open_file(namespace.session_id, "file", Access::Write);
    let commit = namespace.fixture.build_commit(handle, 1);
    namespace.fixture.close_file(handle, Some(commit));
    let contents =
        namespace.fixture.open_file(namespace.session_id, "file", Access::Truncate).opened.attributes.contents;
    assert_ne!(contents, Some(commit.contents));
    let (is_coded, revision) = namespace.query_file(handle.inode_id);
    let (is_restored_coded, restored_revision) = namespace.restore_backup().query_file(handle.inode_id);
    assert!(is_coded && is_restored_coded && restored_revision > revision);
}

#[test]
fn name_from_before_the_upgrade_keeps_three_copies() {
    let mut namespace = Namespace::new(FeatureVersion::V3);
    let [_, file_id] = namespace.create_paths(["/coded/", "/outside"]);
    namespace.fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    namespace.set_redundancy("/coded", Redundancy::Coded);
    namespace.link(file_id, "/coded/link");
    assert_eq!(namespace.fixture.state.get_policy(file_id).unwrap().redundancy_source, PolicySource::Unrecorded);
    assert!(!namespace.query_file(file_id).0);
    namespace.rename("/outside", "/coded/file");
    assert!(namespace.query_file(file_id).0);
}

#[test]
fn contents_that_were_replaced_before_the_upgrade_keep_three_copies() {
    let mut namespace = Namespace::new(FeatureVersion::V3);
    let handle = namespace.fixture.open_file(namespace.session_id, "file", Access::Write);
    let commit = namespace.fixture.build_commit(handle, 1);
    namespace.fixture.close_file(handle, Some(commit));
    namespace.fixture.open_file(namespace.session_id, "file", Access::Truncate);
    namespace.fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    namespace.set_redundancy("/", Redundancy::Coded);
    namespace.rename("/file", "/renamed");
    assert!(!namespace.query_file(handle.inode_id).0);
}

#[test]
fn protection_through_another_name_after_the_removal_does_not_return_the_tree() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    namespace.create_paths(["/tree/"]);
    namespace.create_as("/tree/sticky/", OTHER_ID, 0o1777);
    let [flagged_id, owned_id] = namespace.create_paths(["/tree/flagged", "/tree/sticky/owned"]);
    namespace.link(flagged_id, "/flagged");
    namespace.link(owned_id, "/owned");
    namespace.detach_tree("/tree").unwrap();
    namespace.set_immutable(flagged_id, true).unwrap();
    let changes = AttributeChanges { user_id: Some(OTHER_ID), ..Default::default() };
    let (inode_id, last_timestamp, required_owner_id, acl_change) = (owned_id, None, None, None);
    namespace
        .mutate(Operation::SetAttributes { inode_id, changes, last_timestamp, required_owner_id, acl_change })
        .unwrap();
    namespace.finish_removals(100);
    assert_eq!(Vec::from_iter(namespace.list_files()), ["/flagged", "/owned"]);
    assert_eq!(namespace.get_inode_count(), 3);
}

#[test]
fn tree_without_its_parent_returns_under_its_quota_with_a_new_purge_period() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [home_id, ..] =
        namespace.create_paths(["/home/", "/home/inner/", "/home/inner/parent/", "/home/inner/parent/tree/"]);
    namespace.limit_file_count("/home", 100);
    namespace.limit_file_count("/home/inner", 50);
    let locked_id = namespace.create_as("/home/inner/parent/tree/locked/", USER_ID, 0o500);
    namespace.create_paths(["/home/inner/parent/tree/locked/file"]);
    let period = Some(MIN_PURGE_PERIOD);
    namespace.mutate(Operation::SetPurgeRule { directory_id: home_id, owner_id: None, period }).unwrap();
    let root_id = namespace.detach_tree("/home/inner/parent/tree").unwrap();
    for path in ["/home/inner/parent", "/home/inner"] {
        namespace.mutate(Operation::RemoveDirectory(namespace.get_entry(path), None, None)).unwrap();
    }
    namespace.fixture.elapsed_time += MIN_PURGE_PERIOD;
    namespace.finish_removals(100);
    while namespace.fixture.state.has_recounts() {
        namespace.fixture.apply(Change::CountQuotas).unwrap();
    }
    assert_eq!(Vec::from_iter(namespace.list_files()), [format!("/home/not-removed-{root_id}-0/locked/file")]);
    assert_eq!(namespace.fixture.get_attributes(locked_id).quota_id, Some(home_id));
    assert_eq!(namespace.fixture.state.get_purge_policy(locked_id).unwrap().arrival_elapsed_time, MIN_PURGE_PERIOD);
}
