//! Opens stores that earlier builds wrote. A change that fails this test needs a new format version.
//!
//! `EPOCHFS_WRITE_FIXTURES=1` writes each fixture whose directory does not exist.

use std::path::PathBuf;

use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{ExtentContent, NewExtent, Operation, StoreOptions};
use epochfs_types::{DataId, Extent, ExtentKind, GroupIndex, MAX_FILE_SIZE_BYTES};

use crate::fragments::{create_key, put_fragment, read_fragments};
use crate::host::run_simulation;
use crate::support::*;

const DIRECTORY_NAMES: [&str; 2] = ["first", "second"];
/// The snapshot holds the first group, and only the journal holds the second.
const GROUPS: [GroupIndex; 2] = [GroupIndex(3), GroupIndex(65_535)];

fn get_fixture_path(fixture_name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "fixtures", fixture_name].iter().collect()
}

fn create_tombstone() -> Extent {
    Extent { kind: ExtentKind::Tombstone, ..create_extent(2, 1, 65_600..MAX_FILE_SIZE_BYTES) }
}

/// Uses every kind of operation, and cuts an extent within a block.
fn create_operations() -> Vec<Operation> {
    let create_content = |sequence, data_id, range| add_payload(create_extent(sequence, data_id, range));
    vec![
        Operation::Put(create_content(1, 1, 65_500..65_700)),
        Operation::Put(create_content(1, 1, 65_500..65_520)),
        Operation::Stage(create_content(7, 1, 0..10)),
        Operation::DiscardStaged,
        Operation::Stage(add_payload(create_tombstone())),
        Operation::InstallStaged,
        Operation::Put(create_content(3, 2, 0..10)),
        Operation::Put(create_content(4, 1, 0..10)),
        Operation::DiscardAbove(create_version(3)),
        Operation::SetDurableVersion(create_version(2)),
        Operation::Stage(create_content(5, 3, 0..30)),
    ]
}

async fn write_fixture() {
    let disks = DIRECTORY_NAMES.map(|name| MemoryDisk::new(name, 16 * MIB));
    for (group, journal_bytes) in GROUPS.into_iter().zip([1, 32 * KIB]) {
        let options = StoreOptions { journal_bytes: Some(journal_bytes), ..StoreOptions::default() };
        let store = open_store(&disks, &options).await.unwrap();
        store.lock_group(group).commit(create_operations(), Some(group.0.into())).unwrap();
        store.delete_data(vec![DataId(2)]).await.unwrap();
        store.put_server_record(format!("record {group}").into()).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    save_directories("format-1", &disks);
}

fn save_directories(fixture_name: &str, disks: &[MemoryDisk]) {
    for disk in disks {
        let directory = get_fixture_path(fixture_name).join(disk.get_name());
        std::fs::create_dir_all(&directory).unwrap();
        for name in disk.list_files().unwrap() {
            std::fs::write(directory.join(&name), read_file(disk, &name)).unwrap();
        }
    }
}

fn should_write_fixture(fixture_name: &str) -> bool {
    std::env::var_os("EPOCHFS_WRITE_FIXTURES").is_some() && !get_fixture_path(fixture_name).exists()
}

fn load_directory(fixture_name: &str, name: &str) -> MemoryDisk {
    let disk = MemoryDisk::new(name, 16 * MIB);
    for entry in std::fs::read_dir(get_fixture_path(fixture_name).join(name)).unwrap().map(Result::unwrap) {
        write_file(&disk, entry.file_name().to_str().unwrap(), &std::fs::read(entry.path()).unwrap());
    }
    disk
}

#[test]
fn format_1_is_readable() {
    run_simulation(0, async {
        if should_write_fixture("format-1") {
            write_fixture().await;
        }
        let store = open_store(&DIRECTORY_NAMES.map(|name| load_directory("format-1", name)), &StoreOptions::default())
            .await
            .unwrap();
        assert_eq!(store.get_server_record(), b"record 65535");
        assert_eq!((store.list_groups(), store.get_synced_position()), (GROUPS.to_vec(), 6));
        for (group, expected_events) in GROUPS.into_iter().zip([vec![3, 2, 2], vec![65_535, 2]]) {
            assert_eq!(store.lock_group(group).get_metadata().0, expected_events);
            store.lock_group(group).commit(vec![Operation::InstallStaged], None).unwrap();
            let expected_extents = [
                create_extent(1, 1, 65_500..65_520),
                create_extent(1, 1, 65_520..65_536),
                create_extent(1, 1, 65_536..65_700),
                create_tombstone(),
                create_extent(5, 3, 0..30),
            ];
            assert_eq!(list_extents(&store, group), expected_extents);
        }
        assert_eq!(find_corrupt_extents(&store).await, []);
    });
}

fn list_coded_extents(sequence: u64) -> [Extent; 2] {
    [5..10, 65_000..70_000].map(|range| Extent { kind: ExtentKind::Coded, ..create_extent(sequence, sequence, range) })
}

/// The snapshot holds the first write and fragment, and only the journal holds the second ones.
async fn write_coded_fixture() {
    let disks = [MemoryDisk::new("first", 16 * MIB)];
    for (sequence, journal_bytes) in [(1, 1), (2, 32 * KIB)] {
        let options = StoreOptions { journal_bytes: Some(journal_bytes), ..StoreOptions::default() };
        let (store, extents) = (open_store(&disks, &options).await.unwrap(), list_coded_extents(sequence));
        store.raise_format_version(epochfs_types::FeatureVersion::V2).await.unwrap();
        let content = ExtentContent::Coded(create_descriptor(&extents));
        let operations = extents.map(|extent| Operation::Put(NewExtent { extent, content: content.clone() }));
        store.lock_group(GROUP).commit(operations.into(), None).unwrap();
        for number in [40 * sequence, 0] {
            put_fragment(&store, create_key(number)).await.unwrap();
        }
        store.release_fragments(&[create_key(0)], store.begin_inventory()).unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    save_directories("format-2", &disks);
}

#[test]
fn format_2_is_readable() {
    run_simulation(0, async {
        if should_write_fixture("format-2") {
            write_coded_fixture().await;
        }
        let store = open_disk(&load_directory("format-2", "first")).await.unwrap();
        let expected_extents = [1, 2].map(list_coded_extents);
        assert_eq!(list_extents(&store, GROUP), expected_extents.concat());
        let expected_descriptors = expected_extents.map(|extents| (extents[0].version, create_descriptor(&extents)));
        assert_eq!(store.lock_group(GROUP).list_descriptors(), expected_descriptors);
        assert_eq!(read_fragments(&store).await, [40, 80].map(|number| (create_key(number), true)).into());
    });
}
