//! Refusal of missing and foreign directories, before format version 4.

use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{StoreError, StoreOptions};

use crate::host::run_simulation;
use crate::support::*;

async fn format_disks<const N: usize>(names: [&str; N]) -> [MemoryDisk; N] {
    let disks = names.map(|name| MemoryDisk::new(name, 16 * MIB));
    let store = open_store(&disks, &StoreOptions::default()).await.unwrap();
    for sequence in 1..10 {
        put_durable_extent(&store, create_extent(sequence, sequence, 0..1000)).unwrap();
    }
    store.sync_all().await.unwrap();
    disks
}

#[test]
fn wrong_directory_is_refused_by_name() {
    run_simulation(0, async {
        let [first, second] = format_disks(["first", "second"]).await;
        let [_, foreign] = format_disks(["other", "foreign"]).await;
        let empty = MemoryDisk::new("empty", 16 * MIB);
        let cases = [
            (vec![&first], "second is missing from the configuration"),
            (vec![&first, &foreign], "foreign belongs to store"),
            (vec![&first, &empty], "empty has no label"),
            (vec![&empty, &second], "empty has no label"),
            (vec![&first, &second, &empty], "empty has no label"),
        ];
        for (disks, expected_text) in cases {
            let disks: Vec<_> = disks.into_iter().cloned().collect();
            let error = open_store(&disks, &StoreOptions::default()).await.err().unwrap();
            assert!(error.to_string().contains(expected_text), "{error}");
        }
        assert_eq!(empty.list_files().unwrap(), [""; 0]);
        let store = open_store(&[second, first], &StoreOptions::default()).await.unwrap();
        assert_eq!((store.list_data_ids().len(), find_corrupt_extents(&store).await), (9, Vec::new()));
    });
}

#[test]
fn missing_file_is_refused_by_name() {
    run_simulation(0, async {
        let [disk] = format_disks(["disk"]).await;
        for name in
            disk.list_files().unwrap().into_iter().filter(|name| name != "identity" && name != "synced-position")
        {
            let copy = disk.copy_after_power_loss(0);
            copy.remove_file(&name).unwrap();
            let expected_error =
                StoreError::Damaged { path: format!("disk/{name}"), reason: "the file is missing".into() };
            assert_eq!(open_disk(&copy).await.err(), Some(expected_error));
        }
    });
}

#[test]
fn invalid_options_are_refused() {
    run_simulation(0, async {
        let options = StoreOptions { capacity_bytes: Some(10), ..StoreOptions::default() };
        let error = open_store(&[MemoryDisk::new("disk", MIB)], &options).await.err().unwrap();
        assert!(error.to_string().contains("capacity_bytes is 10"), "{error}");
        assert!(matches!(open_store(&[], &StoreOptions::default()).await, Err(StoreError::InvalidArgument(_))));
    });
}
