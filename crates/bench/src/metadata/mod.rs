//! The metadata benchmark: many ranks create, stat, list and delete files in one directory.
//!
//! Each phase checks the previous ones through other clients. Meanwhile a probe measures the delay for other work.

mod directory;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use directory::Directory;
use epochfs_runtime::{Buffer, spawn_owned};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::sync::Barrier;
use tokio::task::JoinHandle;

use crate::{FileSystem, Percentiles, Target, connect_client};

const SHARED_FILE_NAME: &str = "shared";
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// A timed part of the metadata benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum MetadataPhase {
    /// Create, write and close every file
    Create,
    /// Look up every file through another client, and check its size
    Stat,
    /// List the directory through one client, and check that each file appears once
    List,
    /// Open one file on all ranks at once, write one record of --size on each, then close it
    Open,
    /// Like open, with a shared flock on each rank
    Share,
    /// Remove every file, and the directory
    Delete,
}

/// The parameters of the metadata benchmark.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MetadataWorkload {
    /// Selects the directory.
    pub seed: u64,
    /// Number of ranks, each of which runs one operation at a time. Through mounts, each is a thread.
    pub rank_count: u64,
    /// Number of files of all ranks together.
    pub file_count: u64,
    /// Size of each file.
    pub file_bytes: u64,
    /// Whether each rank has its files in a directory of its own.
    pub has_rank_directories: bool,
    /// How each file is created.
    #[serde(flatten)]
    pub create_steps: CreateSteps,
}

/// The calls that create a file, besides `open` and `close`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CreateSteps {
    /// Whether its name is looked up first.
    pub should_look_up: bool,
    /// Whether it gets its size from `ftruncate` instead of a write.
    pub is_sparse: bool,
    /// Whether it is synced before it is closed.
    pub should_sync: bool,
}

/// The figures of one [`MetadataPhase`].
#[derive(Clone, Debug, Serialize)]
pub struct MetadataReport {
    /// The phase.
    pub phase: MetadataPhase,
    /// Files, or ranks for `open` and `share`.
    pub operation_count: u64,
    /// Time until the last rank finished.
    pub wall_seconds: f64,
    /// For a shared file, the time until all ranks had opened it.
    pub open_seconds: Option<f64>,
    /// For a shared file, the time from the last rank's write until the last close.
    pub close_seconds: Option<f64>,
    /// `operation_count` divided by `wall_seconds`.
    pub operations_per_second: f64,
    /// Time of one operation. `None` for `list`.
    pub latency_seconds: Option<Percentiles>,
    /// Time in which another rank created and removed a file in another directory.
    pub probe_latency_seconds: Option<Percentiles>,
}

/// Connected clients, which run the phases.
pub struct MetadataBenchmark {
    workload: MetadataWorkload,
    file_systems: Vec<FileSystem>,
}

/// What the ranks of one phase share.
struct PhaseState {
    workload: MetadataWorkload,
    phase: MetadataPhase,
    /// Rank N uses the element N, modulo their number.
    directories: Vec<Directory>,
    data: Bytes,
    barrier: Barrier,
    /// When all ranks had opened the shared file, and when all had written it.
    barrier_times: [OnceLock<Instant>; 2],
    progress_count: Arc<AtomicU64>,
}

impl MetadataPhase {
    fn shares_file(self) -> bool {
        matches!(self, Self::Open | Self::Share)
    }
}

impl MetadataWorkload {
    /// Returns the number of operations in `phase`.
    pub fn count_operations(&self, phase: MetadataPhase) -> u64 {
        if phase.shares_file() { self.rank_count } else { self.file_count }
    }
}

impl MetadataBenchmark {
    /// Connects all clients of `target` at once.
    pub async fn connect(workload: MetadataWorkload, target: &Target) -> Result<Self> {
        let file_systems = match target {
            Target::Mounts(directories) => directories.iter().cloned().map(FileSystem::Mount).collect(),
            Target::Library { config_path, client_count } => {
                let tasks = std::iter::repeat_n(config_path.clone(), *client_count).map(|config_path| {
                    tokio::spawn(async move { connect_client(&config_path).await.map(FileSystem::Library) })
                });
                join_tasks(tasks).await?
            }
        };
        Ok(Self { workload, file_systems })
    }

