//! Runs openraft's storage test suite against the log and the state database.

use std::sync::Arc;

use epochfs_runtime::{DirectoryDisk, Disk, MemoryDisk, SECTOR_BYTES};
use openraft::StorageError;
use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use redb::{ReadTransaction, ReadableDatabase};
use tempfile::TempDir;

use crate::log::journal::LogJournal;
use crate::log::store::LogStore;
use crate::state::store::StateStore;
use crate::storage::database::{open_database, read_record, write_record};
use crate::types::{TypeConfig, Vote};
use crate::{Changes, Options, StateError, StateMachine};

struct EmptyState;

impl StateMachine for EmptyState {
    const SERVICE_NAME: &'static str = "empty";
    const FORMAT_VERSION: u32 = 1;
    type Command = ();
    type Response = ();

    fn load(&self, _: &ReadTransaction) -> Result<(), StateError> {
        Ok(())
    }

    fn apply(&self, (): ()) -> Result<(), StateError> {
        Ok(())
    }

    fn take_changes(&self) -> Changes {
        Box::new(|_| Ok(()))
    }
}

struct Builder;

impl StoreBuilder<TypeConfig, LogStore, StateStore, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateStore), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let disk = Arc::new(DirectoryDisk::open(directory.path()).unwrap());
        let log = LogStore::open(disk.clone(), "empty", 1).await.unwrap();
        Ok((directory, log, StateStore::open(disk, Arc::new(EmptyState), &Options::default(), None).await.unwrap()))
    }
}

#[tokio::test]
async fn stores_pass_the_openraft_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn log_opens_with_an_unreadable_sector_in_each_file_that_is_overwritten_in_place() {
    let disk = MemoryDisk::new("disk", 64 << 20);
    let mut log = LogStore::open(Arc::new(disk.clone()), "map", 1).await.unwrap();
    log.save_vote(&Vote::new(3, 1)).await.unwrap();
    log.record_shutdown().await.unwrap();
    disk.open_file("raft-log.commit-count").unwrap().sync_data().unwrap();
    for name in ["raft-log.journal", "raft-log.commit-count", "raft-log.header", "raft-identity", "raft-shutdown"] {
        let torn_disk = disk.copy_after_power_loss(0);
        torn_disk.make_unreadable(name, 0).unwrap();
        let result = LogStore::open(Arc::new(torn_disk), "map", 1).await;
        let mut log = result.unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_eq!(log.get_position().0, Some(Vote::new(3, 1)), "{name}");
        log.save_vote(&Vote::new(4, 1)).await.unwrap();
    }
}

