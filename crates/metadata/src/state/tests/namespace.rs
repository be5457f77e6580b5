//! Names, attributes and retries.

use std::mem::discriminant;

use proptest::prelude::*;
use proptest::sample::Index;

use super::namespace_model::Model;
use super::*;

/// An operation whose inodes are chosen among those created so far.
#[derive(Clone, Debug)]
struct Step {
    kind: u8,
    parents: [Index; 2],
    names: [u8; 2],
    is_retried: bool,
}

fn generate_step() -> impl Strategy<Value = Step> {
    (0..11u8, any::<[Index; 2]>(), [0..3u8, 0..3u8], prop::bool::weighted(0.2))
        .prop_map(|(kind, parents, names, is_retried)| Step { kind, parents, names, is_retried })
}

fn build_operation(step: &Step, inode_ids: &[InodeId], model: &Model) -> Operation {
    // Most parents are live directories, so that most operations succeed.
    let live_directories = model.directories.iter().copied().filter(|inode_id| model.contains_inode(*inode_id));
    let mut parent_ids: Vec<_> = live_directories.take(5).collect();
    parent_ids.push(*step.parents[1].get(inode_ids));
    let [entry, target] =
        [0, 1].map(|side| build_entry(*step.parents[side].get(&parent_ids), &step.names[side].to_string()));
    match step.kind {
        0 | 1 => Operation::Create { entry, node: NewNode::Regular, permissions: PERMISSIONS.into() },
        2 | 3 => Operation::Create { entry, node: NewNode::Directory, permissions: PERMISSIONS.into() },
        4 => Operation::Link { inode_id: *step.parents[1].get(inode_ids), entry },
        5 => Operation::Unlink(entry, None),
        6 => Operation::RemoveDirectory(entry, None, None),
        7 => Operation::Rename { source: entry, target, mode: RenameMode::NoReplace, user: None, replaced_id: None },
        8 => Operation::Rename { source: entry, target, mode: RenameMode::Exchange, user: None, replaced_id: None },
        _ => Operation::Rename { source: entry, target, mode: RenameMode::Replace, user: None, replaced_id: None },
    }
}

fn read_page(state: &State, inode_id: InodeId, after_cookie: u64) -> DirectoryPage {
    state.read_directory(&ReadDirectory { inode_id, after_cookie, max_entry_count: 3 }).unwrap()
}

fn assert_matches_model(state: &State, model: &Model, inode_ids: &[InodeId]) {
    for &inode_id in inode_ids {
        let link_count =
            get_refusal(state.get_committed_attributes(inode_id)).map(|attributes| attributes.link_count as usize);
        assert_eq!(link_count.ok(), model.contains_inode(inode_id).then(|| model.count_links(inode_id)));
        if model.contains_inode(inode_id) && model.directories.contains(&inode_id) {
            let entries = read_page(state, inode_id, 0).entries.into_iter();
            let children: BTreeMap<_, _> = entries.map(|entry| (entry.name, entry.attributes.inode_id)).collect();
            assert_eq!(children, model.list_children(inode_id));
        }
    }
    let live_count = inode_ids.iter().filter(|inode_id| model.contains_inode(**inode_id)).count();
    assert_eq!(state.get_sizes().inode_count, live_count as u64);
    let paths = state.list_files(FileCursor::default()).unwrap().files.into_iter().map(|file| file.path);
    assert_eq!(paths.collect::<BTreeSet<_>>(), model.list_paths(InodeId::ROOT, b""));
}

proptest! {
    #![proptest_config(build_config(64))]

    #[test]
    fn namespace_matches_the_model_across_retries(steps in prop::collection::vec(generate_step(), 0..150)) {
        let (mut fixture, mut model, mut inode_ids) = (Fixture::new(), Model::new(), vec![InodeId::ROOT]);
        let session_id = fixture.open_session();
        for step in steps {
            let request = fixture.build_request(session_id, build_operation(&step, &inode_ids, &model));
            let result = fixture.send_request(request.clone(), None);
            if step.is_retried {
                prop_assert_eq!(&fixture.send_request(request.clone(), None), &result);
            }
            if let (Operation::Create { .. }, Ok(Outcome::Attributes(attributes))) = (&request.operation, &result) {
                prop_assert!(!inode_ids.contains(&attributes.inode_id));
                inode_ids.push(attributes.inode_id);
            }
            let expected = model.apply(&request.operation, *inode_ids.last().unwrap());
            prop_assert_eq!(result.as_ref().err().map(discriminant), expected.as_ref().err().map(discriminant), "{:?}", request);
            assert_matches_model(&fixture.state, &model, &inode_ids);
        }
    }
}

pub(super) fn create_node(
    fixture: &mut Fixture,
    entry: EntryName,
    node: NewNode,
    permissions: Permissions,
) -> Result<Attributes, MetadataError> {
    let session_id = fixture.state.list_sessions(SessionPhase::Active).next().map(|(session_id, _)| session_id);
    let session_id = session_id.unwrap_or_else(|| fixture.open_session());
    match fixture.mutate(session_id, Operation::Create { entry, node, permissions: permissions.into() })? {
        Outcome::Attributes(attributes) => Ok(attributes),
        outcome => panic!("expected attributes, got {outcome:?}"),
    }
}

fn create_file(fixture: &mut Fixture, name: &str) -> Result<Attributes, MetadataError> {
    create_node(fixture, build_entry(InodeId::ROOT, name), NewNode::Regular, PERMISSIONS)
}

