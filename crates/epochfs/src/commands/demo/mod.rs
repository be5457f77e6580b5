//! `epochfs demo`: the arguments and the checkpoint's size.

mod report;
mod scenario;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use epochfs_local::{ClusterSize, LocalCluster, LocalSettings};

use super::temporary_cluster::run_on_temporary_cluster;
use crate::arguments::GlobalArguments;
use crate::output::format_bytes;
use crate::process::get_core_count;

const MIN_CHECKPOINT_SIZE: ByteSize = ByteSize::mib(16);
/// Three copies and the fragments of eight checkpoints, and slack for migration and for data that awaits deletion.
const REQUIRED_SPACE_FACTOR: u64 = 52;

#[derive(clap::Args)]
pub struct DemoArguments {
    /// Size of one checkpoint [default: 64MiB per core, from 256MiB to 1GiB, and less if the disk is small]
    #[arg(long)]
    size: Option<ByteSize>,
    /// Use the client library instead of mounts, on a machine without FUSE
    #[arg(long)]
    library: bool,
    /// Directory under which the temporary cluster is created [default: $TMPDIR or /tmp]
    #[arg(long)]
    directory: Option<PathBuf>,
}

pub async fn run_demo(global: &GlobalArguments, arguments: DemoArguments) -> Result<()> {
    let parent = arguments.directory.unwrap_or_else(std::env::temp_dir);
    let checkpoint_bytes = choose_checkpoint_bytes(&parent, arguments.size)?;
    if !arguments.library {
        let device = std::fs::File::options().read(true).write(true).open("/dev/fuse");
        device.context("FUSE is not usable here; run `epochfs demo --library` instead. Cannot open /dev/fuse")?;
    }
    let mount_count = if arguments.library { 0 } else { scenario::CLIENT_COUNT + 1 };
    let size = ClusterSize { server_count: Some(scenario::SERVER_COUNT), mount_count: Some(mount_count) };
    let run_scenario = async |cluster: &LocalCluster| scenario::run_scenario(cluster, checkpoint_bytes).await;
    let report = run_on_temporary_cluster(&parent, size, LocalSettings::default(), run_scenario).await?;
    global.print_result(&report, report::format_report)?;
    ensure!(report.wrong_bytes == 0, "{} bytes were wrong", report.wrong_bytes);
    Ok(())
}

fn choose_checkpoint_bytes(directory: &Path, requested_size: Option<ByteSize>) -> Result<u64> {
    let space = rustix::fs::statvfs(directory).with_context(|| format!("cannot use {}", directory.display()))?;
    let free_bytes = space.f_bavail * space.f_frsize;
    let default_bytes =
        (ByteSize::mib(64).0 * get_core_count().clamp(4, 16) as u64).min(free_bytes / REQUIRED_SPACE_FACTOR);
    let bytes = requested_size.map_or(default_bytes.max(MIN_CHECKPOINT_SIZE.0), |size| size.0);
    ensure!(
        bytes >= MIN_CHECKPOINT_SIZE.0,
        "--size is {}; expected at least {MIN_CHECKPOINT_SIZE}",
        format_bytes(bytes)
    );
    let required_bytes = bytes.saturating_mul(REQUIRED_SPACE_FACTOR);
    ensure!(
        required_bytes <= free_bytes,
        "checkpoints of {} need {}, and {} has {} free; lower --size, or pass another --directory",
        format_bytes(bytes),
        format_bytes(required_bytes),
        directory.display(),
        format_bytes(free_bytes)
    );
    Ok(bytes)
}
