//! Versions, reclamation and the cost of large indexes.

use epochfs_store::{ExtentContent, Operation, StoreError};
use epochfs_types::{
    BLOCK_SIZE_BYTES, DataId, Extent, ExtentKind, GroupIndex, MAX_EXTENT_BYTES, Version, VersionRange,
};

use crate::host::run_simulation;
use crate::support::*;

#[test]
fn superseded_extent_is_reclaimed_only_when_its_successor_is_durable() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        let (old_extent, new_extent) = (create_extent(1, 1, 0..100), create_extent(2, 1, 0..100));
        put_durable_extent(&store, old_extent).unwrap();
        store.lock_group(GROUP).commit(vec![Operation::Put(add_payload(new_extent))], None).unwrap();
        assert_eq!(list_extents(&store, GROUP), [old_extent, new_extent]);
        store.lock_group(GROUP).commit(vec![Operation::SetDurableVersion(new_extent.version)], None).unwrap();
        assert_eq!(list_extents(&store, GROUP), [new_extent]);
        store.lock_group(GROUP).commit(vec![Operation::Put(add_payload(old_extent))], None).unwrap();
        assert_eq!(list_extents(&store, GROUP), [new_extent]);
        assert_eq!(store.get_usage().stored_bytes, 100);
    });
}

#[test]
fn mostly_superseded_extent_keeps_only_its_visible_blocks() {
    run_simulation(0, async {
        let (_, store) = create_store(64 * MIB).await;
        put_durable_extent(&store, create_extent(1, 1, 0..MAX_EXTENT_BYTES)).unwrap();
        let overwrite = create_extent(2, 1, 10..MAX_EXTENT_BYTES - 2 * BLOCK_SIZE_BYTES);
        put_durable_extent(&store, overwrite).unwrap();
        let parts =
            [0..BLOCK_SIZE_BYTES, overwrite.get_range().end..MAX_EXTENT_BYTES].map(|range| create_extent(1, 1, range));
        assert_eq!(list_extents(&store, GROUP), [parts[0], parts[1], overwrite]);
        assert_eq!(find_corrupt_extents(&store).await, []);
    });
}

#[test]
fn list_never_ends_within_a_version() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        let extents = [
            create_extent(1, 1, 0..1),
            create_extent(2, 1, 2..3),
            create_extent(2, 1, 4..5),
            create_extent(3, 1, 6..7),
        ];
        store.lock_group(GROUP).commit(extents.map(|extent| Operation::Put(add_payload(extent))).into(), None).unwrap();
        let list_prefix = |after, limit| -> Vec<Extent> {
            let versions = VersionRange { after, until: Version::MAX };
            store.lock_group(GROUP).list_extents(versions, None, limit).iter().map(|item| item.get_extent()).collect()
        };
        assert_eq!(list_prefix(Version::ZERO, 2), extents[..3]);
        assert_eq!(list_prefix(create_version(1), 1), extents[1..3]);
        assert_eq!(list_prefix(create_version(2), 5), extents[3..]);
    });
}

#[test]
fn held_extent_stays_readable_after_deletion() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        put_durable_extent(&store, create_extent(1, 1, 0..MIB)).unwrap();
        let held_extent = list_stored_extents(&store, GROUP).remove(0);
        for sequence in 2..20 {
            store.delete_data(vec![DataId(1)]).await.unwrap();
            put_durable_extent(&store, create_extent(sequence, 1, 0..MIB)).unwrap();
        }
        let expected_bytes = get_expected_bytes(create_version(1), 70_000..200_000);
        assert!(store.read_extent(&held_extent, 70_000..200_000).await.unwrap() == expected_bytes);
    });
}

#[test]
fn malformed_arguments_are_refused_without_effect() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        let valid_extent = add_payload(create_extent(1, 1, 0..100));
        let mut invalid_extents = [(); 7].map(|()| valid_extent.clone());
        invalid_extents[0].content =
            ExtentContent::Data { checksums: Default::default(), payload: valid_extent.get_payload().clone() };
        invalid_extents[1].extent.length = 99;
        invalid_extents[2].extent.length = 101;
        invalid_extents[3].extent.offset = u64::MAX - 10;
        invalid_extents[4].extent.version = Version::ZERO;
        invalid_extents[5].content = ExtentContent::Zeros;
        invalid_extents[6].extent.kind = ExtentKind::Coded;
        for invalid_extent in invalid_extents {
            let operations = vec![Operation::Put(valid_extent.clone()), Operation::Stage(invalid_extent)];
            assert!(matches!(store.lock_group(GROUP).commit(operations, Some(1)), Err(StoreError::InvalidArgument(_))));
        }
        assert_eq!((store.list_data_ids(), store.lock_group(GROUP).get_metadata().0.len()), (Vec::new(), 0));
        put_durable_extent(&store, valid_extent.extent).unwrap();
        let result = store.read_extent(&list_stored_extents(&store, GROUP)[0], 50..101).await;
        assert!(matches!(result, Err(StoreError::InvalidArgument(_))));
    });
}

/// A quadratic path would make this test run for hours.
#[test]
fn many_tiny_extents_overwrites_and_groups_survive_a_restart() {
    const COUNT: u64 = 100_000;
    run_simulation(0, async {
        let (disk, store) = create_store(1024 * MIB).await;
        put_durable_extent(&store, create_extent(1, 1, 0..MAX_EXTENT_BYTES)).unwrap();
        for index in 0..COUNT {
            put_durable_extent(&store, create_extent(2 + 2 * index, 1, 2 * index..2 * index + 1)).unwrap();
            put_durable_extent(&store, create_extent(3 + 2 * index, 2, 0..10)).unwrap();
        }
        for group in (0..65_536).map(GroupIndex).filter(|&group| group != GROUP) {
            let extent = add_payload(create_extent(1, 100 + u64::from(group.0), 0..1));
            store.lock_group(group).commit(vec![Operation::Put(extent)], None).unwrap();
        }
        store.delete_data((101..101 + 65_536).map(DataId).collect()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert!(read_file(&disk, "snapshot").len() as u64 > 4 * MIB, "the snapshot must have several frames");
        let store = open_disk(&disk.copy_after_power_loss(0)).await.unwrap();
        assert_eq!(store.list_data_ids(), [1, 2, 100].map(DataId));
        assert_eq!(list_extents(&store, GROUP).len() as u64, COUNT + 2);
        assert_eq!(store.lock_group(GROUP).resolve_range(DataId(1), 0..MAX_EXTENT_BYTES).len() as u64, 2 * COUNT);
    });
}

#[test]
fn concurrent_reads_take_a_bounded_number_of_threads() {
    run_simulation(0, async {
        let (_, store) = create_store(16 * MIB).await;
        put_durable_extent(&store, create_extent(1, 1, 0..100)).unwrap();
        store.sync_all().await.unwrap();
        let (extent, start_time) = (list_stored_extents(&store, GROUP).remove(0), tokio::time::Instant::now());
        futures::future::try_join_all((0..6400).map(|_| store.read_extent(&extent, 0..100))).await.unwrap();
        // A blocking operation takes at least 1 ms of virtual time, and 64 threads run 100 each.
        assert!(start_time.elapsed().as_millis() >= 100, "the reads took {:?}", start_time.elapsed());
    });
}
