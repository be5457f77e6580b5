//! The simulated machine of a task, and the clocks and random source that depend on it.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use epochfs_instrumentation::{Hooks, install_hooks};
use epochfs_types::FeatureVersion;
use futures::future::BoxFuture;
use tokio::task::AbortHandle;

use crate::{Listener, Safeguard, Stream};

/// A simulated machine. Tasks inherit the host of the task that spawns them; production tasks have none.
pub trait Host: Send + Sync {
    /// Records a new task, so that a crash can abort it.
    fn register_task(&self, task: AbortHandle);
    /// Returns `Pending` while the host is paused.
    fn poll_runnable(&self, context: &mut Context<'_>) -> Poll<()>;
    /// Returns the time that the next blocking operation takes.
    fn get_blocking_delay(&self) -> Duration;
    /// See [`get_random_u64`].
    fn get_random_u64(&self) -> u64;
    /// See [`get_wall_time`].
    fn get_wall_time(&self) -> SystemTime;
    /// See [`get_boot_time`].
    fn get_boot_time(&self) -> Duration;
    /// See [`crate::is_safeguard_enabled`].
    fn is_safeguard_enabled(&self, safeguard: Safeguard) -> bool;
    /// See [`get_initial_version`].
    fn get_initial_version(&self) -> FeatureVersion {
        FeatureVersion::LATEST
    }
    /// See [`crate::record_coverage`].
    fn record_coverage(&self, name: &'static str);
    /// See [`crate::record_measurement`].
    fn record_measurement(&self, _name: &'static str, _value: u64) {}
    /// See [`crate::connect`].
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    /// See [`crate::listen`].
    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

tokio::task_local! {
    pub(crate) static HOST: Arc<dyn Host>;
}

pub(crate) fn get_host() -> Option<Arc<dyn Host>> {
    HOST.try_with(Arc::clone).ok()
}

/// Returns the feature version of a new cluster. Only a simulation can choose an earlier one than the latest.
pub fn get_initial_version() -> FeatureVersion {
    get_host().map_or(FeatureVersion::LATEST, |host| host.get_initial_version())
}

/// Returns [`FeatureVersion::OLDEST_RUNNING`], unless a simulation runs an earlier version.
pub fn get_oldest_running_version() -> FeatureVersion {
    get_initial_version().min(FeatureVersion::OLDEST_RUNNING)
}

/// Directs the instrumentation of each task to its host.
pub(crate) fn install_host_hooks() {
    install_hooks(Hooks {
        is_safeguard_enabled: |safeguard| get_host().is_none_or(|host| host.is_safeguard_enabled(safeguard)),
        record_coverage: |name| get_host().into_iter().for_each(|host| host.record_coverage(name)),
        record_measurement: |name, value| get_host().into_iter().for_each(|host| host.record_measurement(name, value)),
    });
}

/// Returns a uniformly distributed random number.
pub fn get_random_u64() -> u64 {
    get_host().map_or_else(rand::random, |host| host.get_random_u64())
}

/// Returns the wall clock time. It can jump, so no safety property may depend on it.
pub fn get_wall_time() -> SystemTime {
    get_host().map_or_else(SystemTime::now, |host| host.get_wall_time())
}

/// Returns `CLOCK_BOOTTIME`, which is monotonic and also advances while the machine is suspended.
pub fn get_boot_time() -> Duration {
    if let Some(host) = get_host() {
        return host.get_boot_time();
    }
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // Like the standard library's clocks, it calls the C library, so that a preloaded library can let days pass.
    #[allow(unsafe_code)]
    // SAFETY: `time` is valid for writes.
    let result = unsafe { libc::clock_gettime(libc::CLOCK_BOOTTIME, &raw mut time) };
    assert_eq!(result, 0, "CLOCK_BOOTTIME is unavailable");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
