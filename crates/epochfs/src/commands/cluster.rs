//! `epochfs cluster`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochfs_admin::AdminClient;
use serde_json::json;

use crate::arguments::GlobalArguments;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Create a new cluster on the running members of both services. It changes nothing if the cluster exists
    Create {
        /// The directory that `epochfs init` created, with authority.pem and admin.toml
        directory: PathBuf,
    },
}

impl ClusterCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let Self::Create { directory } = self;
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
