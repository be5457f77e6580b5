//! The flag of `chattr +i`.

use std::collections::BTreeSet;

use super::paths::*;
use super::*;

#[test]
fn immutable_inodes_refuse_every_change_also_after_a_restore() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [_, file_id, directory_id, _] = namespace.create_paths(["/other", "/file", "/directory/", "/directory/entry"]);
    [file_id, directory_id].into_iter().for_each(|id| namespace.set_immutable(id, true).unwrap());
    for mut namespace in [namespace.restore_backup(), namespace] {
        namespace.expect_immutable("/file");
        namespace.expect_immutable("/directory/");
        let unlink = Operation::Unlink(namespace.get_entry("/directory/entry"), None);
        assert_eq!(namespace.mutate(unlink.clone()), Err(MetadataError::NotPermitted));
        namespace.open_path("/file", Access::Read).unwrap();
        namespace.open_path("/directory/entry", Access::Write).unwrap();
        [file_id, directory_id].into_iter().for_each(|id| namespace.set_immutable(id, false).unwrap());
        namespace.open_path("/file", Access::Write).unwrap();
        namespace.mutate(unlink).unwrap();
        assert_eq!(namespace.fixture.state.header.immutable_count, 0);
    }
}

#[test]
fn flag_is_refused_until_the_writers_and_their_repairs_have_ended() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let handle = namespace.fixture.open_in_new_session("file", Access::Write);
    let commit = namespace.fixture.build_commit(handle, 10);
    namespace.fixture.mutate(handle.session_id, Operation::Commit { inode_id: handle.inode_id, commit }).unwrap();
    assert_eq!(namespace.set_immutable(handle.inode_id, true), Err(MetadataError::OpenForWriting));
    namespace.fixture.evict_session(handle.session_id, Epoch(2));
    assert_eq!(namespace.set_immutable(handle.inode_id, true), Err(MetadataError::OpenForWriting));
    let Some(Repair::Truncate { contents, .. } | Repair::TruncateStoredGroups { contents, .. }) =
        namespace.fixture.state.get_repair(handle.inode_id).unwrap()
    else {
        panic!("expected a trim");
    };
    namespace.fixture.apply(Change::FinishTruncation { inode_id: handle.inode_id, contents }).unwrap();
    assert_eq!(namespace.set_immutable(handle.inode_id, true), Ok(()));
}

#[test]
fn removal_of_a_tree_leaves_its_immutable_files() {
    let mut namespace = Namespace::new(FeatureVersion::LATEST);
    let [root_id, _, file_id, _] =
        namespace.create_paths(["/tree/", "/tree/inner/", "/tree/inner/kept", "/tree/removed"]);
    namespace.set_immutable(file_id, true).unwrap();
    let expected = ProtectedEntry { path: b"inner/kept".to_vec(), protection: Protection::Immutable };
    assert_eq!(
        namespace.fixture.state.check_tree_removal(root_id, None, None).unwrap(),
        TreeCheck::Finished(Some(expected))
    );
    namespace.detach_tree("/tree").unwrap();
    namespace.finish_removals(100);
    assert_eq!(namespace.list_files(), BTreeSet::from(["/tree/inner/kept".to_owned()]));
}