    /// Ends the clients' sessions.
    pub async fn close(self) -> Result<()> {
        try_join_all(self.file_systems.iter().map(FileSystem::close)).await.map(drop)
    }

    /// Runs `phase`, and adds its finished operations to `progress_count`.
    pub async fn run_phase(&self, phase: MetadataPhase, progress_count: Arc<AtomicU64>) -> Result<MetadataReport> {
        let (workload, file_system) = (self.workload, &self.file_systems[0]);
        let path = format!("metadata-{}", workload.seed);
        let probe_path = format!("{path}-probe");
        file_system.create_directory(&path).await?;
        file_system.create_directory(&probe_path).await?;
        let mut paths = vec![path.clone(); self.file_systems.len()];
        let has_rank_directories = workload.has_rank_directories && !phase.shares_file();
        if has_rank_directories {
            ensure!(phase != MetadataPhase::List, "the phase list needs one directory for all ranks");
            paths = Vec::from_iter((0..workload.rank_count).map(|rank| format!("{path}/{rank}")));
            try_join_all(paths.iter().map(|path| file_system.create_directory(path))).await?;
        }
        let file_systems = self.file_systems.iter().cycle().skip(usize::from(phase != MetadataPhase::Create));
        let directories =
            try_join_all(file_systems.zip(&paths).map(|(file_system, path)| Directory::resolve(file_system, path)))
                .await?;
        let data = (0..workload.file_bytes).map(|_| rand::random::<u8>()).collect();
        let barrier = Barrier::new(workload.rank_count as usize);
        if phase.shares_file() {
            directories[0].create_file(SHARED_FILE_NAME, &Bytes::new(), CreateSteps::default()).await?;
        }
        let barrier_times = Default::default();
        let state = Arc::new(PhaseState { workload, phase, directories, data, barrier, barrier_times, progress_count });

        let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel();
        let probe =
            file_system.spawn_task(run_probe(Directory::resolve(file_system, &probe_path).await?, stop_receiver));
        let start_time = Instant::now();
        let rank_count = if phase == MetadataPhase::List { 1 } else { workload.rank_count };
        // Like a node of a job, each client starts its own ranks.
        let start_ranks = |(file_system, first_rank): (&FileSystem, u64)| {
            let (file_system, state) = (file_system.clone(), state.clone());
            let ranks = (first_rank..rank_count).step_by(self.file_systems.len());
            spawn_owned(async move {
                let tasks = ranks.map(|rank| file_system.spawn_task(state.clone().run_rank(rank)));
                try_join_all(tasks).await.map(|latencies| latencies.concat())
            })
        };
        let result = try_join_all(self.file_systems.iter().zip(0..).map(start_ranks)).await;
        let wall_seconds = start_time.elapsed().as_secs_f64();
        let [open_time, write_time] = state.barrier_times.each_ref().map(OnceLock::get);
        let close_seconds = write_time.map(|time| time.elapsed().as_secs_f64());
        drop(stop_sender);
        let (latencies, probe_latencies) = (result?.concat(), probe.await?);
        if phase.shares_file() {
            let size = state.directories[0].get_file_size(SHARED_FILE_NAME).await?;
            let expected_size = rank_count * workload.file_bytes;
            ensure!(size == expected_size, "the size of the shared file is {size}; expected {expected_size}");
        }

        file_system.remove_path(&probe_path).await?;
        file_system.remove_path(&format!("{path}/{SHARED_FILE_NAME}")).await?;
        if phase == MetadataPhase::Delete {
            try_join_all(paths.iter().filter(|_| has_rank_directories).map(|path| file_system.remove_path(path)))
                .await?;
            file_system.remove_path(&path).await?;
        }
        let operation_count = workload.count_operations(phase);
        Ok(MetadataReport {
            phase,
            operation_count,
            wall_seconds,
            open_seconds: open_time.map(|time| (*time - start_time).as_secs_f64()),
            close_seconds,
            operations_per_second: operation_count as f64 / wall_seconds,
            latency_seconds: Percentiles::compute(latencies),
            probe_latency_seconds: Percentiles::compute(probe_latencies),
        })
    }
}

async fn join_tasks<T>(tasks: impl Iterator<Item = JoinHandle<Result<T>>>) -> Result<Vec<T>> {
    try_join_all(tasks.map(async |task| task.await?)).await
}

