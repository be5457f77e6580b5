//! The permission checks of removals and renames.

use MetadataError::{AccessDenied, NotPermitted};

use super::namespace::create_node;
use super::*;

const PARENT_OWNER_ID: u32 = 1;
const OWNER_ID: u32 = 2;
const OTHER_ID: u32 = 3;
const GROUP_ID: u32 = 50;

/// Builds an operation from the user's own entry in the root directory, and from the entry that is checked.
type OperationBuilder = fn(EntryName, EntryName, Option<User>) -> Operation;

const MOVE_ENTRY: OperationBuilder = |_, source, user| Operation::Rename {
    source,
    target: build_entry(InodeId::ROOT, "new"),
    mode: RenameMode::Replace,
    user,
    replaced_id: None,
};
const REPLACE_ENTRY: OperationBuilder =
    |source, target, user| Operation::Rename { source, target, mode: RenameMode::Replace, user, replaced_id: None };
const EXCHANGE_TARGET: OperationBuilder =
    |source, target, user| Operation::Rename { source, target, mode: RenameMode::Exchange, user, replaced_id: None };
const EXCHANGE_SOURCE: OperationBuilder = |own_entry, entry, user| EXCHANGE_TARGET(entry, own_entry, user);

/// Applies an operation to a `node` of `OWNER_ID` with `mode`, in a directory with `parent_mode`.
fn apply_to_entry(
    build_operation: OperationBuilder,
    node: &NewNode,
    [parent_mode, mode]: [u16; 2],
    user: Option<User>,
) -> Result<(), MetadataError> {
    let mut fixture = Fixture::new();
    let session_id = fixture.open_session();
    let mut create_entry = |parent_id, name, node: &NewNode, mode, user_id| {
        let (entry, permissions) = (build_entry(parent_id, name), Permissions { mode, user_id, group_id: GROUP_ID });
        (entry.clone(), create_node(&mut fixture, entry, node.clone(), permissions).unwrap())
    };
    let (own_entry, _) = create_entry(InodeId::ROOT, "own", node, 0o755, user.as_ref().map_or(0, |user| user.user_id));
    let (_, parent) = create_entry(InodeId::ROOT, "parent", &NewNode::Directory, parent_mode, PARENT_OWNER_ID);
    let (entry, attributes) = create_entry(parent.inode_id, "entry", node, mode, OWNER_ID);
    let result = fixture.mutate(session_id, build_operation(own_entry, entry, user)).map(drop);
    let is_unchanged = fixture.state.lookup(parent.inode_id, b"entry").is_ok_and(|current| current == attributes);
    assert_eq!(is_unchanged, result.is_err());
    result
}

#[test]
fn sticky_bit_restricts_each_removal_of_an_entry() {
    let operations: [(OperationBuilder, _); 6] = [
        (|_, entry, user| Operation::Unlink(entry, user), NewNode::Regular),
        (|_, entry, user| Operation::RemoveDirectory(entry, user, None), NewNode::Directory),
        (MOVE_ENTRY, NewNode::Regular),
        (REPLACE_ENTRY, NewNode::Regular),
        (EXCHANGE_TARGET, NewNode::Regular),
        (EXCHANGE_SOURCE, NewNode::Regular),
    ];
    let cases = [
        (0o1777, Some(User::new(OTHER_ID)), Err(NotPermitted)),
        (0o1777, Some(User { owner_override_ids: vec![OTHER_ID..=9], ..User::new(OTHER_ID) }), Err(NotPermitted)),
        (0o1777, Some(User { owner_override_ids: vec![OWNER_ID..=9], ..User::new(OTHER_ID) }), Ok(())),
        (0o1777, Some(User::new(OWNER_ID)), Ok(())),
        (0o1777, Some(User::new(PARENT_OWNER_ID)), Ok(())),
        (0o1777, Some(User::new(0)), Ok(())),
        (0o1777, None, Ok(())),
        (0o777, Some(User::new(OTHER_ID)), Ok(())),
    ];
    for (index, (build_operation, node)) in operations.iter().enumerate() {
        for (parent_mode, user, expected) in &cases {
            let result = apply_to_entry(*build_operation, node, [*parent_mode, 0o555], user.clone());
            assert_eq!(result, *expected, "operation {index}, parent mode {parent_mode:o}, {user:?}");
        }
    }
}

#[test]
fn directory_changes_its_parent_only_if_the_user_may_write_it() {
    let build_member = |group_id| User { group_ids: Some(vec![group_id]), ..User::new(OTHER_ID) };
    let cases = [
        (0o755, User::new(OWNER_ID), Ok(())),
        (0o577, User::new(OWNER_ID), Err(AccessDenied)),
        (0o775, build_member(GROUP_ID), Ok(())),
        (0o757, build_member(GROUP_ID), Err(AccessDenied)),
        (0o757, build_member(0), Ok(())),
        (0o775, build_member(0), Err(AccessDenied)),
        (0o775, User::new(OTHER_ID), Ok(())),
        (0o755, User::new(OTHER_ID), Err(AccessDenied)),
        (0o555, User { mode_override_ids: vec![0..=OWNER_ID], ..User::new(OTHER_ID) }, Ok(())),
        (0o555, User::new(0), Ok(())),
    ];
    let move_over_own_entry: OperationBuilder = |own_entry, entry, user| REPLACE_ENTRY(entry, own_entry, user);
    for (index, build_operation) in
        [MOVE_ENTRY, move_over_own_entry, EXCHANGE_TARGET, EXCHANGE_SOURCE].iter().enumerate()
    {
        for (mode, user, expected) in &cases {
            let result = apply_to_entry(*build_operation, &NewNode::Directory, [0o777, *mode], Some(user.clone()));
            assert_eq!(result, *expected, "operation {index}, mode {mode:o}, {user:?}");
        }
    }
    let rename_in_parent: OperationBuilder =
        |_, entry, user| REPLACE_ENTRY(entry.clone(), build_entry(entry.parent_id, "new"), user);
    assert_eq!(
        apply_to_entry(rename_in_parent, &NewNode::Directory, [0o777, 0o555], Some(User::new(OTHER_ID))),
        Ok(())
    );
}
