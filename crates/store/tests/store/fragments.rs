//! Fragments: puts, releases, corruption, compaction and crashes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::{Disk, DiskFaults, MemoryDisk, ThrottledDisk};
use epochfs_store::{FragmentError, Store, StoreError, StoreOptions};
use epochfs_types::{DataId, FragmentKey, GroupIndex, RequestId, SessionId, compute_checksums};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::host::{Observed, run_simulation};
use crate::support::*;

/// Eight consecutive numbers share a file.
pub fn create_key(number: u64) -> FragmentKey {
    let (group, data_id) = (GroupIndex(number as u32 % 3), DataId(number / 8));
    FragmentKey { group, data_id, session_id: SessionId(1), request_id: RequestId(number), index: 2 }
}

fn get_content(key: &FragmentKey) -> Bytes {
    get_expected_bytes(create_version(key.request_id.0), 0..(1 + key.request_id.0 % 40) * 4 * KIB)
}

pub async fn put_fragment(store: &TestStore, key: FragmentKey) -> Result<(), StoreError> {
    let content = get_content(&key);
    store.commit_fragment(key, store.write_fragment(compute_checksums(0, &content), content).await?).await
}

/// Reads every fragment, and returns whether each is readable. Panics on wrong bytes.
pub async fn read_fragments(store: &TestStore) -> BTreeMap<FragmentKey, bool> {
    let mut results = BTreeMap::new();
    for fragment in Vec::from_iter(store.list_groups().into_iter().flat_map(|group| store.list_fragments(group))) {
        let result = store.read_fragment(&fragment.key, 0..fragment.length).await;
        results.insert(fragment.key, result.is_ok());
        assert!(
            result.ok().is_none_or(|(bytes, _)| bytes == get_content(&fragment.key)),
            "wrong bytes in {fragment:?}"
        );
    }
    results
}

#[test]
fn fragment_is_immutable_and_any_part_of_it_is_readable() {
    run_simulation(0, async {
        let ((_, store), key) = (create_store(16 * MIB).await, create_key(39));
        assert_eq!(store.read_fragment(&key, 0..1).await, Err(FragmentError::Missing));
        for _ in 0..2 {
            put_fragment(&store, key).await.unwrap();
        }
        let other = store.write_fragment(compute_checksums(0, b"other"), "other".into()).await.unwrap();
        assert!(matches!(store.commit_fragment(key, other).await, Err(StoreError::InvalidArgument(_))));
        for range in [0..160 * KIB, 64 * KIB..128 * KIB, 1..2, 65_535..140_000] {
            let expected_bytes = get_content(&key).slice(range.start as usize..range.end as usize);
            let expected_checksums = compute_checksums(range.start, &expected_bytes);
            assert!(store.read_fragment(&key, range).await == Ok((expected_bytes, expected_checksums)));
        }
        for range in [5..5, 0..160 * KIB + 1] {
            assert!(matches!(store.read_fragment(&key, range).await, Err(FragmentError::InvalidRange { .. })));
        }
        assert_eq!((store.get_usage().fragment_bytes, store.get_usage().stored_bytes), (160 * KIB, 0));
        assert_eq!(store.list_data_ids(), [key.data_id]);
        store.delete_data(vec![key.data_id]).await.unwrap();
        assert_eq!((store.get_fragment(&key), store.get_usage().fragment_bytes), (None, 0));
    });
}

#[test]
fn release_keeps_fragments_that_were_put_or_renewed_since_the_inventory_began() {
    run_simulation(0, async {
        let ((_, store), keys) = (create_store(16 * MIB).await, [0, 3, 6].map(create_key));
        for key in keys {
            put_fragment(&store, key).await.unwrap();
        }
        let mark = store.begin_inventory();
        put_fragment(&store, keys[0]).await.unwrap();
        assert_eq!(store.renew_fragment(&keys[1]).await, Ok(true));
        assert_eq!(store.release_fragments(&keys, mark), Ok(1));
        assert_eq!(store.renew_fragment(&keys[2]).await, Ok(false));
        put_fragment(&store, keys[2]).await.unwrap();
        assert_eq!(store.release_fragments(&keys, mark), Ok(0));
        assert_eq!(store.release_fragments(&keys, store.begin_inventory()), Ok(3));
    });
}

