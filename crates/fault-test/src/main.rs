//! Checks the promises on real processes, through mounts, under faults.
//!
//! `run` does everything on one machine. On several machines, run `load` on each client while faults are injected, then
//! `read` on one, collect the history files in one directory, and `check` it.

mod checker;
mod cluster;
mod content;
mod faults;
mod history;
mod network;
mod run;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Parser;
use epochfs_admin::{AdminClient, Service};
use epochfs_config::Config;

use crate::checker::{Tolerance, check_history};
use crate::workload::ClientArguments;

const MAX_PRINTED_VIOLATIONS: usize = 20;

/// Checks the promises of epochfs on real processes, through mounts, under faults
#[derive(Parser)]
enum Command {
    /// Start a cluster in network namespaces, put load on it, inject faults, and check the history. Needs root
    Run(run::RunArguments),
    /// Put load on one mount, and record its history
    Load {
        #[command(flatten)]
        client: ClientArguments,
        /// The load ends when this file exists
        #[arg(long)]
        stop_file: PathBuf,
        /// The mount's metrics, from which its epoch is recorded
        #[arg(long)]
        metrics_url: String,
    },
    /// Write slabs until the mount is killed, and record that. The check permits the loss of these writes until they are saved
    Victim(ClientArguments),
    /// Print the value of one metric
    Metric { url: String, name: String },
    /// Read everything that the load has written, and record that
    Read(ClientArguments),
    /// Check that the members of each service have the same state. The cluster must be idle
    CompareMembers {
        /// The cluster's `admin.toml`
        config_path: PathBuf,
    },
    /// Check the recorded histories against the promises
    Check {
        /// Directory with the history files of all clients
        history_directory: PathBuf,
        #[command(flatten)]
        tolerance: Tolerance,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(arguments) => run::run_fault_test(arguments),
        Command::Load { client, stop_file, metrics_url } => {
            workload::run_load(&client, &metrics_url, &|| !stop_file.exists())
        }
        Command::Victim(client) => workload::run_victim(&client),
        Command::Metric { url, name } => workload::read_metric(&url, &name).map(|value| println!("{value}")),
        Command::Read(client) => workload::read_everything(&client),
        Command::CompareMembers { config_path } => compare_members(&config_path),
        Command::Check { history_directory, tolerance } => check_directory(&history_directory, tolerance),
    }
}

fn compare_members(config_path: &Path) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = AdminClient::new(&Config::load(config_path)?)?;
        client.compare_member_states(Service::Map).await?;
        client.compare_member_states(Service::Metadata).await
    })
}

/// Prints the report on the histories in `history_directory`, and fails if it has a violation.
fn check_directory(history_directory: &Path, tolerance: Tolerance) -> Result<()> {
    let mut report = check_history(&history::load_events(history_directory)?, tolerance);
    let violation_count = report.violations.len();
    report.violations.truncate(MAX_PRINTED_VIOLATIONS);
    println!("{}", serde_json::to_string_pretty(&report)?);
    ensure!(violation_count == 0, "the history has {violation_count} violations");
    Ok(())
}
