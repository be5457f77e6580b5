//! Recovery from damaged labels, journals and snapshots.

use epochfs_runtime::{Disk, MemoryDisk};
use epochfs_store::{NewExtent, Operation, StoreError, StoreOptions};
use epochfs_types::{DataId, Extent, compute_checksum};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::host::run_simulation;
use crate::support::*;

const SECTOR_BYTES: usize = 4096;
const COPY_ALIGNMENT_BYTES: usize = 512;
const HEADER_BYTES: usize = 32;

/// Returns a disk whose snapshot and journal both hold puts and whose last record is a deletion, and its extents.
async fn create_image() -> (MemoryDisk, Vec<Extent>) {
    let disk = MemoryDisk::new("disk", 16 * MIB);
    let options = StoreOptions { journal_bytes: Some(48 * KIB), ..StoreOptions::default() };
    let store = open_store(std::slice::from_ref(&disk), &options).await.unwrap();
    for sequence in 1..20 {
        put_durable_extent(&store, create_extent(sequence, sequence % 3, sequence * 50..sequence * 60)).unwrap();
        store.sync_all().await.unwrap();
    }
    store.delete_data(vec![DataId(0)]).await.unwrap();
    assert_eq!(list_files(&disk, "journal-"), ["journal-0000000002"]);
    disk.open_file("synced-position").unwrap().sync_data().unwrap();
    disk.sync_directory().unwrap();
    (disk.copy_after_power_loss(0), list_extents(&store, GROUP))
}

const METADATA_FILES: [&str; 3] = ["label", "snapshot", "journal-0000000002"];

/// Returns the offsets of the frame copies in `content`.
fn find_copies(content: &[u8]) -> Vec<usize> {
    (0..content.len())
        .step_by(COPY_ALIGNMENT_BYTES)
        .filter(|&offset| content[offset + 4..].starts_with(b"EPFS"))
        .collect()
}

/// Returns the offsets of the body of the frame copy at `offset`.
fn get_body_range(content: &[u8], offset: usize) -> std::ops::Range<usize> {
    let body_bytes = u32::from_le_bytes(*content[offset + 24..].first_chunk().unwrap());
    offset + HEADER_BYTES..offset + HEADER_BYTES + body_bytes as usize
}

/// Gives the frame copy at `offset` checksums that match its changed body.
fn update_checksums(content: &mut [u8], offset: usize) {
    let body_checksum = compute_checksum(&content[get_body_range(content, offset)]);
    content[offset + 28..offset + HEADER_BYTES].copy_from_slice(&body_checksum.to_le_bytes());
    let header_checksum = compute_checksum(&content[offset + 4..offset + HEADER_BYTES]);
    content[offset..offset + 4].copy_from_slice(&header_checksum.to_le_bytes());
}

#[test]
fn bit_flip_in_any_metadata_byte_is_repaired() {
    run_simulation(0, async {
        let (disk, expected_extents) = create_image().await;
        for name in METADATA_FILES {
            let content = read_file(&disk, name);
            for offset in
                find_copies(&content).into_iter().flat_map(|offset| offset..get_body_range(&content, offset).end)
            {
                let copy = disk.copy_after_power_loss(0);
                copy.flip_bit(name, (8 * offset + offset % 8) as u64).unwrap();
                let store = open_disk(&copy).await.unwrap();
                assert_eq!(list_extents(&store, GROUP), expected_extents, "byte {offset} of {name}");
                assert!(read_file(&copy, name) == content, "byte {offset} of {name} is not repaired");
            }
        }
    });
}

/// Returns a copy of `disk` in which the sectors of the file `name` with `sector_indexes` are destroyed.
fn destroy_sectors(disk: &MemoryDisk, name: &str, sector_indexes: &[usize]) -> MemoryDisk {
    let (copy, mut content) = (disk.copy_after_power_loss(0), read_file(disk, name));
    sector_indexes.iter().for_each(|&index| content.chunks_mut(SECTOR_BYTES).nth(index).unwrap().fill(0xa5));
    write_file(&copy, name, &content);
    copy
}

#[test]
fn loss_of_any_metadata_sector_is_repaired() {
    run_simulation(0, async {
        let (disk, expected_extents) = create_image().await;
        for name in METADATA_FILES {
            for sector_index in 0..read_file(&disk, name).len().div_ceil(SECTOR_BYTES) {
                let store = open_disk(&destroy_sectors(&disk, name, &[sector_index])).await.unwrap();
                assert_eq!(list_extents(&store, GROUP), expected_extents, "sector {sector_index} of {name}");
            }
        }
    });
}

