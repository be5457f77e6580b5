//! `epochfs bench cycle` and its workers.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use epochfs_admin::Service;
use epochfs_bench::cycle::{
    CycleReport, CycleSettings, Environment, Event, NodeControl, Summary, WorkerClients, run_cycle, run_cycle_worker,
};
use epochfs_bench::{Pattern, Percentiles, Placement};
use epochfs_config::CLIENT_CONFIG_NAME;
use epochfs_local::{ClusterSize, LocalCluster, LocalSettings};
use epochfs_protocol::admin::SetMigration;

use super::select_record_bytes;
use crate::arguments::{EncryptionArguments, GlobalArguments, parse_duration};
use crate::commands::temporary_cluster::run_on_temporary_cluster;
use crate::output::{format_bytes, print_message};

/// At least this many, so that a tenth of the clients can be paused.
const MIN_WORKER_COUNT: u32 = 10;
/// Each client has a connection to every server, and a process has a limit on its open files.
const MAX_CLIENTS_PER_WORKER: u32 = 25;
const MAX_RANKS_PER_CLIENT: i64 = 1024;

#[derive(clap::Args)]
#[command(after_help = "Without --config and --mount, it creates a temporary cluster on this machine.")]
pub struct CycleArguments {
    /// Size of one checkpoint
    #[arg(long, default_value = "400MB")]
    size: ByteSize,
    /// Arrangement of a checkpoint in files
    #[arg(long, value_enum, ignore_case = true, default_value = "irregular")]
    pattern: Pattern,
    /// Assignment of ranks to mounts or library clients
    #[arg(long, value_enum, ignore_case = true, default_value = "consecutive")]
    placement: Placement,
    /// Number of ranks of each mount or library client. Through a mount, each is a thread
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=MAX_RANKS_PER_CLIENT), value_name = "COUNT")]
    ranks_per_client: u32,
    /// Bytes per write [default: 1MiB; for interleaved, 47008; for irregular, from 1 byte to 4MiB; for large slabs, 4MiB on average]
    #[arg(long, value_name = "SIZE")]
    record_size: Option<ByteSize>,
    /// Checkpoints' worth of long-lived data that is written first
    #[arg(long, default_value_t = 8, value_name = "COUNT")]
    fill: usize,
    /// Time from one checkpoint's start to the next. With 0, the clients never rest
    #[arg(long, default_value = "40s", value_parser = parse_duration)]
    interval: Duration,
    /// Shortens the run: after this time, an interval ends as soon as no event is running [default: --interval]
    #[arg(long, value_parser = parse_duration)]
    min_interval: Option<Duration>,
    /// Run only the analysis reads
    #[arg(long)]
    no_checkpoints: bool,
    /// Number of clients that run analysis reads
    #[arg(long, default_value_t = 15, value_name = "COUNT")]
    readers: u32,
    /// Bytes per second that all analysis reads request together
    #[arg(long, default_value = "15MB", value_name = "SIZE")]
    read_rate: ByteSize,
    /// What happens a quarter of the way into a checkpoint. A comma-separated list runs in order, on one filled pool
    #[arg(long, value_enum, ignore_case = true, value_delimiter = ',', default_value = "add-drain")]
    event: Vec<Event>,
    /// The server that is killed, frozen or slowed [default: a random one]
    #[arg(long, value_name = "NAME")]
    event_server: Option<String>,
    /// Reaches the nodes of an existing cluster. It is run as PROGRAM kill|start|pause|resume|throttle|unthrottle NAME,
    /// where throttle restarts a server with a tenth of its bandwidth
    #[arg(long, value_name = "PROGRAM")]
    node_program: Option<PathBuf>,
    /// The shell command of --event command
    #[arg(long, required_if_eq("event", "command"), value_name = "COMMAND")]
    event_command: Option<String>,
    /// Number of times that the quiet intervals and the events are repeated
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    rounds: usize,
    /// Number of intervals before each event
    #[arg(long, default_value_t = 2, value_name = "COUNT")]
    quiet_intervals: usize,
    /// Number of library clients on this machine
    #[arg(long, default_value_t = 300, conflicts_with = "mount", value_name = "COUNT")]
    clients: u32,
    /// A directory of a mount, for one client. Repeat it for each. Any file system works with --event command or none
    #[arg(long, value_name = "DIRECTORY")]
    mount: Vec<PathBuf>,
    /// Number of `epochfs bench cycle-worker` processes that you start on other machines
    #[arg(long, default_value_t = 0, requires = "listen", value_name = "COUNT")]
    remote_workers: usize,
    /// Address at which workers connect, without authentication [default: a free loopback port]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// For comparison: library clients get every new map from the map service, instead of from storage servers
    #[arg(long)]
    always_ask_map_service: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Temporary cluster")]
