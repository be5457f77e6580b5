//! `epochfs bench checkpoint` and `epochfs bench read`.

use std::num::NonZero;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use epochfs_bench::{Checkpoint, Operation, Pattern, Percentiles, PhaseReport, Placement, Runner, Target};
use epochfs_types::MAX_FILE_SIZE_BYTES;
use serde::Serialize;

use super::{PROGRESS_INTERVAL, select_record_bytes, select_target};
use crate::arguments::{GlobalArguments, parse_duration};
use crate::output::{format_bytes, print_message};
use crate::progress::Progress;

const MAX_MOUNT_RANK_COUNT: usize = 16_384;
const MAX_RANK_COUNT: u32 = 1 << 20;

#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// The same directory in each mount. Without any, the benchmark uses the client library and --config
    #[arg(value_name = "MOUNT_POINT")]
    mount_points: Vec<PathBuf>,
    /// Number of library clients
    #[arg(long, default_value = "4", conflicts_with = "mount_points", value_name = "COUNT")]
    clients: NonZero<usize>,
    /// Number of ranks, on all machines together. Through mounts, each is a process, or a thread if this machine has over 1,024
    #[arg(long, default_value = "16", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_RANK_COUNT)), value_name = "COUNT")]
    ranks: u32,
    /// Bytes per rank
    #[arg(long, default_value = "256MiB")]
    size: ByteSize,
    /// Arrangement of the data in files
    #[arg(long, value_enum, ignore_case = true, default_value = "file-per-process")]
    pattern: Pattern,
    /// Assignment of ranks to mounts or library clients
    #[arg(long, value_enum, ignore_case = true, default_value = "round-robin")]
    placement: Placement,
    /// Bytes per write [default: 1MiB; for interleaved, 47008; for irregular, from 1 byte to 4MiB; for large slabs, 4MiB on average]
    #[arg(long, value_name = "SIZE")]
    record_size: Option<ByteSize>,
    /// Selects the directory and the data. Runs that share a checkpoint need the same seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Run only the ranks from FIRST to LAST, inclusive, on this machine
    #[arg(long, value_parser = parse_rank_range, requires = "seed", value_name = "FIRST-LAST")]
    only_ranks: Option<Range<u32>>,
    /// Start the first timed phase at this time, in seconds since 1970, together with other machines
    #[arg(long, value_parser = parse_duration, value_name = "UNIX_TIME")]
    start_at: Option<Duration>,
}

#[derive(clap::Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// The phases to run
    #[arg(long, value_enum, ignore_case = true, value_delimiter = ',', default_value = "write,verify,delete")]
    phase: Vec<CheckpointPhase>,
    /// Verify slabs with this number of ranks, which divide each variable anew [default: --ranks]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=MAX_MOUNT_RANK_COUNT as i64), conflicts_with = "only_ranks", value_name = "COUNT")]
    read_ranks: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum CheckpointPhase {
    Write,
    Verify,
    Delete,
}

#[derive(clap::Args)]
#[command(
    after_help = "With --seed, it reads the checkpoint that `epochfs bench checkpoint --phase write` left with the \
    same options. Without, it first writes one, and deletes it afterwards."
)]
pub struct ReadArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// How long to read
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Exponent of the Zipf distribution of the fields' popularity; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    skew: f64,
}

fn parse_rank_range(text: &str) -> Result<Range<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse()?..last.trim().parse::<u32>()?.saturating_add(1);
    ensure!(!range.is_empty(), "the first rank is above the last");
    Ok(range)
}

#[derive(Serialize)]
struct BenchReport {
    #[serde(flatten)]
    checkpoint: Checkpoint,
    client_count: usize,
    write: Option<PhaseReport>,
    verify: Option<PhaseReport>,
    read: Option<PhaseReport>,
    /// `None` if nothing was read.
    wrong_bytes: Option<u64>,
}

/// The validated arguments.
struct Workload {
    runner: Runner,
    checkpoint: Checkpoint,
    ranks: Range<u32>,
    start_time: Option<SystemTime>,
}

