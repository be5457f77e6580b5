//! Capacity, reuse of segments, and compaction.

use std::time::Duration;

use epochfs_runtime::{DiskFaults, MemoryDisk};
use epochfs_store::{Operation, StoreError, StoreOptions};
use epochfs_types::DataId;
use tokio::time::sleep;

use crate::host::run_simulation;
use crate::support::*;

const EXTENT_BYTES: u64 = 32 * KIB;
/// Virtual time in which all background work ends.
const SETTLING_TIME: Duration = Duration::from_secs(120);

/// Appends extents with consecutive versions and offsets.
struct Appender {
    store: TestStore,
    sequence: u64,
}

impl Appender {
    async fn append_extent(&mut self, data_id: u64) -> Result<(), StoreError> {
        self.sequence += 1;
        let offset = self.sequence * EXTENT_BYTES;
        put_durable_extent(&self.store, create_extent(self.sequence, data_id, offset..offset + EXTENT_BYTES))?;
        if self.sequence.is_multiple_of(8) {
            self.store.sync_all().await?;
        }
        Ok(())
    }

    /// Appends `total_bytes` to the files `data_ids` in turn, so that they share segments.
    async fn append_files(&mut self, data_ids: std::ops::Range<u64>, total_bytes: u64) {
        for data_id in data_ids.cycle().take((total_bytes / EXTENT_BYTES) as usize) {
            assert!(self.store.get_usage().available_bytes >= EXTENT_BYTES);
            self.append_extent(data_id).await.unwrap();
        }
        self.store.sync_all().await.unwrap();
    }
}

async fn create_appender(capacity_bytes: u64) -> (MemoryDisk, Appender) {
    let (disk, store) = create_store(capacity_bytes).await;
    (disk, Appender { store, sequence: 0 })
}

#[test]
fn checkpoint_cycle_at_80_percent_writes_each_byte_once() {
    run_simulation(0, async {
        const CHECKPOINT_BYTES: u64 = 64 * MIB / 10;
        let (disk, mut appender) = create_appender(64 * MIB).await;
        for checkpoint in 0..30 {
            appender.append_files(4 * checkpoint..4 * checkpoint + 4, CHECKPOINT_BYTES).await;
            assert!(disk.get_used_bytes() < 9 * CHECKPOINT_BYTES);
            for data_id in checkpoint.checked_sub(7).into_iter().flat_map(|oldest| 4 * oldest..4 * oldest + 4) {
                appender.store.delete_data(vec![DataId(data_id)]).await.unwrap();
                sleep(Duration::from_secs(3)).await;
            }
            sleep(SETTLING_TIME).await;
        }
        let amplification = disk.get_written_bytes() as f64 / (appender.sequence * EXTENT_BYTES) as f64;
        assert!(amplification <= 1.05, "write amplification is {amplification}");
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
    });
}

#[test]
fn disk_use_shrinks_after_a_large_deletion() {
    run_simulation(0, async {
        let (disk, mut appender) = create_appender(64 * MIB).await;
        appender.append_files(0..10, 30 * MIB).await;
        appender.store.delete_data((1..10).map(DataId).collect()).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert_eq!(appender.store.get_usage().stored_bytes, 3 * MIB);
        assert!(disk.get_used_bytes() < 7 * MIB, "{} bytes are used", disk.get_used_bytes());
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
    });
}

#[test]
fn kept_free_segments_are_reused_after_an_idle_time() {
    run_simulation(0, async {
        let disk = MemoryDisk::new("disk", 64 * MIB);
        let options = StoreOptions { keep_free_segments: true, ..StoreOptions::default() };
        let mut appender =
            Appender { store: open_store(std::slice::from_ref(&disk), &options).await.unwrap(), sequence: 0 };
        appender.append_files(0..1, 16 * MIB).await;
        let (expected_names, available_bytes) =
            (list_files(&disk, "segment-"), appender.store.get_usage().available_bytes);
        appender.store.delete_data(vec![DataId(0)]).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert!(appender.store.get_usage().available_bytes >= available_bytes + 15 * MIB);
        appender.append_files(1..2, 15 * MIB).await;
        assert_eq!(list_files(&disk, "segment-"), expected_names);
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
    });
}

