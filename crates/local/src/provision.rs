//! Creates the addresses, configuration files and directories of a local cluster's nodes.

use std::fs::Permissions;
use std::net::TcpListener;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use epochfs_config::{
    ADMIN_CONFIG_NAME, Address, CLIENT_CONFIG_NAME, ClusterConfig, ClusterDirectory, Config, DEFAULT_ENCRYPT_FILE_DATA,
    NodeConfig,
};
use epochfs_protocol::Role;
use epochfs_types::REPLICA_COUNT;
use rand::random_range;

use crate::manifest::{LocalNode, LocalRole, LocalSettings, Manifest};

/// These are below Linux's ephemeral ports, which start at 32768, so no outgoing connection takes a stopped node's port.
const FIRST_PORT_RANGE: Range<u16> = 10_000..24_000;
const MAX_PORT: u16 = 32_767;
const MAX_NODE_COUNT: usize = 2_000;
const DEFAULT_SERVER_COUNT: usize = 6;
const DEFAULT_MOUNT_COUNT: usize = 4;
const SERVICE_MEMBER_COUNT: usize = 5;

/// The number of nodes. `None` is the default for a new cluster, and no change for an existing one.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterSize {
    /// Number of storage servers. The default is 6.
    pub server_count: Option<usize>,
    /// Number of mounts. The default is 4.
    pub mount_count: Option<usize>,
}

/// Returns the manifest of a new cluster.
///
/// Each cluster has its own random address in 127.0.0.0/8, so another cluster cannot take a stopped node's port.
pub(crate) fn plan_cluster(size: ClusterSize, mut settings: LocalSettings) -> Result<Manifest> {
    settings.encrypt_file_data.get_or_insert(DEFAULT_ENCRYPT_FILE_DATA);
    let server_count = size.server_count.unwrap_or(DEFAULT_SERVER_COUNT);
    ensure!(server_count >= REPLICA_COUNT, "--servers is {server_count}; three copies need at least {REPLICA_COUNT}");
    let host = format!("127.{}.{}.{}", random_range(1..255), random_range(0..256), random_range(1..255));
    let mut manifest = Manifest::new(settings, Address { host, port: random_range(FIRST_PORT_RANGE) });
    plan_nodes(&mut manifest, LocalRole::Map, SERVICE_MEMBER_COUNT)?;
    plan_nodes(&mut manifest, LocalRole::Metadata, SERVICE_MEMBER_COUNT)?;
    plan_nodes(&mut manifest, LocalRole::Storage, server_count)?;
    plan_nodes(&mut manifest, LocalRole::Mount, size.mount_count.unwrap_or(DEFAULT_MOUNT_COUNT))?;
    Ok(manifest)
}

/// Adds `count` nodes to `manifest`, and returns their names.
pub(crate) fn plan_nodes(manifest: &mut Manifest, role: LocalRole, count: usize) -> Result<Vec<String>> {
    let total_count = manifest.nodes.len().saturating_add(count);
    ensure!(total_count <= MAX_NODE_COUNT, "the cluster would have {total_count} nodes; the limit is {MAX_NODE_COUNT}");
    let first_index = manifest.iter_role(role).count();
    let names: Vec<String> = (first_index..first_index + count).map(|index| format!("{role}-{index}")).collect();
    for name in &names {
        let address = (role != LocalRole::Mount).then(|| allocate_address(manifest)).transpose()?;
        let metrics_address = allocate_address(manifest)?;
        let is_pending_add = role == LocalRole::Storage;
        manifest.nodes.push(LocalNode { name: name.clone(), role, address, metrics_address, is_pending_add });
    }
    manifest.nodes.sort_by_key(|node| node.role);
    Ok(names)
}

fn allocate_address(manifest: &mut Manifest) -> Result<Address> {
    while manifest.next_address.port <= MAX_PORT {
        let address = manifest.next_address.clone();
        manifest.next_address.port += 1;
        match TcpListener::bind(address.to_string()) {
            Ok(_) => return Ok(address),
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            Err(error) => {
                return Err(error).with_context(|| format!("cannot listen on the loopback address {address}"));
            }
        }
    }
    bail!("{} has no free port up to {MAX_PORT}", manifest.next_address.host)
}

