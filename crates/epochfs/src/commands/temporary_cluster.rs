//! A local cluster that is removed however the command ends.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use epochfs_local::{ClusterSize, LocalCluster, LocalSettings};

use crate::output::print_message;
use crate::process::listen_for_shutdown;

/// Creates a cluster's files in a new directory under `parent`, and runs `action`, which starts it.
pub async fn run_on_temporary_cluster<T>(
    parent: &Path,
    size: ClusterSize,
    settings: LocalSettings,
    action: impl AsyncFnOnce(&LocalCluster) -> Result<T>,
) -> Result<T> {
    let shutdown = listen_for_shutdown()?;
    let directory = tempfile::Builder::new().prefix("epochfs-").tempdir_in(parent);
    let directory = directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?;
    let cluster = LocalCluster::open_or_create(directory.path(), &std::env::current_exe()?, size, settings)?;
    let result = tokio::select! {
        result = action(&cluster) => result,
        () = shutdown => Err(anyhow!("interrupted")),
    };
    print_message("Stopping the cluster and deleting its data");
    cluster.kill_all()?;
    directory.close()?;
    result
}
