//! Measures one store without a network. `docs/developers/store.md` has the results.

mod workload;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Parser;
use epochfs_runtime::{DirectoryDisk, Disk};
use epochfs_store::{Store, StoreOptions};

use crate::workload::{BenchmarkStore, Stopwatch, Workload, read_process_counter};

const GIB: u64 = 1 << 30;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scenario {
    /// Writes the data, and reads it three times: cold, again, and from the page cache.
    Throughput,
    /// Keeps the store 80% full with eight checkpoints, and replaces the oldest one 16 times.
    Cycle,
    /// Writes the data, and reports the index's memory and the time of a restart.
    Restart,
}

/// Measures one store without a network.
#[derive(Parser)]
struct Arguments {
    /// What to measure.
    scenario: Scenario,
    /// Directory in which the store is created, and removed again.
    parent_directory: PathBuf,
    /// Number of extents, in all or in one checkpoint.
    #[arg(long, default_value_t = 8192)]
    extent_count: u64,
    /// Length of each extent.
    #[arg(long, default_value_t = 1 << 20)]
    extent_bytes: u64,
    /// Number of extents that are unsynced, or being read, at any time.
    #[arg(long, default_value_t = 128)]
    concurrency: usize,
    /// Number of data directories.
    #[arg(long, default_value_t = 1)]
    directory_count: usize,
    /// See `StoreOptions`.
    #[arg(long, default_value_t = StoreOptions::default().writer_count)]
    writer_count: usize,
    /// Use the page cache for all transfers.
    #[arg(long)]
    buffered: bool,
}

struct Benchmark {
    directories: Vec<tempfile::TempDir>,
    options: StoreOptions,
    workload: Workload,
}

impl Benchmark {
    /// Opens the store and runs `operation`. The store's threads have ended when it returns.
    fn run_with_store(&self, operation: impl AsyncFnOnce(BenchmarkStore) -> Result<()>) -> Result<()> {
        let open_disk =
            |directory: &tempfile::TempDir| Ok(Arc::new(DirectoryDisk::open(directory.path())?) as Arc<dyn Disk>);
        let disks = self.directories.iter().map(open_disk).collect::<Result<_>>()?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_time().build()?;
        runtime.block_on(async { operation(Store::open(disks, self.options.clone()).await?).await })
    }

    fn list_files(&self) -> Result<Vec<PathBuf>> {
        let entries = self.directories.iter().map(std::fs::read_dir).collect::<Result<Vec<_>, _>>()?;
        entries.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
    }

    fn evict_page_cache(&self) -> Result<()> {
        for path in self.list_files()? {
            rustix::fs::fadvise(std::fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }

    async fn write_first_checkpoint(&self, store: &BenchmarkStore) -> Result<()> {
        let stopwatch = Stopwatch::start();
        self.workload.write_checkpoint(store, 0).await?;
        println!("write: {}", stopwatch.format_rate(self.workload.get_checkpoint_bytes()));
        Ok(())
    }

    fn measure_throughput(&self) -> Result<()> {
        self.run_with_store(async |store| {
            self.write_first_checkpoint(&store).await?;
            self.evict_page_cache()?;
            for name in ["cold read", "second read", "third read"] {
                let stopwatch = Stopwatch::start();
                self.workload.read_checkpoint(&store, 0).await?;
                println!("{name}: {}", stopwatch.format_rate(self.workload.get_checkpoint_bytes()));
            }
            Ok(())
        })
    }

    fn measure_cycle(&mut self) -> Result<()> {
        let checkpoint_bytes = self.workload.get_checkpoint_bytes();
        self.options.capacity_bytes = Some(10 * checkpoint_bytes);
        self.run_with_store(async |store| {
            for first_checkpoint in [0, 8, 16] {
                let (stopwatch, start_bytes) = (Stopwatch::start(), read_process_counter("io", "wchar")?);
                for checkpoint in first_checkpoint..first_checkpoint + 8 {
                    if checkpoint >= 8 {
                        self.workload.delete_checkpoint(&store, checkpoint - 8).await?;
                    }
                    self.workload.write_checkpoint(&store, checkpoint).await?;
                }
                let amplification = (read_process_counter("io", "wchar")? - start_bytes) as f64 / (8 * checkpoint_bytes) as f64;
                let rate = stopwatch.format_rate(8 * checkpoint_bytes);
                let file_bytes: u64 = self.list_files()?.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum();
                let used_gib = file_bytes as f64 / GIB as f64;
                println!("from checkpoint {first_checkpoint}: {rate}, amplification {amplification:.4}, {used_gib:.2} GiB used");
            }
            self.workload.read_checkpoint(&store, 16).await
        })
    }

    fn measure_restart(&self) -> Result<()> {
        self.run_with_store(async |store| {
            let start_kib = read_process_counter("status", "VmRSS")?;
            self.write_first_checkpoint(&store).await?;
            let added_bytes = read_process_counter("status", "VmRSS")?.saturating_sub(start_kib) * 1024;
            println!("memory: {} bytes per extent", added_bytes / self.workload.extent_count);
            Ok(())
        })?;
        self.evict_page_cache()?;
        let start_time = std::time::Instant::now();
        self.run_with_store(async |store| {
            println!("restart: {:.3} s", start_time.elapsed().as_secs_f64());
            let stored_bytes = store.get_usage().stored_bytes;
            ensure!(stored_bytes == self.workload.get_checkpoint_bytes(), "stored_bytes is {stored_bytes}");
            Ok(())
        })
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directories = (0..arguments.directory_count).map(|_| tempfile::tempdir_in(&arguments.parent_directory));
    let mut benchmark = Benchmark {
        directories: directories.collect::<Result<_, _>>()?,
        options: StoreOptions {
            writer_count: arguments.writer_count,
            use_direct_io: !arguments.buffered,
            ..StoreOptions::default()
        },
        workload: Workload::new(arguments.extent_count, arguments.extent_bytes, arguments.concurrency),
    };
    match arguments.scenario {
        Scenario::Throughput => benchmark.measure_throughput(),
        Scenario::Cycle => benchmark.measure_cycle(),
        Scenario::Restart => benchmark.measure_restart(),
    }
}
