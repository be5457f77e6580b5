//! A deterministic host with virtual time, and a disk wrapper that observes each change.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use epochfs_runtime::{Disk, DiskFile, DiskSpace, Host, Listener, MemoryDisk, Safeguard, Stream, spawn_on_host};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::AbortHandle;

const VIRTUAL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

struct TestHost {
    random: Mutex<StdRng>,
    coverage: Mutex<BTreeSet<&'static str>>,
}

impl Host for TestHost {
    fn register_task(&self, _: AbortHandle) {}

    fn poll_runnable(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }

    fn get_blocking_delay(&self) -> Duration {
        Duration::from_millis(self.random.lock().random_range(1..8))
    }

    fn get_random_u64(&self) -> u64 {
        self.random.lock().random()
    }

    fn get_wall_time(&self) -> SystemTime {
        unreachable!("the store reads no wall clock")
    }

    fn get_boot_time(&self) -> Duration {
        unreachable!("the store reads no boot clock")
    }

    fn is_safeguard_enabled(&self, _: Safeguard) -> bool {
        true
    }

    fn record_coverage(&self, name: &'static str) {
        self.coverage.lock().insert(name);
    }

    fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        unreachable!("the store opens no socket")
    }

    fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        unreachable!("the store opens no socket")
    }
}

/// Runs `test` on one thread, with blocking operations in an order that `seed` decides. Returns the coverage marks.
pub fn run_simulation(seed: u64, test: impl Future<Output = ()> + Send + 'static) -> BTreeSet<&'static str> {
    let host = Arc::new(TestHost { random: Mutex::new(StdRng::seed_from_u64(seed)), coverage: Mutex::default() });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let result =
        runtime.block_on(async { tokio::time::timeout(VIRTUAL_TIMEOUT, spawn_on_host(host.clone(), test)).await });
    assert!(matches!(result, Ok(Ok(()))), "seed {seed}: {result:?}");
    host.coverage.lock().clone()
}

/// Calls `observer` before each operation that changes `inner` or makes it durable.
#[derive(Clone)]
pub struct Observed<T> {
    pub inner: T,
    pub observer: Arc<dyn Fn() + Send + Sync>,
}

impl<T> Observed<T> {
    fn observe_change(&self) -> &T {
        (self.observer)();
        &self.inner
    }
}

impl<T: std::fmt::Debug> std::fmt::Debug for Observed<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl Disk for Observed<MemoryDisk> {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(Observed { inner: self.inner.open_file(name)?, observer: self.observer.clone() }))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.observe_change().rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.observe_change().remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.observe_change().sync_directory()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.inner.get_space()
    }
}

impl DiskFile for Observed<Arc<dyn DiskFile>> {
    fn get_identity(&self) -> io::Result<u128> {
        self.inner.get_identity()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        self.observe_change().write_at(offset, buffers)
    }

    fn reload_from_disk(&self) -> io::Result<()> {
        self.inner.reload_from_disk()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.observe_change().set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.observe_change().sync_data()
    }
}
