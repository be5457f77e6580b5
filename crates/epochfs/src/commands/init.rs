//! `epochfs init`.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use epochfs_config::{
    ADMIN_CONFIG_NAME, Address, CLIENT_CONFIG_NAME, ClusterConfig, ClusterDirectory, Config, DEFAULT_ENCRYPT_FILE_DATA,
    HostArgument, NodeConfig, NodeRole, plan_nodes,
};
use epochfs_protocol::Role;
use epochfs_types::REPLICA_COUNT;

use crate::arguments::{EncryptionArguments, GlobalArguments};
use crate::output::{format_table, print_message};

/// A node's metrics port is its own port plus this.
const METRICS_PORT_OFFSET: u16 = 1000;
const CLIENT_METRICS_PORT: u16 = 8400;
/// A Raft service with this many members survives two crashes.
const RECOMMENDED_MEMBER_COUNT: usize = 5;
const DEFAULT_DATA_DIRECTORY: &str = "/var/lib/epochfs";

#[derive(clap::Args)]
#[command(
    after_help = "Each of HOSTS is a comma-separated list of [NAME=]HOST[:PORT]. The default ports are 7100 (map), \
    7200 (metadata) and 7300 (storage). Run the command again with more hosts to create their files; it never changes \
    an existing file.\n\nExample:\n  epochfs init cluster --map m1,m2,m3,m4,m5 --storage s1,s2,s3,s4,s5,s6"
)]
pub struct InitArguments {
    /// Directory for the files and the cluster's certificate authority. Keep it: new nodes need it
    directory: PathBuf,
    /// Members of the map service; five survive two crashes
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    map: Vec<HostArgument>,
    /// Members of the metadata service [default for a new cluster: the hosts of --map]
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    metadata: Vec<HostArgument>,
    /// Storage servers
    #[arg(long, value_delimiter = ',', value_name = "HOSTS")]
    storage: Vec<HostArgument>,
    /// Directory under which each node stores its data, in a subdirectory with its name
    #[arg(long, default_value = DEFAULT_DATA_DIRECTORY, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Replaces --data-directory for the storage servers. Repeat it for each disk
    #[arg(long, value_name = "DIRECTORY")]
    storage_directory: Vec<PathBuf>,
    /// Failure domain of these storage servers [default: each one's host]
    #[arg(long, visible_alias = "failure-domain")]
    rack: Option<String>,
    /// Disk space of each of these storage servers, such as 10TiB [default: the size of its file systems]
    #[arg(long, value_name = "SIZE")]
    capacity: Option<ByteSize>,
    /// Number of placement groups of a new cluster [default: 16384]
    #[arg(long, value_name = "COUNT")]
    groups: Option<u32>,
    #[command(flatten)]
    encryption: EncryptionArguments,
    /// Serve these nodes' metrics on every interface [default: on loopback only]
    #[arg(long)]
    public_metrics: bool,
}

pub fn create_configs(global: &GlobalArguments, arguments: InitArguments) -> Result<()> {
    let files = ClusterDirectory::open_or_generate(&arguments.directory)?;
    let mut nodes = files.list_nodes()?;
    let old_node_count = nodes.len();
    arguments.plan_new_nodes(&mut nodes)?;
    let cluster = arguments.get_cluster_config(&files, &nodes)?;
    let storage_hosts: BTreeSet<_> = iter_role(&nodes, NodeRole::Storage).map(|node| &node.address.host).collect();
    // Any other cluster can get more hosts from a later run, which does not change the existing files.
    let has_host_domains = !is_on_one_loopback_host(&nodes);

    let mut client_config = files.issue_config(&cluster, Role::Client)?;
    client_config.process.metrics_address = Some(arguments.get_metrics_address(CLIENT_METRICS_PORT));
    let mut configs = vec![
        (ADMIN_CONFIG_NAME.to_owned(), files.issue_config(&cluster, Role::Administrator)?),
        (CLIENT_CONFIG_NAME.to_owned(), client_config),
    ];
    for node in &nodes[old_node_count..] {
        let path = files.get_config_path(&node.name);
        ensure!(!path.exists(), "{} exists, and is not the file of that node; choose another name", path.display());
        let config = files.issue_config(&cluster, Role::Server)?;
        configs.push((node.name.clone(), arguments.configure_node(config, node, has_host_domains)));
    }
    let new_paths = files.write_configs(&configs)?;

    let new_files = configs.iter().map(|(name, config)| (files.get_config_path(name), name, config));
    let new_files: Vec<_> = new_files
        .filter(|(path, ..)| new_paths.contains(path))
        .map(|(path, name, config)| NewFile::new(path, name, config))
        .collect();
    global.print_result(&new_files, |new_files| {
        format_new_files(new_files, (old_node_count == 0).then_some(&arguments.directory))
    })?;
    print_warnings(&nodes);
    if arguments.rack.is_none() && (1..REPLICA_COUNT).contains(&storage_hosts.len()) {
        print_message(match has_host_domains {
            true => {
                "warning: the storage servers are on fewer than 3 hosts; `epochfs server add` needs 3 hosts or racks"
            }
            false => "warning: the storage servers are on one host, so it holds all copies",
        });
    }
    Ok(())
}

