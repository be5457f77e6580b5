//! `epochfs serve`.

use std::convert::Infallible;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use epochfs_config::{Config, NodeConfig, NodeRole};
use epochfs_monitoring::{LogTarget, create_registry, initialize_logging};
use epochfs_protocol::Role;
use epochfs_transport::{Endpoint, NodeResources};
use tokio::sync::Notify;

use crate::arguments::GlobalArguments;
use crate::credential_follower::CredentialFollower;
use crate::data_directories::DirectoryOpener;
use crate::process::{
    MAX_DEFAULT_WORKER_THREADS, ThreadArguments, bind_listener, listen_for_shutdown, run_async, serve_metrics,
};

/// Time that a node gets to record its position. Without the record, it restarts as after a crash.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ServeArguments {
    /// The kind of node
    #[arg(ignore_case = true, value_parser = PossibleValuesParser::new(["map", "metadata", "storage"]).map(parse_role))]
    role: NodeRole,
    #[command(flatten)]
    threads: ThreadArguments,
}

fn parse_role(text: String) -> NodeRole {
    match text.to_lowercase().as_str() {
        "map" => NodeRole::Map,
        "metadata" => NodeRole::Metadata,
        _ => NodeRole::Storage,
    }
}

pub fn run_node(global: &GlobalArguments, arguments: ServeArguments) -> Result<()> {
    let role = arguments.role;
    let path = global.get_config_path(&role.to_string())?;
    let config = Config::load(&path)?;
    let node = config.node.as_ref();
    let node =
        node.with_context(|| format!("{} has no [node] table; pass the file of a {role} node", path.display()))?;
    ensure!(
        node.role == role,
        "{} configures a {1} node, not a {role} node; run `epochfs serve {1}`",
        path.display(),
        node.role
    );
    initialize_logging(LogTarget::StandardError, config.process.log_format, epochfs_monitoring::NODE_LOG_FILTER)?;
    let max_threads = if role == NodeRole::Storage { usize::MAX } else { MAX_DEFAULT_WORKER_THREADS };
    run_async(arguments.threads.get_worker_threads(&config.process, max_threads), async {
        let shutdown = listen_for_shutdown()?;
        let resources = acquire_resources(&config, node).await?;
        let follow_credentials = load_credential_follower(&config, node, &path, &resources).await?;
        let _metrics_task = serve_metrics(config.process.metrics_address.as_ref(), &resources.registry).await?;
        tracing::info!(name = node.name, %role, address = %node.address, version = env!("CARGO_PKG_VERSION"), "starting");
        crate::network_settings::check_network_settings(&node.address);
        let shutdown_request = Arc::new(Notify::new());
        let mut run = std::pin::pin!(run_role(&config, node, resources, shutdown_request.clone()));
        tokio::select! {
            Err(error) = &mut run => return Err(error.context(format!("{} failed", node.name))),
            Err(error) = follow_credentials => return Err(error.context(format!("{} failed", node.name))),
            () = shutdown => tracing::info!("stopping after a signal"),
        }
        shutdown_request.notify_one();
        match tokio::time::timeout(SHUTDOWN_TIMEOUT, run).await {
            Ok(Err(reason)) => tracing::info!("{reason:#}"),
            Err(_) => tracing::warn!("the position was not recorded within {SHUTDOWN_TIMEOUT:?}"),
        }
        Ok(())
    })
}

async fn acquire_resources(config: &Config, node: &NodeConfig) -> Result<NodeResources> {
    let endpoint = config.create_endpoint()?;
    let role = endpoint.get_credentials().get_role();
    ensure!(
        role == Role::Server,
        "[credentials] has the role {role:?}, and a node needs Server; `epochfs init` creates its file"
    );
    let listener = match &node.listen_address {
        Some(address) => bind_listener(address, "node.listen_address").await?,
        None => bind_listener(&node.address.get_listen_address(), "node.address").await?,
    };
    let disks = create_opener(config, node, &endpoint).open_directories(&node.directories).await;
    let disks = disks.context("cannot use node.directories")?;
    Ok(NodeResources {
        endpoint,
        listener: Box::new(listener),
        disks,
        registry: create_registry(&node.name, &node.role.to_string()),
    })
}

