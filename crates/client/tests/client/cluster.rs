//! A cluster of one map member, one metadata member and four storage servers, on loopback sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::{Client, ClientOptions, File};
use epochfs_protocol::admin::{ChangeServers, ServerChange};
use epochfs_protocol::coding::SetCoding;
use epochfs_protocol::metadata::{ATTEMPT_TIMEOUT, EvictClient, ListClients};
use epochfs_protocol::{LeaderResponse, Method, Role};
use epochfs_runtime::{DirectoryDisk, Disk, Task, listen, spawn_owned};
use epochfs_transport::{Authority, Endpoint, NodeResources, ServiceClient};
use epochfs_types::ClusterId;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

pub const STRIPE_BYTES: u64 = 128 << 10;
const GROUP_COUNT: u32 = 16;
const SERVER_COUNT: usize = 4;
pub const SERVER_CAPACITY_BYTES: u64 = 256 << 20;
/// Turns a hang into a failure.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Cluster {
    nodes: Vec<Task>,
    pub options: ClientOptions,
    authority: Authority,
    directory: TempDir,
}

/// Runs `test` on a new cluster.
pub fn run_with_cluster(test: impl AsyncFnOnce(&Cluster)) {
    run_with_spare_servers(SERVER_CAPACITY_BYTES, async |cluster| {
        cluster.add_servers().await;
        test(cluster).await;
    });
}

/// Runs `test` on a new cluster whose servers have `capacity_bytes` each, and have not been added to the pool.
pub fn run_with_spare_servers(capacity_bytes: u64, test: impl AsyncFnOnce(&Cluster)) {
    run_test(capacity_bytes, |disk| disk, test);
}

/// Runs `test` on a new cluster whose metadata member uses the result of `wrap_disk`.
pub fn run_with_metadata_disk(wrap_disk: WrapDisk, test: impl AsyncFnOnce(&Cluster)) {
    run_test(SERVER_CAPACITY_BYTES, wrap_disk, async |cluster| {
        cluster.add_servers().await;
        test(cluster).await;
    });
}

type WrapDisk = fn(Arc<dyn Disk>) -> Arc<dyn Disk>;

fn run_test(capacity_bytes: u64, wrap_disk: WrapDisk, test: impl AsyncFnOnce(&Cluster)) {
    // Only the first test of the process installs the subscriber.
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _cluster = runtime.block_on(async {
        let cluster = tokio::time::timeout(TEST_TIMEOUT, Cluster::start(capacity_bytes, wrap_disk)).await.unwrap();
        tokio::time::timeout(TEST_TIMEOUT, test(&cluster)).await.unwrap();
        cluster
    });
    // The nodes stop before their directories are deleted.
    drop(runtime);
}

/// Returns `length` pseudorandom bytes, none of which is zero.
pub fn generate_data(seed: u64, length: u64) -> Bytes {
    let mut data = vec![0; length as usize];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.iter_mut().for_each(|byte| *byte |= 1);
    data.into()
}

