//! Checkpoints that `epochfs bench checkpoint` writes and verifies through a test cluster's mounts.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::Value;

use crate::support::{TestCluster, expect_success, wait_until};

pub const PATTERNS: [&str; 3] = ["file-per-process", "segments", "interleaved"];

#[derive(Clone, Copy)]
pub struct Checkpoint {
    pub seed: u64,
    pub pattern: &'static str,
    pub rank_count: u64,
    pub rank_bytes: u64,
}

impl Checkpoint {
    /// Returns a checkpoint of 16 ranks. `seed` also selects the pattern.
    pub fn new(seed: u64, total_bytes: u64) -> Self {
        Self { seed, pattern: PATTERNS[seed as usize % PATTERNS.len()], rank_count: 16, rank_bytes: total_bytes / 16 }
    }

    pub fn write(self, cluster: &TestCluster) -> Self {
        assert_eq!(self.run_phase(cluster, "write")["write"]["bytes"], self.rank_count * self.rank_bytes);
        self
    }

    /// Reads every byte through another mount than the one that wrote it.
    pub fn verify(self, cluster: &TestCluster) {
        let report = self.run_phase(cluster, "verify");
        assert_eq!(report["verify"]["bytes"], self.rank_count * self.rank_bytes);
        assert_eq!(report["wrong_bytes"], 0);
    }

    pub fn delete(self, cluster: &TestCluster) {
        self.run_phase(cluster, "delete");
    }

    pub fn create_command(self, cluster: &TestCluster, phase: &str) -> std::process::Command {
        let mut command =
            cluster.create_command(&["bench", "checkpoint", "--json", "--phase", phase, "--pattern", self.pattern]);
        for (option, value) in [("--seed", self.seed), ("--ranks", self.rank_count), ("--size", self.rank_bytes)] {
            command.args([option, &value.to_string()]);
        }
        command.args(cluster.list_mount_points());
        command
    }

    fn run_phase(self, cluster: &TestCluster, phase: &str) -> Value {
        serde_json::from_str(&expect_success(&mut self.create_command(cluster, phase))).unwrap()
    }
}

/// Writes one checkpoint with each pattern.
pub fn write_all_patterns(cluster: &TestCluster, first_seed: u64, total_bytes: u64) -> Vec<Checkpoint> {
    (first_seed..).take(PATTERNS.len()).map(|seed| Checkpoint::new(seed, total_bytes).write(cluster)).collect()
}

/// Sets a flag when it is dropped, also in a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `change` while checkpoints of every pattern are written without a break.
///
/// Each pattern's checkpoints are verified and deleted, except the last, which is returned unverified.
pub fn write_during_change(cluster: &TestCluster, total_bytes: u64, change: impl FnOnce()) -> Vec<Checkpoint> {
    let (should_stop, started_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let write_checkpoints = |first_seed: u64| {
        let mut checkpoint = Checkpoint::new(first_seed, total_bytes).write(cluster);
        started_count.fetch_add(1, Ordering::Relaxed);
        while !should_stop.load(Ordering::Relaxed) {
            let next = Checkpoint::new(checkpoint.seed + PATTERNS.len() as u64, total_bytes).write(cluster);
            checkpoint.verify(cluster);
            checkpoint.delete(cluster);
            checkpoint = next;
        }
        checkpoint
    };
    std::thread::scope(|scope| {
        let stop_guard = StopGuard(&should_stop);
        let writers = [1000, 1001, 1002].map(|first_seed| scope.spawn(move || write_checkpoints(first_seed)));
        wait_until("every writer has started", || started_count.load(Ordering::Relaxed) == writers.len() as u64);
        change();
        drop(stop_guard);
        writers.map(|writer| writer.join().unwrap()).to_vec()
    })
}
