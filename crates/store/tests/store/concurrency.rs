//! Commits, deletions, snapshots and compaction on real threads and a real directory.

use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::DirectoryDisk;
use epochfs_store::{Operation, Store, StoreOptions};
use epochfs_types::{DataId, Extent, GroupIndex};
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

const GROUP_COUNT: u32 = 8;

async fn write_and_delete(store: TestStore, group: GroupIndex) {
    let mut random = StdRng::seed_from_u64(group.0.into());
    for sequence in 1..200 {
        let offset = random.random_range(0..MIB);
        let extent =
            create_extent(sequence, random.random_range(0..8), offset..offset + random.random_range(1..400 * KIB));
        let operations = vec![Operation::Put(add_payload(extent)), Operation::SetDurableVersion(extent.version)];
        store.lock_group(group).commit(operations, Some(sequence)).unwrap();
        if random.random_bool(0.03) {
            store.delete_data(vec![DataId(random.random_range(0..8))]).await.unwrap();
        } else if random.random_bool(0.02) {
            assert_eq!(find_corrupt_extents(&store).await, []);
        }
    }
}

/// Opens the store, runs `workload`, and returns each group's final state. All threads have ended when it returns.
fn run_process(path: &std::path::Path, workload: impl AsyncFnOnce(&TestStore)) -> Vec<(Vec<Extent>, EventList)> {
    let options = StoreOptions {
        segment_bytes: Some(256 * KIB),
        journal_bytes: Some(16 * KIB),
        compaction_delay: Duration::ZERO,
        ..StoreOptions::default()
    };
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_time().build().unwrap().block_on(async {
        let store = Store::open(vec![Arc::new(DirectoryDisk::open(path).unwrap())], options).await.unwrap();
        workload(&store).await;
        store.sync_all().await.unwrap();
        assert_eq!(find_corrupt_extents(&store).await, []);
        let get_state = |group| (list_extents(&store, group), store.lock_group(group).get_metadata().clone());
        (0..GROUP_COUNT).map(GroupIndex).map(get_state).collect()
    })
}

#[test]
fn restart_reproduces_the_result_of_concurrent_commits_and_deletions() {
    let directory = tempfile::tempdir().unwrap();
    let expected_states = run_process(directory.path(), async |store| {
        for group in (0..GROUP_COUNT).map(GroupIndex) {
            store.lock_group(group).commit(Vec::new(), Some(0)).unwrap();
        }
        let writers = (0..GROUP_COUNT).map(|index| tokio::spawn(write_and_delete(store.clone(), GroupIndex(index))));
        join_all(writers).await.into_iter().for_each(Result::unwrap);
    });
    assert_eq!(run_process(directory.path(), async |_| ()), expected_states);
}
