//! Scenarios in which every member of a group loses an unbuffered write that has returned.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::Lease;
use epochfs_client::{File, OpenOptions};
use futures::future::{join, join_all};
use tokio::time::sleep;

use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

const SAVED_DATA: &str = "saved,";
const UNSAVED_DATA: &str = "unsaved,";
const APPENDED_DATA: &str = "appended";
/// Longer than a write and a size query take, so that no member syncs the write before the power loss.
const DISK_DELAY: Duration = Duration::from_secs(1);
/// Longer than the delay after which a client upgrades its lease.
const UPGRADE_TIME: Duration = Duration::from_secs(3);

const RECORD_COUNT: usize = 20;
const RECORD_INTERVAL: Duration = Duration::from_millis(20);

/// What the clients do after the loss.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    ReadOnBothClients,
    AppendOnWriter,
    AppendOnObserver,
    UpgradeObserver,
    UpgradeWriter,
    TruncateOnObserver,
}

/// An open file, and the client in whose process its calls run.
pub(super) struct ClientFile {
    node: Arc<Node>,
    file: Arc<File>,
}

impl ClientFile {
    pub(super) async fn open(node: Arc<Node>, path: String, options: OpenOptions) -> Self {
        let file = node.run_client(|client| async move { client.open_path(&path, options).await }).await;
        Self { node, file: Arc::new(file.expect("no client crashes").expect("the file can be opened")) }
    }

    pub(super) async fn run_call<T: Send + 'static, F>(&self, call: impl FnOnce(Arc<File>) -> F) -> T
    where
        F: Future<Output = T> + Send + 'static,
    {
        self.node.run_client(|_| call(self.file.clone())).await.expect("no client crashes")
    }

    /// Checks that the file is a prefix of the written bytes that includes the saved ones, and that its size agrees.
    async fn check_contents(&self, suffix: &str) {
        let data = self.run_call(|file| async move { file.read(0, 100).await }).await.expect("reads succeed").concat();
        let expected_texts = ["", UNSAVED_DATA].map(|unsaved_data| [SAVED_DATA, unsaved_data, suffix].concat());
        let text = String::from_utf8_lossy(&data);
        assert!(expected_texts.iter().any(|expected| *expected == text), "read {text:?} after a lost write");
        let size = self.run_call(|file| async move { file.get_size().await }).await;
        assert_eq!(size, Ok(data.len() as u64), "wrong size after a lost write");
    }

    async fn check_no_zeros(&self) {
        let data =
            self.run_call(|file| async move { file.read(0, 1 << 30).await }).await.expect("reads succeed").concat();
        assert_eq!(data.iter().position(|byte| *byte == 0), None, "{:?} has a hole", self.file);
    }

    /// Adds records of `length` bytes like a program that ignores errors.
    async fn extend_file(&self, length: usize, is_append: bool) {
        self.run_call(|file| async move {
            for index in 0..RECORD_COUNT {
                let (offset, data) = ((index * length) as u64, vec![1; length].into());
                let _ = if is_append { file.append(data).await.map(drop) } else { file.write(offset, data).await };
                sleep(RECORD_INTERVAL).await;
            }
        })
        .await;
    }

    /// Appends, and repeats the call if it reports the earlier loss.
    async fn append_data(&self) {
        let append = || self.run_call(|file| async move { file.append(APPENDED_DATA.into()).await });
        if append().await.is_err() {
            append().await.expect("a write reports a loss once");
        }
    }
}

/// Gives both files, which are on two clients, the `Uncached` lease.
async fn end_buffering(writer: &ClientFile, reader: &ClientFile) {
    let demand = |file: Arc<File>| async move { file.demand_lease(Lease::Exclusive).await.map(drop) };
    writer.run_call(demand).await.expect("no server fails");
    reader.check_no_zeros().await;
    writer.check_no_zeros().await;
}

/// Two clients have seen the size of a write that all servers then lose. Neither may read zeros or append after them.
pub(super) async fn size_of_a_lost_write(injector: Arc<Injector>) {
    use Sequel::*;
    injector.cluster.permit_error(libc::EIO);
    for sequel in
        [ReadOnBothClients, AppendOnWriter, AppendOnObserver, UpgradeObserver, UpgradeWriter, TruncateOnObserver]
    {
        let (writer, observer) = lose_write(&injector, sequel).await;
        check_sequel(sequel, writer, observer).await;
        injector.operator.wait_until_clean().await;
    }
}

/// Returns the files of the writer and of the observer when the servers have lost power.
async fn lose_write(injector: &Injector, sequel: Sequel) -> (ClientFile, ClientFile) {
    let (cluster, path) = (&injector.cluster, format!("/lost-{sequel:?}"));
    let [writer_node, observer_node] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let writer = ClientFile::open(writer_node, path.clone(), OpenOptions::CREATE).await;
    let is_read_only = matches!(sequel, Sequel::UpgradeObserver) && cluster.world.draw_bool(0.5);
    let options = if is_read_only { OpenOptions::READ } else { OpenOptions::WRITE };
    let observer = ClientFile::open(observer_node, path, options).await;
    let save = |file: Arc<File>| async move { file.append(SAVED_DATA.into()).await.and(file.sync().await) };
    writer.run_call(save).await.expect("no server fails");
    end_buffering(&writer, &observer).await;

    let servers = cluster.list_nodes(&[NodeKind::Storage]);
    servers.iter().for_each(|node| node.machine.set_extra_disk_delay(DISK_DELAY));
    writer.run_call(|file| async move { file.append(UNSAVED_DATA.into()).await }).await.expect("no server fails");
    for client_file in [&writer, &observer] {
        let size = client_file.run_call(|file| async move { file.get_size().await }).await;
        assert_eq!(size, Ok((SAVED_DATA.len() + UNSAVED_DATA.len()) as u64));
    }
    injector.power_off_nodes(&servers, cluster.world.draw_duration(3000)).await;
    servers.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
    (writer, observer)
}