fn create_opener(config: &Config, node: &NodeConfig, endpoint: &Endpoint) -> DirectoryOpener {
    let bandwidth = config.storage.disk_bandwidth.filter(|_| node.role == NodeRole::Storage);
    let bytes_per_second = bandwidth.and_then(|size| NonZero::new(size.0));
    DirectoryOpener { role: node.role, cluster_id: endpoint.get_credentials().get_cluster_id(), bytes_per_second }
}

/// Applies a service member's saved revocations, and returns the future that applies later ones.
async fn load_credential_follower(
    config: &Config,
    node: &NodeConfig,
    config_path: &Path,
    resources: &NodeResources,
) -> Result<impl Future<Output = Result<Infallible>> + use<>> {
    let own_credential = epochfs_admin::describe_credential(config, config_path)?;
    let follower = match node.role {
        NodeRole::Storage => None,
        _ => Some(CredentialFollower::load(resources, &config.cluster, node, own_credential).await?),
    };
    Ok(async {
        match follower {
            Some(follower) => follower.follow_map_service().await,
            None => std::future::pending().await,
        }
    })
}

async fn run_role(
    config: &Config,
    node: &NodeConfig,
    resources: NodeResources,
    shutdown_request: Arc<Notify>,
) -> Result<Infallible> {
    let (map_addresses, metadata_addresses) =
        (config.cluster.get_map_addresses(), config.cluster.get_metadata_addresses());
    match node.role {
        NodeRole::Map => {
            let mut options = epochfs_map_service::Options {
                raft: create_raft_options(node, map_addresses, shutdown_request),
                ..Default::default()
            };
            options.group_count = config.map.group_count.unwrap_or(options.group_count);
            Ok(epochfs_map_service::run(options, resources).await?)
        }
        NodeRole::Metadata => {
            let raft = create_raft_options(node, metadata_addresses, shutdown_request);
            let mut options = epochfs_metadata::Options { raft, map_addresses, ..Default::default() };
            options.stripe_size_bytes =
                config.metadata.stripe_size.map_or(options.stripe_size_bytes, |size| size.0 as u32);
            options.session_timeout = config.metadata.session_timeout.unwrap_or(options.session_timeout);
            options.raft.busy_poll = config.metadata.busy_poll.unwrap_or(options.raft.busy_poll);
            Ok(epochfs_metadata::run(options, resources).await?)
        }
        NodeRole::Storage => {
            let mut options = epochfs_storage::Options {
                name: node.name.clone(),
                address: node.address.to_string(),
                failure_domain: config.storage.failure_domain.clone(),
                map_addresses,
                metadata_addresses,
                shutdown_request,
                ..Default::default()
            };
            options.store.disk_opener = Some(Arc::new(create_opener(config, node, &resources.endpoint)));
            options.store.capacity_bytes = config.storage.capacity.map(|size| size.0);
            options.store.use_direct_io = config.storage.direct_io.unwrap_or(options.store.use_direct_io);
            options.store.keep_free_segments = config.storage.keep_free_segments.unwrap_or_default();
            options.memory_limit_bytes = config.storage.memory_limit.map_or(options.memory_limit_bytes, |size| size.0);
            // The read threads need descriptors, which may be short at the first read.
            epochfs_runtime::get_read_executor(0);
            Ok(epochfs_storage::run(options, resources).await?)
        }
    }
}

fn create_raft_options(
    node: &NodeConfig,
    member_addresses: Vec<String>,
    shutdown_request: Arc<Notify>,
) -> epochfs_raft::Options {
    epochfs_raft::Options {
        name: node.name.clone(),
        address: node.address.to_string(),
        initial_members: if node.join_existing { Vec::new() } else { member_addresses },
        shutdown_request,
        ..Default::default()
    }
}
