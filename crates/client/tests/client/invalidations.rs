//! The calls of an external cache: the invalidations that saves cause, and the release of lease holds.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochfs_client::metadata::InodeId;
use epochfs_client::{ExternalCache, File, OpenOptions};
use futures::future::BoxFuture;

use crate::cluster::{Cluster, generate_data, run_with_cluster};

const CLIENT_COUNT: u64 = 24;
const RANK_BYTES: u64 = 1000;

#[derive(Default)]
struct CountingCache {
    invalidation_count: AtomicU64,
    size: AtomicU64,
}

impl ExternalCache for CountingCache {
    fn invalidate_file(&self, _: InodeId, size: u64) -> BoxFuture<'_, ()> {
        self.invalidation_count.fetch_add(1, Ordering::SeqCst);
        self.size.fetch_max(size, Ordering::SeqCst);
        Box::pin(async {})
    }
}

async fn open_on_new_clients(cluster: &Cluster, client_count: u64) -> (Vec<File>, Vec<Arc<CountingCache>>) {
    let (mut files, mut caches) = (Vec::new(), Vec::new());
    for _ in 0..client_count {
        let (client, cache) = (cluster.connect_client().await, Arc::new(CountingCache::default()));
        client.set_external_cache(cache.clone()).unwrap();
        files.push(client.open_path("/checkpoint", OpenOptions::CREATE).await.unwrap());
        caches.push(cache);
    }
    (files, caches)
}

fn count_invalidations(caches: &[Arc<CountingCache>]) -> u64 {
    caches.iter().map(|cache| cache.invalidation_count.load(Ordering::SeqCst)).sum()
}

/// The creator is told the size once, when the file becomes shared. No call waits for that.
fn check_creator(caches: &[Arc<CountingCache>]) {
    assert!(count_invalidations(&caches[..1]) <= 1, "a save has notified its own client");
}

async fn write_rank(file: &File, rank: u64) {
    file.write(rank * RANK_BYTES, generate_data(rank, RANK_BYTES)).await.unwrap();
}

/// In this order, each close raises the committed size, and no two can share a notification.
#[test]
fn sequential_closes_of_a_checkpoint_notify_each_client_at_most_twice() {
    run_with_cluster(async |cluster| {
        let (files, caches) = open_on_new_clients(cluster, CLIENT_COUNT).await;
        for (file, rank) in files.iter().zip(0..) {
            write_rank(file, rank).await;
        }
        for (file, closed_count) in files.into_iter().zip(1..) {
            file.close().await.unwrap();
            for cache in &caches[closed_count as usize..] {
                assert!(cache.size.load(Ordering::SeqCst) >= closed_count * RANK_BYTES);
            }
        }
        let invalidation_count = count_invalidations(&caches);
        assert!(invalidation_count <= 2 * CLIENT_COUNT, "{invalidation_count} invalidations");
    });
}

#[test]
fn saves_within_the_size_do_not_notify_clients_that_cache_no_data() {
    run_with_cluster(async |cluster| {
        let (files, caches) = open_on_new_clients(cluster, CLIENT_COUNT).await;
        for (file, rank) in files.into_iter().zip(0..) {
            file.set_size(CLIENT_COUNT * RANK_BYTES).await.unwrap();
            write_rank(&file, rank).await;
            file.close().await.unwrap();
        }
        assert_eq!(count_invalidations(&caches[1..]), CLIENT_COUNT - 1);
        check_creator(&caches);
    });
}

#[test]
fn only_a_save_that_changes_the_size_is_announced_again() {
    run_with_cluster(async |cluster| {
        let (files, caches) = open_on_new_clients(cluster, 2).await;
        for rank in 0..3 {
            for _ in 0..3 {
                write_rank(&files[0], rank).await;
                files[0].sync().await.unwrap();
                assert_eq!(count_invalidations(&caches[1..]), rank + 1);
                check_creator(&caches);
            }
        }
    });
}
