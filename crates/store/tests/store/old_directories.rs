//! Recovery finds exactly the payloads that are missing after one directory was replaced by an old copy.

use std::time::Duration;

use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{Operation, StoreOptions};
use epochfs_types::Extent;

use crate::host::run_simulation;
use crate::support::*;

fn create_disks() -> [MemoryDisk; 3] {
    ["first", "second", "third"].map(|name| MemoryDisk::new(name, 16 * MIB))
}

/// Opens the store, checks that it reports exactly its unreadable extents, and returns them.
async fn check_missing_extents(disks: &[MemoryDisk], options: &StoreOptions) -> Vec<Extent> {
    let store = open_store(disks, options).await.unwrap();
    let missing_extents = Vec::from_iter(store.take_missing_extents().into_iter().map(|(_, extent)| extent));
    assert_eq!(missing_extents, find_corrupt_extents(&store).await);
    missing_extents
}

#[test]
fn every_combination_of_old_directories_reports_its_missing_payloads() {
    for seed in 0..8 {
        run_simulation(seed, async move {
            // Overwrites make the store compact and reuse its segments.
            let options = StoreOptions {
                segment_bytes: Some(64 * KIB),
                journal_bytes: Some(if seed % 2 == 0 { 32 * KIB } else { MIB }),
                compaction_delay: Duration::ZERO,
                ..StoreOptions::default()
            };
            let (disks, mut copies) = (create_disks(), Vec::new());
            let store = open_store(&disks, &options).await.unwrap();
            for sequence in 1..=90 {
                let data_id = if sequence % 4 == 0 { sequence } else { 1 };
                put_durable_extent(&store, create_extent(sequence, data_id, 0..10_000)).unwrap();
                store.sync_all().await.unwrap();
                tokio::time::sleep(Duration::from_millis(seed * 20)).await;
                if sequence % 30 == 0 {
                    copies.push(disks.each_ref().map(|disk| disk.copy_after_power_loss(seed)));
                }
            }
            for combination in 0..27 {
                let ages = [combination % 3, combination / 3 % 3, combination / 9];
                let disks = [0, 1, 2].map(|index| copies[ages[index]][index].copy_after_power_loss(0));
                let missing_extents = check_missing_extents(&disks, &options).await;
                assert!(ages != [ages[0]; 3] || missing_extents.is_empty(), "{ages:?}: {missing_extents:?}");
                assert!(ages != [2, 0, 0] || !missing_extents.is_empty());
                let disks = disks.map(|disk| disk.copy_after_power_loss(0));
                assert_eq!(check_missing_extents(&disks, &options).await, missing_extents, "after a second start");
            }
        });
    }
}

#[test]
fn start_after_a_clean_shutdown_reads_no_payload() {
    run_simulation(0, async {
        let (disks, options) = (create_disks(), StoreOptions::default());
        let store = open_store(&disks, &options).await.unwrap();
        for sequence in 1..10 {
            put_durable_extent(&store, create_extent(sequence, sequence, 0..1000)).unwrap();
        }
        store.close_with_server_record(b"last".into()).await.unwrap();
        assert!(put_durable_extent(&store, create_extent(10, 10, 0..1000)).is_err());
        let disks = disks.map(|disk| disk.copy_after_power_loss(0));
        let segment_name = disks[1].list_files().unwrap().into_iter().find(|name| name.starts_with("segment"));
        disks[1].flip_bit(&segment_name.unwrap(), 0).unwrap();
        let store = open_store(&disks, &options).await.unwrap();
        assert_eq!((store.get_server_record(), store.list_data_ids().len()), (b"last".into(), 9));
        assert_eq!((store.take_missing_extents().len(), find_corrupt_extents(&store).await.len()), (0, 1));
    });
}

#[test]
fn truncated_segment_of_the_first_directory_reports_its_missing_payloads() {
    run_simulation(0, async {
        let (disk, store) = create_store(16 * MIB).await;
        let extents = [1, 2].map(|sequence| create_extent(sequence, sequence, 0..1000));
        for extent in extents {
            put_durable_extent(&store, extent).unwrap();
        }
        store.sync_all().await.unwrap();
        let disk = disk.copy_after_power_loss(0);
        disk.open_file(&list_files(&disk, "segment-")[0]).unwrap().set_length(1500).unwrap();
        assert_eq!(check_missing_extents(&[disk], &StoreOptions::default()).await, extents[1..]);
    });
}

#[test]
fn missing_payloads_of_a_full_store_can_be_stored_again_in_any_order() {
    run_simulation(0, async {
        let options = StoreOptions { capacity_bytes: Some(16 * MIB), ..StoreOptions::default() };
        let mut disks = create_disks();
        let store = open_store(&disks, &options).await.unwrap();
        let old_copy = disks[1].copy_after_power_loss(0);
        for sequence in (1..).take_while(|_| store.get_usage().available_bytes > 0) {
            put_durable_extent(&store, create_extent(sequence, sequence, 0..16 * KIB)).unwrap();
        }
        store.close_with_server_record(Vec::new()).await.unwrap();
        drop(store);
        disks[1] = old_copy;

        let store = open_store(&disks, &options).await.unwrap();
        assert_eq!(store.get_usage().available_bytes, 0);
        let mut missing_extents = store.take_missing_extents();
        assert!(missing_extents.len() > 200);
        missing_extents.sort_by_key(|(_, extent)| extent.data_id.0.reverse_bits());
        for (group, extent) in missing_extents {
            store.lock_group(group).commit(vec![Operation::Put(add_payload(extent))], None).unwrap();
            store.sync_all().await.unwrap();
        }
        assert_eq!(find_corrupt_extents(&store).await, []);
    });
}

/// Returns whether a file-level copy is detected. Releases before 0.4.0 have written no identity.
fn is_copy_detected(has_identity: bool) -> bool {
    let (sender, receiver) = std::sync::mpsc::channel();
    run_simulation(0, async move {
        let (disk, options) = (MemoryDisk::new("only", 16 * MIB), StoreOptions::default());
        drop(open_store(std::slice::from_ref(&disk), &options).await.unwrap());
        let copy = disk.copy_after_power_loss(0);
        if !has_identity {
            copy.remove_file("identity").unwrap();
        }
        copy.replace_file_identities();
        sender.send(open_store(&[copy], &options).await.unwrap().is_copy()).unwrap();
    });
    receiver.recv().unwrap()
}

#[test]
fn copy_is_detected() {
    assert!(is_copy_detected(true));
}

#[test]
#[should_panic(expected = "known issue")]
fn copy_without_an_identity_is_detected() {
    assert!(is_copy_detected(false), "known issue: nothing distinguishes the copy from the original");
}