pub async fn read_all(file: &File) -> Vec<u8> {
    file.read(0, u64::MAX).await.unwrap().concat()
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn build_raft_options(address: &str) -> epochfs_raft::Options {
    let initial_members = vec![address.to_owned()];
    epochfs_raft::Options {
        name: address.to_owned(),
        address: address.to_owned(),
        initial_members,
        ..Default::default()
    }
}

impl Cluster {
    async fn start(capacity_bytes: u64, wrap_disk: WrapDisk) -> Self {
        let (authority, directory) = (Authority::generate(ClusterId(1)).unwrap(), TempDir::new().unwrap());
        // The default exceeds `STRIPE_BYTES`, so no write would be coded.
        let options = ClientOptions { min_coded_write_bytes: STRIPE_BYTES / 2, ..ClientOptions::default() };
        let mut cluster = Self { nodes: Vec::new(), options, authority, directory };
        let (map_address, map_resources) = cluster.create_resources("map").await;
        let (metadata_address, mut metadata_resources) = cluster.create_resources("metadata").await;
        metadata_resources.disks = metadata_resources.disks.into_iter().map(wrap_disk).collect();
        let map_options = epochfs_map_service::Options {
            raft: build_raft_options(&map_address),
            group_count: GROUP_COUNT,
            is_coding_enabled: true,
        };
        cluster.spawn_node(epochfs_map_service::run(map_options, map_resources));
        let metadata_options = epochfs_metadata::Options {
            raft: build_raft_options(&metadata_address),
            map_addresses: vec![map_address.clone()],
            stripe_size_bytes: STRIPE_BYTES as u32,
            ..Default::default()
        };
        cluster.spawn_node(epochfs_metadata::run(metadata_options, metadata_resources));
        (cluster.options.map_addresses, cluster.options.metadata_addresses) =
            (vec![map_address], vec![metadata_address]);
        let endpoint = cluster.create_endpoint(Role::Authority);
        let [map_service, metadata_service] = [&cluster.options.map_addresses, &cluster.options.metadata_addresses]
            .map(|addresses| ServiceClient::new(endpoint.clone(), addresses.clone()));
        epochfs_admin::AdminClient::from_services(endpoint, map_service, metadata_service)
            .create_cluster()
            .await
            .unwrap();
        for index in 0..SERVER_COUNT {
            cluster.start_storage_server(&format!("storage-{index}"), capacity_bytes).await;
        }
        cluster
    }

    pub async fn add_servers(&self) {
        let changes = (0..SERVER_COUNT).map(|index| (format!("storage-{index}"), ServerChange::Add)).collect();
        let request = ChangeServers { changes, is_dry_run: false };
        // The request is refused until all servers have registered.
        wait_until(async || self.call_service(&self.options.map_addresses, &request).await.is_ok()).await;
    }

    async fn start_storage_server(&mut self, name: &str, capacity_bytes: u64) {
        let (address, resources) = self.create_resources(name).await;
        let mut options = epochfs_storage::Options {
            name: name.to_owned(),
            address,
            map_addresses: self.options.map_addresses.clone(),
            metadata_addresses: self.options.metadata_addresses.clone(),
            ..Default::default()
        };
        options.store.capacity_bytes = Some(capacity_bytes);
        self.spawn_node(epochfs_storage::run(options, resources));
    }

    fn spawn_node<T, E: std::fmt::Display>(&mut self, node: impl Future<Output = Result<T, E>> + Send + 'static) {
        self.nodes.push(spawn_owned(async {
            if let Err(error) = node.await {
                panic!("a node failed: {error}");
            }
        }));
    }

    fn create_endpoint(&self, role: Role) -> Endpoint {
        Endpoint::new(self.authority.issue_credentials(role).unwrap(), Default::default())
    }

    async fn create_resources(&self, name: &str) -> (String, NodeResources) {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.get_local_address().unwrap();
        let disk = Arc::new(DirectoryDisk::open(&self.directory.path().join(name)).unwrap());
        let endpoint = self.create_endpoint(Role::Server);
        (address, NodeResources { endpoint, listener, disks: vec![disk], registry: Arc::default() })
    }

    async fn call_service<T>(&self, addresses: &[String], request: &impl Method<Response = LeaderResponse<T>>) -> T {
        let service = ServiceClient::new(self.create_endpoint(Role::Administrator), addresses.to_vec());
        service.call_leader(request, ATTEMPT_TIMEOUT).await.unwrap()
    }

    pub async fn connect_client(&self) -> Client {
        self.connect_with_options(self.options.clone()).await
    }

    pub async fn connect_with_options(&self, options: ClientOptions) -> Client {
        Client::connect(self.create_endpoint(Role::Client), options).await.unwrap()
    }

    /// Returns a client that codes all buffered writes of at least 4 KiB.
    pub async fn connect_coding_client(&self) -> Client {
        let request = SetCoding { is_enabled: Some(true), ..Default::default() };
        self.call_service(&self.options.map_addresses, &request).await.unwrap();
        self.connect_with_options(ClientOptions { min_coded_write_bytes: 4096, ..self.options.clone() }).await
    }

    pub async fn drain_server(&self, name: &str) {
        let request = ChangeServers { changes: vec![(name.to_owned(), ServerChange::Drain)], is_dry_run: false };
        self.call_service(&self.options.map_addresses, &request).await.unwrap();
    }

    /// Returns the number of open files of each session.
    pub async fn list_open_file_counts(&self) -> Vec<u64> {
        let clients = self.call_service(&self.options.metadata_addresses, &ListClients).await.unwrap();
        clients.iter().map(|client| client.open_file_count).collect()
    }

    pub async fn evict_all_clients(&self) {
        let addresses = &self.options.metadata_addresses;
        for client in self.call_service(addresses, &ListClients).await.unwrap() {
            let request = EvictClient { session_id: client.session_id };
            wait_until(async || self.call_service(addresses, &request).await.is_ok()).await;
        }
        wait_until(async || self.list_open_file_counts().await.is_empty()).await;
    }
}
