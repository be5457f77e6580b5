//! Coded extents: their liveness, their reservations and their stored form.

use std::time::Duration;

use epochfs_runtime::MemoryDisk;
use epochfs_store::{ExtentContent, NewExtent, Operation, StoreError, StoreOptions};
use epochfs_types::{DataId, Extent, ExtentKind, MAX_RANGE_COUNT};

use crate::host::run_simulation;
use crate::support::*;

#[test]
fn descriptor_stays_whole_until_durable_extents_supersede_all_of_it() {
    run_simulation(0, async {
        let (_, store) = create_store(64 * MIB).await;
        let extent = Extent { kind: ExtentKind::Coded, ..create_extent(1, 1, 0..MIB) };
        let expected_descriptors = [(extent.version, create_descriptor(&[extent]))];
        put_durable_extent(&store, extent).unwrap();
        let result = store.read_extent(&list_stored_extents(&store, GROUP)[0], 0..1).await;
        assert!(matches!(result, Err(StoreError::InvalidArgument(_))));

        put_durable_extent(&store, create_extent(2, 1, 1..MIB)).unwrap();
        store.lock_group(GROUP).commit(vec![Operation::Put(add_payload(create_extent(3, 1, 0..1)))], None).unwrap();
        assert_eq!(store.lock_group(GROUP).list_descriptors(), expected_descriptors);
        assert_eq!((list_extents(&store, GROUP)[0], store.get_usage().reserved_bytes), (extent, MIB));

        store.lock_group(GROUP).commit(vec![Operation::SetDurableVersion(create_version(3))], None).unwrap();
        assert_eq!(store.lock_group(GROUP).list_descriptors(), []);
        assert_eq!((store.get_usage().reserved_bytes, store.get_usage().stored_bytes), (0, MIB));
    });
}

#[test]
fn reservations_fill_the_store_and_their_conversions_still_fit() {
    run_simulation(0, async {
        let ((disk, store), mut file_count) = (create_store(32 * MIB).await, 0);
        while store.get_usage().available_bytes >= MIB {
            file_count += 1;
            assert!(file_count < 32);
            put_durable_extent(
                &store,
                Extent { kind: ExtentKind::Coded, ..create_extent(file_count, file_count, 0..MIB) },
            )
            .unwrap();
        }
        store.sync_all().await.unwrap();
        drop(store);
        let store = open_disk(&disk).await.unwrap();
        assert_eq!(store.get_usage().reserved_bytes, file_count * MIB);
        for data_id in 2..=file_count {
            put_durable_extent(&store, create_extent(file_count + data_id, data_id, 0..MIB)).unwrap();
        }
        store.delete_data(vec![DataId(1)]).await.unwrap();
        assert_eq!((store.get_usage().reserved_bytes, store.get_usage().stored_bytes), (0, (file_count - 1) * MIB));
    });
}

#[test]
fn conversion_that_is_not_durable_adds_no_usable_bytes_to_a_full_store() {
    run_simulation(0, async {
        let (_, store) = create_store(32 * MIB).await;
        let usable_bytes = store.get_usage().attainable_bytes;
        let file_count = usable_bytes / MIB;
        for index in 1..=file_count {
            let extent = Extent { kind: ExtentKind::Coded, ..create_extent(index, index, 0..MIB) };
            put_durable_extent(&store, extent).unwrap();
        }
        let copy = add_payload(create_extent(file_count + 1, 1, 0..MIB));
        store.lock_group(GROUP).commit(vec![Operation::Put(copy)], None).unwrap();
        let usage = store.get_usage();
        assert!(usage.stored_bytes > usable_bytes && usage.attainable_bytes == 0, "{usage:?}");
        // The copy's index entry takes less than 4 KiB.
        let expected_bytes = usable_bytes - 4 * KIB..=usable_bytes;
        assert!(expected_bytes.contains(&(usage.stored_bytes - usage.overcommitted_bytes)), "{usage:?}");
    });
}

#[test]
fn extents_of_one_write_share_their_descriptor_in_journals_and_across_snapshot_frames() {
    for journal_bytes in [64 * KIB, 16 * MIB] {
        run_simulation(0, async move {
            let disks = [MemoryDisk::new("disk", 256 * MIB)];
            let options = StoreOptions { journal_bytes: Some(journal_bytes), ..StoreOptions::default() };
            let store = open_store(&disks, &options).await.unwrap();
            for sequence in 1..=80 {
                let ranges = (0..MAX_RANGE_COUNT as u64).map(|index| index * 100..index * 100 + 10);
                let extents = Vec::from_iter(
                    ranges.map(|range| Extent { kind: ExtentKind::Coded, ..create_extent(sequence, sequence, range) }),
                );
                let content = ExtentContent::Coded(create_descriptor(&extents));
                let operations =
                    extents.into_iter().map(|extent| Operation::Put(NewExtent { extent, content: content.clone() }));
                store.lock_group(GROUP).commit(operations.collect(), None).unwrap();
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            let observe_store =
                |store: TestStore| (list_extents(&store, GROUP), store.lock_group(GROUP).list_descriptors());
            let expected_state = observe_store(store);
            assert!(observe_store(open_store(&disks, &options).await.unwrap()) == expected_state);
            assert!(disks[0].get_used_bytes() < 12 * MIB);
        });
    }
}