#[test]
fn full_store_works_again_after_a_deletion() {
    for (disk_bytes, capacity_bytes) in [(4 * MIB, None), (1024 * MIB, Some(4 * MIB))] {
        run_simulation(0, async move {
            let disk = MemoryDisk::new("disk", disk_bytes);
            let options = StoreOptions { capacity_bytes, segment_bytes: Some(128 * KIB), ..StoreOptions::default() };
            let mut appender =
                Appender { store: open_store(std::slice::from_ref(&disk), &options).await.unwrap(), sequence: 0 };
            while appender.append_extent(appender.sequence % 4).await.is_ok() {}
            assert_eq!(appender.append_extent(0).await, Err(StoreError::Full));
            let usage = appender.store.get_usage();
            assert!(usage.available_bytes == 0 && usage.stored_bytes > 3 * MIB, "{usage:?}");
            appender.store.lock_group(GROUP).commit(vec![Operation::DiscardStaged], Some(1)).unwrap();
            appender.store.delete_data(vec![DataId(0)]).await.unwrap();
            assert!(disk.get_used_bytes() <= 4 * MIB);
            sleep(Duration::from_secs(2)).await;
            appender.append_files(4..5, usage.stored_bytes / 8).await;
            assert_eq!(find_corrupt_extents(&appender.store).await, []);
        });
    }
}

#[test]
fn compaction_frees_the_unused_ends_of_reused_segments_after_a_restart() {
    run_simulation(0, async {
        const SEGMENT_BYTES: u64 = 256 * KIB;
        let disks = [MemoryDisk::new("disk", 1024 * MIB)];
        let (capacity_bytes, segment_bytes) = (Some(16 * MIB), Some(SEGMENT_BYTES));
        let options = StoreOptions {
            capacity_bytes,
            segment_bytes,
            keep_free_segments: true,
            use_direct_io: false,
            ..Default::default()
        };
        let mut appender = Appender { store: open_store(&disks, &options).await.unwrap(), sequence: 0 };
        appender.append_files(0..1, 10 * MIB).await;
        appender.store.delete_data(vec![DataId(0)]).await.unwrap();
        sleep(SETTLING_TIME).await;
        // Each large extent closes a segment that has only a small one.
        while appender.store.get_usage().available_bytes > MIB {
            appender.append_extent(1).await.unwrap();
            appender.sequence += 1;
            let extent = create_extent(appender.sequence, appender.sequence, 0..SEGMENT_BYTES);
            put_durable_extent(&appender.store, extent).unwrap();
            appender.store.sync_all().await.unwrap();
        }
        drop(appender);

        let store = open_store(&disks, &options).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert!(store.get_usage().available_bytes > 0, "{:?}", store.get_usage());
        assert!(disks[0].get_used_bytes() <= 16 * MIB, "{} bytes are used", disks[0].get_used_bytes());
        assert_eq!(find_corrupt_extents(&store).await, []);
    });
}

#[test]
fn overwrites_never_exhaust_a_half_empty_store() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        for sequence in 1..4000_u64 {
            let offset = (sequence.wrapping_mul(sequence).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) * EXTENT_BYTES;
            put_durable_extent(&store, create_extent(sequence, 1, offset..offset + EXTENT_BYTES)).unwrap();
            store.sync_all().await.unwrap();
            assert!(store.get_usage().available_bytes > 0);
        }
        assert_eq!(find_corrupt_extents(&store).await, []);
    });
}

#[test]
fn full_file_system_delays_commits_without_failing_the_store() {
    let coverage = run_simulation(0, async {
        let (disk, mut appender) = create_appender(16 * MIB).await;
        appender.append_files(0..1, MIB).await;
        disk.set_capacity(disk.get_used_bytes());
        appender.append_extent(1).await.unwrap();
        assert!(tokio::time::timeout(SETTLING_TIME, appender.store.sync_all()).await.is_err());
        assert_eq!(appender.store.get_usage().available_bytes, 0);
        assert_eq!(appender.append_extent(1).await, Err(StoreError::Full));
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
        disk.set_capacity(16 * MIB);
        appender.store.sync_all().await.unwrap();
        let store = open_disk(&disk.copy_after_power_loss(0)).await.unwrap();
        assert_eq!((store.list_data_ids().len(), find_corrupt_extents(&store).await), (2, Vec::new()));
    });
    assert!(coverage.contains("store_file_system_full"));
}

#[test]
fn stall_names_its_directory_and_ends_with_the_operation() {
    run_simulation(0, async {
        let (disk, mut appender) = create_appender(16 * MIB).await;
        let mut detector = appender.store.create_stall_detector();
        disk.set_capacity(disk.get_used_bytes());
        appender.append_extent(1).await.unwrap();
        let mut stalls = Vec::new();
        for _ in 0..3 {
            sleep(Duration::from_millis(250)).await;
            stalls.push(detector.poll_stall().map(|stall| (stall.duration.as_millis(), stall.cause)));
        }
        let cause = "the file system of disk is full".to_owned();
        assert_eq!(stalls, [None, Some((250, cause.clone())), Some((500, cause))]);
        disk.set_capacity(16 * MIB);
        appender.store.sync_all().await.unwrap();
        assert_eq!(detector.poll_stall(), None);
    });
}