#[test]
fn any_unreadable_metadata_sector_is_repaired() {
    run_simulation(0, async {
        let (disk, expected_extents) = create_image().await;
        for name in METADATA_FILES {
            let content = read_file(&disk, name);
            for sector_index in 0..content.len().div_ceil(SECTOR_BYTES) {
                let copy = disk.copy_after_power_loss(0);
                copy.make_unreadable(name, sector_index as u64).unwrap();
                let store = open_disk(&copy).await.unwrap();
                assert_eq!(list_extents(&store, GROUP), expected_extents, "sector {sector_index} of {name}");
                assert!(read_file(&copy, name) == content, "sector {sector_index} of {name} is not repaired");
            }
        }
    });
}

#[test]
fn frame_with_two_unreadable_copies_is_refused_without_a_change() {
    run_simulation(0, async {
        let (disk, _) = create_image().await;
        for name in METADATA_FILES {
            for offsets in find_copies(&read_file(&disk, name)).chunks(2) {
                let copy = disk.copy_after_power_loss(0);
                offsets.iter().for_each(|offset| copy.make_unreadable(name, (offset / SECTOR_BYTES) as u64).unwrap());
                let error = open_disk(&copy).await.err().unwrap();
                assert!(error.to_string().contains(&format!("cannot read disk/{name}")), "{offsets:?}: {error}");
                assert_eq!(copy.get_written_bytes(), 0);
            }
        }
    });
}

#[test]
fn unreadable_frame_that_a_power_loss_has_torn_is_dropped() {
    run_simulation(0, async {
        let (disk, store) = create_store(16 * MIB).await;
        let name = "journal-0000000001";
        for sequence in 1..10 {
            let (expected_extents, old_copies) = (list_extents(&store, GROUP), find_copies(&read_file(&disk, name)));
            let old_position = read_file(&disk, "synced-position");
            put_durable_extent(&store, create_extent(sequence, sequence, 0..10)).unwrap();
            store.sync_all().await.unwrap();
            let torn_disk = disk.copy_after_power_loss(0);
            let position_file = torn_disk.open_file("synced-position").unwrap();
            position_file.set_length(0).unwrap();
            position_file.write_at(0, &mut [std::io::IoSlice::new(&old_position)]).unwrap();
            if sequence % 2 == 0 {
                torn_disk.make_unreadable("synced-position", 0).unwrap();
            }
            for offset in find_copies(&read_file(&disk, name)).split_off(old_copies.len()) {
                torn_disk.make_unreadable(name, (offset / SECTOR_BYTES) as u64).unwrap();
            }
            let recovered_store = open_disk(&torn_disk).await.unwrap();
            assert_eq!(list_extents(&recovered_store, GROUP), expected_extents, "commit {sequence}");
            put_durable_extent(&recovered_store, create_extent(sequence, sequence, 0..10)).unwrap();
            recovered_store.sync_all().await.unwrap();
            let reopened_store = open_disk(&torn_disk.copy_after_power_loss(0)).await.unwrap();
            assert_eq!(list_extents(&reopened_store, GROUP), list_extents(&store, GROUP), "commit {sequence}");
        }
    });
}

#[test]
fn several_unreadable_frames_are_refused_beside_an_unreadable_position() {
    run_simulation(0, async {
        let (disk, store) = create_store(16 * MIB).await;
        let name = "journal-0000000001";
        let old_copy_count = find_copies(&read_file(&disk, name)).len();
        for sequence in 1..3 {
            put_durable_extent(&store, create_extent(sequence, sequence, 0..10)).unwrap();
            store.sync_all().await.unwrap();
        }
        let failing_disk = disk.copy_after_power_loss(0);
        failing_disk.make_unreadable("synced-position", 0).unwrap();
        for offset in find_copies(&read_file(&disk, name)).split_off(old_copy_count) {
            failing_disk.make_unreadable(name, (offset / SECTOR_BYTES) as u64).unwrap();
        }
        assert!(open_disk(&failing_disk).await.is_err());
    });
}

#[test]
#[should_panic(expected = "known issue")]
fn long_unreadable_torn_frame_is_dropped() {
    run_simulation(0, async {
        let disk = MemoryDisk::new("disk", 16 * MIB);
        let options = StoreOptions { journal_bytes: Some(2 * MIB), ..StoreOptions::default() };
        let store = open_store(std::slice::from_ref(&disk), &options).await.unwrap();
        store.put_server_record(vec![1; 200 * KIB as usize]).await.unwrap();
        let torn_disk = disk.copy_after_power_loss(0);
        torn_disk.open_file("synced-position").unwrap().set_length(0).unwrap();
        (0..101).for_each(|sector_index| torn_disk.make_unreadable("journal-0000000001", sector_index).unwrap());
        assert!(open_disk(&torn_disk).await.is_ok(), "known issue: the store refuses a torn frame of 101 sectors");
    });
}

