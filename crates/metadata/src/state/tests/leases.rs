//! Handles, leases and the ends of sessions.

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

/// A client that follows the protocol, but may answer late.
#[derive(Clone, Copy, Debug)]
struct ModelHandle {
    handle: TestHandle,
    is_writer: bool,
    lease: Lease,
    is_recalled: bool,
    /// Whether the open has returned. Its reply has the lease, which only the client changes afterwards.
    has_reply: bool,
}

fn run_step(fixture: &mut Fixture, handles: &mut Vec<ModelHandle>, sessions: &mut [SessionId], kind: u8, index: Index) {
    let (session_index, handle_index) = (index.index(sessions.len()), index.index(handles.len().max(1)));
    let usable_handle =
        handles.get(handle_index).copied().filter(|model| fixture.complete_open(model.handle).is_some());
    match (kind, usable_handle) {
        (0..=2, _) => {
            let (is_writer, access) = if kind < 2 { (true, Access::Write) } else { (false, Access::Read) };
            let handle = fixture.open_file(sessions[session_index], "file", access);
            let lease = handle.opened.lease;
            handles.push(ModelHandle { handle, is_writer, lease, is_recalled: false, has_reply: false });
        }
        (3..=6, Some(_)) => fixture.close_file(handles.remove(handle_index).handle, None),
        (7..=8, Some(model)) if model.is_recalled => {
            let lease = fixture.return_lease(model.handle, None);
            handles[handle_index] = ModelHandle { lease, is_recalled: false, ..model };
        }
        (9, Some(ModelHandle { handle, .. })) => {
            let operation = Operation::UpgradeLease { inode_id: handle.inode_id, handle_id: handle.opened.handle_id };
            let Ok(Outcome::Opened(opened)) = fixture.mutate(handle.session_id, operation) else { panic!("no lease") };
            handles[handle_index].lease = opened.lease;
        }
        (10, _) => {
            let session_id = std::mem::replace(&mut sessions[session_index], fixture.open_session());
            handles.retain(|model| model.handle.session_id != session_id);
            fixture.apply(Change::CloseSession(CloseSession { session_id, has_unsaved_writes: false })).unwrap();
        }
        _ => return,
    }
    for model in handles.iter_mut().filter(|model| !model.has_reply) {
        if let Some(opened) = fixture.complete_open(model.handle) {
            (model.lease, model.has_reply) = (opened.lease, true);
        }
    }
    for (_, notification) in fixture.list_notifications() {
        if let Notification::Recall { handle_id, .. } = notification {
            handles.iter_mut().find(|model| model.handle.opened.handle_id == handle_id).unwrap().is_recalled = true;
        }
    }
}

proptest! {
    #![proptest_config(build_config(96))]

    #[test]
    fn no_open_returns_while_another_session_caches(steps in prop::collection::vec((0..11u8, any::<Index>()), 0..120)) {
        let (mut fixture, mut handles) = (Fixture::new(), Vec::new());
        let mut sessions = [(); 3].map(|()| fixture.open_session());
        for (kind, index) in steps {
            run_step(&mut fixture, &mut handles, &mut sessions, kind, index);
            for model in &handles {
                let mut others = handles.iter().filter(|other| other.handle.session_id != model.handle.session_id);
                let has_conflict = others.any(|other| other.lease == Lease::Exclusive || (other.lease == Lease::Read && model.is_writer) || (other.lease == Lease::Range && model.lease == Lease::Uncached));
                let opened = fixture.complete_open(model.handle);
                prop_assert!(opened.is_none_or(|opened| opened.lease == model.lease), "{:?} has another lease", model);
                let is_usable = opened.is_some();
                prop_assert!(!(is_usable && has_conflict), "{:?} is usable despite a conflict", model);
                let can_answer_recall = |other: &ModelHandle| other.is_recalled && other.lease != Lease::Uncached && fixture.complete_open(other.handle).is_some();
                prop_assert!(is_usable || handles.iter().any(can_answer_recall), "{:?} waits forever", model);
            }
        }
    }
}

#[test]
fn concurrent_opens_share_one_recall_and_see_the_committed_size() {
    let mut fixture = Fixture::new();
    let writer = fixture.open_in_new_session("file", Access::Write);
    assert_eq!((writer.opened.lease, writer.opened.is_created), (Lease::Exclusive, true));
    let mut recall_count = 0;
    let readers = [(); 50].map(|()| {
        let reader = fixture.open_in_new_session("file", Access::Read);
        recall_count += fixture.list_notifications().len();
        reader
    });
    assert_eq!((recall_count, fixture.state.list_recalls().len()), (1, 1));
    assert!(readers.iter().all(|reader| fixture.complete_open(*reader).is_none()));
    fixture.return_lease(writer, Some(fixture.build_commit(writer, 500)));
    assert!(fixture.events.contains(&Event::Changed(Topic::File(writer.inode_id))));
    assert!(readers.iter().all(|reader| fixture.complete_open(*reader).unwrap().attributes.size == 500));
    fixture.close_file(writer, None);
    let notifications = fixture.list_notifications();
    assert_eq!(
        notifications.iter().filter(|(_, hint)| matches!(hint, Notification::LeaseAvailable { .. })).count(),
        50
    );
}