struct ClusterArguments {
    /// Number of storage servers in service
    #[arg(long, default_value_t = 15, value_name = "COUNT")]
    servers: usize,
    /// Bytes per second that each server's disk reads and writes together; 0 is unlimited
    #[arg(long, default_value = "20MB", value_name = "SIZE")]
    server_bandwidth: ByteSize,
    /// Limit on each server's memory, apart from its index
    #[arg(long, default_value = "256MiB", value_name = "SIZE")]
    memory_limit: ByteSize,
    /// Stripe size of files [default: that of any new cluster]
    #[arg(long, value_name = "SIZE")]
    stripe_size: Option<ByteSize>,
    /// Deadline of the migration
    #[arg(long, default_value = "480s", value_parser = parse_duration)]
    deadline: Duration,
    /// For comparison: the migration does not yield to clients
    #[arg(long)]
    ignore_clients: bool,
    /// Bytes per second of migration that each server may receive
    #[arg(long, value_name = "SIZE")]
    max_rate: Option<ByteSize>,
    /// Directory under which the cluster is created [default: $TMPDIR or /tmp]
    #[arg(long)]
    directory: Option<PathBuf>,
    #[command(flatten)]
    encryption: EncryptionArguments,
}

#[derive(clap::Args)]
pub struct CycleWorkerArguments {
    /// The --listen address of `epochfs bench cycle`
    #[arg(value_name = "HOST:PORT")]
    controller: String,
    /// Number of library clients
    #[arg(long, default_value_t = 1, conflicts_with = "mount", value_name = "COUNT")]
    clients: u32,
    /// A directory of a mount, to use instead of the library
    #[arg(long, value_name = "DIRECTORY")]
    mount: Option<PathBuf>,
}

pub async fn run_worker(global: &GlobalArguments, arguments: CycleWorkerArguments) -> Result<()> {
    let clients = match arguments.mount {
        Some(directory) => WorkerClients::Mount(directory),
        None => WorkerClients::Library {
            config_path: global.get_config_path(CLIENT_CONFIG_NAME)?,
            client_count: arguments.clients,
        },
    };
    run_cycle_worker(&arguments.controller, clients).await
}

pub async fn run_benchmark(global: &GlobalArguments, arguments: CycleArguments) -> Result<()> {
    ensure!(
        !arguments.no_checkpoints || !arguments.get_min_interval().is_zero(),
        "--no-checkpoints with --interval 0 leaves nothing to run; pass a positive interval"
    );
    let report = if global.config.is_some() || !arguments.mount.is_empty() {
        ensure!(
            arguments.node_program.is_some() || !arguments.event.iter().any(|event| event.needs_node_control()),
            "this --event kills processes, so it needs a temporary cluster; omit --config and --mount, or pass --node-program"
        );
        arguments.run_workload(global, arguments.node_program.clone().map(NodeControl::Program)).await?
    } else {
        let ClusterArguments { servers, server_bandwidth, memory_limit, stripe_size, ref directory, .. } =
            arguments.cluster;
        let settings = LocalSettings {
            memory_limit_bytes: Some(memory_limit.0),
            stripe_size_bytes: stripe_size.map(|size| size.0),
            disk_bytes_per_second: Some(server_bandwidth.0).filter(|bandwidth| *bandwidth > 0),
            encrypt_file_data: arguments.cluster.encryption.get_choice(),
            ..LocalSettings::default()
        };
        let size = ClusterSize { server_count: Some(servers), mount_count: Some(0) };
        let parent = directory.clone().unwrap_or_else(std::env::temp_dir);
        run_on_temporary_cluster(&parent, size, settings, async |cluster| {
            arguments.start_cluster(cluster).await?;
            let global = GlobalArguments { config: Some(cluster.get_admin_config_path()), ..global.clone() };
            arguments.run_workload(&global, Some(NodeControl::Local(cluster.clone()))).await
        })
        .await?
    };
    global.print_result(&report, format_report)?;
    ensure!(report.wrong_bytes == 0, "{} bytes were wrong", report.wrong_bytes);
    Ok(())
}

impl CycleArguments {
    fn get_min_interval(&self) -> Duration {
        self.min_interval.unwrap_or(self.interval).min(self.interval)
    }

