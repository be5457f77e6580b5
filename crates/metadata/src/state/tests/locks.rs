//! Advisory locks.

use LockMode::{Exclusive, Shared, Unlocked};
use proptest::prelude::*;

use super::*;

const BYTE_COUNT: usize = 8;
const OWNER_COUNT: usize = 3;

fn build_lock(mode: LockMode, first_offset: u64, last_offset: u64) -> Lock {
    Lock { kind: LockKind::Range, owner: 1, process_id: 1, mode, first_offset, last_offset }
}

fn build_whole_file_lock(mode: LockMode) -> Lock {
    Lock { kind: LockKind::WholeFile, ..build_lock(mode, 0, u64::MAX) }
}

fn set_lock(
    fixture: &mut Fixture,
    handle: TestHandle,
    lock: Lock,
    is_blocking: bool,
) -> Result<LockStatus, MetadataError> {
    match fixture.mutate(handle.session_id, Operation::SetLock { inode_id: handle.inode_id, lock, is_blocking })? {
        Outcome::Lock(status) => Ok(status),
        outcome => panic!("expected a lock status, got {outcome:?}"),
    }
}

/// Sends a request that must wait, and returns its ID.
fn queue_lock(fixture: &mut Fixture, handle: TestHandle, lock: Lock) -> RequestId {
    assert_eq!(set_lock(fixture, handle, lock, true), Ok(LockStatus::Queued));
    fixture.last_request_id
}

fn open_handles<const COUNT: usize>(fixture: &mut Fixture) -> [TestHandle; COUNT] {
    [(); COUNT].map(|()| fixture.open_in_new_session("file", Access::Read))
}

fn has_model_conflict(modes: &[[LockMode; BYTE_COUNT]], owner: usize, offset: usize, mode: LockMode) -> bool {
    let mut held_modes = modes.iter().enumerate().filter(|(other, _)| *other != owner).map(|(_, bytes)| bytes[offset]);
    held_modes.any(|held| held != Unlocked && mode != Unlocked && (held == Exclusive || mode == Exclusive))
}

proptest! {
    #![proptest_config(build_config(64))]

    #[test]
    fn range_locks_match_a_table_of_bytes(steps in prop::collection::vec((0..OWNER_COUNT, 0..3usize, 0..BYTE_COUNT, 0..4usize), 0..80)) {
        let mut fixture = Fixture::new();
        let handles = open_handles::<OWNER_COUNT>(&mut fixture);
        let mut modes = [[Unlocked; BYTE_COUNT]; OWNER_COUNT];
        for (owner, mode_index, first_offset, length) in steps {
            let (mode, last_offset) = ([Shared, Exclusive, Unlocked][mode_index], (first_offset + length).min(BYTE_COUNT - 1));
            let has_conflict = (first_offset..=last_offset).any(|offset| has_model_conflict(&modes, owner, offset, mode));
            let result = set_lock(&mut fixture, handles[owner], build_lock(mode, first_offset as u64, last_offset as u64), false);
            prop_assert_eq!(result.err(), has_conflict.then_some(MetadataError::WouldBlock));
            if !has_conflict {
                modes[owner][first_offset..=last_offset].fill(mode);
            }
            for (owner, offset, mode) in itertools::iproduct!(0..OWNER_COUNT, 0..BYTE_COUNT, [Shared, Exclusive]) {
                let probe = HeldLock { session_id: handles[owner].session_id, lock: build_lock(mode, offset as u64, offset as u64) };
                let conflict = fixture.state.find_conflicting_lock(handles[0].inode_id, &probe);
                prop_assert_eq!(conflict.is_some(), has_model_conflict(&modes, owner, offset, mode));
            }
        }
    }
}

#[test]
fn queued_requests_are_granted_in_order_after_an_eviction() {
    let mut fixture = Fixture::new();
    let [holder, third, cancelled, second] = open_handles(&mut fixture);
    let (inode_id, lock) = (holder.inode_id, build_whole_file_lock(Exclusive));
    set_lock(&mut fixture, holder, lock, true).unwrap();
    let [cancelled_id, second_id, third_id] =
        [cancelled, second, third].map(|handle| queue_lock(&mut fixture, handle, lock));
    let outcome =
        fixture.mutate(cancelled.session_id, Operation::CancelLock { inode_id, lock_request_id: cancelled_id });
    assert_eq!(outcome, Ok(Outcome::Lock(LockStatus::Cancelled)));

    fixture.evict_session(holder.session_id, Epoch(5));
    let granted = LockStatus::Granted { minimum_epoch: Epoch(5) };
    assert!(fixture.events.contains(&Event::Changed(Topic::Session(second.session_id))));
    assert_eq!(fixture.state.get_lock_status(inode_id, second.session_id, second_id), granted);
    assert_eq!(fixture.state.get_lock_status(inode_id, third.session_id, third_id), LockStatus::Queued);
    fixture.close_file(second, None);
    assert_eq!(fixture.state.get_lock_status(inode_id, third.session_id, third_id), granted);
}