#[test]
fn unlinked_file_is_deleted_when_its_last_holder_is_evicted() {
    let mut fixture = Fixture::new();
    let writer = fixture.open_in_new_session("file", Access::Write);
    let commit = fixture.build_commit(writer, 10);
    fixture.mutate(writer.session_id, Operation::Commit { inode_id: writer.inode_id, commit }).unwrap();
    fixture.mutate(writer.session_id, Operation::Unlink(build_entry(InodeId::ROOT, "file"), None)).unwrap();
    let data_id = commit.contents.layout.data_id;
    fixture.apply(Change::StartEviction(writer.session_id)).unwrap();
    assert_eq!(fixture.get_attributes(writer.inode_id).link_count, 0);
    assert_eq!(fixture.state.find_deleted_data(&[data_id]).unwrap().data_ids, []);
    let commit_operation = Operation::Commit { inode_id: writer.inode_id, commit };
    assert_eq!(fixture.mutate(writer.session_id, commit_operation), Err(MetadataError::SessionEnded));

    fixture.evict_session(writer.session_id, Epoch(9));
    let deleted = fixture.state.get_deletions(Some(1)).unwrap().deleted;
    assert_eq!((deleted.data_ids, deleted.minimum_epoch), (vec![data_id], Epoch(9)));
    let remaining_rows =
        fixture.state.rows.scan::<()>(crate::rows::Key::default()..=crate::rows::Key(255, 0, 0), 100).unwrap();
    let remaining_kinds: Vec<_> = remaining_rows.iter().map(|(key, ())| key.0).collect();
    assert_eq!(
        remaining_kinds,
        [keys::RowKind::Header, keys::RowKind::Inode, keys::RowKind::Deletion].map(|kind| kind as u8)
    );
}

#[test]
fn deletion_log_reports_skipped_entries_and_only_deleted_data_is_found() {
    let mut fixture = Fixture::new();
    let session_id = fixture.open_session();
    let mut data_ids = Vec::new();
    for _ in 0..70 {
        let writer = fixture.open_file(session_id, "file", Access::Truncate);
        let commit = fixture.build_commit(writer, 10);
        assert_eq!(writer.opened.attributes.size, 0);
        data_ids.push(commit.contents.layout.data_id);
        fixture.close_file(writer, Some(commit));
    }
    let start = fixture.state.get_deletions(None).unwrap();
    assert_eq!((start.has_skipped_entries, start.next_cursor, start.deleted.data_ids), (false, 70, Vec::new()));
    assert!(fixture.state.get_deletions(Some(5)).unwrap().has_skipped_entries);
    let deletions = fixture.state.get_deletions(Some(6)).unwrap();
    assert_eq!((&deletions.deleted.data_ids[..], deletions.next_cursor), (&data_ids[5..69], 70));
    let candidates = [&data_ids[..], &[epochfs_types::DataId(data_ids[69].0 + 1)]].concat();
    assert_eq!(fixture.state.find_deleted_data(&candidates).unwrap().data_ids, data_ids[..69]);
}

#[test]
fn repeated_release_leaves_later_handles_open() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V4)).unwrap();
    let session_id = fixture.open_session();
    let handles = ["first", "second"].map(|name| fixture.open_file(session_id, name, Access::Write));
    let release = Change::ReleaseHandles(session_id, handles.map(|old| (old.inode_id, old.opened.handle_id)).into());
    assert_eq!(fixture.apply(release.clone()), Ok(Applied::Done));
    let later_handle = fixture.open_file(session_id, "first", Access::Write);
    assert_eq!(fixture.apply(release.clone()), Ok(Applied::Done));
    fixture.close_file(handles[0], None);
    assert!(fixture.complete_open(later_handle).is_some());
    assert_eq!(handles.map(|handle| fixture.state.count_file_holders(handle.inode_id)), [1, 0]);

    // The eviction must still find the handles, to trim their files.
    fixture.apply(Change::StartEviction(session_id)).unwrap();
    assert_eq!(fixture.apply(release), Err(MetadataError::SessionEnded));
}

#[test]
fn file_without_a_holder_has_its_size_and_is_deleted_before_its_trim() {
    let mut fixture = Fixture::new();
    fixture.apply(Change::RaiseFeatureVersion(FeatureVersion::V5)).unwrap();
    let writer = fixture.open_in_new_session("file", Access::Write);
    let (inode_id, commit) = (writer.inode_id, fixture.build_commit(writer, 10));
    fixture.mutate(writer.session_id, Operation::Commit { inode_id, commit }).unwrap();
    fixture.evict_session(writer.session_id, Epoch(9));
    assert!(fixture.state.is_size_committed(inode_id, None));

    let reader = fixture.open_in_new_session("file", Access::Read);
    assert_eq!((fixture.complete_open(reader), fixture.state.is_size_committed(inode_id, None)), (None, false));
    fixture.close_file(reader, None);
    assert_eq!(fixture.state.list_batched_truncations().count(), 1);
    fixture.mutate(reader.session_id, Operation::Unlink(build_entry(InodeId::ROOT, "file"), None)).unwrap();
    assert_eq!(fixture.state.list_batched_truncations().count(), 0);
    assert_eq!(fixture.state.get_deletions(Some(1)).unwrap().deleted.data_ids, [commit.contents.layout.data_id]);
}