#[test]
fn store_restarts_and_deletes_on_a_full_file_system() {
    run_simulation(0, async {
        let (disk, mut appender) = create_appender(16 * MIB).await;
        appender.append_files(0..1, 8 * MIB).await;
        drop(appender);
        disk.set_capacity(disk.get_used_bytes());
        let mut appender = Appender { store: open_disk(&disk).await.unwrap(), sequence: 1000 };
        assert_eq!(appender.append_extent(1).await, Err(StoreError::Full));
        appender.store.delete_data(vec![DataId(0)]).await.unwrap();
        sleep(SETTLING_TIME).await;
        appender.append_files(1..2, 4 * MIB).await;
    });
}

#[test]
fn compaction_moves_a_corrupt_extent_and_keeps_it_detectable() {
    run_simulation(0, async {
        let (disk, mut appender) = create_appender(64 * MIB).await;
        appender.append_files(0..4, 16 * MIB).await;
        let segment_name = list_files(&disk, "segment-").remove(0);
        disk.flip_bit(&segment_name, 100).unwrap();
        let corrupt_extents = find_corrupt_extents(&appender.store).await;
        assert_eq!(corrupt_extents, list_extents(&appender.store, GROUP)[..1]);
        appender.store.delete_data((1..4).map(DataId).collect()).await.unwrap();
        sleep(SETTLING_TIME).await;
        let corrupt_extent = list_stored_extents(&appender.store, GROUP).remove(0);
        let error = appender.store.read_extent(&corrupt_extent, corrupt_extents[0].get_range()).await.unwrap_err();
        assert!(!error.to_string().contains(&format!("{segment_name} after byte 0")), "{error}");
        assert!(disk.get_used_bytes() < 8 * MIB);
        assert_eq!(find_corrupt_extents(&appender.store).await, corrupt_extents);
        appender.store.lock_group(GROUP).commit(vec![Operation::Put(add_payload(corrupt_extents[0]))], None).unwrap();
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
    });
}

#[test]
fn compaction_resumes_after_read_errors() {
    let coverage = run_simulation(0, async {
        let (disk, mut appender) = create_appender(64 * MIB).await;
        appender.append_files(0..4, 16 * MIB).await;
        disk.set_faults(DiskFaults { fail_reads: true, ..DiskFaults::default() });
        appender.store.delete_data((1..4).map(DataId).collect()).await.unwrap();
        sleep(SETTLING_TIME).await;
        assert_eq!(find_corrupt_extents(&appender.store).await, list_extents(&appender.store, GROUP));
        disk.set_faults(DiskFaults::default());
        sleep(SETTLING_TIME).await;
        assert!(disk.get_used_bytes() < 8 * MIB);
        assert_eq!(find_corrupt_extents(&appender.store).await, []);
    });
    assert!(coverage.contains("store_compaction_skipped_extent"));
}

#[test]
fn unequal_directories_fill_in_proportion() {
    run_simulation(0, async {
        let disks = [MemoryDisk::new("small", 8 * MIB), MemoryDisk::new("large", 24 * MIB)];
        let mut appender = Appender { store: open_store(&disks, &StoreOptions::default()).await.unwrap(), sequence: 0 };
        assert_eq!(appender.store.get_usage().capacity_bytes, 32 * MIB);
        appender.append_files(0..1, 24 * MIB).await;
        let used_bytes = disks.map(|disk| disk.get_used_bytes());
        assert!(used_bytes[0].abs_diff(6 * MIB) < MIB && used_bytes[1].abs_diff(18 * MIB) < MIB, "{used_bytes:?}");
    });
}

#[test]
fn compaction_of_a_full_store_fits_in_its_reserve() {
    run_simulation(0, async {
        let disk = MemoryDisk::new("disk", 1024 * MIB);
        let options = StoreOptions {
            capacity_bytes: Some(8 * MIB),
            segment_bytes: Some(MIB),
            writer_count: 1,
            ..StoreOptions::default()
        };
        let mut appender = Appender { store: open_store(&[disk], &options).await.unwrap(), sequence: 100 };
        // The last extent does not fit in the segment of the others, and with them it exceeds the reserve.
        for (sequence, data_id, length) in [(1, 1, 256 * KIB), (2, 2, 200 * KIB), (3, 3, 1000 * KIB)] {
            put_durable_extent(&appender.store, create_extent(sequence, data_id, 0..length)).unwrap();
        }
        while appender.append_extent(0).await.is_ok() {}
        appender.store.delete_data(vec![DataId(1)]).await.unwrap();
        sleep(SETTLING_TIME).await;
        appender.append_extent(0).await.unwrap();
    });
}
