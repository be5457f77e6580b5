use super::*;

const READER: SessionId = SessionId(1);
const WRITER: SessionId = SessionId(2);
const DIRECTORY: InodeId = InodeId(10);
const FILE: InodeId = InodeId(11);

/// Returns a table in which `READER` has just leased `DIRECTORY` with `FILE`.
fn create_table() -> (LeaseTable, Instant) {
    let now = Instant::now();
    let mut table = LeaseTable::new(7, now);
    table.renew_leases(READER, now);
    assert!(table.grant_directory(READER, DIRECTORY, InodeId::ROOT, now) && table.cover_file(DIRECTORY, FILE));
    (table, now)
}

#[test]
fn change_of_a_covered_file_waits_for_a_confirmation_to_this_leader() {
    let (mut table, now) = create_table();
    let ticket = table.begin_change(WRITER, &[FILE], &[], now);
    let cursor = RecallCursor { leader_id: 7, sequence: 1 };
    let recall = Notification::RecallDirectory { inode_id: DIRECTORY, cursor };
    assert_eq!(table.take_events(), [Event::Notify(READER, recall)]);
    table.confirm_recalls(READER, RecallCursor { leader_id: 8, ..cursor });
    assert_eq!(table.find_conflict(&ticket, now), Some(Conflict::Readers(DIRECTORY, now + DIRECTORY_LEASE_TIME)));
    table.confirm_recalls(READER, cursor);
    assert_eq!(table.find_conflict(&ticket, now), None);
}

#[test]
fn renewal_carries_the_recall_and_does_not_extend_the_wait() {
    let (mut table, now) = create_table();
    let ticket = table.begin_change(WRITER, &[DIRECTORY], &[], now);
    assert_eq!(table.renew_leases(READER, now + DIRECTORY_LEASE_TIME / 2).recalled_ids, [DIRECTORY]);
    assert_eq!(table.find_conflict(&ticket, now + DIRECTORY_LEASE_TIME), None);
}

#[test]
fn directory_is_not_leased_during_a_change_or_directly_after_that_of_another_session() {
    let (mut table, now) = create_table();
    let ticket = table.begin_change(WRITER, &[DIRECTORY], &[(DIRECTORY, None)], now);
    assert!(!table.grant_directory(WRITER, DIRECTORY, InodeId::ROOT, now));
    assert!(!table.grant_directory(READER, InodeId(12), DIRECTORY, now));
    table.finish_change(ticket);
    assert!(table.grant_directory(WRITER, DIRECTORY, InodeId::ROOT, now));
    assert!(!table.grant_directory(READER, DIRECTORY, InodeId::ROOT, now));
    assert!(table.grant_directory(READER, DIRECTORY, InodeId::ROOT, now + CONTENTION_TIME));
}

#[test]
fn own_lease_is_recalled_only_for_a_directory_that_is_found_by_name() {
    let (mut table, now) = create_table();
    let ticket = table.begin_change(READER, &[DIRECTORY], &[], now);
    assert_eq!(table.find_conflict(&ticket, now), None);
    let ticket = table.begin_change(READER, &[InodeId::ROOT], &[(InodeId::ROOT, Some(DIRECTORY))], now);
    assert!(table.find_conflict(&ticket, now).is_some());
}

#[test]
fn idle_directory_is_recalled_and_forgotten() {
    let (mut table, now) = create_table();
    (0..2).for_each(|_| table.sweep_directories(now + IDLE_TIMEOUT));
    let grant = table.renew_leases(READER, now + IDLE_TIMEOUT);
    assert_eq!(grant.recalled_ids, [DIRECTORY]);
    assert_eq!(Vec::from_iter(table.iter_unconfirmed_readers(table.get_covering_id(FILE))), [(DIRECTORY, READER)]);
    table.confirm_recalls(READER, grant.cursor);
    assert_eq!(table.iter_unconfirmed_readers(DIRECTORY).count(), 0);
    table.sweep_directories(now + IDLE_TIMEOUT);
    assert!(table.directories.is_empty() && table.parent_ids.is_empty());
}

#[test]
fn inherited_lease_covers_its_files_or_all_files_until_the_confirmation() {
    const LINKED_DIRECTORY: InodeId = InodeId(12);
    const UNREAD_DIRECTORY: InodeId = InodeId(13);
    let now = Instant::now();
    let mut table = LeaseTable::new(7, now);
    table.recall_inherited_lease(READER, DIRECTORY, Some(vec![FILE]), now);
    table.recall_inherited_lease(WRITER, LINKED_DIRECTORY, Some(vec![FILE]), now);
    table.recall_inherited_lease(WRITER, UNREAD_DIRECTORY, None, now);
    assert_eq!(table.inherited.iter_holders(FILE).count(), 3);
    assert_eq!(Vec::from_iter(table.inherited.iter_holders(InodeId(14))), [(UNREAD_DIRECTORY, WRITER)]);
    table.confirm_recalls(WRITER, RecallCursor { leader_id: 7, sequence: 2 });
    assert_eq!(Vec::from_iter(table.inherited.iter_holders(FILE)), [(DIRECTORY, READER)]);
}
