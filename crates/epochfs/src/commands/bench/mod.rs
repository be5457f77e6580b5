//! `epochfs bench`.

mod checkpoint;
mod cycle;
mod metadata;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
pub use checkpoint::run_with_progress;
use epochfs_bench::{Pattern, Target};
use epochfs_config::CLIENT_CONFIG_NAME;

use crate::arguments::GlobalArguments;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RECORD_SIZE: ByteSize = ByteSize::gib(1);

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Write a checkpoint with all ranks at once, then verify every byte through other clients
    Checkpoint(checkpoint::CheckpointArguments),
    /// Read and verify fields of 40 KiB to 4 MiB, of which a few are far more popular than the rest
    Read(checkpoint::ReadArguments),
    /// Run the forecast cycle of checkpoints, reads and deletions, with a membership change or a failure
    Cycle(Box<cycle::CycleArguments>),
    /// Provide clients on another machine to `epochfs bench cycle --remote-workers`
    CycleWorker(cycle::CycleWorkerArguments),
    /// Create, stat, list and delete files in one directory, and open one file on all ranks
    Metadata(metadata::MetadataArguments),
    /// Runs the job on standard input
    #[command(hide = true)]
    Worker,
}

impl BenchCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        match self {
            Self::Checkpoint(arguments) => checkpoint::run_checkpoint(global, arguments).await,
            Self::Read(arguments) => checkpoint::run_read(global, arguments).await,
            Self::Cycle(arguments) => cycle::run_benchmark(global, *arguments).await,
            Self::CycleWorker(arguments) => cycle::run_worker(global, arguments).await,
            Self::Metadata(arguments) => arguments.run(global).await,
            Self::Worker => epochfs_bench::run_worker().await,
        }
    }
}

/// Returns `record_size`, or the default of `pattern`.
fn select_record_bytes(record_size: Option<ByteSize>, pattern: Pattern) -> Result<u64> {
    let record_bytes = record_size.map_or(pattern.get_default_record_bytes(), |size| size.0);
    ensure!((1..=MAX_RECORD_SIZE.0).contains(&record_bytes), "--record-size must be from 1 byte to {MAX_RECORD_SIZE}");
    Ok(record_bytes)
}

/// Returns `mount_points`, or `client_count` library clients if there are none.
fn select_target(global: &GlobalArguments, mount_points: Vec<PathBuf>, client_count: NonZero<usize>) -> Result<Target> {
    if mount_points.is_empty() {
        return Ok(Target::Library {
            config_path: global.get_config_path(CLIENT_CONFIG_NAME)?,
            client_count: client_count.get(),
        });
    }
    for path in &mount_points {
        ensure!(path.is_dir(), "the mount point {} is not an accessible directory", path.display());
    }
    Ok(Target::Mounts(mount_points))
}
