//! Machines, their processes and the network between them. It knows nothing about epochfs.

mod disk;
mod link_queue;
mod machine;
mod network;
mod process;
mod runner;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

pub use disk::{flip_used_bit, read_file};
use epochfs_runtime::Safeguard;
pub use machine::{Machine, get_address};
pub use network::Network;
use parking_lot::Mutex;
pub use process::{CrashKind, CrashTrigger, Process};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub use runner::{Outcome, enable_logging, run_simulation};
use rustc_hash::FxHasher;
use tokio::time::Instant;

/// How often each rare path was reached.
pub type Coverage = BTreeMap<&'static str, u64>;

/// The state that all machines of one simulation share.
pub struct World {
    /// The connections between the machines.
    pub network: Network,
    /// The rule that this simulation runs without.
    pub disabled_safeguard: Option<Safeguard>,
    /// The feature version with which the cluster is created.
    pub initial_version: std::sync::OnceLock<epochfs_types::FeatureVersion>,
    start_time: Instant,
    random: Mutex<SmallRng>,
    coverage: Mutex<Coverage>,
    /// The lowest value of each measurement.
    minimums: Mutex<BTreeMap<&'static str, u64>>,
    trace: Mutex<FxHasher>,
}

impl World {
    fn new(seed: u64, disabled_safeguard: Option<Safeguard>) -> Arc<Self> {
        Arc::new(Self {
            network: Network::default(),
            disabled_safeguard,
            initial_version: Default::default(),
            start_time: Instant::now(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            coverage: Mutex::default(),
            minimums: Mutex::default(),
            trace: Mutex::default(),
        })
    }

    /// Returns the virtual time since the start.
    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Returns a uniformly distributed value of `range`.
    pub fn draw_value<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.random.lock().random_range(range)
    }

    /// Returns `true` with `probability`.
    pub fn draw_bool(&self, probability: f64) -> bool {
        self.random.lock().random_bool(probability)
    }

    /// Returns one of `items`, or `None` if there is none.
    pub fn draw_item<T: Clone>(&self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[self.draw_value(0..items.len())].clone())
    }

    /// Returns `N` different ones of `items`.
    pub fn take_items<T, const N: usize>(&self, mut items: Vec<T>) -> [T; N] {
        [(); N].map(|()| items.remove(self.draw_value(0..items.len())))
    }

    /// Returns one of `options`.
    pub fn draw_option<T: Clone, const N: usize>(&self, options: [T; N]) -> T {
        options[self.draw_value(0..N)].clone()
    }

    /// Returns a duration of at most `max_milliseconds`. Each order of magnitude is equally likely.
    pub fn draw_duration(&self, max_milliseconds: u64) -> Duration {
        Duration::from_millis((max_milliseconds as f64).powf(self.draw_value(0.0..=1.0)) as u64)
    }

    /// Counts that the path or event `name` was reached.
    pub fn record_coverage(&self, name: &'static str) {
        *self.coverage.lock().entry(name).or_default() += 1;
    }

    /// Returns how often the path `name` was reached so far.
    pub fn get_coverage_count(&self, name: &str) -> u64 {
        self.coverage.lock().get(name).copied().unwrap_or(0)
    }

    /// Returns the lowest value that a process has reported for the measurement `name` since the last call.
    pub fn take_minimum(&self, name: &str) -> Option<u64> {
        self.minimums.lock().remove(name)
    }

    /// Adds `event` and the current time to the hash that identifies the execution.
    fn record_trace(&self, event: impl Hash) {
        (self.get_time(), event).hash(&mut *self.trace.lock());
    }

    fn get_trace_hash(&self) -> u64 {
        self.trace.lock().finish()
    }
}
