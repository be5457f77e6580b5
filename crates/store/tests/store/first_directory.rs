//! The space of the first directory, which alone holds the journal and the snapshots.

use std::time::Duration;

use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{StoreError, StoreOptions};
use epochfs_types::DataId;
use tokio::time::{sleep, timeout};

use crate::host::run_simulation;
use crate::support::*;

/// Virtual time in which all background work ends.
const SETTLING_TIME: Duration = Duration::from_secs(120);

fn create_disks(sizes: impl IntoIterator<Item = u64>) -> Vec<MemoryDisk> {
    (0..).zip(sizes).map(|(index, bytes)| MemoryDisk::new(&format!("disk-{index}"), bytes)).collect()
}

/// Writes files of `file_bytes` from `first_id` on, as a server would admit them. Returns the next ID.
async fn fill_store(store: &TestStore, first_id: u64, file_bytes: u64) -> u64 {
    for data_id in first_id.. {
        if store.get_usage().available_bytes < file_bytes {
            sleep(SETTLING_TIME).await;
            if store.get_usage().available_bytes < file_bytes {
                return data_id;
            }
        }
        put_durable_extent(store, create_extent(data_id, data_id, 0..file_bytes)).unwrap();
        if data_id.is_multiple_of(32) {
            timeout(SETTLING_TIME, store.sync_all()).await.expect("the sync hangs").unwrap();
        }
    }
    unreachable!("the store has a capacity")
}

/// Deletes all files but the first, and checks that the space of half of them can be written again.
async fn check_deletion(store: &TestStore, end_id: u64, file_bytes: u64) {
    let deletion = store.delete_data((2..end_id).map(DataId).collect());
    timeout(SETTLING_TIME, deletion).await.expect("the deletion hangs").unwrap();
    sleep(SETTLING_TIME).await;
    assert!(store.get_usage().attainable_bytes > end_id * file_bytes / 2, "{:?}", store.get_usage());
    assert!(store.get_usage().available_bytes >= file_bytes);
    assert_eq!((store.list_data_ids(), find_corrupt_extents(store).await), (vec![DataId(1)], Vec::new()));
}

#[test]
fn small_files_fill_all_directories_and_leave_room_for_the_index() {
    for sizes in [vec![2 * MIB; 12], vec![2 * MIB, 20 * MIB]] {
        let coverage = run_simulation(0, async move {
            let disks = create_disks(sizes);
            let store = open_store(&disks, &StoreOptions::default()).await.unwrap();
            let end_id = fill_store(&store, 1, 4 * KIB).await;
            assert!(store.get_usage().stored_bytes > 16 * MIB, "{:?}", store.get_usage());
            assert!(disks[0].get_space().unwrap().available_bytes > read_file(&disks[0], "snapshot").len() as u64);
            check_deletion(&store, end_id, 4 * KIB).await;
        });
        assert!(!coverage.contains("store_journal_overflow") && !coverage.contains("store_file_system_full"));
    }
}

#[test]
fn index_that_fills_the_first_directory_makes_the_store_full() {
    run_simulation(0, async {
        let store = open_store(&create_disks([MIB, 32 * MIB]), &StoreOptions::default()).await.unwrap();
        let end_id = fill_store(&store, 1, 100).await;
        assert_eq!(store.get_usage().attainable_bytes, 0);
        check_deletion(&store, end_id, 100).await;
    });
}

#[test]
fn payload_that_fits_in_no_directory_is_refused() {
    run_simulation(0, async {
        let store = open_store(&create_disks([2 * MIB; 8]), &StoreOptions::default()).await.unwrap();
        assert!(!store.get_usage().is_attainable(3 * MIB) && store.get_usage().available_bytes < 3 * MIB);
        assert_eq!(put_durable_extent(&store, create_extent(1, 1, 0..3 * MIB)), Err(StoreError::Full));
        let end_id = fill_store(&store, 1, 700 * KIB).await;
        check_deletion(&store, end_id, 700 * KIB).await;
    });
}

/// Returns directories of which the first is full, and has a journal that ends within the second copy of a frame.
async fn create_blocked_store(end_id: u64) -> Vec<MemoryDisk> {
    let disks = create_disks([4 * MIB; 3]);
    let store = open_store(&disks, &StoreOptions::default()).await.unwrap();
    for data_id in 1..end_id {
        put_durable_extent(&store, create_extent(data_id, data_id, 0..16 * KIB)).unwrap();
    }
    sleep(SETTLING_TIME).await;
    store.put_server_record(vec![1]).await.unwrap();
    drop(store);
    let disks = Vec::from_iter(disks.iter().map(|disk| disk.copy_after_power_loss(0)));
    let name = list_files(&disks[0], "journal-").pop().unwrap();
    let last_copy_offset = read_file(&disks[0], &name).windows(4).rposition(|bytes| bytes == b"EPFS").unwrap() - 4;
    disks[0].open_file(&name).unwrap().set_length(last_copy_offset as u64).unwrap();
    disks[0].set_capacity(disks[0].get_used_bytes());
    disks
}

#[test]
fn labels_regain_their_format_version_after_a_journal_overflow() {
    run_simulation(0, async {
        const END_ID: u64 = 400;
        let disks = create_blocked_store(END_ID).await;
        let read_labels = || Vec::from_iter(disks.iter().map(|disk| read_file(disk, "label")));
        let initial_labels = read_labels();
        let store = open_store(&disks, &StoreOptions::default()).await.unwrap();
        store.put_server_record(vec![2]).await.unwrap();
        assert!(read_labels() != initial_labels, "an earlier release would ignore a part of the journal");
        check_deletion(&store, END_ID, 16 * KIB).await;
        assert!(disks[1..].iter().all(|disk| list_files(disk, "journal-").is_empty()));
        assert!(read_labels() == initial_labels, "an earlier release still refuses the store");
    });
}

#[test]
fn store_with_a_full_first_directory_starts_and_frees_space() {
    for seed in 0..8 {
        let coverage = run_simulation(seed, async move {
            const END_ID: u64 = 400;
            let (disks, options) = (create_blocked_store(END_ID).await, StoreOptions::default());
            let store = open_store(&disks, &options).await.unwrap();
            timeout(SETTLING_TIME, store.put_server_record(vec![2])).await.expect("the journal hangs").unwrap();
            sleep(Duration::from_millis(seed * 15)).await;

            let disks = Vec::from_iter(disks.iter().map(|disk| disk.copy_after_power_loss(seed)));
            let store = open_store(&disks, &options).await.unwrap();
            assert_eq!((store.get_server_record(), store.list_data_ids().len() as u64), (vec![2], END_ID - 1));
            assert_eq!(find_corrupt_extents(&store).await, []);
            // Compaction makes room in the first directory without a deletion.
            sleep(SETTLING_TIME).await;
            let end_id = fill_store(&store, END_ID, 16 * KIB).await;
            assert!(end_id > END_ID + 50, "end_id is {end_id}");
            check_deletion(&store, end_id, 16 * KIB).await;
            assert!(disks[1..].iter().all(|disk| list_files(disk, "journal-").is_empty()));
        });
        assert!(coverage.contains("store_journal_overflow"));
    }
}
