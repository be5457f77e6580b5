//! Directories that fail, are drained, or are added, in a store of format version 4.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, DiskFaults, MemoryDisk};
use epochfs_store::{DirectoryState, StoreOptions};
use epochfs_types::FeatureVersion;
use tokio::time::sleep;

use crate::host::run_simulation;
use crate::support::*;

const DISK_COUNT: usize = 4;
const EXTENT_COUNT: u64 = 24;
const READ_ONLY: DiskFaults = DiskFaults { fail_reads: false, fail_writes: true, fail_syncs: true };
const DEAD: DiskFaults = DiskFaults { fail_reads: true, ..READ_ONLY };
/// Time in which a store notices a failure, moves its index and copies the payloads.
const REACTION_TIME: Duration = Duration::from_secs(20);

fn create_disk(index: usize) -> MemoryDisk {
    MemoryDisk::new(&format!("disk-{index}"), 64 * MIB)
}

async fn open_mirrored_store(disks: &[MemoryDisk]) -> TestStore {
    let options = StoreOptions { segment_bytes: Some(64 * KIB), ..StoreOptions::default() };
    let store = open_store(disks, &options).await.unwrap();
    store.raise_format_version(FeatureVersion::V4).await.unwrap();
    store
}

/// Appends [`EXTENT_COUNT`] extents, and waits for their sync.
async fn put_extents(store: &TestStore) {
    let first_sequence = store.list_data_ids().len() as u64 + 1;
    for sequence in first_sequence..first_sequence + EXTENT_COUNT {
        let position = put_durable_extent(store, create_extent(sequence, sequence, 0..40 * KIB)).unwrap();
        if sequence.is_multiple_of(4) {
            store.wait_synced(position).await.unwrap();
        }
    }
    store.sync_all().await.unwrap();
}

async fn create_filled_store() -> (Vec<MemoryDisk>, TestStore) {
    let disks = Vec::from_iter((0..DISK_COUNT).map(create_disk));
    let store = open_mirrored_store(&disks).await;
    sleep(REACTION_TIME).await;
    put_extents(&store).await;
    (disks, store)
}

fn copy_disks(disks: &[MemoryDisk], seed: u64) -> Vec<MemoryDisk> {
    disks.iter().map(|disk| disk.copy_after_power_loss(seed)).collect()
}

fn list_states(store: &TestStore) -> Vec<DirectoryState> {
    store.list_directory_statuses().iter().map(|status| status.state).collect()
}

async fn require_extents(store: &TestStore, extent_count: u64, corrupt_bytes: u64) {
    assert_eq!(store.list_data_ids().len() as u64, extent_count);
    assert_eq!(find_corrupt_extents(store).await.iter().map(|extent| extent.length).sum::<u64>(), corrupt_bytes);
}

#[test]
fn read_only_directory_loses_nothing() {
    for seed in 0..20 {
        run_simulation(seed, async move {
            let ((mut disks, store), index) = (create_filled_store().await, seed as usize % DISK_COUNT);
            disks[index].set_faults(READ_ONLY);
            put_extents(&store).await;
            require_extents(&open_mirrored_store(&copy_disks(&disks, seed)).await, 2 * EXTENT_COUNT, 0).await;
            sleep(REACTION_TIME).await;
            let status = &store.list_directory_statuses()[index];
            assert_eq!((status.state, status.stored_bytes, status.has_index), (DirectoryState::Failed, 0, false));
            disks.remove(index);
            require_extents(&open_mirrored_store(&copy_disks(&disks, seed)).await, 2 * EXTENT_COUNT, 0).await;
        });
    }
}

#[test]
fn dead_directory_loses_only_its_own_payloads() {
    for seed in 0..20 {
        run_simulation(seed, async move {
            let ((disks, store), index) = (create_filled_store().await, seed as usize % DISK_COUNT);
            let lost_bytes = store.list_directory_statuses()[index].stored_bytes;
            disks[index].set_faults(DEAD);
            put_extents(&store).await;
            sleep(REACTION_TIME).await;
            let lengths =
                BTreeMap::from_iter(store.take_missing_extents().iter().map(|(_, item)| (item.data_id, item.length)));
            assert_eq!(lengths.values().sum::<u64>(), lost_bytes);
            require_extents(&store, 2 * EXTENT_COUNT, lost_bytes).await;
        });
    }
}

#[test]
fn store_opens_without_any_one_directory() {
    for seed in 0..24 {
        run_simulation(seed, async move {
            let ((disks, store), index) = (create_filled_store().await, seed as usize % DISK_COUNT);
            let (lost_bytes, mut disks) = (store.list_directory_statuses()[index].stored_bytes, copy_disks(&disks, 0));
            match seed % 3 {
                0 => disks[index].set_faults(DEAD),
                1 => disks[index] = create_disk(index),
                _ => drop(disks.remove(index)),
            }
            let store = open_mirrored_store(&disks).await;
            assert_eq!(list_states(&store)[index], DirectoryState::Failed);
            put_extents(&store).await;
            require_extents(&store, 2 * EXTENT_COUNT, lost_bytes).await;
        });
    }
}