async fn run_probe(
    directory: Directory,
    mut stop_receiver: tokio::sync::oneshot::Receiver<()>,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    while tokio::time::timeout(PROBE_INTERVAL, &mut stop_receiver).await.is_err() {
        let start_time = Instant::now();
        directory
            .create_file("probe", &Bytes::new(), CreateSteps::default())
            .await
            .context("cannot create the probe file")?;
        directory.remove_file("probe").await.context("cannot remove the probe file")?;
        latencies.push(start_time.elapsed());
    }
    Ok(latencies)
}

fn format_file_name(file_index: u64) -> String {
    format!("restart.{file_index:08}.nc")
}

fn parse_file_name(name: &[u8]) -> Option<usize> {
    std::str::from_utf8(name).ok()?.split('.').nth(1)?.parse().ok()
}

impl PhaseState {
    /// Returns the latency of each operation.
    async fn run_rank(self: Arc<Self>, rank: u64) -> Result<Vec<Duration>> {
        let directory = &self.directories[rank as usize % self.directories.len()];
        match self.phase {
            MetadataPhase::List => self.check_listing(directory).await.map(|()| Vec::new()),
            MetadataPhase::Open | MetadataPhase::Share => {
                self.measure_shared_open(directory, rank).await.map(|latency| vec![latency])
            }
            _ => {
                let mut latencies = Vec::new();
                for file_index in (rank..self.workload.file_count).step_by(self.workload.rank_count as usize) {
                    let (name, start_time) = (format_file_name(file_index), Instant::now());
                    self.run_file_operation(directory, &name)
                        .await
                        .with_context(|| format!("{:?} of {name} failed", self.phase))?;
                    latencies.push(start_time.elapsed());
                    self.progress_count.fetch_add(1, Ordering::Relaxed);
                }
                Ok(latencies)
            }
        }
    }

    async fn run_file_operation(&self, directory: &Directory, name: &str) -> Result<()> {
        match self.phase {
            MetadataPhase::Create => directory.create_file(name, &self.data, self.workload.create_steps).await,
            MetadataPhase::Delete => directory.remove_file(name).await,
            _ => {
                let (size, expected_size) = (directory.get_file_size(name).await?, self.workload.file_bytes);
                ensure!(size == expected_size, "the size is {size}; expected {expected_size}");
                Ok(())
            }
        }
    }

    async fn check_listing(&self, directory: &Directory) -> Result<()> {
        let mut is_listed = vec![false; self.workload.file_count as usize];
        let mark_name = |name: &[u8]| {
            let flag =
                parse_file_name(name).and_then(|file_index| is_listed.get_mut(file_index)).filter(|flag| !**flag);
            *flag.with_context(|| format!("the entry {} is unexpected or repeated", name.escape_ascii()))? = true;
            self.progress_count.fetch_add(1, Ordering::Relaxed);
            Ok(())
        };
        directory.list_names(mark_name).await?;
        let missing_count = is_listed.iter().filter(|is_listed| !**is_listed).count();
        ensure!(missing_count == 0, "{missing_count} files are missing from the listing");
        Ok(())
    }

    /// Returns the time that the open and the lock took. No rank closes the file before all have opened it.
    async fn measure_shared_open(&self, directory: &Directory, rank: u64) -> Result<Duration> {
        let start_time = Instant::now();
        let lock_owner = (self.phase == MetadataPhase::Share).then_some(rank);
        let mut result = directory.open_shared_file(SHARED_FILE_NAME, lock_owner).await;
        let latency = start_time.elapsed();
        self.progress_count.fetch_add(1, Ordering::Relaxed);
        self.wait_for_ranks(0).await;
        if let Some(file) = result.as_ref().ok().filter(|_| !self.data.is_empty()) {
            let mut data = Buffer::allocate(self.data.len());
            data.copy_from_slice(&self.data);
            result = file.write(rank * self.workload.file_bytes, data).await.and(result);
        }
        self.wait_for_ranks(1).await;
        result.context("cannot use the shared file")?.save_and_close().await?;
        Ok(latency)
    }

    async fn wait_for_ranks(&self, barrier_index: usize) {
        self.barrier.wait().await;
        self.barrier_times[barrier_index].get_or_init(Instant::now);
    }
}