#[test]
fn journal_accepts_only_the_unreadable_sectors_of_a_torn_last_record() {
    let disk = MemoryDisk::new("disk", 16 << 20);
    let mut journal = LogJournal::open(&disk, "log", &mut 0, true).unwrap();
    disk.sync_directory().unwrap();
    journal.erase_records().unwrap();
    (1..=3).for_each(|commit_number| journal.append_record(commit_number, Vec::new()).unwrap());
    let cases: [(&[u64], bool, Option<u64>); 7] = [
        (&[], false, Some(3)),
        (&[3], false, Some(3)),
        (&[3, 4], true, Some(3)),
        (&[1], true, None),
        (&[1], false, None),
        (&[1, 2], false, None),
        (&[2, 100], true, None),
    ];
    for (sector_indexes, is_count_readable, expected_count) in cases {
        let torn_disk = disk.copy_after_power_loss(0);
        sector_indexes.iter().for_each(|&index| torn_disk.make_unreadable("log.journal", index).unwrap());
        let mut commit_count = 0;
        let is_open = LogJournal::open(&torn_disk, "log", &mut commit_count, is_count_readable).is_ok();
        assert_eq!(is_open.then_some(commit_count), expected_count, "{sector_indexes:?}, {is_count_readable}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn journal_does_not_drop_a_synced_record_beside_an_unreadable_count() {
    let disk = MemoryDisk::new("disk", 16 << 20);
    let mut journal = LogJournal::open(&disk, "log", &mut 0, true).unwrap();
    disk.sync_directory().unwrap();
    journal.erase_records().unwrap();
    (1..=3).for_each(|commit_number| journal.append_record(commit_number, Vec::new()).unwrap());
    let failing_disk = disk.copy_after_power_loss(0);
    failing_disk.make_unreadable("log.journal", 2).unwrap();
    let mut commit_count = 0;
    let is_open = LogJournal::open(&failing_disk, "log", &mut commit_count, false).is_ok();
    assert!(!is_open || commit_count == 3, "known issue: the journal opens with {commit_count} of 3 synced commits");
}

#[test]
fn database_opens_with_an_unreadable_page_of_its_last_commit() {
    let disk = MemoryDisk::new("disk", 16 << 20);
    let database = open_database(&disk, "database", 0).unwrap();
    let [old_bytes, new_bytes] = [1, 2u64].map(|value| {
        let transaction = database.begin_write().unwrap();
        write_record(&transaction, "value", &value).unwrap();
        transaction.commit().unwrap();
        let file = disk.open_file("database").unwrap();
        file.read_to_vec(0, file.get_length().unwrap() as usize).unwrap()
    });
    let pages = (0..).zip(old_bytes.chunks(SECTOR_BYTES).zip(new_bytes.chunks(SECTOR_BYTES))).skip(1);
    let values = Vec::from_iter(pages.filter(|(_, (old, new))| old != new).map(|(page_index, _)| {
        let torn_disk = disk.copy_after_power_loss(0);
        torn_disk.make_unreadable("database", page_index).unwrap();
        let database = open_database(&torn_disk, "database", 0).unwrap();
        read_record::<u64>(&database.begin_read().unwrap(), "value").unwrap().unwrap()
    }));
    assert!(values.contains(&1), "no page makes the database return to its previous commit: values are {values:?}");
}

/// Returns the disk of a running log whose database has a vote, and whose journal has `record_count` later records.
async fn create_log_disk(record_count: u64) -> MemoryDisk {
    let disk = MemoryDisk::new("disk", 64 << 20);
    let mut log = LogStore::open(Arc::new(disk.clone()), "map", 1).await.unwrap();
    log.save_vote(&Vote::new(3, 1)).await.unwrap();
    let commit_count = disk.open_file("raft-log.commit-count").unwrap();
    // With records, the count stays outdated, so that only they reveal a missing commit.
    if record_count == 0 {
        commit_count.sync_data().unwrap();
    } else {
        let mut journal = LogJournal::open(&disk, "raft-log", &mut 1, true).unwrap();
        (2..2 + record_count).for_each(|commit_number| journal.append_record(commit_number, Vec::new()).unwrap());
        commit_count.set_length(0).unwrap();
        commit_count.sync_data().unwrap();
    }
    disk.copy_after_power_loss(0)
}

#[tokio::test]
async fn start_with_a_read_error_keeps_the_last_commit_or_changes_nothing() {
    for record_count in [0, 2] {
        let (disk, mut refusal_count) = (create_log_disk(record_count).await, 0);
        let file = disk.open_file("raft-log").unwrap();
        let bytes = file.read_to_vec(0, file.get_length().unwrap() as usize).unwrap();
        let used_pages = (0..).zip(bytes.chunks(SECTOR_BYTES)).filter(|(_, page)| page.iter().any(|byte| *byte != 0));
        for (page_index, _) in used_pages {
            let failing_disk = disk.copy_after_power_loss(0);
            failing_disk.make_unreadable("raft-log", page_index).unwrap();
            match LogStore::open(Arc::new(failing_disk.clone()), "map", 1).await {
                Ok(log) => assert_eq!(log.get_position().0, Some(Vote::new(3, 1)), "page {page_index}"),
                Err(error) => {
                    refusal_count += 1;
                    assert_eq!(failing_disk.get_written_bytes(), 0, "page {page_index}: {error}");
                }
            }
        }
        assert!(refusal_count > 0, "no page belongs to the last commit");
    }
}

#[tokio::test]
async fn directory_of_another_service_or_version_is_refused() {
    for (service_name, version) in [("metadata", 1), ("map", 2)] {
        let directory = TempDir::new().unwrap();
        let disk = Arc::new(DirectoryDisk::open(directory.path()).unwrap());
        drop(LogStore::open(disk.clone(), "map", 1).await.unwrap());
        tokio::task::yield_now().await;
        let message = LogStore::open(disk, service_name, version).await.err().unwrap().to_string();
        assert!(message.contains(r#"service_name: "map", service_version: 1"#), "{message}");
    }
}
