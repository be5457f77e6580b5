//! Increments of one counter under a lock. A lost update shows that two clients held the lock at once.

use std::sync::Arc;

use epochfs_client::metadata::{Lock, LockKind, LockMode};
use epochfs_client::{Client, File};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, open_or_create, read_bytes, wait_between_calls};
use crate::cluster::Cluster;

const PATH: &str = "/counter";

pub(super) struct LockWorkload {
    cluster: Arc<Cluster>,
    kind: LockKind,
    /// The values that were reported as saved.
    saved_values: Mutex<Vec<u64>>,
}

/// Returns an exclusive lock of the whole file for a new owner.
pub(super) fn create_lock(cluster: &Cluster, kind: LockKind) -> Lock {
    let owner = cluster.take_tick();
    Lock { kind, owner, process_id: 1, mode: LockMode::Exclusive, first_offset: 0, last_offset: u64::MAX }
}

impl LockWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let kind = cluster.world.draw_option([LockKind::Range, LockKind::WholeFile]);
        Self { cluster: cluster.clone(), kind, saved_values: Mutex::default() }
    }

    async fn read_counter(&self, file: &File) -> Option<u64> {
        let last_value = self.saved_values.lock().iter().copied().max().unwrap_or(0);
        let data = read_bytes(&self.cluster, file, 0, 8).await?;
        let value = data.try_into().map_or(0, u64::from_le_bytes);
        assert!(value >= last_value, "the counter is {value}, but {last_value} was saved");
        Some(value)
    }

    async fn increment_counter(&self, file: &File) -> Option<()> {
        let cluster = &*self.cluster;
        let value = self.read_counter(file).await? + 1;
        wait_between_calls(cluster).await;
        cluster.check_result(file.write(0, value.to_le_bytes().to_vec().into()).await)?;
        cluster.check_result(file.sync().await)?;
        let mut saved_values = self.saved_values.lock();
        assert!(!saved_values.contains(&value), "two holders of the lock have both saved the value {value}");
        saved_values.push(value);
        cluster.world.record_coverage("workload: increment saved");
        Some(())
    }

    /// After `timeout`, it drops the request of an even owner, and interrupts that of an odd one.
    async fn acquire_lock(&self, file: &File, lock: Lock, timeout: std::time::Duration) -> Option<()> {
        if lock.owner.is_multiple_of(2) {
            return self.cluster.check_result(tokio::time::timeout(timeout, file.set_lock(lock, true)).await.ok()?);
        }
        let result = file.set_lock_interruptibly(lock, true, tokio::time::sleep(timeout)).await;
        if result != Err(epochfs_client::Error::Interrupted) {
            return self.cluster.check_result(result);
        }
        let held_lock = self.cluster.check_result(file.test_lock(create_lock(&self.cluster, self.kind)).await)?;
        assert_ne!(held_lock, Some(lock), "an interrupted request holds its lock");
        None
    }

    /// Increments the counter under the lock. With `is_interruptible`, the wait for the lock may be abandoned.
    async fn run_session(&self, client: &Client, is_interruptible: bool) -> Option<()> {
        let file = open_or_create(&self.cluster, client, PATH).await?;
        let lock = create_lock(&self.cluster, self.kind);
        let timeout = if is_interruptible { self.cluster.world.draw_duration(1000) } else { std::time::Duration::MAX };
        self.acquire_lock(&file, lock, timeout).await?;
        self.increment_counter(&file).await;
        self.cluster.check_result(file.set_lock(Lock { mode: LockMode::Unlocked, ..lock }, false).await)?;
        self.cluster.check_result(file.close().await)
    }
}

impl Workload for LockWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client, self.cluster.world.draw_bool(0.3)).await;
        })
    }

    /// A lock that was leaked makes this wait forever.
    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move { self.run_session(&client, false).await.expect("errors are forbidden") })
    }
}
