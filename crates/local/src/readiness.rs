//! Waits until started nodes are usable, and reports the log of one that exits instead.

use std::path::PathBuf;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochfs_admin::AdminClient;
use epochfs_protocol::admin::{Health, Status};
use tokio::net::TcpStream;

use crate::manifest::LocalNode;
use crate::mount_table::is_mounted;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_TIMEOUT: Duration = Duration::from_secs(180);
const LOG_LINE_COUNT: usize = 10;

/// A node that this process has started.
pub(crate) struct StartedNode {
    pub node: LocalNode,
    pub directory: PathBuf,
    pub log_path: PathBuf,
    /// Length of the log before this start.
    pub log_offset: usize,
    pub child: Child,
}

impl StartedNode {
    fn check_running(&mut self) -> Result<()> {
        let Some(exit_status) = self.child.try_wait()? else { return Ok(()) };
        let log = std::fs::read(&self.log_path)?;
        let log = String::from_utf8_lossy(log.get(self.log_offset..).unwrap_or_default());
        let lines: Vec<&str> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(LOG_LINE_COUNT)..].join("\n");
        bail!("{} ended with {exit_status}. The end of {}:\n{last_lines}", self.node.name, self.log_path.display())
    }
}

/// Runs `future`, and fails as soon as one of `nodes` exits or the start timeout passes.
pub(crate) async fn supervise<T>(
    nodes: &mut [StartedNode],
    goal: &str,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut future = std::pin::pin!(tokio::time::timeout(START_TIMEOUT, future));
    loop {
        let result = tokio::time::timeout(POLL_INTERVAL, &mut future).await;
        nodes.iter_mut().try_for_each(StartedNode::check_running)?;
        if let Ok(result) = result {
            return result.ok().with_context(|| {
                format!(
                    "{goal} took more than {START_TIMEOUT:?}; see `epochfs status` and the cluster's logs directory"
                )
            })?;
        }
    }
}

/// Waits until each of `nodes` accepts connections, or has mounted.
pub(crate) async fn wait_until_started(nodes: &mut [StartedNode]) -> Result<()> {
    let targets: Vec<_> =
        nodes.iter().map(|started| (started.node.address.clone(), started.directory.clone())).collect();
    let wait_for_targets = async {
        for (address, directory) in &targets {
            while !match address {
                Some(address) => TcpStream::connect(address.to_string()).await.is_ok(),
                None => is_mounted(directory)?,
            } {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    };
    supervise(nodes, "the start of the nodes", wait_for_targets).await
}

/// Waits until the map service has received a heartbeat from the current process of each server in `names`.
pub(crate) async fn wait_until_registered(admin: &AdminClient, names: &[String], previous: &Status) -> Result<()> {
    let is_registered = |status: &Status, name: &String| {
        let mut rows = status.servers.iter().filter(|row| row.server.name == *name && row.server.down_since.is_none());
        rows.any(|row| {
            let is_old = previous
                .servers
                .iter()
                .any(|old| (old.server_id, old.server.incarnation) == (row.server_id, row.server.incarnation));
            !is_old && row.statistics != Default::default()
        })
    };
    admin.wait_for_status(|status| Ok(names.iter().all(|name| is_registered(status, name)))).await.map(drop)
}

/// Waits until every group accepts reads and writes in a configuration that is not being replaced.
pub(crate) async fn wait_until_usable(admin: &AdminClient) -> Result<()> {
    admin
        .wait_for_status(|status| Ok(status.health != Health::Unavailable && status.groups.changing == 0))
        .await
        .map(drop)
}