#[test]
fn corrupt_fragment_stays_listed_across_a_restart_and_is_not_renewed() {
    run_simulation(0, async {
        let ((disk, store), key) = (create_store(16 * MIB).await, create_key(39));
        put_fragment(&store, key).await.unwrap();
        disk.flip_bit(&list_files(&disk, "segment-")[0], 100).unwrap();
        assert_eq!(store.verify_fragment(&key).await, Err(FragmentError::Corrupt));
        store.wait_for_corrupt_fragment().await;
        store.sync_all().await.unwrap();
        drop(store);
        let store = open_disk(&disk).await.unwrap();
        assert!(store.get_fragment(&key).unwrap().is_corrupt);
        assert_eq!((store.renew_fragment(&key).await, store.get_usage().corrupt_fragment_count), (Ok(false), 1));
        assert!(store.read_fragment(&key, 64 * KIB..65 * KIB).await.is_ok());
        put_fragment(&store, key).await.unwrap();
        assert_eq!((store.verify_fragment(&key).await, store.get_usage().corrupt_fragment_count), (Ok(()), 0));
    });
}

#[test]
fn commit_is_synced_while_an_earlier_fragment_cannot_be_written() {
    run_simulation(0, async {
        let (disk, store) = create_store(64 * MIB).await;
        store.put_server_record(Vec::new()).await.unwrap();
        // Only the journal has preallocated space.
        disk.set_capacity(disk.get_used_bytes());
        let mut put = Box::pin(put_fragment(&store, create_key(39)));
        assert!(tokio::time::timeout(Duration::from_secs(1), &mut put).await.is_err());
        let position = store.lock_group(GROUP).commit(Vec::new(), Some(1)).unwrap();
        store.wait_synced(position).await.unwrap();
        disk.set_capacity(64 * MIB);
        put.await.unwrap();
    });
}

#[test]
fn put_fails_with_its_sync() {
    run_simulation(0, async {
        let (disk, store) = create_store(16 * MIB).await;
        disk.set_faults(DiskFaults { fail_syncs: true, ..DiskFaults::default() });
        assert!(matches!(put_fragment(&store, create_key(1)).await, Err(StoreError::Io { operation: "sync", .. })));
        assert_eq!(store.get_fragment(&create_key(1)), None);
    });
}

#[test]
fn fragments_that_an_old_directory_lacks_are_corrupt_from_the_start() {
    run_simulation(0, async {
        let (mut disks, options) =
            (["first", "second"].map(|name| MemoryDisk::new(name, 16 * MIB)), StoreOptions::default());
        let store = open_store(&disks, &options).await.unwrap();
        disks[1] = disks[1].copy_after_power_loss(0);
        for number in 0..10 {
            put_fragment(&store, create_key(number)).await.unwrap();
        }
        drop(store);
        let store = open_store(&disks, &options).await.unwrap();
        let get_validity = |key| (key, !store.get_fragment(&key).unwrap().is_corrupt);
        let reported_validity = BTreeMap::from_iter((0..10).map(create_key).map(get_validity));
        assert!(reported_validity.values().any(|is_valid| !is_valid));
        assert_eq!(reported_validity, read_fragments(&store).await);
    });
}

#[tokio::test]
async fn slow_directory_gets_less_than_its_share_of_the_space() {
    let disks = ["fast", "slow"].map(|name| Arc::new(MemoryDisk::new(name, 256 * MIB)) as Arc<dyn Disk>);
    let slow_disk = Arc::new(ThrottledDisk::new(disks[1].clone(), (512 * KIB).try_into().unwrap()));
    let store = &Store::open(vec![disks[0].clone(), slow_disk], StoreOptions::default()).await.unwrap();
    let put_number = |number| async move { put_fragment(store, create_key(number)).await.unwrap() };
    stream::iter((39..8000).step_by(40)).for_each_concurrent(6, put_number).await;
    let directories = store.list_directories();
    assert!(directories[0].written_bytes > 3 * directories[1].written_bytes, "{directories:?}");
    assert!(directories[1].write_count > 0 && directories[1].sync_count > 0, "{directories:?}");
}

