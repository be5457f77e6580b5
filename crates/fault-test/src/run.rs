//! A whole run on one machine: cluster, load, faults, final read and check.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::checker::Tolerance;
use crate::cluster::{Cluster, Process, retry_until_success};
use crate::faults::{Fault, FaultInjector};
use crate::network::Network;

const CLIENT_COUNT: u64 = 3;
/// The port on which `epochfs init` lets a mount serve its metrics.
const METRICS_URL: &str = "http://127.0.0.1:8400/metrics";

#[derive(clap::Args)]
pub struct RunArguments {
    /// The epochfs binary
    binary: PathBuf,
    /// Selects the order of the faults, their targets and their durations
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of times that each fault is injected
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Number of storage servers. Coded writes have their full width from 10 on
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u8).range(6..=24))]
    servers: u8,
    /// Turn coded writes off. Otherwise some data must be coded at the start of each fault and of the final read
    #[arg(long)]
    replicated: bool,
    /// The faults [default: all but congest-links, cut-leader-links, lose-one-disk, rebuild-fragments, move-fragments, replace-mount, those of writers, grantors and leaders, and kill-everything, which weakens the check of unsaved writes]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
}

pub fn run_fault_test(mut arguments: RunArguments) -> Result<()> {
    if arguments.faults.is_empty() {
        let is_default = |fault: &&Fault| {
            !matches!(
                fault,
                Fault::KillEverything
                    | Fault::CutLeaderLinks
                    | Fault::LoseOneDisk
                    | Fault::RebuildFragments
                    | Fault::MoveFragments
                    | Fault::ReplaceMount
                    | Fault::PauseWriter
                    | Fault::KillWriter
                    | Fault::PauseGrantor
                    | Fault::KillGrantor
                    | Fault::PauseLeader
                    | Fault::KillLeader
                    | Fault::CongestLinks
            )
        };
        arguments.faults.extend(Fault::value_variants().iter().filter(is_default));
    }
    let directory = tempfile::Builder::new().prefix("epochfs-fault-test-").tempdir()?.keep();
    let history_directory = directory.join("history");
    fs::create_dir(&history_directory)?;
    let tolerance =
        Tolerance { allow_unsaved_loss: arguments.faults.contains(&Fault::KillEverything), ..Default::default() };
    record_history(&arguments, &directory, &history_directory)
        .and_then(|()| crate::check_directory(&history_directory, tolerance))
        .with_context(|| {
            format!("seed {} failed; the logs and the history are in {}", arguments.seed, directory.display())
        })?;
    Ok(fs::remove_dir_all(directory)?)
}

fn record_history(arguments: &RunArguments, directory: &Path, history_directory: &Path) -> Result<()> {
    // Declared first, so that the mounts end before the clients are waited for.
    let mut clients = Vec::new();
    let mut cluster = Cluster::start(&arguments.binary, directory, arguments.servers.into())?;
    // The load never pauses, so migrations advance only as fast as their deadline requires.
    cluster.run_admin("migration set --deadline 10s")?;
    cluster.run_admin(if arguments.replicated { "coding off" } else { "coding on" })?;
    // Most checkpoints are deleted while they are coded, and the retained ones are converted during the faults.
    cluster.run_admin("coding set --replicate-after 10s")?;
    let get_coded_bytes = |cluster: &Cluster| if arguments.replicated { Ok(0) } else { cluster.wait_for_coded_data() };
    let stop_path = directory.join("stop");
    for client_index in 0..CLIENT_COUNT {
        let mount = cluster.create_mount()?;
        let mut command = create_client_command(&cluster, &mount, "load", history_directory, client_index)?;
        clients.push(Process(command.args(["--metrics-url", METRICS_URL, "--stop-file"]).arg(&stop_path).spawn()?));
    }

    let mut injector =
        FaultInjector { cluster: &mut cluster, generator: SmallRng::seed_from_u64(arguments.seed), history_directory };
    let mut faults = arguments.faults.repeat(arguments.rounds);
    faults.shuffle(&mut injector.generator);
    let start_time = Instant::now();
    let print_step = |cluster: &Cluster, step: &str| -> Result<()> {
        let (coded_bytes, epoch) = (get_coded_bytes(cluster)?, cluster.get_epoch()?);
        eprintln!("{:6.1} s, epoch {epoch}, {coded_bytes} coded bytes: {step}", start_time.elapsed().as_secs_f64());
        Ok(())
    };
    for fault in faults {
        injector.wait_random_time();
        print_step(injector.cluster, &format!("{fault:?}"))?;
        injector
            .inject_fault(fault)
            .and_then(|()| injector.cluster.check_processes())
            .with_context(|| format!("{fault:?}"))?;
    }
    let killed_servers = injector.choose_nodes::<2>("storage");

    // The last checkpoints stay coded, so that the final read must decode them.
    cluster.run_admin("coding set --replicate-after 2h")?;
    cluster.wait_until_healthy()?;
    get_coded_bytes(&cluster)?;
    fs::write(&stop_path, "")?;
    clients.iter_mut().try_for_each(wait_for_client)?;
    cluster.wait_until_healthy()?;
    cluster.run_admin("verify")?;
    cluster.compare_members()?;
    cluster.check_processes()?;
    print_step(&cluster, "final read without two servers")?;
    cluster.kill_nodes(&killed_servers)?;
    let mount = cluster.create_mount()?;
    clients.push(Process(create_client_command(&cluster, &mount, "read", history_directory, CLIENT_COUNT)?.spawn()?));
    clients.iter_mut().try_for_each(wait_for_client)
}

/// Returns this program's `subcommand` for `mount`.
pub fn create_client_command(
    cluster: &Cluster,
    mount: &str,
    subcommand: &str,
    history_directory: &Path,
    client_index: u64,
) -> Result<std::process::Command> {
    let mut command = Network::create_command(cluster.get_host(mount), std::env::current_exe()?);
    command.arg(subcommand).arg(cluster.get_directory(mount)).arg(history_directory).arg(client_index.to_string());
    Ok(command)
}

pub fn wait_for_client(client: &mut Process) -> Result<()> {
    let status = retry_until_success(|| client.0.try_wait()?.context("a client's operation does not end"))?;
    ensure!(status.success(), "a client ended with {status}");
    Ok(())
}