#[test]
fn tentative_start_on_a_failed_directory_does_not_displace_the_current_one() {
    run_simulation(0, async {
        let disks = [0, 1].map(create_disk);
        let store = open_mirrored_store(&disks).await;
        sleep(REACTION_TIME).await;
        disks[0].set_faults(READ_ONLY);
        put_extents(&store).await;
        sleep(REACTION_TIME).await;
        let disks = copy_disks(&disks, 0);
        for _ in 0..3 {
            let old_disks = vec![Arc::new(disks[0].clone()) as Arc<dyn Disk>];
            let old_store = TestStore::open_tentatively(old_disks, StoreOptions::default()).await.unwrap().unwrap();
            assert_eq!(list_states(&old_store), [DirectoryState::Active, DirectoryState::Failed]);
            sleep(REACTION_TIME).await;
        }
        let store = open_mirrored_store(&copy_disks(&disks, 0)).await;
        assert_eq!(list_states(&store), [DirectoryState::Failed, DirectoryState::Active]);
        require_extents(&store, EXTENT_COUNT, 0).await;
    });
}

#[test]
fn unreadable_torn_watermark_or_roster_fails_no_directory() {
    for name in ["watermark", "roster-0", "roster-1"] {
        run_simulation(0, async move {
            let disks = copy_disks(&create_filled_store().await.0, 0);
            for (disk, sector_index) in disks.iter().flat_map(|disk| [(disk, 0), (disk, 1)]) {
                disk.make_unreadable(name, sector_index).unwrap();
            }
            let store = open_mirrored_store(&disks).await;
            sleep(REACTION_TIME).await;
            // Each drain writes both rosters.
            store.drain_directory("disk-3").await.unwrap();
            put_extents(&store).await;
            sleep(REACTION_TIME).await;
            assert_eq!(list_states(&store)[..3], [DirectoryState::Active; 3], "{name}");
            require_extents(&store, 2 * EXTENT_COUNT, 0).await;
        });
    }
}

#[test]
fn index_survives_successive_failures_of_all_but_one_directory() {
    for seed in 0..20 {
        run_simulation(seed, async move {
            let (disks, store) = create_filled_store().await;
            for _ in 1..DISK_COUNT {
                let index = store.list_directory_statuses().iter().position(|status| status.has_index).unwrap();
                disks[index].set_faults(READ_ONLY);
                put_extents(&store).await;
                sleep(REACTION_TIME).await;
            }
            let store = open_mirrored_store(&copy_disks(&disks, seed)).await;
            require_extents(&store, DISK_COUNT as u64 * EXTENT_COUNT, 0).await;
        });
    }
}

#[test]
fn directories_open_in_any_order_and_an_empty_one_is_added() {
    run_simulation(0, async {
        let mut disks = copy_disks(&create_filled_store().await.0, 0);
        disks.push(create_disk(DISK_COUNT));
        disks.reverse();
        let store = open_mirrored_store(&disks).await;
        put_extents(&store).await;
        assert_eq!(list_states(&store), [DirectoryState::Active; DISK_COUNT + 1]);
        require_extents(&open_mirrored_store(&copy_disks(&disks, 0)).await, 2 * EXTENT_COUNT, 0).await;
    });
}

#[test]
fn drain_continues_after_a_power_loss_and_empties_the_directory() {
    for seed in 0..40 {
        run_simulation(seed, async move {
            let ((disks, store), index) = (create_filled_store().await, seed as usize % DISK_COUNT);
            store.drain_directory(&disks[index].get_name()).await.unwrap();
            sleep(Duration::from_millis(seed * seed)).await;
            let disks = copy_disks(&disks, seed);
            let store = open_mirrored_store(&disks).await;
            sleep(REACTION_TIME).await;
            assert_eq!(list_states(&store)[index], DirectoryState::Drained);
            assert_eq!(list_files(&disks[index], "segment-"), [""; 0]);
            require_extents(&store, EXTENT_COUNT, 0).await;
        });
    }
}

#[test]
fn start_without_most_directories_is_refused() {
    run_simulation(0, async {
        let mut disks = copy_disks(&create_filled_store().await.0, 0);
        (1..DISK_COUNT).for_each(|index| disks[index] = create_disk(index));
        let error = open_store(&disks, &StoreOptions::default()).await.err().unwrap();
        assert!(error.to_string().contains("3 of 4 directories cannot be used"), "{error}");
    });
}