impl InitArguments {
    fn plan_new_nodes(&self, nodes: &mut Vec<NodeConfig>) -> Result<()> {
        let is_new_cluster = nodes.is_empty();
        ensure!(!is_new_cluster || !self.map.is_empty(), "a new cluster needs --map HOSTS; see `epochfs init --help`");
        let map_hosts: Vec<_> = self.map.iter().map(HostArgument::to_host_only).collect();
        let metadata_hosts = if is_new_cluster && self.metadata.is_empty() { &map_hosts } else { &self.metadata };
        let data_directory = [std::path::absolute(&self.data_directory)?];
        let storage_directories =
            self.storage_directory.iter().map(std::path::absolute).collect::<Result<Vec<_>, _>>()?;
        let storage_directories =
            if storage_directories.is_empty() { &data_directory[..] } else { &storage_directories };
        plan_nodes(nodes, NodeRole::Map, &self.map, &data_directory)?;
        plan_nodes(nodes, NodeRole::Metadata, metadata_hosts, &data_directory)?;
        plan_nodes(nodes, NodeRole::Storage, &self.storage, storage_directories)
    }

    fn get_cluster_config(&self, files: &ClusterDirectory, nodes: &[NodeConfig]) -> Result<ClusterConfig> {
        let list_addresses = |role| iter_role(nodes, role).map(|node| node.address.clone()).collect();
        let mut encrypt_file_data = self.encryption.get_choice().unwrap_or(DEFAULT_ENCRYPT_FILE_DATA);
        let map_node =
            iter_role(nodes, NodeRole::Map).next().context("the directory has no member of the map service")?;
        let map_path = files.get_config_path(&map_node.name);
        if map_path.exists() {
            let existing = Config::load(&map_path)?;
            ensure!(
                self.groups.is_none_or(|count| Some(count) == existing.map.group_count),
                "--groups differs from {}; omit the options that apply to a new cluster",
                map_path.display()
            );
            encrypt_file_data = existing.cluster.encrypt_file_data;
            ensure!(
                self.encryption.get_choice().is_none_or(|choice| choice == encrypt_file_data),
                "{} has encrypt_file_data = {encrypt_file_data}; omit the options that apply to a new cluster. To change \
                 the setting, edit that key in every file, and restart the nodes one at a time",
                map_path.display()
            );
        }
        Ok(ClusterConfig {
            map_addresses: list_addresses(NodeRole::Map),
            metadata_addresses: list_addresses(NodeRole::Metadata),
            encrypt_file_data,
        })
    }

    fn get_metrics_address(&self, port: u16) -> Address {
        Address { host: if self.public_metrics { "0.0.0.0" } else { "127.0.0.1" }.to_owned(), port }
    }

    fn configure_node(&self, mut config: Config, node: &NodeConfig, has_host_domains: bool) -> Config {
        let metrics_port = node.address.port.checked_add(METRICS_PORT_OFFSET);
        config.process.metrics_address = metrics_port.map(|port| match node.address.host.starts_with("127.") {
            // Nodes on different loopback addresses of one machine can have the same port.
            true => Address { host: node.address.host.clone(), port },
            false => self.get_metrics_address(port),
        });
        config.map.group_count = self.groups;
        config.storage.capacity = self.capacity;
        config.storage.failure_domain = self.rack.clone().or(has_host_domains.then(|| node.address.host.clone()));
        config.node = Some(node.clone());
        config
    }
}

fn is_on_one_loopback_host(nodes: &[NodeConfig]) -> bool {
    let is_loopback =
        |host: &str| host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    nodes.iter().all(|node| node.address.host == nodes[0].address.host && is_loopback(&node.address.host))
}

fn iter_role(nodes: &[NodeConfig], role: NodeRole) -> impl Iterator<Item = &NodeConfig> {
    nodes.iter().filter(move |node| node.role == role)
}

#[derive(serde::Serialize)]
struct NewFile {
    path: PathBuf,
    name: String,
    role: String,
    address: Option<Address>,
}

impl NewFile {
    fn new(path: PathBuf, name: &str, config: &Config) -> Self {
        let role = config.node.as_ref().map_or_else(|| name.to_owned(), |node| node.role.to_string());
        Self { path, name: name.to_owned(), role, address: config.node.as_ref().map(|node| node.address.clone()) }
    }
}

fn format_new_files(files: &[NewFile], new_directory: Option<&PathBuf>) -> String {
    if files.is_empty() {
        return "Every file already exists.".to_owned();
    }
    let rows = files.iter().map(|file| {
        let (machine, command) = match &file.address {
            Some(address) => (address.host.clone(), format!("epochfs serve {}", file.role)),
            None if file.name == CLIENT_CONFIG_NAME => ("clients".to_owned(), "epochfs mount MOUNT_POINT".to_owned()),
            None => ("operators".to_owned(), "epochfs status".to_owned()),
        };
        [file.path.display().to_string(), format!("{machine}:/etc/epochfs/{}.toml", file.role), command]
    });
    let mut text = format_table(["FILE", "COPY TO", "THEN RUN"], rows);
    if let Some(directory) = new_directory {
        text += &format!("\n\nWhen the members of both services run: epochfs cluster create {}", directory.display());
    }
    let server_names: Vec<_> = files.iter().filter(|file| file.role == "storage").map(|file| &*file.name).collect();
    if !server_names.is_empty() {
        text += &format!("\n\nWhen the storage servers run: epochfs server add {}", server_names.join(" "));
    }
    text
}

fn print_warnings(nodes: &[NodeConfig]) {
    for role in [NodeRole::Map, NodeRole::Metadata] {
        let count = iter_role(nodes, role).count();
        if count < RECOMMENDED_MEMBER_COUNT {
            print_message(format_args!(
                "warning: the {role} service needs 5 members to survive two crashes, and has {count}"
            ));
        }
    }
}
