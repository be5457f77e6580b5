//! Programs that use the file system through the client library, and check what it returns.

mod appends;
mod demands;
mod directories;
mod files;
mod followers;
mod handovers;
mod locks;
pub mod markers;
mod namespace;
mod slabs;
mod sparse;
mod streams;
mod times;
mod tracked_file;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochfs_client::{Client, DataError, Error, File, OpenOptions};
use epochfs_runtime::{Task, spawn_owned};
use futures::future::{BoxFuture, join_all};

use crate::cluster::Cluster;
use crate::copies::{check_copies, check_fragments};
use crate::node::NodeKind;
use crate::world::World;

/// A program that several actors run concurrently, each step on a random client.
trait Workload: Send + Sync {
    /// Runs a few calls. It is dropped if the client crashes.
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()>;
    /// Reads the final state while no fault is active, and checks it together with everything earlier.
    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()>;
}

/// The number of actors of each workload.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "each field is named after its module")]
pub struct ActorCounts {
    pub files: usize,
    pub appends: usize,
    pub demands: usize,
    pub directories: usize,
    pub followers: usize,
    pub handovers: usize,
    pub locks: usize,
    pub markers: usize,
    pub namespace: usize,
    pub slabs: usize,
    pub sparse: usize,
    pub streams: usize,
    pub times: usize,
}

impl ActorCounts {
    /// Draws a mix, which always includes reads and writes.
    pub fn draw(world: &World) -> Self {
        let draw_count = |count| if world.draw_bool(0.25) { count } else { 0 };
        let counts = Self {
            files: world.draw_value(2..=4),
            appends: draw_count(2),
            demands: 0,
            directories: draw_count(3),
            followers: 0,
            handovers: draw_count(2),
            locks: draw_count(2),
            markers: 1,
            namespace: draw_count(1),
            slabs: 0,
            sparse: 0,
            streams: draw_count(4),
            times: draw_count(3),
        };
        Self { demands: 2 * counts.handovers, ..counts }
    }
}

/// The running workloads.
pub struct Workloads {
    cluster: Arc<Cluster>,
    workloads: Vec<Arc<dyn Workload>>,
    files: Arc<files::FileWorkload>,
    /// Its steps use several clients.
    handovers: Arc<handovers::HandoverWorkload>,
    /// Each of its actors has its own client.
    demands: Arc<demands::DemandWorkload>,
    actors: Vec<Task>,
    is_stopping: Arc<AtomicBool>,
}

impl Workloads {
    /// Starts the actors.
    pub fn start(cluster: &Arc<Cluster>) -> Self {
        let counts = cluster.settings.actor_counts;
        let files = Arc::new(files::FileWorkload::new(cluster));
        let handovers = Arc::new(handovers::HandoverWorkload::new(cluster));
        let mut this = Self {
            cluster: cluster.clone(),
            files: files.clone(),
            handovers: handovers.clone(),
            demands: Arc::new(demands::DemandWorkload::new(cluster)),
            workloads: Vec::new(),
            actors: Vec::new(),
            is_stopping: Arc::default(),
        };
        this.add_workload(files, counts.files);
        this.add_workload(Arc::new(appends::AppendWorkload::new(cluster)), counts.appends);
        this.add_workload(Arc::new(directories::DirectoryWorkload::new(cluster)), counts.directories);
        this.add_actors(counts.handovers, move || handovers.clone().run_step());
        for node in cluster.list_nodes(&[NodeKind::Client]).into_iter().take(counts.demands) {
            let demands = this.demands.clone();
            this.add_actors(1, move || {
                let (node, demands) = (node.clone(), demands.clone());
                async move { _ = node.run_client(|client| demands.run_step(client)).await }
            });
        }
        this.add_workload(Arc::new(followers::FollowerWorkload::new(cluster)), counts.followers);
        this.add_workload(Arc::new(locks::LockWorkload::new(cluster)), counts.locks);
        this.add_workload(Arc::new(markers::MarkerWorkload(cluster.clone())), counts.markers);
        this.add_workload(Arc::new(namespace::NamespaceWorkload::new(cluster)), counts.namespace.min(1));
        this.add_workload(Arc::new(slabs::SlabWorkload::new(cluster)), counts.slabs);
        this.add_workload(Arc::new(sparse::SparseWorkload::new(cluster)), counts.sparse);
        this.add_workload(Arc::new(streams::StreamWorkload::new(cluster)), counts.streams);
        this.add_workload(Arc::new(times::TimeWorkload::new(cluster)), counts.times);
        this
    }

