//! `epochfs local`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use epochfs_local::{ClusterSize, LocalCluster, LocalSettings, NodeListing};

use crate::arguments::{EncryptionArguments, GlobalArguments, parse_duration};
use crate::output::{format_table, print_message};

#[derive(clap::Subcommand)]
pub enum LocalCommand {
    /// Create a cluster, or start its stopped nodes with their data. Prints the mount points
    Up(UpArguments),
    /// Start new storage servers and add them in one change. Prints their names
    AddServer {
        /// The cluster's directory
        directory: PathBuf,
        /// Number of servers
        #[arg(long, default_value = "1")]
        count: std::num::NonZero<usize>,
        /// Only start them, for a later `epochfs server add`
        #[arg(long)]
        standby: bool,
    },
    /// List the nodes
    List {
        /// The cluster's directory
        directory: PathBuf,
    },
    /// Restart stopped nodes, with whatever their directories hold
    Start {
        /// The cluster's directory
        directory: PathBuf,
        /// Names of the nodes
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// Unmount and stop everything, and keep the data
    Down {
        /// The cluster's directory
        directory: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// Directory for the configuration, data, logs and mount points
    directory: PathBuf,
    /// Number of storage servers [default: 6]
    #[arg(long, value_name = "COUNT")]
    servers: Option<usize>,
    /// Number of mounts; with 0, the cluster needs no FUSE [default: 4]
    #[arg(long, value_name = "COUNT")]
    mounts: Option<usize>,
    /// Disk space of each storage server, such as 2GiB [default: the size of the file system]
    #[arg(long, value_name = "SIZE")]
    capacity: Option<ByteSize>,
    /// Limit on each storage server's memory, apart from its index
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// Limit on the bytes per second of each storage server's disk, for benchmarks
    #[arg(long, value_name = "SIZE")]
    disk_bandwidth: Option<ByteSize>,
    /// Number of data directories of each storage server; --disk-bandwidth applies to each [default: 1]
    #[arg(long, value_name = "COUNT")]
    directories: Option<std::num::NonZero<u8>>,
    /// Number of placement groups [default: 16384]
    #[arg(long, value_name = "COUNT")]
    groups: Option<u32>,
    /// Stripe size of files: a multiple of 64KiB
    #[arg(long, value_name = "SIZE")]
    stripe_size: Option<ByteSize>,
    /// Time after which a silent client is evicted [default: 60s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    session_timeout: Option<Duration>,
    #[command(flatten)]
    encryption: EncryptionArguments,
}

impl LocalCommand {
    pub async fn run(self, global: &GlobalArguments) -> Result<()> {
        let open_cluster = |directory: &Path| LocalCluster::open(directory, &std::env::current_exe()?);
        match self {
            Self::Up(arguments) => start_cluster(global, arguments).await,
            Self::AddServer { directory, count, standby } => {
                let names = open_cluster(&directory)?.create_servers(count.get(), !standby).await?;
                global.print_result(&names, |names| names.join("\n"))
            }
            Self::List { directory } => {
                global.print_result(&open_cluster(&directory)?.list_nodes()?, |nodes| format_nodes(nodes))
            }
            Self::Start { directory, names } => open_cluster(&directory)?.start_nodes(&names).await,
            Self::Down { directory } => open_cluster(&directory)?.stop_all(),
        }
    }
}

async fn start_cluster(global: &GlobalArguments, arguments: UpArguments) -> Result<()> {
    let size = ClusterSize { server_count: arguments.servers, mount_count: arguments.mounts };
    let settings = LocalSettings {
        capacity_bytes: arguments.capacity.map(|size| size.0),
        memory_limit_bytes: arguments.memory_limit.map(|size| size.0),
        disk_bytes_per_second: arguments.disk_bandwidth.map(|size| size.0),
        directory_count: arguments.directories,
        group_count: arguments.groups,
        stripe_size_bytes: arguments.stripe_size.map(|size| size.0),
        session_timeout: arguments.session_timeout,
        encrypt_file_data: arguments.encryption.get_choice(),
    };
    let is_new = !epochfs_config::ClusterDirectory::exists(&arguments.directory);
    let cluster = LocalCluster::open_or_create(&arguments.directory, &std::env::current_exe()?, size, settings)?;
    let start = async {
        let skipped_names = cluster.start_all_servers().await?;
        let mount_points = cluster.start_mounts(arguments.mounts.unwrap_or(usize::MAX)).await;
        anyhow::Ok((skipped_names, mount_points.context("cannot mount (with --mounts 0, the cluster needs no FUSE)")?))
    };
    let (skipped_names, mount_points) = match start.await {
        Ok(result) => result,
        // The nodes of an existing cluster keep running, so that `epochfs status` can explain the failure.
        Err(error) if is_new => return cluster.kill_all().and(Err(error)),
        Err(error) => return Err(error),
    };
    for name in skipped_names {
        print_message(format_args!("{name} has left the cluster, and stays stopped"));
    }
    print_message(format_args!(
        "The cluster is up. Its operator's file is {}",
        cluster.get_admin_config_path().display()
    ));
    let mount_points: Vec<String> = mount_points.iter().map(|path| path.display().to_string()).collect();
    global.print_result(&mount_points, |mount_points| mount_points.join("\n"))
}

fn format_nodes(nodes: &[NodeListing]) -> String {
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            node.role.to_string(),
            node.pid.map_or_else(|| "stopped".to_owned(), |pid| pid.to_string()),
            node.address.clone().unwrap_or_else(|| "-".to_owned()),
            node.directory.display().to_string(),
        ]
    });
    format_table(["NAME", "ROLE", "PID", "ADDRESS", "DIRECTORY"], rows)
}
