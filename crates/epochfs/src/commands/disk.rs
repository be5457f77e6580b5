//! `epochfs disk`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use epochfs_admin::DiskView;
use epochfs_protocol::disks::{DiskChange, DiskState};

use crate::arguments::GlobalArguments;
use crate::output::{escape_text, format_bytes, format_error, format_table, print_message};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum DiskCommand {
    /// Show the state and the space of each data directory
    List {
        /// Names of the servers [default: all that are up]
        #[arg(value_delimiter = ',', value_name = "SERVER")]
        names: Vec<String>,
    },
    /// Put an empty directory into service. The server remembers it, also without a change of its configuration
    Add(DiskArguments),
    /// Move a directory's data to the server's other disks. For a failed one, continue without a replacement
    Drain {
        #[command(flatten)]
        disk: DiskArguments,
        /// Return, with status 0, only when no disk of the server has data left to move
        #[arg(long)]
        wait: bool,
    },
    /// Put an empty directory into service in place of a failed disk
    Replace(DiskArguments),
}

#[derive(clap::Args)]
pub struct DiskArguments {
    /// Name of a running server
    server: String,
    /// Path on that server
    directory: PathBuf,
}

impl DiskCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let disks = match self {
            Self::List { names } => list_disks(global, &names).await?,
            Self::Add(disk) => disk.apply_change(global, DiskChange::Add).await?,
            Self::Replace(disk) => disk.apply_change(global, DiskChange::Replace).await?,
            Self::Drain { disk, wait } => {
                let mut disks = disk.apply_change(global, DiskChange::Drain).await?;
                let is_pending = |DiskView { disk, .. }: &DiskView| match disk.state {
                    DiskState::Active | DiskState::Drained => false,
                    DiskState::Draining => true,
                    DiskState::Failed | DiskState::Retired => disk.stored_bytes > 0,
                };
                while wait && disks.iter().any(is_pending) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    disks = list_disks(global, std::slice::from_ref(&disk.server)).await?;
                }
                disks
            }
        };
        global.print_result(&disks, |disks| format_disks(disks))
    }
}

impl DiskArguments {
    async fn apply_change(&self, global: &GlobalArguments, change: DiskChange) -> Result<Vec<DiskView>> {
        let path = PathBuf::from_iter(std::path::absolute(&self.directory)?.components());
        let directory = path.to_str().with_context(|| format!("{} is not valid UTF-8", path.display()))?;
        global.create_admin_client()?.change_disk(&self.server, directory, change).await
    }
}

/// Only a named server must answer.
async fn list_disks(global: &GlobalArguments, names: &[String]) -> Result<Vec<DiskView>> {
    let mut disks = Vec::new();
    for result in global.create_admin_client()?.list_disks(names).await? {
        match result {
            Err(error) if names.is_empty() => print_message(format_error(&error)),
            result => disks.extend(result?),
        }
    }
    Ok(disks)
}

fn format_disks(disks: &[DiskView]) -> String {
    let rows = disks.iter().map(|DiskView { server, disk, .. }| {
        [
            server.clone(),
            escape_text(&disk.directory),
            format!("{:?}", disk.state).to_lowercase(),
            format_bytes(disk.stored_bytes),
            format_bytes(disk.capacity_bytes),
            disk.error.as_deref().map_or(if disk.has_index { "has the index" } else { "" }.to_owned(), escape_text),
        ]
    });
    format_table(["SERVER", "DIRECTORY", "STATE", "STORED", "CAPACITY", "NOTE"], rows)
}
