//! The padding that keeps later writes out of the sectors of saved payloads, and its compaction.

use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Disk, MemoryDisk, SECTOR_BYTES};
use epochfs_store::{Store, StoreOptions};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::host::{Observed, run_simulation};
use crate::support::*;

const PAYLOAD_BYTES: u64 = 100;

fn put_small_extent(store: &TestStore, sequence: u64) -> epochfs_store::LogPosition {
    put_durable_extent(store, create_extent(sequence, sequence, 0..PAYLOAD_BYTES)).unwrap()
}

fn sum_segment_bytes(disks: &[MemoryDisk]) -> u64 {
    let get_lengths = |disk| list_files(disk, "segment-").into_iter().map(|name| read_file(disk, &name).len() as u64);
    disks.iter().flat_map(get_lengths).sum()
}

#[test]
fn torn_write_damages_no_recovered_payload() {
    for seed in 0..10 {
        run_simulation(seed, async move {
            let (disk, images) = (MemoryDisk::new("disk", 16 * MIB), Arc::new(Mutex::new(Vec::new())));
            let (observed_disk, observed_images) = (disk.clone(), images.clone());
            let observer = Arc::new(move || {
                let mut images = observed_images.lock();
                let image = observed_disk.copy_after_power_loss(seed << 32 | images.len() as u64);
                images.push(image);
            });
            let disks = vec![Arc::new(Observed { inner: disk, observer }) as Arc<dyn Disk>];
            let store: TestStore = Store::open(disks, StoreOptions::default()).await.unwrap();
            // Payloads arrive during every stage of their predecessors.
            for sequence in 1..100 {
                put_small_extent(&store, sequence);
                sleep(Duration::from_millis(sequence % 5)).await;
            }
            store.sync_all().await.unwrap();
            drop(store);
            let images = std::mem::take(&mut *images.lock());
            for image in images {
                assert_eq!(find_corrupt_extents(&open_disk(&image).await.unwrap()).await, []);
            }
        });
    }
}

#[test]
fn payloads_of_one_sync_share_sectors_and_a_directory() {
    run_simulation(0, async {
        let disks = ["first", "second", "third"].map(|name| MemoryDisk::new(name, 16 * MIB));
        let store = open_store(&disks, &StoreOptions::default()).await.unwrap();
        (1..=100).for_each(|sequence| _ = put_small_extent(&store, sequence));
        store.sync_all().await.unwrap();
        assert_eq!(sum_segment_bytes(&disks), (100 * PAYLOAD_BYTES).next_multiple_of(SECTOR_BYTES as u64));
    });
}

#[test]
fn compaction_frees_the_padding_and_then_ends() {
    const EXTENT_COUNT: u64 = 1000;
    for seed in 0..20 {
        run_simulation(seed, async {
            let disks = ["first", "second"].map(|name| MemoryDisk::new(name, 16 * MIB));
            let options = StoreOptions { segment_bytes: Some(64 * KIB), ..StoreOptions::default() };
            let store = open_store(&disks, &options).await.unwrap();
            for sequence in 1..=EXTENT_COUNT {
                store.wait_synced(put_small_extent(&store, sequence)).await.unwrap();
            }
            assert_eq!(sum_segment_bytes(&disks), EXTENT_COUNT * SECTOR_BYTES as u64);
            let request_compaction = async || {
                for _ in 0..100 {
                    store.request_space();
                    sleep(Duration::from_secs(1)).await;
                }
                disks.iter().map(MemoryDisk::get_written_bytes).sum::<u64>()
            };
            assert_eq!(request_compaction().await, request_compaction().await, "compaction does not end");
            let segment_bytes = sum_segment_bytes(&disks);
            assert!(segment_bytes < EXTENT_COUNT * PAYLOAD_BYTES * 5 / 4, "the segments have {segment_bytes} bytes");
            assert_eq!(find_corrupt_extents(&store).await, []);
        });
    }
}