/// For each fragment whose last operation is durable, whether it must be present.
type ExpectedPresence = BTreeMap<FragmentKey, bool>;

async fn run_random_operations(store: &TestStore, expected_presence: &Mutex<ExpectedPresence>, mut random: StdRng) {
    for step in 1..30 {
        put_durable_extent(store, create_extent(step, 1000, 0..random.random_range(1..100 * KIB))).unwrap();
        let put_and_record = |key| async move {
            expected_presence.lock().retain(|other_key, is_present| *other_key != key || *is_present);
            put_fragment(store, key).await.unwrap();
            expected_presence.lock().insert(key, true);
        };
        let numbers = (4 * step..4 * step + 4).chain([random.random_range(0..4 * step)]);
        join_all(numbers.map(create_key).map(put_and_record)).await;
        let deleted_id = random.random_bool(0.3).then(|| DataId(random.random_range(0..=step / 2)));
        let is_removed =
            |key: &FragmentKey, _: &mut bool| deleted_id.map_or(random.random_bool(0.15), |id| key.data_id == id);
        let keys = Vec::from_iter(expected_presence.lock().extract_if(.., is_removed).map(|(key, _)| key));
        match deleted_id {
            Some(data_id) => store.delete_data(vec![data_id]).await.unwrap(),
            None => _ = store.release_fragments(&keys, store.begin_inventory()).unwrap(),
        }
        store.sync_all().await.unwrap();
        expected_presence.lock().extend(keys.into_iter().map(|key| (key, false)));
        store.request_space();
    }
}

async fn check_power_losses(seed: u64) {
    let disks = Vec::from_iter((0..=seed % 2).map(|index| MemoryDisk::new(&format!("disk-{index}"), 64 * MIB)));
    let options = StoreOptions {
        segment_bytes: Some(400 * KIB),
        journal_bytes: Some(1 + seed * 8 * KIB),
        writer_count: 2,
        ..StoreOptions::default()
    };
    let (expected_presence, images) = (Arc::new(Mutex::new(ExpectedPresence::new())), Arc::new(Mutex::new(Vec::new())));
    let observer = {
        let (disks, expected_presence, images) = (disks.clone(), expected_presence.clone(), images.clone());
        let random = Mutex::new(StdRng::seed_from_u64(!seed));
        Arc::new(move || {
            if random.lock().random_bool(0.03) {
                let copies =
                    Vec::from_iter(disks.iter().map(|disk| disk.copy_after_power_loss(random.lock().random())));
                images.lock().push((copies, expected_presence.lock().clone()));
            }
        })
    };
    let disks =
        disks.into_iter().map(|inner| Arc::new(Observed { inner, observer: observer.clone() }) as Arc<dyn Disk>);
    let store = Store::open(disks.collect(), options.clone()).await.unwrap();
    run_random_operations(&store, &expected_presence, StdRng::seed_from_u64(seed)).await;
    drop(store);
    let images = std::mem::take(&mut *images.lock());
    assert!(images.len() > 5);
    for (disks, expected_presence) in images {
        let fragments = read_fragments(&open_store(&disks, &options).await.unwrap()).await;
        assert!(fragments.values().all(|is_readable| *is_readable));
        for (key, is_expected) in expected_presence {
            assert_eq!(fragments.contains_key(&key), is_expected, "{key:?}");
        }
    }
}

#[test]
fn power_loss_keeps_every_confirmed_put_release_and_deletion() {
    let coverage = BTreeSet::from_iter((0..16).flat_map(|seed| run_simulation(seed, check_power_losses(seed))));
    for name in ["store_fragment_moved", "store_snapshot"] {
        assert!(coverage.contains(name), "no seed reached {name}");
    }
}