    async fn start_cluster(&self, cluster: &LocalCluster) -> Result<()> {
        print_message(format_args!(
            "Starting {} servers in {}",
            self.cluster.servers,
            cluster.get_directory().display()
        ));
        cluster.start_all().await?;
        let standby_counts = self.event.iter().map(|event| event.count_standby_servers(self.cluster.servers));
        cluster.create_servers(standby_counts.max().unwrap_or(0), false).await?;
        let request = SetMigration {
            deadline: Some(self.cluster.deadline),
            max_bytes_per_second: Some(self.cluster.max_rate.map(|rate| rate.0)),
            ignores_clients: Some(self.cluster.ignore_clients),
            ..SetMigration::default()
        };
        cluster.create_admin_client()?.call_service(Service::Map, &request).await??;
        Ok(())
    }

    async fn run_workload(&self, global: &GlobalArguments, node_control: Option<NodeControl>) -> Result<CycleReport> {
        let settings = CycleSettings {
            checkpoint_bytes: self.size.0,
            pattern: self.pattern,
            placement: self.placement,
            ranks_per_client: self.ranks_per_client,
            record_bytes: select_record_bytes(self.record_size, self.pattern)?,
            fill_count: self.fill,
            interval: self.interval,
            min_interval: self.get_min_interval(),
            has_checkpoints: !self.no_checkpoints,
            reader_count: self.readers,
            read_bytes_per_second: self.read_rate.0,
            events: self.event.clone(),
            event_server: self.event_server.clone(),
            event_command: self.event_command.clone(),
            round_count: self.rounds,
            quiet_interval_count: self.quiet_intervals,
            always_asks_map_service: self.always_ask_map_service,
        };
        let (controller_client, local_workers) = self.assign_clients(global)?;
        let environment = Environment {
            executable: std::env::current_exe()?,
            admin: global.config.is_some().then(|| global.create_admin_client()).transpose()?,
            node_control,
            controller_client,
            local_workers,
            remote_worker_count: self.remote_workers,
            listen_address: self.listen.unwrap_or(([127, 0, 0, 1], 0).into()),
        };
        run_cycle(&settings, &environment, &print_message).await
    }

    /// Returns the controller's client, and the clients of each local worker.
    fn assign_clients(&self, global: &GlobalArguments) -> Result<(WorkerClients, Vec<WorkerClients>)> {
        if let Some(directory) = self.mount.first() {
            return Ok((
                WorkerClients::Mount(directory.clone()),
                self.mount.iter().cloned().map(WorkerClients::Mount).collect(),
            ));
        }
        let config_path = global.get_config_path(CLIENT_CONFIG_NAME)?;
        let create_clients = |client_count| WorkerClients::Library { config_path: config_path.clone(), client_count };
        let worker_count =
            self.clients.div_ceil(MAX_CLIENTS_PER_WORKER).next_multiple_of(MIN_WORKER_COUNT).min(self.clients);
        let workers = (0..worker_count).map(|index| create_clients((self.clients - index).div_ceil(worker_count)));
        Ok((create_clients(1), workers.collect()))
    }
}

fn format_report(report: &CycleReport) -> String {
    let mut lines = vec![format!("{} clients, connected in {:.2} s", report.client_count, report.connect_seconds)];
    for (label, summary) in [("quiet", &report.quiet), ("during the event", &report.during_event)] {
        let Summary { checkpoint_seconds, longest_stall_seconds, read_latency_seconds } = summary;
        if let Some((Percentiles { count, p50, max, .. }, stalls)) = checkpoint_seconds.zip(*longest_stall_seconds) {
            lines.push(format!(
                "{label}: {count} checkpoints, median {p50:.3} s, slowest {max:.3} s, longest stall {:.3} s",
                stalls.max
            ));
        }
        if let Some(Percentiles { count, p50, p99, .. }) = read_latency_seconds {
            lines.push(format!("{label}: {count} reads, median {:.1} ms, p99 {:.1} ms", p50 * 1e3, p99 * 1e3));
        }
    }
    lines.extend(report.events.iter().map(ToString::to_string));
    let client_count = report.intervals.iter().map(|interval| interval.map_service_client_count).max().unwrap_or(0);
    lines.push(format!("most library clients that asked the map service in one interval: {client_count}"));
    lines.push(format!("verified {}, wrong bytes: {}", format_bytes(report.verified_bytes), report.wrong_bytes));
    lines.join("\n")
}
