//! The node: starts the Raft member, and runs a [`Leader`] whenever the member leads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_data_client::StorageClient;
use epochfs_protocol::Role;
use epochfs_protocol::map::{Capacity, GetCapacity};
use epochfs_protocol::metadata::ATTEMPT_TIMEOUT;
use epochfs_raft::{RaftError, RaftNode, StateError};
use epochfs_runtime::{Executor, Workers};
use epochfs_transport::{Endpoint, NodeResources, Router, ServerOptions, ServiceClient, TransportError};
use parking_lot::RwLock;
use tokio::sync::{mpsc, watch};

use crate::leader::Leader;
use crate::metrics::{Metrics, register_state_metrics};
use crate::namespace_record::RecordFollower;
use crate::replica::Replica;
use crate::request_threads::RequestThreads;
use crate::rows::Rows;
use crate::{Options, routes};

const CAPACITY_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The reason why a member has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text names the option and the remedy.
    #[error("invalid option: {0}")]
    InvalidOption(String),
    /// The Raft member cannot start or continue.
    #[error(transparent)]
    Raft(#[from] RaftError),
    /// The state database is unreadable or corrupt.
    #[error("cannot read the state: {0}. Empty the directory; the member then copies the others' state")]
    State(StateError),
    /// The map service refuses this node's credentials or protocol version.
    #[error("cannot use the map service: {0}")]
    MapService(#[from] TransportError),
}

/// The parts of a member that outlive its leadership.
pub struct Service {
    pub options: Options,
    pub raft: RaftNode<Replica>,
    pub endpoint: Endpoint,
    pub proposer_executor: Arc<Executor>,
    pub workers: Workers,
    pub map_service: ServiceClient,
    pub record_follower: Arc<RecordFollower>,
    pub storage: StorageClient,
    pub metrics: Metrics,
    /// Present while the member leads.
    pub leader: RwLock<Option<Arc<Leader>>>,
    /// The map service's last answer.
    pub capacity: watch::Sender<Option<Capacity>>,
    /// When this member last gave up its leadership for lack of storage servers.
    pub last_transfer_time: RwLock<Option<tokio::time::Instant>>,
    /// Stops the node.
    pub fatal_errors: mpsc::Sender<Error>,
}

/// Runs one member of the metadata service. Dropping the future stops it.
pub async fn run(options: Options, resources: NodeResources) -> Result<Infallible, Error> {
    options.validate()?;
    let NodeResources { endpoint, listener, disks, registry } = resources;
    let [disk] = <[_; 1]>::try_from(disks).map_err(|disks| {
        Error::InvalidOption(format!("a metadata member needs exactly 1 directory, but has {}", disks.len()))
    })?;
    let total_bytes = disk.get_space().map_err(RaftError::from)?.total_bytes;
    let (replica, mut router) = (Arc::new(Replica::new(total_bytes)), Router::default());
    let request_threads = RequestThreads::start(options.raft.busy_poll);
    let proposer_executor = request_threads.get_first_executor();
    router.set_default_executor(move |role| (role != Role::Server).then(|| request_threads.choose_executor()));
    let map_service = ServiceClient::new(endpoint.clone(), options.map_addresses.clone());
    let record_follower = Arc::new(RecordFollower::new(map_service.clone(), replica.clone()));
    let raft_options = epochfs_raft::Options {
        request_executor: Some(proposer_executor.clone()),
        witness: Some(record_follower.clone()),
        ..options.raft.clone()
    };
    let raft = RaftNode::start(raft_options, replica.clone(), disk, &endpoint, &mut router).await?;
    raft.add_digest_methods(&mut router, |view, check_abort| Rows::load(view)?.compute_digest(check_abort));
    raft.register_metrics(&mut registry.lock());
    register_state_metrics(&replica, &record_follower, &mut registry.lock());
    let (fatal_errors, mut fatal_error_receiver) = mpsc::channel(1);
    let service = Arc::new(Service {
        raft,
        endpoint: endpoint.clone(),
        proposer_executor,
        workers: Workers::get_current(),
        record_follower,
        map_service,
        storage: StorageClient::new(endpoint.clone(), options.map_addresses.clone()),
        metrics: Metrics::register(&mut registry.lock()),
        leader: RwLock::default(),
        capacity: watch::Sender::new(None),
        last_transfer_time: RwLock::default(),
        fatal_errors,
        options,
    });
    routes::add_routes(&service, &mut router);
    let _server = endpoint.serve(listener, router, ServerOptions::default());
    tokio::select! {
        biased;
        error = service.raft.run_until_failed() => Err(error.into()),
        Some(error) = fatal_error_receiver.recv() => Err(error),
        result = refresh_capacity(&service) => result,
        never = service.record_follower.refresh_record() => match never {},
        never = limit_backup_space(&service) => match never {},
        never = follow_feature_version(&replica, &endpoint) => match never {},
        never = follow_leadership(&service) => match never {},
    }
}

/// Runs on followers too, so that `statfs` works after a leader change while the map service is down.
async fn refresh_capacity(service: &Service) -> Result<Infallible, Error> {
    loop {
        service.capacity.send_replace(Some(service.map_service.call_leader(&GetCapacity, ATTEMPT_TIMEOUT).await?));
        tokio::time::sleep(CAPACITY_REFRESH_INTERVAL).await;
    }
}

async fn limit_backup_space(service: &Service) -> Infallible {
    let mut free_space = service.raft.watch_free_space();
    loop {
        free_space.changed().await.expect("the member holds the sender");
        let leader = service.leader.read().clone();
        leader.inspect(|leader| leader.close_backup_if_disk_fills());
    }
}

async fn follow_feature_version(replica: &Replica, endpoint: &Endpoint) -> Infallible {
    let mut versions = replica.feature_version.subscribe();
    loop {
        endpoint.require_feature_version(*versions.borrow_and_update());
        versions.changed().await.expect("the replica holds the sender");
    }
}

async fn follow_leadership(service: &Arc<Service>) -> Infallible {
    let mut leadership = service.raft.watch_leadership();
    loop {
        let term = *leadership.borrow_and_update();
        let lead = async {
            match term {
                Some(term) => Leader::run(service, term).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            Ok(()) = leadership.changed() => {}
            // The leader ends when a proposal fails, which can precede the change of the watched value.
            () = lead => tokio::time::sleep(service.options.raft.heartbeat_interval).await,
        }
    }
}