async fn check_sequel(sequel: Sequel, writer: ClientFile, observer: ClientFile) {
    match sequel {
        Sequel::ReadOnBothClients => drop(join(writer.check_contents(""), observer.check_contents("")).await),
        Sequel::AppendOnWriter => {
            writer.append_data().await;
            observer.check_contents(APPENDED_DATA).await;
        }
        Sequel::AppendOnObserver => {
            observer.append_data().await;
            observer.check_contents(APPENDED_DATA).await;
        }
        Sequel::UpgradeObserver => check_upgrade(observer, writer).await,
        Sequel::UpgradeWriter => check_upgrade(writer, observer).await,
        Sequel::TruncateOnObserver => {
            let result = observer.run_call(|file| async move { file.set_size(SAVED_DATA.len() as u64).await }).await;
            result.expect("the observer has lost no write");
            observer.check_contents("").await;
            check_upgrade(observer, writer).await;
        }
    }
}

/// Closes `other_file`, and checks `file` once it has a lease.
async fn check_upgrade(file: ClientFile, other_file: ClientFile) {
    drop(other_file);
    sleep(UPGRADE_TIME).await;
    // After a file's first demand, an idle client gets no lease without a demand of its own.
    let demand = |file: Arc<File>| async move { file.demand_lease(Lease::Read).await.map(drop) };
    file.run_call(demand).await.expect("no server fails");
    file.check_contents("").await;
}

/// With five servers, one group can lose its unsaved writes while another keeps them.
pub(super) fn use_five_servers(settings: &mut Settings) {
    (settings.server_count, settings.domain_count, settings.buffer_shared_writes) = (5, None, false);
    (settings.group_count, settings.stripe_size_bytes) = (16, 64 << 10);
    (settings.session_timeout, settings.store.capacity_bytes) = (Duration::from_secs(60), Some(LARGE_CAPACITY_BYTES));
}

/// One file grows by sequential writes and one by two clients' appends, while servers with slow disks lose
/// power. No write that survives may follow a lost one.
pub(super) async fn growth_during_power_losses(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    cluster.permit_error(libc::EIO);
    for round_index in 0..3 {
        let nodes: [_; 2] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
        let open_files = |name| {
            let path = format!("/{name}-{round_index}");
            join_all(nodes.clone().map(|node| ClientFile::open(node, path.clone(), OpenOptions::CREATE)))
        };
        let (written_files, appended_files) = (open_files("written").await, open_files("appended").await);
        for files in [&written_files, &appended_files] {
            end_buffering(&files[0], &files[1]).await;
        }

        let servers = cluster.list_nodes(&[NodeKind::Storage]);
        let cut_power = async {
            sleep(world.draw_duration(300)).await;
            servers.iter().for_each(|node| node.machine.set_extra_disk_delay(DISK_DELAY));
            sleep(world.draw_duration(200)).await;
            let failed_servers = &servers[..world.draw_value(3..=servers.len())];
            injector.power_off_nodes(failed_servers, world.draw_duration(1000)).await;
            servers.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
        };
        let length = world.draw_option([5000, 32 << 10, 70_000]);
        let appends = join_all(appended_files.iter().map(|file| file.extend_file(length, true)));
        futures::join!(written_files[0].extend_file(length, false), appends, cut_power);
        for file in written_files.iter().chain(&appended_files) {
            file.check_no_zeros().await;
        }
        injector.operator.wait_until_clean().await;
    }
}

/// One client's append or write fills a stripe. Another client appends before that is saved, and then the stripe's
/// members lose power. The append goes to another group, and must not survive without the bytes before it.
pub(super) async fn append_after_an_unsaved_stripe(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    cluster.permit_error(libc::EIO);
    let stripe_bytes = u64::from(cluster.settings.stripe_size_bytes);
    let saved_bytes = stripe_bytes - UNSAVED_DATA.len() as u64;
    for (round_index, is_append) in [true, false, true, false].into_iter().enumerate() {
        let [writer_node, appender_node] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
        let path = format!("/filled-{round_index}");
        let writer = ClientFile::open(writer_node, path.clone(), OpenOptions::CREATE).await;
        let appender = ClientFile::open(appender_node, path, OpenOptions::WRITE).await;
        let save = |file: Arc<File>| async move {
            file.append(vec![1; saved_bytes as usize].into()).await.and(file.sync().await)
        };
        writer.run_call(save).await.expect("no server fails");
        end_buffering(&writer, &appender).await;

        let map = cluster.fetch_map().await;
        let group = &map.groups[writer.file.get_layout().get_group(0, cluster.settings.group_count).to_usize()];
        let members = group.configuration.as_ref().expect("the cluster was clean").members;
        let servers = members.map(|member| cluster.find_server(&map, member.server_id).expect("no member was erased"));
        servers.iter().for_each(|node| node.machine.set_extra_disk_delay(DISK_DELAY));
        let fill_stripe = writer.run_call(|file| async move {
            let data = UNSAVED_DATA.into();
            if is_append { file.append(data).await.map(drop) } else { file.write(saved_bytes, data).await }
        });
        let append = async {
            sleep(DISK_DELAY / 4).await;
            appender.append_data().await;
        };
        let cut_power = async {
            sleep(DISK_DELAY * 3 / 4).await;
            injector.power_off_nodes(&servers, cluster.world.draw_duration(1000)).await;
            servers.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
        };
        cluster.check_result(futures::join!(fill_stripe, append, cut_power).0);
        for file in [&appender, &writer] {
            file.check_no_zeros().await;
        }
        injector.operator.wait_until_clean().await;
    }
}
