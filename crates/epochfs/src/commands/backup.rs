//! `epochfs backup` and `epochfs restore`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochfs_admin::{MissingDataReport, Service};
use epochfs_protocol::admin::RestoreMap;
use epochfs_protocol::metadata::{GetStatistics, MetadataError, REPEATED_RESTORE_MESSAGE, ReleaseUnreferencedData};
use serde_json::json;

use crate::arguments::GlobalArguments;
use crate::output::{format_bytes, print_message};
use crate::progress::Progress;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write all names and attributes, as of one moment, to a file. File contents are not included
    Namespace {
        /// The file to create or replace
        file: PathBuf,
    },
    /// Write the map service's state to a file
    Map {
        /// The file to create or replace
        file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum RestoreCommand {
    /// Restore a backup into an empty metadata service. Run it again if it is interrupted
    Namespace {
        /// A file from `epochfs backup namespace`
        file: PathBuf,
        #[command(flatten)]
        fence: FenceArguments,
    },
    /// Give up all files of a lost namespace that has no backup, and start with an empty one
    EmptyNamespace(FenceArguments),
    /// Rebuild an empty map service from a backup and the storage servers' map
    Map {
        /// A file from `epochfs backup map`. Without one, only the storage servers' map is used
        file: Option<PathBuf>,
        /// Restore although too few servers answer. If the others have a newer map, the data saved under it is lost
        #[arg(long)]
        accept_stale_data: bool,
    },
    /// Let the storage servers delete, irreversibly, the contents of the files that a restore did not bring back
    ReleaseData,
}

#[derive(clap::Args)]
pub struct FenceArguments {
    /// Restore although the previous members may still serve their mounts, whose later changes are then lost
    #[arg(long)]
    accept_lost_mount_changes: bool,
}

impl BackupCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let client = global.create_admin_client()?;
        let (result, file) = match self {
            Self::Namespace { file } => (client.back_up_namespace(&file).await, file),
            Self::Map { file } => (client.back_up_map(&file).await, file),
        };
        let bytes = result.with_context(|| format!("cannot back up to {}", file.display()))?;
        global.print_result(&json!({ "bytes": bytes }), |_| {
            format!("Wrote {} to {}.", format_bytes(bytes), file.display())
        })
    }
}

impl RestoreCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let client = global.create_admin_client()?;
        match self {
            Self::Namespace { file, fence } => {
                client.create_empty_service(Service::Metadata).await?;
                let progress = Progress::new("restoring");
                let show_progress =
                    move |count, total| progress.update(count, total, format!("{count} of {total} parts"));
                let result = client.restore_namespace(&file, fence.accept_lost_mount_changes, show_progress).await;
                // The run that finished the restore may have been interrupted before it printed the report.
                if let Some(MetadataError::Invalid(message)) =
                    result.as_ref().err().and_then(|error| error.downcast_ref())
                    && message == REPEATED_RESTORE_MESSAGE
                {
                    format_report(&client.read_restore_report().await?)
                        .iter()
                        .for_each(|line| print_message(format_args!("{line}")));
                }
                let report = result.with_context(|| format!("cannot restore {}", file.display()))?;
                let inode_count = client.call_metadata(&GetStatistics).await?.inode_count;
                let result = json!({ "inode_count": inode_count, "missing_data": report });
                global.print_result(&result, |_| format_restore_result(global, inode_count, &report))
            }
            Self::EmptyNamespace(fence) => {
                client.create_empty_service(Service::Metadata).await?;
                client.restore_empty_namespace(fence.accept_lost_mount_changes).await?;
                global.print_result(&json!({}), |_| format_restore_result(global, 1, &MissingDataReport::default()))
            }
            Self::Map { file, accept_stale_data } => {
                client.create_empty_service(Service::Map).await?;
                let backup = match &file {
                    Some(file) => {
                        client.read_map_backup(file).with_context(|| format!("cannot restore {}", file.display()))?
                    }
                    None => Vec::new(),
                };
                let request = RestoreMap { backup, accepts_stale_data: accept_stale_data };
                let epoch = client.send_map_backup(&request).await.context("cannot restore the map")?;
                global.print_result(&json!({ "epoch": epoch }), |_| {
                    format!("The map service continues at epoch {epoch}.")
                })
            }
            Self::ReleaseData => {
                client.call_metadata(&ReleaseUnreferencedData).await?;
                global.print_result(&json!({}), |_| "The servers now delete the unreferenced contents.".to_owned())
            }
        }
    }
}

fn format_restore_result(global: &GlobalArguments, inode_count: u64, report: &MissingDataReport) -> String {
    let summary = global.get_config_option().complete_commands(&format!(
        "The namespace has {inode_count} inodes. The contents of newer files stay on the servers until `epochfs restore release-data`."
    ));
    [vec![summary], format_report(report)].concat().join("\n")
}

fn format_report(report: &MissingDataReport) -> Vec<String> {
    let mut lines = Vec::new();
    let omitted = report.omitted_paths.iter().map(|path| path.escape_debug().to_string());
    let shortened = report.shortened_sizes.iter().map(|(path, size)| format!("{} ({size} bytes)", path.escape_debug()));
    let moved = report.quarantine_paths.iter().map(|(path, target)| format!("{} -> {target}", path.escape_debug()));
    for (heading, items) in [
        ("Not restored, because their data was deleted after the backup:", Vec::from_iter(omitted)),
        ("Shortened, because their ends were discarded after the backup:", Vec::from_iter(shortened)),
        (
            "Moved, because inner parts were discarded after the backup. Those parts are zeros or unreadable:",
            Vec::from_iter(moved),
        ),
    ] {
        lines.extend((!items.is_empty()).then(|| heading.to_owned()));
        lines.extend(items.iter().map(|item| format!("  {item}")));
    }
    lines
}
