use super::*;

const FILE_ID: InodeId = InodeId(9);

fn build_entry(parent_id: u64, name: &str) -> NodeEntry {
    NodeEntry { parent: INodeNo(parent_id), name: EntryName { parent_id: InodeId(parent_id), name: name.into() } }
}

fn record_lookup(nodes: &KernelNodes, thread_id: u32, entry: &NodeEntry, is_directory: bool) {
    nodes.record_lookup(thread_id, entry.clone(), Some((nodes.get_node(FILE_ID), is_directory)));
}

fn has_conflict(nodes: &KernelNodes, thread_id: u32, entry: &NodeEntry) -> bool {
    !nodes.list_conflicts(thread_id, entry, FILE_ID, FileType::Regular).is_empty()
}

#[test]
fn target_conflicts_with_the_previous_lookup_of_its_thread_until_another_request() {
    let (nodes, source, target) = (KernelNodes::default(), build_entry(2, "source"), build_entry(3, "target"));
    record_lookup(&nodes, 7, &source, false);
    // The kernel first checks the entry that it has cached.
    nodes.record_lookup(7, target.clone(), None);
    assert!(has_conflict(&nodes, 7, &target));
    assert!(!has_conflict(&nodes, 8, &target));
    nodes.end_lookups(7);
    assert!(!has_conflict(&nodes, 7, &target));
}

#[test]
fn foreign_conflict_ends_only_when_the_kernel_uses_the_secondary_node() {
    let (nodes, source, target) = (KernelNodes::default(), build_entry(2, "source"), build_entry(3, "target"));
    record_lookup(&nodes, FOREIGN_THREAD_ID, &source, false);
    nodes.end_lookups(FOREIGN_THREAD_ID);
    let node = nodes.create_node(target.parent, FILE_ID, FileType::Regular, false);
    assert!(has_conflict(&nodes, FOREIGN_THREAD_ID, &target));
    assert_eq!(nodes.resolve_node(node), (FILE_ID, Some(FileType::Regular)));
    assert!(!has_conflict(&nodes, FOREIGN_THREAD_ID, &target));
    assert!(has_conflict(&nodes, FOREIGN_THREAD_ID, &build_entry(4, "target")));
    record_lookup(&nodes, FOREIGN_THREAD_ID, &source, false);
    nodes.resolve_node(node);
    assert!(has_conflict(&nodes, FOREIGN_THREAD_ID, &target));
}

#[test]
fn removal_names_its_directory_after_a_permission_check() {
    let (nodes, entry) = (KernelNodes::default(), build_entry(2, "directory"));
    record_lookup(&nodes, 7, &entry, true);
    nodes.end_lookups(7);
    assert_eq!(nodes.begin_removal(7, &entry, &[entry.parent]), Some(FILE_ID));
}

#[test]
fn dropped_name_still_conflicts() {
    let (nodes, target) = (KernelNodes::default(), build_entry(4, "target"));
    record_lookup(&nodes, FOREIGN_THREAD_ID, &build_entry(2, "source"), false);
    for index in 0..MAX_NAME_COUNT {
        record_lookup(&nodes, FOREIGN_THREAD_ID, &build_entry(3, &index.to_string()), false);
    }
    nodes.begin_removal(7, &build_entry(3, "other"), &[INodeNo(3)]);
    let expected_conflicts = Conflicts { entries: Vec::new(), has_unknown_entry: true, is_foreign: true };
    assert_eq!(nodes.list_conflicts(FOREIGN_THREAD_ID, &target, FILE_ID, FileType::Regular), expected_conflicts);
}

#[test]
fn tables_are_empty_once_the_kernel_has_forgotten_all_nodes() {
    let (nodes, source, target) = (KernelNodes::default(), build_entry(2, "source"), build_entry(2, "target"));
    record_lookup(&nodes, FOREIGN_THREAD_ID, &source, true);
    let node = nodes.create_node(target.parent, FILE_ID, FileType::Directory, true);
    record_lookup(&nodes, FOREIGN_THREAD_ID, &target, true);
    assert!(nodes.reuse_node(node));
    nodes.resolve_node(node);
    for (node, lookup_count) in [(node, 2), (INodeNo(FILE_ID.0), 1), (target.parent, 1)] {
        nodes.forget_lookups(node, lookup_count, || true);
    }
    let tables = nodes.0.lock();
    assert!(tables.foreign_sources.is_empty() && tables.foreign_directories.is_empty());
    assert!(tables.unlock_numbers.is_empty() && tables.secondary_nodes.is_empty() && tables.directory_nodes.is_empty());
}