    fn add_workload(&mut self, workload: Arc<dyn Workload>, actor_count: usize) {
        if actor_count > 0 {
            self.workloads.push(workload.clone());
        }
        let cluster = self.cluster.clone();
        self.add_actors(actor_count, move || {
            let (node, workload) = (cluster.draw_node(&[NodeKind::Client]), workload.clone());
            async move { node.run_client(|client| workload.run_step(client)).await.unwrap_or_default() }
        });
    }

    fn add_actors<F: Future<Output = ()> + Send>(
        &mut self,
        actor_count: usize,
        run_step: impl Fn() -> F + Clone + Send + 'static,
    ) {
        for _ in 0..actor_count {
            let (cluster, run_step, is_stopping) = (self.cluster.clone(), run_step.clone(), self.is_stopping.clone());
            self.actors.push(spawn_owned(async move {
                while !is_stopping.load(Ordering::Relaxed) {
                    run_step().await;
                    tokio::time::sleep(cluster.world.draw_duration(2000)).await;
                }
            }));
        }
    }

    /// Checks the copies and fragments of the saved writes, until the result is dropped.
    pub fn start_copy_checks(&self) -> [Task; 2] {
        let files = self.files.clone();
        let draw_saved_data = move || files.draw_saved_data();
        [
            spawn_owned(check_copies(self.cluster.clone(), draw_saved_data.clone())),
            spawn_owned(check_fragments(self.cluster.clone(), draw_saved_data)),
        ]
    }

    /// Lets the actors finish their steps. Returns when every call has ended.
    pub async fn stop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        join_all(std::mem::take(&mut self.actors)).await;
    }

    /// Reads everything through a random client, and checks the histories.
    pub async fn check_final_state(&self) {
        self.check_workloads(&self.workloads).await;
        let node = self.cluster.draw_node(&[NodeKind::Client]);
        let (handovers, demands) = (self.handovers.clone(), self.demands.clone());
        let check_files = |client: Client| async move {
            client.discard_data_of_closed_files();
            handovers.check_final_state(client.clone()).await;
            demands.check_final_state(client).await;
        };
        node.run_client(check_files).await.expect("no client crashes after the faults");
    }

    /// Like [`Workloads::check_final_state`], but only for the first workload, whose check writes nothing.
    pub async fn check_files(&self) {
        self.check_workloads(self.workloads.get(..1).unwrap_or_default()).await;
    }

    async fn check_workloads(&self, workloads: &[Arc<dyn Workload>]) {
        for workload in workloads {
            let node = self.cluster.draw_node(&[NodeKind::Client]);
            let check_stored_data = |client: Client| {
                client.discard_data_of_closed_files();
                workload.clone().check_final_state(client)
            };
            let result = node.run_client(check_stored_data).await;
            result.expect("no client crashes after the faults");
        }
    }
}

/// Waits as a program does between two calls.
async fn wait_between_calls(cluster: &Cluster) {
    if cluster.world.draw_bool(0.6) {
        tokio::time::sleep(cluster.world.draw_duration(600) - Duration::from_millis(1)).await;
    }
}

/// Returns whether all members of a group may have failed at once, which loses its unsaved writes.
fn has_lost_all_members(cluster: &Cluster) -> bool {
    ["coordinator: elected among restarted members", "map: last members coordinate"]
        .iter()
        .any(|path| cluster.world.get_coverage_count(path) > 0)
}

/// Opens the file `path`, and creates it if it is missing.
async fn open_or_create(cluster: &Cluster, client: &Client, path: &str) -> Option<File> {
    cluster.check_result(client.open_path(path, OpenOptions::CREATE).await)
}

/// Returns `None` after a permitted error. A read of data that the operator has discarded may always fail.
pub async fn read_bytes(cluster: &Cluster, file: &File, offset: u64, length: u64) -> Option<Vec<u8>> {
    let result = file.read(offset, length).await;
    if result == Err(Error::Data(DataError::Unreadable)) {
        let size = cluster.check_result(file.get_size().await)?;
        if cluster.is_discarded(file.get_layout(), offset..size.min(offset + length)) {
            cluster.world.record_coverage("workload: discarded data refused");
            return None;
        }
    }
    cluster.check_result(result).map(|chunks| chunks.concat())
}
