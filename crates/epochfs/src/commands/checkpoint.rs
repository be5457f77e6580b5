//! `epochfs checkpoint`.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::num::{NonZeroU32, NonZeroU64};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use epochfs_client::metadata::{CheckpointDefect, CheckpointRefusal, CommittedCheckpoint, WriterReport};
use epochfs_fuse::commands::{CheckpointCheck, Command, CommandError, Query, send_command, send_query};
use serde::Serialize;

use crate::arguments::GlobalArguments;
use crate::output::{escape_text, format_bytes, format_path};

/// A change between the check and the commit repeats the check, which then names its cause.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(clap::Subcommand)]
pub enum CheckpointCommand {
    /// Check that a checkpoint is complete, seal it, point the link `latest` beside it there, and remove older ones
    Commit {
        /// The directory of the checkpoint, in a mount
        directory: PathBuf,
        /// Refuse the checkpoint unless it has exactly this many regular files, in all of its directories
        #[arg(long, value_name = "COUNT")]
        expect_files: Option<NonZeroU64>,
        /// Remove your committed checkpoints beside it, except the last COUNT. This one counts too
        #[arg(long, value_name = "COUNT", requires = "expect_files")]
        keep_last: Option<NonZeroU32>,
    },
}

#[derive(Serialize)]
pub struct CommitReport {
    path: String,
    /// Whether the checkpoint was committed before, so that nothing has changed.
    is_repetition: bool,
    file_count: u64,
    bytes: u64,
    /// From the creation of the first file to the last save.
    duration_seconds: f64,
    slowest_node: Option<SlowestNode>,
    removed_count: u64,
}

#[derive(Serialize)]
struct SlowestNode {
    name: String,
    /// `None` if the node has not answered.
    wait_seconds: Option<WaitSeconds>,
}

#[derive(Serialize)]
struct WaitSeconds {
    storage_servers: f64,
    metadata_service: f64,
    other_clients: f64,
}

impl CommitReport {
    pub fn new(
        path: &Path,
        is_repetition: bool,
        CommittedCheckpoint { summary, removed_count, .. }: CommittedCheckpoint,
    ) -> Self {
        let convert_writer = |WriterReport { client_name, waits }| SlowestNode {
            name: client_name,
            wait_seconds: waits.map(|waits| WaitSeconds {
                storage_servers: waits.storage.as_secs_f64(),
                metadata_service: waits.metadata.as_secs_f64(),
                other_clients: waits.other_clients.as_secs_f64(),
            }),
        };
        Self {
            path: path.to_string_lossy().into_owned(),
            is_repetition,
            file_count: summary.file_count,
            bytes: summary.byte_count,
            duration_seconds: summary.duration.as_secs_f64(),
            slowest_node: summary.slowest_writer.map(convert_writer),
            removed_count: if is_repetition { 0 } else { removed_count },
        }
    }

    pub fn describe_slowest_node(&self) -> String {
        let Some(SlowestNode { name, wait_seconds }) = &self.slowest_node else {
            return "unknown; it has disconnected, or the metadata leader has restarted".to_owned();
        };
        let Some(WaitSeconds { storage_servers, metadata_service, other_clients }) = wait_seconds else {
            return format!("{}, which did not report its waits", escape_text(name));
        };
        format!(
            "{}, which waited {storage_servers:.2} s for storage servers, {metadata_service:.2} s for the metadata \
             service and {other_clients:.2} s for other clients",
            escape_text(name)
        )
    }

    fn format_lines(&self) -> String {
        let action = if self.is_repetition { "Already committed" } else { "Committed" };
        let mut lines = vec![
            format!(
                "{action} {}: {} in {} files, written in {:.2} s",
                escape_text(&self.path),
                format_bytes(self.bytes),
                self.file_count,
                self.duration_seconds
            ),
            format!("Slowest node: {}", self.describe_slowest_node()),
        ];
        lines.extend((self.removed_count > 0).then(|| format!("Removed older checkpoints: {}", self.removed_count)));
        lines.join("\n")
    }
}

impl CheckpointCommand {
    pub fn run(self, global: &GlobalArguments) -> Result<()> {
        let Self::Commit { directory, expect_files, keep_last } = self;
        let report = commit_checkpoint(&directory, expect_files.map(NonZeroU64::get), keep_last)
            .with_context(|| format!("cannot commit {}", format_path(&directory)))?;
        global.print_result(&report, CommitReport::format_lines)
    }
}

pub fn convert_refusal(directory: &Path, CheckpointRefusal { path, defect }: CheckpointRefusal) -> anyhow::Error {
    match path.is_empty() {
        true => anyhow!("{defect}. Nothing was changed"),
        false => anyhow!("{}: {defect}. Nothing was changed", format_path(&directory.join(OsStr::from_bytes(&path)))),
    }
}

pub fn commit_checkpoint(
    path: &Path,
    expected_file_count: Option<u64>,
    keep_count: Option<NonZeroU32>,
) -> Result<CommitReport> {
    let directory = path.canonicalize()?;
    ensure!(directory.is_dir(), "it is not a directory");
    let check_tree = || {
        let CheckpointCheck { directory_id, result } =
            send_query(&directory, Query::CheckCheckpoint { expected_file_count })?;
        anyhow::Ok((directory_id, result.map_err(|refusal| convert_refusal(path, refusal))?))
    };
    for _ in 0..MAX_ATTEMPT_COUNT {
        let directory_id = match check_tree()? {
            (_, Some(commit)) => return Ok(CommitReport::new(path, true, commit)),
            (directory_id, None) => directory_id,
        };
        let is_mount_point = epochfs_local::find_mount(&directory)?.is_some_and(|mount| mount.mount_point == directory);
        let entry = directory.parent().zip(directory.file_name()).filter(|_| !is_mount_point);
        let (parent, name) = entry.context("it is a mount point; use a path at which its parent is mounted too")?;
        match send_command(
            parent,
            &Command::CommitCheckpoint { name: name.as_bytes().to_vec(), directory_id, keep_count },
        ) {
            Err(CommandError::Failed(error)) if error.kind() == ErrorKind::ResourceBusy => continue,
            result => result?,
        }
        let (_, commit) = check_tree().context("it was committed, but the query of its report has failed")?;
        let commit = commit.context("it was committed, but has been replaced since")?;
        return Ok(CommitReport::new(path, false, commit));
    }
    Err(convert_refusal(path, CheckpointDefect::Changed.into()))
}
