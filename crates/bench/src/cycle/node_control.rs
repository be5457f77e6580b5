//! Kills, pauses and starts the nodes of the system under test.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochfs_local::{LocalCluster, NodeProcess, Signal};
use tokio::process::Command;

const SLOWDOWN_FACTOR: u64 = 10;

/// The means by which events reach the nodes' processes.
pub enum NodeControl {
    /// The processes are on this machine.
    Local(LocalCluster),
    /// This program is run with an action and a node's name.
    Program(PathBuf),
}

#[derive(Clone, Copy)]
pub(super) enum NodeAction {
    Kill,
    Start,
    Pause,
    Resume,
    /// Restarts a storage server with a tenth of its disk bandwidth.
    Throttle,
    /// Restarts it with its normal bandwidth.
    Unthrottle,
}

impl NodeAction {
    fn get_name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Start => "start",
            Self::Pause => "pause",
            Self::Resume => "resume",
            Self::Throttle => "throttle",
            Self::Unthrottle => "unthrottle",
        }
    }
}

impl NodeControl {
    pub(super) async fn apply_action(&self, action: NodeAction, name: &str) -> Result<()> {
        match self {
            Self::Local(cluster) => apply_local_action(cluster, action, name).await,
            Self::Program(path) => {
                let description = format!("{} {} {name}", path.display(), action.get_name());
                run_command(Command::new(path).args([action.get_name(), name]), &description).await
            }
        }
    }
}

/// Runs `command` with its output on standard error, because standard output is for the report.
pub(super) async fn run_command(command: &mut Command, description: &str) -> Result<()> {
    let status = command.stdout(std::io::stderr()).kill_on_drop(true).status().await;
    let status = status.with_context(|| format!("cannot run {description}"))?;
    ensure!(status.success(), "{description} ended with {status}");
    Ok(())
}

async fn apply_local_action(cluster: &LocalCluster, action: NodeAction, name: &str) -> Result<()> {
    match action {
        NodeAction::Kill => find_process(cluster, name)?.send_signal(Signal::KILL),
        NodeAction::Start => cluster.start_nodes(&[name]).await,
        NodeAction::Pause => find_process(cluster, name)?.send_signal(Signal::STOP),
        NodeAction::Resume => find_process(cluster, name)?.send_signal(Signal::CONT),
        NodeAction::Throttle => restart_server(cluster, name, SLOWDOWN_FACTOR).await,
        NodeAction::Unthrottle => restart_server(cluster, name, 1).await,
    }
}

async fn restart_server(cluster: &LocalCluster, name: &str, bandwidth_divisor: u64) -> Result<()> {
    let bandwidth = cluster.get_disk_bandwidth()?.context("slow-server needs --server-bandwidth")?;
    cluster.set_disk_bandwidth(name, bandwidth / bandwidth_divisor)?;
    find_process(cluster, name)?.kill_and_wait()?;
    cluster.start_nodes(&[name]).await
}

fn find_process(cluster: &LocalCluster, name: &str) -> Result<NodeProcess> {
    cluster.find_process(name)?.with_context(|| format!("{name} is not running"))
}
