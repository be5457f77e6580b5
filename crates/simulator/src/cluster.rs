//! A simulated epochfs cluster: its nodes, its clients, and the operator's connections.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use epochfs_admin::AdminClient;
use epochfs_map::{ClusterMap, Group, Layout};
use epochfs_protocol::admin::{GetMap, GetStatus, Status};
use epochfs_protocol::metadata::{ClientStatus, ListClients};
use epochfs_protocol::{LeaderResponse, Method, Role};
use epochfs_transport::{Credentials, Endpoint, EndpointOptions, ServiceClient};
use epochfs_types::{ClusterId, ServerId, Version};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, broadcast};

use crate::history::Tick;
use crate::node::{Node, NodeKind};
use crate::settings::Settings;
use crate::workloads::markers::Marker;
use crate::world::World;

/// Time after which the operator repeats a request.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns an endpoint whose connections belong to the current process.
pub fn create_endpoint(role: Role) -> Endpoint {
    Endpoint::new(Credentials::simulated(ClusterId(1), role), EndpointOptions::default())
}

/// All nodes and clients of one simulation.
pub struct Cluster {
    /// The simulation.
    pub world: Arc<World>,
    /// The tunables that the seed has chosen.
    pub settings: Settings,
    /// The operator's endpoint.
    pub endpoint: Endpoint,
    /// The operator's client of the map service.
    pub map_service: ServiceClient,
    /// The operator's client of the metadata service.
    pub metadata_service: ServiceClient,
    /// Notified whenever a sync or close has reported writes as saved.
    pub save_events: Notify,
    /// Receives each client that starts to open, for writing, a file that another program has just written.
    pub opening_clients: broadcast::Sender<Arc<Node>>,
    /// The markers that have been saved.
    pub markers: Mutex<Vec<Marker>>,
    /// Set before more servers are erased than the promises cover.
    pub may_lose_data: AtomicBool,
    /// The group table after the operator's last `discard-lost-data`. It is empty before.
    pub groups_after_discard: Mutex<Vec<Group>>,
    /// The servers whose loss preceded that command.
    pub discarded_server_ids: Mutex<Vec<ServerId>>,
    /// Set before the first disk of a storage server is erased, rolled back or corrupted.
    pub has_lost_copies: AtomicBool,
    /// The number of times that the disks of a storage server were or will be erased, rolled back or corrupted.
    pub damage_count: AtomicUsize,
    /// Set when another program first fills the file system of a storage server.
    pub has_filled_file_system: AtomicBool,
    /// Locked while the map service is empty and awaits a restore, so that no check takes its state for the map.
    pub map_restore_lock: RwLock<()>,
    nodes: Mutex<Vec<Arc<Node>>>,
    /// The errors that the faults so far can cause in a client's calls.
    permitted_errors: Mutex<BTreeSet<i32>>,
    last_tick: AtomicU64,
    next_marker_index: AtomicU64,
}

impl Cluster {
    /// Starts the services, the storage servers and the clients. No server has been added yet.
    pub fn start(world: Arc<World>, settings: Settings) -> Arc<Self> {
        let endpoint = create_endpoint(Role::Administrator);
        let create_client = |kind| ServiceClient::new(endpoint.clone(), settings.list_initial_members(kind));
        let cluster = Arc::new(Self {
            map_service: create_client(NodeKind::Map),
            metadata_service: create_client(NodeKind::Metadata),
            world,
            settings,
            endpoint,
            save_events: Notify::new(),
            opening_clients: broadcast::Sender::new(16),
            may_lose_data: AtomicBool::new(false),
            groups_after_discard: Mutex::default(),
            discarded_server_ids: Mutex::default(),
            has_lost_copies: AtomicBool::new(false),
            damage_count: AtomicUsize::new(0),
            has_filled_file_system: AtomicBool::new(false),
            map_restore_lock: RwLock::default(),
            nodes: Mutex::default(),
            permitted_errors: Mutex::default(),
            last_tick: AtomicU64::new(0),
            markers: Mutex::default(),
            next_marker_index: AtomicU64::new(0),
        });
        for kind in [NodeKind::Map, NodeKind::Metadata, NodeKind::Storage, NodeKind::Client] {
            for _ in 0..cluster.settings.get_node_count(kind) {
                cluster.start_node(kind);
            }
        }
        cluster
    }

    /// Starts a node on a new machine.
    pub fn start_node(self: &Arc<Self>, kind: NodeKind) -> Arc<Node> {
        let mut nodes = self.nodes.lock();
        let node = Node::start(self, kind, nodes.iter().filter(|node| node.kind == kind).count());
        nodes.push(node.clone());
        node
    }

    /// Returns the nodes of `kinds` that are not retired.
    pub fn list_nodes(&self, kinds: &[NodeKind]) -> Vec<Arc<Node>> {
        self.nodes.lock().iter().filter(|node| kinds.contains(&node.kind) && !node.is_retired()).cloned().collect()
    }

    /// Returns a random one of [`Cluster::list_nodes`].
    pub fn draw_node(&self, kinds: &[NodeKind]) -> Arc<Node> {
        self.world.draw_item(&self.list_nodes(kinds)).expect("a cluster has nodes of every kind")
    }

    /// Returns `N` different storage servers, at most three.
    pub fn draw_servers<const N: usize>(&self) -> [Arc<Node>; N] {
        self.world.take_items(self.list_nodes(&[NodeKind::Storage]))
    }

    /// Returns the storage servers of `N` different failure domains, at most three.
    pub fn draw_domains<const N: usize>(&self) -> Vec<Arc<Node>> {
        let mut nodes = self.list_nodes(&[NodeKind::Storage]);
        let domains: BTreeSet<_> = nodes.iter().map(|node| node.failure_domain.clone()).collect();
        let domains: [_; N] = self.world.take_items(Vec::from_iter(domains));
        nodes.retain(|node| domains.contains(&node.failure_domain));
        nodes
    }

