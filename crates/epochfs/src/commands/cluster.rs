//! `epochfs cluster`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochfs_admin::AdminClient;
use epochfs_config::ClusterDirectory;
use serde_json::json;

use crate::arguments::GlobalArguments;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Create a new cluster on the running members of both services. It changes nothing if the cluster exists
    Create {
        /// The directory that `epochfs init` created, with authority.pem and admin.toml
        directory: PathBuf,
    },
    /// Replace a leaked authority key, and certify the credentials in the directory's files with the new one
    ///
    /// It changes only the directory. A new file cannot connect to a process with an old one, so stop all nodes and
    /// mounts, copy the files to their machines, and start them. The data and the revocations stay.
    ReplaceAuthority {
        /// The directory that `epochfs init` created, with authority.pem
        directory: PathBuf,
    },
}

fn replace_authority(global: &GlobalArguments, directory: &Path) -> Result<()> {
    let paths = ClusterDirectory::replace_authority(directory).context("cannot replace the authority")?;
    global.print_result(&json!({ "paths": Vec::from_iter(paths.iter().map(|path| path.to_string_lossy())) }), |_| {
        format!(
            "Replaced the authority in {} files. Stop all nodes and mounts, copy each file to its machines, and start them.",
            paths.len()
        )
    })
}

impl ClusterCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let directory = match self {
            Self::Create { directory } => directory,
            Self::ReplaceAuthority { directory } => return replace_authority(global, &directory),
        };
        let client = AdminClient::from_authority(&directory)?.with_timeout(global.request_timeout);
        let is_new = client.create_cluster().await.context("cannot create the cluster")?;
        global.print_result(&json!({ "is_new": is_new }), |_| {
            let text = match is_new {
                true => "Created the cluster. Put its storage servers into service with `epochfs server add`.",
                false => "The cluster already exists.",
            };
            text.to_owned()
        })
    }
}