pub async fn run_checkpoint(global: &GlobalArguments, arguments: CheckpointArguments) -> Result<()> {
    let [should_write, should_verify, should_delete] =
        [CheckpointPhase::Write, CheckpointPhase::Verify, CheckpointPhase::Delete]
            .map(|phase| arguments.phase.contains(&phase));
    ensure!(
        should_write || arguments.workload.seed.is_some(),
        "without --phase write, pass the --seed of the checkpoint"
    );
    ensure!(
        !should_delete || arguments.workload.only_ranks.is_none(),
        "the delete phase removes the files of all ranks; with --only-ranks, pass --phase write or --phase verify"
    );
    ensure!(
        arguments.read_ranks.is_none() || arguments.workload.pattern == Pattern::Slabs,
        "--read-ranks needs --pattern slabs; the pattern is {}",
        arguments.workload.pattern
    );
    let mut workload = arguments.workload.validate(global)?;
    workload.checkpoint.read_rank_count = arguments.read_ranks;
    let mut report = workload.create_report();
    if should_write {
        report.write = Some(workload.write_checkpoint(should_delete).await?);
    }
    if should_verify {
        if should_write && matches!(&workload.runner.target, Target::Mounts(directories) if directories.len() == 1) {
            print_message("warning: with one mount, the data is verified through the mount that wrote it");
        }
        report.verify = Some(workload.run_phase(Operation::Verify).await?);
        report.wrong_bytes = report.verify.as_ref().map(|verify| verify.wrong_bytes);
    }
    if should_delete && report.wrong_bytes.unwrap_or(0) == 0 {
        workload.runner.delete_checkpoint(workload.checkpoint).await?;
    }
    print_and_check_report(global, &report)
}

pub async fn run_read(global: &GlobalArguments, arguments: ReadArguments) -> Result<()> {
    ensure!(arguments.skew >= 0.0, "--skew is {}; expected 0 or more", arguments.skew);
    let is_temporary = arguments.workload.seed.is_none();
    let mut workload = arguments.workload.validate(global)?;
    let mut report = workload.create_report();
    if is_temporary {
        report.write = Some(workload.write_checkpoint(true).await?);
    }
    let read = workload
        .run_phase(Operation::ReadFields { duration: arguments.duration, skew: arguments.skew, bytes_per_second: None })
        .await?;
    if is_temporary && read.wrong_bytes == 0 {
        workload.runner.delete_checkpoint(workload.checkpoint).await?;
    }
    print_and_check_report(global, &BenchReport { wrong_bytes: Some(read.wrong_bytes), read: Some(read), ..report })
}

/// Prints `report`, and fails if it has wrong bytes.
fn print_and_check_report(global: &GlobalArguments, report: &BenchReport) -> Result<()> {
    global.print_result(report, format_report)?;
    let (wrong_bytes, directory) = (report.wrong_bytes.unwrap_or(0), report.checkpoint.get_directory());
    ensure!(wrong_bytes == 0, "{wrong_bytes} bytes of {directory} are wrong; its files were kept");
    Ok(())
}

impl WorkloadArguments {
    fn validate(self, global: &GlobalArguments) -> Result<Workload> {
        let total_bytes =
            self.size.0.checked_mul(self.ranks.into()).filter(|bytes| (1..=MAX_FILE_SIZE_BYTES).contains(bytes));
        total_bytes.with_context(|| {
            format!("--size {} times --ranks {} must be from 1 byte to 8 EiB", self.size, self.ranks)
        })?;
        let mut checkpoint = Checkpoint::generate(self.pattern, self.ranks, self.size.0);
        checkpoint.placement = self.placement;
        checkpoint.seed = self.seed.unwrap_or(checkpoint.seed);
        checkpoint.record_bytes = select_record_bytes(self.record_size, self.pattern)?;
        let ranks = self.only_ranks.unwrap_or(0..self.ranks);
        ensure!(
            ranks.end <= self.ranks,
            "--only-ranks ends at {}; the last of --ranks is {}",
            ranks.end - 1,
            self.ranks - 1
        );
        ensure!(
            self.mount_points.is_empty() || ranks.len() <= MAX_MOUNT_RANK_COUNT,
            "{} ranks exceed the limit of {MAX_MOUNT_RANK_COUNT} for the mounts of one machine",
            ranks.len()
        );
        let target = select_target(global, self.mount_points, self.clients)?;
        let runner = Runner { executable: std::env::current_exe()?, target };
        Ok(Workload {
            runner,
            checkpoint,
            ranks,
            start_time: self.start_at.and_then(|time| UNIX_EPOCH.checked_add(time)),
        })
    }
}