#[test]
fn cycle_of_range_locks_is_refused() {
    let mut fixture = Fixture::new();
    let handles = open_handles::<3>(&mut fixture);
    for (offset, handle) in (0..).zip(handles) {
        set_lock(&mut fixture, handle, build_lock(Exclusive, offset, offset), false).unwrap();
    }
    queue_lock(&mut fixture, handles[0], build_lock(Exclusive, 1, 1));
    queue_lock(&mut fixture, handles[1], build_lock(Shared, 2, 2));
    assert_eq!(set_lock(&mut fixture, handles[2], build_lock(Shared, 0, 0), true), Err(MetadataError::Deadlock));
}

#[test]
fn cycle_that_a_grant_closes_fails_only_its_newest_request() {
    let mut fixture = Fixture::new();
    let [holder, waiter, grantee] = open_handles(&mut fixture);
    set_lock(&mut fixture, holder, build_lock(Exclusive, 0, 0), false).unwrap();
    set_lock(&mut fixture, waiter, build_lock(Exclusive, 1, 1), false).unwrap();
    let requests = [(grantee, 0), (waiter, 0), (grantee, 1)]
        .map(|(handle, offset)| (handle, queue_lock(&mut fixture, handle, build_lock(Exclusive, offset, offset))));
    let list_failures = |state: &State| {
        requests.map(|(handle, id)| state.check_queued_lock(handle.inode_id, handle.session_id, id).is_err())
    };
    assert_eq!(list_failures(&fixture.state), [false; 3]);
    set_lock(&mut fixture, holder, build_lock(Unlocked, 0, 0), false).unwrap();
    assert_eq!(list_failures(&fixture.state), [false; 3], "the clients of feature version 1 would not cancel it");
    fixture.apply(Change::RaiseFeatureVersion(epochfs_types::FeatureVersion::V3)).unwrap();
    assert_eq!(list_failures(&fixture.state), [false, false, true]);
}

#[test]
fn cycle_with_a_request_of_an_open_file_description_is_queued() {
    for process_ids in [[NO_PROCESS_ID, 1], [1, NO_PROCESS_ID]] {
        let mut fixture = Fixture::new();
        let handles = open_handles::<2>(&mut fixture);
        for (offsets, expected_is_queued) in [([0, 1], false), ([1, 0], true)] {
            for ((handle, process_id), offset) in handles.into_iter().zip(process_ids).zip(offsets) {
                let lock = Lock { process_id, ..build_lock(Exclusive, offset, offset) };
                assert_eq!(
                    set_lock(&mut fixture, handle, lock, true).unwrap() == LockStatus::Queued,
                    expected_is_queued
                );
            }
        }
    }
}

#[test]
fn two_whole_file_upgrades_do_not_deadlock_and_ignore_range_locks() {
    let mut fixture = Fixture::new();
    let [first, second] = open_handles(&mut fixture);
    set_lock(&mut fixture, second, build_lock(Exclusive, 0, u64::MAX), false).unwrap();
    for handle in [first, second] {
        set_lock(&mut fixture, handle, build_whole_file_lock(Shared), false).unwrap();
    }
    let request_id = queue_lock(&mut fixture, first, build_whole_file_lock(Exclusive));
    assert!(matches!(
        set_lock(&mut fixture, second, build_whole_file_lock(Exclusive), true),
        Ok(LockStatus::Granted { .. })
    ));
    set_lock(&mut fixture, second, build_whole_file_lock(Unlocked), false).unwrap();
    assert_ne!(fixture.state.get_lock_status(first.inode_id, first.session_id, request_id), LockStatus::Queued);
}

#[test]
fn copied_lock_lasts_until_both_sessions_have_released_it() {
    for closed_index in [0, 1] {
        let mut fixture = Fixture::new();
        let [first, second, waiter] = open_handles(&mut fixture);
        let (inode_id, lock) = (first.inode_id, build_lock(Exclusive, 0, 9));
        set_lock(&mut fixture, first, lock, false).unwrap();
        let request_id = queue_lock(&mut fixture, waiter, lock);
        let copy = Operation::CopyLocks { inode_id, source_id: first.session_id };
        assert_eq!(fixture.mutate(second.session_id, copy), Ok(Outcome::Done));

        let [closed, remaining] = [closed_index, 1 - closed_index].map(|index| [first, second][index]);
        let close = CloseSession { session_id: closed.session_id, has_unsaved_writes: false };
        fixture.apply(Change::CloseSession(close)).unwrap();
        assert_eq!(fixture.state.get_lock_status(inode_id, waiter.session_id, request_id), LockStatus::Queued);
        let late_copy = Operation::CopyLocks { inode_id, source_id: closed.session_id };
        assert_eq!(fixture.mutate(waiter.session_id, late_copy), Err(MetadataError::BadHandle));
        set_lock(&mut fixture, remaining, build_lock(Unlocked, 0, 9), false).unwrap();
        assert_ne!(fixture.state.get_lock_status(inode_id, waiter.session_id, request_id), LockStatus::Queued);
    }
}