#[test]
fn listing_returns_each_colliding_name_once_while_the_directory_changes() {
    let mut fixture = Fixture::new();
    let session_id = fixture.open_session();
    let expected_names: BTreeSet<_> = (0..400).map(|index| format!("old-{index}")).collect();
    for name in &expected_names {
        create_file(&mut fixture, name).unwrap();
    }
    let (mut names, mut cookie) = (Vec::new(), 0);
    loop {
        let page = read_page(&fixture.state, InodeId::ROOT, cookie);
        names.extend(page.entries.iter().map(|entry| String::from_utf8(entry.name.clone()).unwrap()));
        if page.is_last {
            break;
        }
        cookie = page.entries.last().unwrap().cookie;
        fixture.mutate(session_id, Operation::Unlink(build_entry(InodeId::ROOT, names.last().unwrap()), None)).unwrap();
        create_file(&mut fixture, &format!("new-{cookie}")).unwrap();
    }
    names.retain(|name| name.starts_with("old"));
    names.sort();
    assert_eq!(names, Vec::from_iter(expected_names));
}

#[test]
fn delayed_duplicate_does_not_repeat_an_unlink() {
    let mut fixture = Fixture::new();
    let session_id = fixture.open_session();
    create_file(&mut fixture, "file").unwrap();
    let unlink = fixture.build_request(session_id, Operation::Unlink(build_entry(InodeId::ROOT, "file"), None));
    fixture.send_request(unlink.clone(), None).unwrap();
    let second_file = create_file(&mut fixture, "file").unwrap();
    assert_eq!(fixture.send_request(unlink, None), Err(MetadataError::Duplicate));
    assert_eq!(fixture.state.lookup(InodeId::ROOT, b"file").unwrap(), second_file);
}

#[test]
fn setgid_directory_passes_on_its_group() {
    let mut fixture = Fixture::new();
    let shared = Permissions { mode: 0o2775, user_id: 0, group_id: 42 };
    let parent_id =
        create_node(&mut fixture, build_entry(InodeId::ROOT, "shared"), NewNode::Directory, shared).unwrap().inode_id;
    for (name, node, expected_mode) in [("file", NewNode::Regular, 0o755), ("directory", NewNode::Directory, 0o2755)] {
        let attributes = create_node(&mut fixture, build_entry(parent_id, name), node, PERMISSIONS).unwrap();
        assert_eq!((attributes.group_id, attributes.mode), (42, expected_mode));
        assert_eq!(fixture.get_attributes(parent_id).modification_time, fixture.time);
    }
}

#[test]
fn invalid_names_and_the_inode_limit_are_refused() {
    let mut fixture = Fixture::new();
    for name in ["", ".", "..", "a/b", "a\0"] {
        assert!(matches!(create_file(&mut fixture, name), Err(MetadataError::Invalid(_))), "name {name:?}");
    }
    assert_eq!(create_file(&mut fixture, &"x".repeat(256)), Err(MetadataError::NameTooLong));
    fixture.configure(2, NameHash::new(0));
    create_file(&mut fixture, &"x".repeat(255)).unwrap();
    assert_eq!(create_file(&mut fixture, "second"), Err(MetadataError::NoSpace));
}

#[test]
fn extended_attributes_obey_their_flags_and_limit() {
    let mut fixture = Fixture::new();
    let (session_id, inode_id) = (fixture.open_session(), InodeId::ROOT);
    let mut set_attribute = |name: &str, length, must_exist| {
        let operation =
            Operation::SetExtendedAttribute { inode_id, name: name.into(), value: vec![1; length], must_exist };
        fixture.mutate(session_id, operation).map(drop)
    };
    assert_eq!(set_attribute("user.a", 1, Some(true)), Err(MetadataError::NoAttribute));
    assert_eq!(set_attribute("user.a", 1, Some(false)), Ok(()));
    assert_eq!(set_attribute("user.a", 2, Some(false)), Err(MetadataError::AlreadyExists));
    let results = ["user.b", "user.c", "user.d", "user.e"].map(|name| set_attribute(name, 65_536, None));
    assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(MetadataError::NoSpace)]);
    fixture.mutate(session_id, Operation::RemoveExtendedAttribute { inode_id, name: "user.c".into() }).unwrap();
    let attributes = fixture.state.get_extended_attributes(inode_id).unwrap();
    let lengths: Vec<_> = attributes.iter().map(|(name, value)| (name.as_slice(), value.len())).collect();
    assert_eq!(lengths, [(&b"user.a"[..], 1), (b"user.b", 65_536), (b"user.d", 65_536)]);
}

#[test]
fn reserved_id_is_used_once_and_by_no_other_file() {
    let mut fixture = Fixture::new();
    let session_id = fixture.open_session();
    let Ok(Outcome::ReservedIds(first_id)) = fixture.mutate(session_id, Operation::ReserveInodeIds) else { panic!() };
    let other_id = fixture.open_file(session_id, "other", Access::Write).inode_id;
    assert_eq!(other_id.0, first_id.0 + RESERVED_ID_COUNT);
    let mut create_file = |name, inode_id| {
        let (entry, permissions, access) = (build_entry(InodeId::ROOT, name), PERMISSIONS, Access::Write);
        fixture
            .mutate(session_id, Operation::CreateReserved { entry, inode_id, permissions: permissions.into(), access })
    };
    assert_eq!(create_file("other", first_id), Err(MetadataError::AlreadyExists));
    assert!(matches!(create_file("new", first_id), Ok(Outcome::Opened(Opened { lease: Lease::Exclusive, .. }))));
    for inode_id in [first_id, other_id, InodeId(other_id.0 + 1)] {
        assert!(matches!(create_file("second", inode_id), Err(MetadataError::Invalid(_))), "{inode_id}");
    }
    assert_eq!(fixture.state.lookup(InodeId::ROOT, b"new").unwrap().inode_id, first_id);
}
