//! Starts a member, and holds what its tasks share.

use std::convert::Infallible;
use std::sync::Arc;

use epochfs_protocol::LeaderResponse;
use epochfs_raft::{RaftError, RaftNode};
use epochfs_runtime::{get_wall_time, spawn_owned};
use epochfs_transport::{Endpoint, NodeResources, Router, ServerOptions};
use epochfs_types::{FeatureVersion, MAX_GROUP_COUNT};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};

use crate::committer::{MAX_QUEUED_COMMANDS, QueuedCommand};
use crate::leader::Observations;
use crate::metrics::Metrics;
use crate::progress::{MAX_QUEUED_REPORTS, QueuedProgress};
use crate::replica::{Replica, View};
use crate::state::{Command, Operation, ServerReport};

/// Settings of one member of the map service.
#[derive(Clone, Debug)]
pub struct Options {
    /// The member's name and address, and the service's initial members.
    pub raft: epochfs_raft::Options,
    /// Number of placement groups, from 1 to 65,536. It is used only when the cluster is formatted.
    pub group_count: u32,
    /// Whether the cluster is formatted with coding on. Tests turn it off to get the state of an upgraded cluster.
    pub is_coding_enabled: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { raft: epochfs_raft::Options::default(), group_count: 16_384, is_coding_enabled: true }
    }
}

/// A member cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// [`Options::group_count`] is out of range.
    #[error("group_count is {0}. Use 1 to {MAX_GROUP_COUNT}")]
    GroupCount(u32),
    /// The member was not given exactly one directory.
    #[error("the map service has {0} directories. Configure exactly one")]
    DirectoryCount(usize),
    /// The storage servers have the map of a restore that this service has not made.
    #[error(
        "the map was restored without this member's service. Empty its directory. If no other map service runs, empty \
         those of all members, and run `epochfs restore map`"
    )]
    Replaced,
    /// The directory or the Raft member has failed.
    #[error(transparent)]
    Raft(#[from] RaftError),
}

pub struct Service {
    pub node: RaftNode<Replica>,
    pub endpoint: Endpoint,
    pub address: String,
    /// `Some` while this member is the leader.
    pub observations: Mutex<Option<Observations>>,
    /// Whether storage servers or another leader have shown, since this member's start, that no newer map exists.
    pub is_map_confirmed: watch::Sender<bool>,
    /// Stops the member with [`Error::Replaced`].
    pub replacement_found: Notify,
    /// Makes the leader evaluate its observations before the next tick.
    pub failure_suspected: Notify,
    /// Makes the leader look for finished drains before the next heartbeat interval.
    pub coded_reports_received: Notify,
    pub command_queue: mpsc::Sender<QueuedCommand>,
    pub progress_queue: mpsc::Sender<QueuedProgress>,
    pub metrics: Metrics,
}

impl Service {
    pub fn get_view(&self) -> Arc<View> {
        self.node.get_state().get_view()
    }

    /// Calls `function` if this member is the leader.
    pub fn access_observations<T>(&self, function: impl FnOnce(&mut Observations) -> T) -> LeaderResponse<T> {
        let result = self.observations.lock().as_mut().map(function);
        result.ok_or_else(|| self.node.get_not_leader())
    }

    async fn follow_feature_version(&self) -> Infallible {
        let mut views = self.node.get_state().view.subscribe();
        loop {
            let map = &self.get_view().state.map;
            // A service whose map is not in use may be waiting for the restore of an older cluster.
            self.endpoint.require_feature_version(if map.is_in_use() {
                map.feature_version
            } else {
                FeatureVersion::OLDEST_RUNNING
            });
            views.changed().await.expect("the service holds the sender");
        }
    }

    /// Returns the heartbeats that differ from the committed ones.
    pub fn list_new_reports(&self) -> LeaderResponse<Vec<ServerReport>> {
        let view = self.get_view();
        self.access_observations(|observations| observations.detector.list_new_reports(&view.state))
    }

    /// Returns a command that also commits the latest heartbeats, so that `operation` is decided on current figures.
    pub fn create_informed_command(&self, operation: Operation) -> LeaderResponse<Command> {
        Ok(Command { time: get_wall_time(), reports: self.list_new_reports()?, operation })
    }
}

/// Runs a member of the map service until it fails. The caller must then end the process.
pub async fn run(options: Options, resources: NodeResources) -> Result<Infallible, Error> {
    let NodeResources { endpoint, listener, disks, registry } = resources;
    if !(1..=MAX_GROUP_COUNT).contains(&options.group_count) {
        return Err(Error::GroupCount(options.group_count));
    }
    let [disk] = <[_; 1]>::try_from(disks).map_err(|disks| Error::DirectoryCount(disks.len()))?;
    let mut router = Router::default();
    let address = options.raft.address.clone();
    let node = RaftNode::start(options.raft, Arc::new(Replica::default()), disk, &endpoint, &mut router).await?;
    node.add_digest_methods(&mut router, |view, _| Replica::compute_digest(view));
    node.register_metrics(&mut registry.lock());

    let (command_queue, queued_commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
    let (progress_queue, queued_progress) = mpsc::channel(MAX_QUEUED_REPORTS);
    let service = Arc::new(Service {
        node,
        endpoint: endpoint.clone(),
        address,
        observations: Mutex::default(),
        is_map_confirmed: watch::Sender::new(false),
        replacement_found: Notify::new(),
        failure_suspected: Notify::new(),
        coded_reports_received: Notify::new(),
        command_queue,
        progress_queue,
        metrics: Metrics::default(),
    });
    service.register_metrics(&mut registry.lock());
    service.add_handlers(&mut router);
    let format = Operation::Format { group_count: options.group_count, is_coding_enabled: options.is_coding_enabled };
    service.add_creation_handlers(&mut router, format);
    let _listener = endpoint.serve(listener, router, ServerOptions::default());
    let _commands = spawn_owned(service.clone().commit_queued_commands(queued_commands));
    let _progress = spawn_owned(service.clone().commit_progress(queued_progress));
    tokio::select! {
        biased;
        error = service.node.run_until_failed() => Err(error.into()),
        () = service.replacement_found.notified() => Err(Error::Replaced),
        never = service.follow_feature_version() => match never {},
        never = service.adopt_confirmation() => match never {},
        never = Box::pin(service.lead_when_elected()) => match never {},
    }
}
