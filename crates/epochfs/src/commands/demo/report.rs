//! The figures of the demo.

use epochfs_admin::CodingView;
use epochfs_bench::{Pattern, PhaseReport};
use serde::Serialize;

use crate::commands::checkpoint::CommitReport;
use crate::commands::coding::describe_coded_data;
use crate::output::{format_bytes, format_table};

#[derive(Serialize)]
pub struct TimedCheckpoint {
    pub pattern: Pattern,
    #[serde(flatten)]
    pub write: PhaseReport,
    pub commit: CommitReport,
}

#[derive(Serialize)]
pub struct DemoReport {
    pub checkpoint_bytes: u64,
    /// The state of coded writes after the checkpoints of `before_change`.
    pub coding: CodingView,
    pub before_change: Vec<TimedCheckpoint>,
    pub during_change: Vec<TimedCheckpoint>,
    /// From the first `server add` until the migration was complete.
    pub change_seconds: f64,
    pub pause_seconds: f64,
    /// Epochs from the start of the pause, which precedes the change, to its end.
    pub epochs_passed: u64,
    pub stale_requests_refused: u64,
    pub migrated_bytes: u64,
    pub verified_bytes: u64,
    pub wrong_bytes: u64,
}

/// Describes the slowest of the checkpoints with `pattern`.
fn describe_slowest(checkpoints: &[TimedCheckpoint], pattern: Pattern) -> String {
    let writes: Vec<_> =
        checkpoints.iter().filter(|timed| timed.pattern == pattern).map(|timed| &timed.write).collect();
    let slowest = writes.iter().max_by(|left, right| left.wall_seconds.total_cmp(&right.wall_seconds));
    slowest.map_or_else(
        || "-".to_owned(),
        |write| format!("{:.2} s, {:.0} MiB/s (slowest of {})", write.wall_seconds, write.mib_per_second, writes.len()),
    )
}

pub fn format_report(report: &DemoReport) -> String {
    let rows = super::scenario::PATTERNS.map(|pattern| {
        [
            pattern.to_string(),
            describe_slowest(&report.before_change, pattern),
            describe_slowest(&report.during_change, pattern),
        ]
    });
    let title = format!("CHECKPOINT OF {}", format_bytes(report.checkpoint_bytes));
    let lines = [
        format!("\n{}\n", format_table([&title, "BEFORE THE CHANGE", "DURING THE CHANGE"], rows)),
        format!(
            "coded before the change: {}, as {}",
            describe_coded_data(&report.coding),
            report.coding.code.as_deref().unwrap_or("three copies")
        ),
        format!("change (add 2, drain 1): {:.1} s", report.change_seconds),
        format!(
            "epochs passed:           {}, while one client was paused for {:.0} s",
            report.epochs_passed, report.pause_seconds
        ),
        format!("stale requests refused:  {}", report.stale_requests_refused),
        format!("bytes migrated:          {}", format_bytes(report.migrated_bytes)),
        format!("bytes verified:          {}", format_bytes(report.verified_bytes)),
        format!("wrong bytes:             {}", report.wrong_bytes),
    ];
    lines.join("\n")
}