/// Returns a node's data directory or mount point, relative to the cluster's directory.
pub(crate) fn get_node_directory(node: &LocalNode) -> PathBuf {
    match node.role {
        LocalRole::Mount => PathBuf::from(&node.name),
        _ => Path::new("data").join(&node.name),
    }
}

fn list_data_directories(node: &LocalNode, settings: &LocalSettings) -> Vec<PathBuf> {
    let directory = get_node_directory(node);
    match settings.directory_count.filter(|_| node.role == LocalRole::Storage) {
        Some(count) => (0..count.get()).map(|index| directory.join(index.to_string())).collect(),
        None => vec![directory],
    }
}

/// Writes the files of the nodes that have none, and then `manifest`.
pub(crate) fn write_cluster_files(directory: &Path, manifest: &Manifest) -> Result<()> {
    let files = ClusterDirectory::open_or_generate(directory)?;
    let list_addresses = |role| manifest.iter_role(role).filter_map(|node| node.address.clone()).collect();
    let cluster = ClusterConfig {
        map_addresses: list_addresses(LocalRole::Map),
        metadata_addresses: list_addresses(LocalRole::Metadata),
        encrypt_file_data: manifest.settings.encrypt_file_data.unwrap_or(DEFAULT_ENCRYPT_FILE_DATA),
    };
    let mut configs = vec![
        (ADMIN_CONFIG_NAME.to_owned(), files.issue_config(&cluster, Role::Administrator)?),
        (CLIENT_CONFIG_NAME.to_owned(), files.issue_config(&cluster, Role::Client)?),
    ];
    let mut new_directories = vec!["logs".into(), "run".into()];
    for node in manifest.nodes.iter().filter(|node| node.role != LocalRole::Mount) {
        if !files.get_config_path(&node.name).exists() {
            let config = files.issue_config(&cluster, Role::Server)?;
            configs.push((node.name.clone(), configure_node(config, node, &manifest.settings)));
            new_directories.push(get_node_directory(node));
        }
    }
    let is_new_cluster = !ClusterDirectory::exists(directory);
    if is_new_cluster && let Ok(metadata) = directory.metadata() {
        let mode = metadata.permissions().mode() & 0o7777;
        ensure!(
            mode & 0o022 == 0 || directory.read_dir()?.next().is_none(),
            "{} has mode {mode:04o} and is not empty, so other users may need it. A cluster's directory gets mode 0700; \
             name a new or an empty one",
            directory.display()
        );
    }
    files.write_configs(&configs)?;
    if is_new_cluster {
        // The directory may have existed. Its mode alone keeps other users out of the mounts.
        std::fs::set_permissions(directory, Permissions::from_mode(0o700))
            .with_context(|| format!("cannot set mode 0700 on {}", directory.display()))?;
    }
    new_directories.iter().try_for_each(|path| std::fs::create_dir_all(directory.join(path)))?;
    manifest.save(directory)
}

fn configure_node(mut config: Config, node: &LocalNode, settings: &LocalSettings) -> Config {
    config.node = node.role.get_node_role().zip(node.address.clone()).map(|(role, address)| NodeConfig {
        role,
        name: node.name.clone(),
        address,
        listen_address: None,
        directories: list_data_directories(node, settings),
        join_existing: false,
    });
    config.process.metrics_address = Some(node.metrics_address.clone());
    config.map.group_count = settings.group_count;
    config.metadata.stripe_size = settings.stripe_size_bytes.map(ByteSize);
    config.metadata.session_timeout = settings.session_timeout;
    config.storage.capacity = settings.capacity_bytes.map(ByteSize);
    config.storage.disk_bandwidth = settings.disk_bytes_per_second.map(ByteSize);
    config.storage.memory_limit = settings.memory_limit_bytes.map(ByteSize);
    config
}