    /// Returns the node with the host name `name`.
    pub fn find_node(&self, name: &str) -> Option<Arc<Node>> {
        self.nodes.lock().iter().find(|node| *node.machine.name == *name).cloned()
    }

    /// Returns the node of `server_id`, unless its disks were erased and it has registered again or was removed.
    pub fn find_server(&self, map: &ClusterMap, server_id: ServerId) -> Option<Arc<Node>> {
        self.find_node(&map.servers.get(&server_id)?.name)
    }

    /// Returns a tick that is higher than all earlier ones.
    pub fn take_tick(&self) -> Tick {
        self.last_tick.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Returns an index within a stripe that no marker has had.
    pub fn take_marker_index(&self) -> u64 {
        self.next_marker_index.fetch_add(1, Ordering::Relaxed)
    }

    /// Records that the disks of `server_count` storage servers are about to lose data.
    pub fn record_damage(&self, server_count: usize) {
        self.has_lost_copies.fetch_or(server_count > 0, Ordering::Relaxed);
        self.damage_count.fetch_add(server_count, Ordering::Relaxed);
    }

    /// Lets later calls of clients fail with `errno`.
    pub fn permit_error(&self, errno: i32) {
        self.permitted_errors.lock().insert(errno);
    }

    /// Requires every later call of a client to succeed.
    pub fn forbid_errors(&self) {
        self.permitted_errors.lock().clear();
    }

    /// Checks that every server that has refused a write as full had reason to. Only one permits `ENOSPC`.
    pub fn check_full_servers(&self) {
        let Some(required_bytes) = self.world.take_minimum("required bytes of a full server") else { return };
        let guaranteed_bytes = self.settings.get_guaranteed_bytes();
        assert!(
            required_bytes > guaranteed_bytes || self.has_filled_file_system.load(Ordering::Relaxed),
            "spurious ENOSPC: a server needed {required_bytes} bytes for its data and a write, and {guaranteed_bytes} must fit"
        );
        self.permit_error(libc::ENOSPC);
    }

    /// Returns the value of `result`, or `None` for an error that a fault can have caused.
    #[track_caller]
    pub fn check_result<T>(&self, result: Result<T, epochfs_client::Error>) -> Option<T> {
        let error = match result {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        tracing::info!("a call failed: {error}");
        self.check_full_servers();
        assert!(self.permitted_errors.lock().contains(&error.get_errno()), "unexpected error: {error} ({error:?})");
        self.world.record_coverage("workload: call failed");
        None
    }

    /// Returns whether `offsets` of a file include a stripe whose data the operator has discarded.
    pub fn is_discarded(&self, layout: Layout, offsets: Range<u64>) -> bool {
        let groups = self.groups_after_discard.lock();
        let get_group = |offset| &groups[layout.get_group(offset, groups.len() as u32).to_usize()];
        let mut stripe_offsets =
            (layout.get_stripe_range(offsets.start).start..offsets.end).step_by(layout.stripe_size_bytes as usize);
        let (nodes, lost_ids) = (self.list_nodes(&[NodeKind::Storage]), self.discarded_server_ids.lock());
        let has_lost_extent = |offset| {
            let group = layout.get_group(offset, groups.len() as u32);
            nodes.iter().any(|node| node.has_lost_extent((group, layout.data_id), offsets.clone(), &lost_ids))
        };
        !groups.is_empty()
            && !offsets.is_empty()
            && stripe_offsets
                .any(|offset| get_group(offset).may_have_lost(layout.data_id, Version::ZERO) || has_lost_extent(offset))
    }

    /// Returns the library of the operator's commands.
    pub fn create_admin_client(&self) -> AdminClient {
        AdminClient::from_services(self.endpoint.clone(), self.map_service.clone(), self.metadata_service.clone())
    }

    /// Like [`Cluster::create_admin_client`], with its own connections and a credential for `role`.
    pub fn create_admin_client_as(&self, role: Role) -> AdminClient {
        let endpoint = create_endpoint(role);
        let create_client = |kind| ServiceClient::new(endpoint.clone(), self.settings.list_initial_members(kind));
        AdminClient::from_services(endpoint.clone(), create_client(NodeKind::Map), create_client(NodeKind::Metadata))
    }

    /// Sends `request` to the map service until it is answered.
    pub async fn call_map_service<T, M: Method<Response = LeaderResponse<T>>>(&self, request: &M) -> T {
        self.call_map_service_with_timeout(request, ATTEMPT_TIMEOUT).await
    }

    /// Like [`Cluster::call_map_service`], and repeats the request after `attempt_timeout`.
    pub async fn call_map_service_with_timeout<T, M: Method<Response = LeaderResponse<T>>>(
        &self,
        request: &M,
        attempt_timeout: Duration,
    ) -> T {
        drop(self.map_restore_lock.read().await);
        self.map_service.call_leader(request, attempt_timeout).await.expect("the operator is authorized")
    }

    /// Returns the cluster's status.
    pub async fn fetch_status(&self) -> Status {
        self.call_map_service(&GetStatus).await
    }

    /// Returns the sessions of the metadata service.
    pub async fn list_sessions(&self) -> Vec<ClientStatus> {
        loop {
            let result = self.metadata_service.call_leader(&ListClients, ATTEMPT_TIMEOUT).await;
            if let Ok(sessions) = result.expect("the operator is authorized") {
                return sessions;
            }
        }
    }

    /// Returns the current map.
    pub async fn fetch_map(&self) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.apply_delta(Arc::unwrap_or_clone(self.call_map_service(&GetMap).await));
        map
    }
}