#[test]
fn journal_write_that_destroys_its_sectors_loses_no_earlier_commit() {
    run_simulation(0, async {
        let (disk, store) = create_store(16 * MIB).await;
        let name = "journal-0000000001";
        for sequence in 1..10 {
            let (expected_extents, old_copies) = (list_extents(&store, GROUP), find_copies(&read_file(&disk, name)));
            put_durable_extent(&store, create_extent(sequence, sequence, 0..10)).unwrap();
            store.sync_all().await.unwrap();
            let new_copies = find_copies(&read_file(&disk, name)).split_off(old_copies.len());
            let sector_indexes: Vec<_> = new_copies.iter().map(|offset| offset / SECTOR_BYTES).collect();
            let recovered_store = open_disk(&destroy_sectors(&disk, name, &sector_indexes)).await.unwrap();
            assert_eq!(list_extents(&recovered_store, GROUP), expected_extents, "commit {sequence}");
        }
    });
}

#[test]
fn damage_to_both_copies_is_refused() {
    run_simulation(0, async {
        let (disk, _) = create_image().await;
        for name in METADATA_FILES {
            let copy = disk.copy_after_power_loss(0);
            for offset in &find_copies(&read_file(&disk, name))[..2] {
                copy.flip_bit(name, 8 * (offset + HEADER_BYTES) as u64).unwrap();
            }
            let error = open_disk(&copy).await.err().unwrap();
            assert!(matches!(&error, StoreError::Damaged { path, .. } if *path == format!("disk/{name}")), "{error}");
        }
    });
}

#[test]
fn unknown_format_version_is_refused() {
    run_simulation(0, async {
        let (disk, _) = create_image().await;
        let mut label = read_file(&disk, "label");
        label[HEADER_BYTES] = 99;
        update_checksums(&mut label, 0);
        write_file(&disk, "label", &label);
        let error = open_disk(&disk).await.err().unwrap();
        assert!(error.to_string().contains("has format version 99"), "{error}");
    });
}

#[test]
fn payload_that_is_a_journal_is_never_replayed() {
    run_simulation(0, async {
        let (disk, expected_extents) = create_image().await;
        let store = open_disk(&disk).await.unwrap();
        let payload = read_file(&disk, METADATA_FILES[2]);
        let extent = create_extent(100, 9, 0..payload.len() as u64);
        let content = NewExtent::from_payload(extent, payload.into());
        store.lock_group(GROUP).commit(vec![Operation::Put(content)], None).unwrap();
        store.delete_data(vec![DataId(9)]).await.unwrap();
        let store = open_disk(&disk.copy_after_power_loss(0)).await.unwrap();
        assert_eq!(list_extents(&store, GROUP), expected_extents);
    });
}

/// Changes random bytes of `content`. Most changes get valid checksums, so that they reach the decoders.
fn mutate_file(content: &mut Vec<u8>, random: &mut StdRng) {
    let offset = *find_copies(content).choose(random).unwrap();
    let has_valid_checksums = random.random_bool(0.8);
    let range = if has_valid_checksums { get_body_range(content, offset) } else { 0..content.len() };
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(range.clone());
        let length = *[1, 1, 2, 9, 600].choose(random).unwrap();
        content[start..range.end.min(start + length)].fill(*[0, 1, 0xff, random.random()].choose(random).unwrap());
    }
    if has_valid_checksums {
        update_checksums(content, offset);
    } else if random.random_bool(0.3) {
        content.truncate(random.random_range(range));
    }
}

#[test]
fn recovery_of_mutated_files_never_panics() {
    run_simulation(0, async {
        let (disk, _) = create_image().await;
        let mut random = StdRng::seed_from_u64(0);
        let mut refusal_count = 0;
        for _ in 0..5000 {
            let copy = disk.copy_after_power_loss(0);
            let name = METADATA_FILES.choose(&mut random).unwrap();
            let mut content = read_file(&copy, name);
            mutate_file(&mut content, &mut random);
            write_file(&copy, name, &content);
            let Ok(store) = open_disk(&copy).await else {
                refusal_count += 1;
                continue;
            };
            for extent in store.list_groups().into_iter().flat_map(|group| list_stored_extents(&store, group)) {
                let result = store.read_extent(&extent, extent.get_extent().get_range()).await;
                assert!(result.is_err() || result.is_ok_and(|bytes| bytes.len() as u64 == extent.get_extent().length));
            }
            put_durable_extent(&store, create_extent(50, 1, 0..2000)).unwrap();
            store.delete_data(vec![DataId(1)]).await.unwrap();
        }
        assert!((1000..4000).contains(&refusal_count), "refusal_count is {refusal_count}");
    });
}
