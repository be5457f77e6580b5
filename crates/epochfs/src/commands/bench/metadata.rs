//! `epochfs bench metadata`.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use epochfs_bench::{CreateSteps, MetadataBenchmark, MetadataPhase, MetadataReport, MetadataWorkload, Percentiles};
use serde::Serialize;

use super::{PROGRESS_INTERVAL, select_target};
use crate::arguments::GlobalArguments;
use crate::progress::Progress;

/// Through mounts each rank is a thread.
const MAX_MOUNT_RANK_COUNT: u64 = 32_768;
const MAX_FILE_SIZE: ByteSize = ByteSize::mib(64);

#[derive(clap::Args)]
pub struct MetadataArguments {
    /// The same directory in each mount. Without any, the benchmark uses the client library and --config
    #[arg(value_name = "MOUNT_POINT")]
    mount_points: Vec<PathBuf>,
    /// Number of library clients
    #[arg(long, default_value = "16", conflicts_with = "mount_points", value_name = "COUNT")]
    clients: NonZero<usize>,
    /// Number of concurrent operations [default: 128 per library client, 4 per mount]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20), value_name = "COUNT")]
    ranks: Option<u64>,
    /// Number of files of all ranks together
    #[arg(long, default_value = "100000", value_parser = clap::value_parser!(u64).range(1..=100_000_000), value_name = "COUNT")]
    files: u64,
    /// Bytes per file
    #[arg(long, default_value = "0B")]
    size: ByteSize,
    /// Call fsync on each created file before closing it
    #[arg(long)]
    fsync: bool,
    /// Look each name up before creating it. With --fsync, a library client then sends the requests of a mount
    #[arg(long)]
    look_up: bool,
    /// Give each file its size without writing to it, so that the storage servers are not involved
    #[arg(long)]
    sparse: bool,
    /// Give each rank a directory of its own. The phase list needs a shared one
    #[arg(long)]
    directory_per_rank: bool,
    /// The phases to run, in this order
    #[arg(
        long,
        value_enum,
        ignore_case = true,
        value_delimiter = ',',
        default_value = "create,stat,list,share,delete"
    )]
    phase: Vec<MetadataPhase>,
    /// Selects the directory. Runs that share files need the same seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    workload: MetadataWorkload,
    client_count: usize,
    connect_seconds: f64,
    phases: Vec<MetadataReport>,
}

impl MetadataArguments {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        ensure!(self.size <= MAX_FILE_SIZE, "--size is {}; the limit is {MAX_FILE_SIZE}", self.size);
        let (mount_count, client_count) = (self.mount_points.len() as u64, self.clients.get() as u64);
        let rank_count =
            self.ranks.unwrap_or(if mount_count > 0 { 4 * mount_count } else { client_count.saturating_mul(128) });
        ensure!(
            mount_count == 0 || rank_count <= MAX_MOUNT_RANK_COUNT,
            "--ranks is {rank_count}; through mounts the limit is {MAX_MOUNT_RANK_COUNT}"
        );
        let target = select_target(global, self.mount_points, self.clients)?;
        let seed = self.seed.unwrap_or_else(|| epochfs_runtime::get_random_u64() >> 16);
        let workload = MetadataWorkload {
            seed,
            rank_count,
            file_count: self.files,
            file_bytes: self.size.0,
            has_rank_directories: self.directory_per_rank,
            create_steps: CreateSteps { should_look_up: self.look_up, is_sparse: self.sparse, should_sync: self.fsync },
        };
        let start_time = Instant::now();
        let benchmark = MetadataBenchmark::connect(workload, &target).await?;
        let connect_seconds = start_time.elapsed().as_secs_f64();
        let result = run_phases(&benchmark, workload, &self.phase).await;
        let close_result = benchmark.close().await;
        let report = Report { workload, client_count: target.get_client_count(), connect_seconds, phases: result? };
        global.print_result(&report, format_report)?;
        close_result
    }
}

async fn run_phases(
    benchmark: &MetadataBenchmark,
    workload: MetadataWorkload,
    phases: &[MetadataPhase],
) -> Result<Vec<MetadataReport>> {
    let mut reports = Vec::new();
    for &phase in phases {
        let (progress, progress_count) = (Progress::new(format_phase_name(phase)), Arc::new(AtomicU64::new(0)));
        let mut report = std::pin::pin!(benchmark.run_phase(phase, progress_count.clone()));
        reports.push(loop {
            if let Ok(report) = tokio::time::timeout(PROGRESS_INTERVAL, &mut report).await {
                break report?;
            }
            let count = progress_count.load(Ordering::Relaxed);
            progress.update(count, workload.count_operations(phase), count.to_string());
        });
    }
    Ok(reports)
}

fn format_phase_name(phase: MetadataPhase) -> String {
    format!("{phase:?}").to_lowercase()
}

fn format_report(report: &Report) -> String {
    let MetadataWorkload { seed, rank_count, file_count, file_bytes, .. } = report.workload;
    let format_latency = |latency: Option<Percentiles>| {
        latency.map_or("-".to_owned(), |latency| {
            [latency.p50, latency.p99, latency.max].map(|seconds| format!("{:.2}", seconds * 1e3)).join(" / ")
        })
    };
    let mut lines = vec![
        format!("{file_count} files of {file_bytes} bytes, {rank_count} ranks, seed {seed}"),
        format!("{} clients connected in {:.3} s", report.client_count, report.connect_seconds),
        format!("{:<7} {:>9} {:>11}  {:<28} probe in ms", "phase", "seconds", "per second", "p50 / p99 / max in ms"),
    ];
    lines.extend(report.phases.iter().map(|phase| {
        let (latency, probe_latency) =
            (format_latency(phase.latency_seconds), format_latency(phase.probe_latency_seconds));
        let (name, seconds, rate) = (format_phase_name(phase.phase), phase.wall_seconds, phase.operations_per_second);
        format!("{name:<7} {seconds:>9.3} {rate:>11.0}  {latency:<28} {probe_latency}")
    }));
    lines.extend(report.phases.iter().filter_map(|phase| {
        let (name, open_seconds, close_seconds) =
            (format_phase_name(phase.phase), phase.open_seconds?, phase.close_seconds?);
        Some(format!("{name}: all ranks opened the file in {open_seconds:.3} s, and closed it in {close_seconds:.3} s"))
    }));
    lines.join("\n")
}
