//! Storage servers and a map service that pass each request to the test.

use std::sync::Arc;
use std::time::Duration;

use epochfs_data_client::StorageClient;
use epochfs_map::{HolderPlacement, Layout, Route, RoutingDelta, RoutingServer};
use epochfs_protocol::coding::{PutFragment, ReadFragment};
use epochfs_protocol::storage::{FindStoredFiles, GetRouting, Read, Truncate, Write};
use epochfs_protocol::{Method, Role};
use epochfs_runtime::{Task, listen};
use epochfs_transport::{Authority, Endpoint, Request, Responder, Router};
use epochfs_types::{ClusterId, DataId, Epoch, GroupIndex, ServerId};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

pub const LAYOUT: Layout = Layout { data_id: DataId(1), stripe_size_bytes: 1 << 20 };
pub const WIDTH: usize = 10;
/// Turns a hang into a failure.
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Received<M: Method> {
    pub server_index: u32,
    pub request: Request<M>,
    pub responder: Responder<M>,
}

/// A pool with one group, whose members are the servers 0, 1 and 2 at epoch 1.
pub struct Servers {
    pub client: StorageClient,
    pub writes: mpsc::UnboundedReceiver<Received<Write>>,
    pub reads: mpsc::UnboundedReceiver<Received<Read>>,
    pub puts: mpsc::UnboundedReceiver<Received<PutFragment>>,
    pub fragment_reads: mpsc::UnboundedReceiver<Received<ReadFragment>>,
    pub searches: mpsc::UnboundedReceiver<Received<FindStoredFiles>>,
    pub truncations: mpsc::UnboundedReceiver<Received<Truncate>>,
    routing: watch::Sender<Arc<RoutingDelta>>,
    _tasks: Vec<Task>,
}

pub async fn receive_next<T>(receiver: &mut mpsc::UnboundedReceiver<T>) -> T {
    timeout(TEST_TIMEOUT, receiver.recv()).await.unwrap().unwrap()
}

fn forward_requests<M: Method>(router: &mut Router, server_index: u32, sender: mpsc::UnboundedSender<Received<M>>) {
    router.add_handler(move |request, responder| {
        sender.send(Received { server_index, request, responder }).ok();
        async {}
    });
}

fn build_router(routing: watch::Receiver<Arc<RoutingDelta>>) -> Router {
    let mut router = Router::default();
    router.add_method(move |request: GetRouting| {
        let mut routing = routing.clone();
        async move {
            let newer_epoch = routing.wait_for(|delta| delta.epoch > request.known_epoch);
            timeout(Duration::from_millis(request.wait_milliseconds.into()), newer_epoch).await.ok();
            routing.borrow().clone()
        }
    });
    router
}

impl Servers {
    pub async fn start() -> Self {
        Self::start_pool(4, false).await
    }

    /// Starts a pool in which a coded write has [`WIDTH`] holders and two spares.
    pub async fn start_with_holders() -> Self {
        Self::start_pool(WIDTH as u32 + 2, true).await
    }

    pub async fn start_pool(server_count: u32, has_holders: bool) -> Self {
        let names = Vec::from_iter((0..server_count).filter(|_| has_holders).map(|index| index.to_string()));
        let holders = (0..).zip(&names).map(|(index, name)| (ServerId(index), name.as_str(), 1));
        let authority = Authority::generate(ClusterId(1)).unwrap();
        let create_endpoint = |role| Endpoint::new(authority.issue_credentials(role).unwrap(), Default::default());
        let (routes, servers) = Default::default();
        let mut delta = RoutingDelta {
            placement: HolderPlacement::new(holders).0,
            base_epoch: Epoch(0),
            epoch: Epoch(0),
            group_count: 1,
            revoked_node_ids: Vec::new(),
            routes,
            servers,
            feature_version: epochfs_types::FeatureVersion::LATEST,
        };
        let routing = watch::Sender::new(Arc::new(delta.clone()));
        let ((write_sender, writes), (read_sender, reads)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let ((search_sender, searches), (truncation_sender, truncations)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let ((put_sender, puts), (fragment_read_sender, fragment_reads)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let mut tasks = Vec::new();
        // The last one is the map service.
        for index in 0..=server_count {
            let listener = listen("127.0.0.1:0").await.unwrap();
            let address = listener.get_local_address().unwrap();
            delta.servers.insert(ServerId(index), RoutingServer { name: index.to_string(), address, is_up: true });
            let mut router = build_router(routing.subscribe());
            forward_requests(&mut router, index, write_sender.clone());
            forward_requests(&mut router, index, read_sender.clone());
            forward_requests(&mut router, index, search_sender.clone());
            forward_requests(&mut router, index, truncation_sender.clone());
            forward_requests(&mut router, index, put_sender.clone());
            forward_requests(&mut router, index, fragment_read_sender.clone());
            tasks.push(create_endpoint(Role::Server).serve(listener, router, Default::default()));
        }
        let map_address = delta.servers.remove(&ServerId(server_count)).unwrap().address;
        routing.send_replace(Arc::new(delta));
        let client = StorageClient::new(create_endpoint(Role::Server), vec![map_address]);
        let servers =
            Self { client, writes, reads, puts, fragment_reads, searches, truncations, routing, _tasks: tasks };
        servers.activate_members([0, 1, 2]);
        servers
    }

    pub fn get_address(&self, server_index: u32) -> String {
        self.routing.borrow().servers[&ServerId(server_index)].address.clone()
    }

    /// It must be called before the client's first request.
    pub fn set_address(&self, server_index: u32, address: String) {
        self.routing.send_modify(|delta| {
            Arc::make_mut(delta).servers.get_mut(&ServerId(server_index)).unwrap().address = address
        });
    }

    /// Replaces the map of all servers with the result of `change`, and returns the previous one.
    pub fn replace_routing(&self, change: impl FnOnce(RoutingDelta) -> RoutingDelta) -> RoutingDelta {
        let previous_delta = RoutingDelta::clone(&self.routing.borrow());
        self.routing.send_replace(Arc::new(change(previous_delta.clone())));
        previous_delta
    }

    /// Increments the epoch on all servers, and returns the new map.
    pub fn activate_members(&self, members: [u32; 3]) -> Arc<RoutingDelta> {
        self.routing.send_modify(|delta| {
            let delta = Arc::make_mut(delta);
            delta.epoch.0 += 1;
            delta.routes = vec![(GroupIndex(0), Route { epoch: delta.epoch, members: members.map(ServerId) })];
        });
        self.routing.borrow().clone()
    }
}