impl Workload {
    fn create_report(&self) -> BenchReport {
        let client_count = self.runner.target.get_client_count();
        BenchReport {
            checkpoint: self.checkpoint,
            client_count,
            write: None,
            verify: None,
            read: None,
            wrong_bytes: None,
        }
    }

    async fn write_checkpoint(&mut self, is_temporary: bool) -> Result<PhaseReport> {
        let result = self.run_phase(Operation::Write).await;
        if result.is_err()
            && is_temporary
            && let Err(error) = self.runner.delete_checkpoint(self.checkpoint).await
        {
            print_message(format_args!("warning: {error:#}"));
        }
        result
    }

    async fn run_phase(&mut self, operation: Operation) -> Result<PhaseReport> {
        let read_rank_count = self.checkpoint.read_rank_count.filter(|_| operation == Operation::Verify);
        let ranks = read_rank_count.map_or(self.ranks.clone(), |rank_count| 0..rank_count);
        let phase = self.runner.prepare_phase(self.checkpoint, operation, ranks).await?;
        match self.start_time.take().map(|time| time.duration_since(SystemTime::now())) {
            Some(Ok(delay)) => tokio::time::sleep(delay).await,
            Some(Err(error)) => {
                print_message(format_args!("warning: starting {:?} after --start-at", error.duration()))
            }
            None => {}
        }
        run_with_progress(phase, operation, self.checkpoint.rank_bytes * self.ranks.len() as u64).await
    }
}

/// Runs `phase`, in which the ranks write or verify `total_bytes`, and shows its progress.
pub async fn run_with_progress(
    phase: epochfs_bench::Phase,
    operation: Operation,
    total_bytes: u64,
) -> Result<PhaseReport> {
    let progress = Progress::new(if operation == Operation::Write { "writing" } else { "reading" });
    let (start, progress_bytes) = (std::time::Instant::now(), AtomicU64::new(0));
    let mut report = std::pin::pin!(phase.run(&progress_bytes));
    loop {
        if let Ok(report) = tokio::time::timeout(PROGRESS_INTERVAL, &mut report).await {
            return report;
        }
        let bytes = progress_bytes.load(Ordering::Relaxed);
        let (position, length) = match operation {
            Operation::ReadFields { duration, .. } => (start.elapsed().as_millis() as u64, duration.as_millis() as u64),
            _ => (bytes, total_bytes),
        };
        progress.update(position, length, format_bytes(bytes));
    }
}

fn format_report(report: &BenchReport) -> String {
    let Checkpoint { seed, pattern, rank_count, rank_bytes, record_bytes, .. } = report.checkpoint;
    let mut lines = vec![format!(
        "{pattern}: {rank_count} ranks of {} on {} clients, records of {record_bytes} bytes, seed {seed}",
        format_bytes(rank_bytes),
        report.client_count
    )];
    for (label, latency_label, phase) in
        [("write", "close", &report.write), ("verify", "", &report.verify), ("read", "read", &report.read)]
    {
        let Some(phase) = phase else { continue };
        lines.push(format!(
            "{label:<7} {} in {:.3} s, {:.0} MiB/s, {:.2} CPU s/GiB (whole machine)",
            format_bytes(phase.bytes),
            phase.wall_seconds,
            phase.mib_per_second,
            phase.cpu_seconds_per_gib
        ));
        if let Some(Percentiles { count, p50, p90, p99, max }) = phase.latency_seconds {
            let [p50, p90, p99, max] = [p50, p90, p99, max].map(|seconds| seconds * 1e3);
            lines.push(format!("        {latency_label} latency in ms: p50 {p50:.2}, p90 {p90:.2}, p99 {p99:.2}, max {max:.2} ({count} calls)"));
        }
    }
    lines.extend(report.wrong_bytes.map(|wrong_bytes| format!("wrong bytes: {wrong_bytes}")));
    lines.join("\n")
}
