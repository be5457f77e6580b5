//! Clients that die or stall while others wait for them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_admin::Service;
use epochfs_client::metadata::{InodeId, Lock, LockKind, LockMode};
use epochfs_client::{Client, Error, ExternalCache, File, OpenOptions};
use futures::future::{BoxFuture, join, try_join_all};
use tokio::time::{Instant, sleep};

use super::links::find_leader;
use super::partitions::run_within;
use super::run_without_error;
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

const PATH: &str = "/held";
const SAVED_DATA: &[u8] = b"saved";
const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
const STEP_TIME: Duration = Duration::from_millis(100);

pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.session_timeout, settings.store.capacity_bytes) = (SESSION_TIMEOUT, Some(LARGE_CAPACITY_BYTES));
    (settings.actor_counts, settings.client_count, settings.service_member_count) = (Default::default(), 2, 3);
}

async fn save_open_file(client: &Client, path: &str) -> Result<File, Error> {
    let file = client.open_path(path, OpenOptions::CREATE).await?;
    file.write(0, SAVED_DATA.into()).await?;
    file.sync().await.map(|()| file)
}

async fn hold_file(node: &Node) -> File {
    run_without_error(node, |client| async move { save_open_file(&client, PATH).await }).await
}

async fn check_file(node: &Node, path: String, limit: Duration) {
    let data = run_within((limit, "opening a held file"), node, |client| async move {
        client.open_path(&path, OpenOptions::WRITE).await?.read(0, 100).await
    });
    assert_eq!(data.await.concat(), SAVED_DATA, "a held file has lost its saved bytes");
}

async fn wait_for_eviction(cluster: &Cluster) {
    while cluster.list_sessions().await.iter().filter(|session| !session.is_evicting).count() > 1 {
        sleep(STEP_TIME).await;
    }
}

/// A lease holder's renewals arrive, but none of its requests. It is evicted only once another client waits for it.
pub(super) async fn stalled_requests_of_a_lease_holder(injector: Arc<Injector>) {
    let (cluster, network) = (&injector.cluster, &injector.cluster.world.network);
    let [holder, opener] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let _file = hold_file(&holder).await;
    let service = cluster.draw_node(&[NodeKind::Metadata]);
    let list_connections = || network.list_connections_to(&holder.machine.name, &service.machine.name);
    // The renewals start after the session has been opened on the other connection.
    let mut known_ids = BTreeSet::from_iter(list_connections().pop());
    let stall_requests = async {
        loop {
            for connection_id in list_connections().into_iter().filter(|id| known_ids.insert(*id)) {
                network.stall_connection(connection_id, true, 4 * SESSION_TIMEOUT);
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let open_file = async {
        sleep(SESSION_TIMEOUT * 3 / 2).await;
        assert_eq!(cluster.list_sessions().await.len(), 2, "a client that blocks nobody was evicted");
        check_file(&opener, PATH.to_owned(), SESSION_TIMEOUT * 4 / 3).await;
    };
    tokio::select! {
        biased;
        () = open_file => {}
        () = stall_requests => {}
    }
    holder.machine.lose_power();
}

/// A running client holds a lock for several session timeouts without a request, while another one waits for it.
/// It is also paused for almost one timeout.
pub(super) async fn idle_holder_of_an_awaited_lock(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [holder, waiter] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let (kind, mode) = (LockKind::Range, LockMode::Exclusive);
    let lock = Lock { kind, owner: 1, process_id: 1, mode, first_offset: 0, last_offset: u64::MAX };
    let lock_file = move |client: Client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.set_lock(lock, true).await.map(|()| file)
    };
    let file = run_without_error(&holder, lock_file).await;
    let release_lock = run_without_error(&holder, |_| async move {
        sleep(3 * SESSION_TIMEOUT).await;
        file.write(0, SAVED_DATA.into()).await?;
        file.close().await
    });
    let pause_holder = async {
        sleep(SESSION_TIMEOUT / 2 + cluster.world.draw_duration(5000)).await;
        injector.pause_node(&holder, SESSION_TIMEOUT - Duration::from_millis(2500)).await;
    };
    futures::join!(release_lock, run_without_error(&waiter, lock_file), pause_holder);
}

/// The leader crashes three times in each session timeout.
pub(super) async fn leader_changes_beside_a_dead_client(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let [holder, opener] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let _file = hold_file(&holder).await;
    let (_hold, start_time) = (holder.hold_restart(), Instant::now());
    holder.machine.lose_power();
    let mut leader_time = Duration::ZERO;
    let crash_leaders = async {
        loop {
            let leader = find_leader(cluster, Service::Metadata).await;
            sleep(SESSION_TIMEOUT / 3).await;
            leader.machine.lose_power();
            leader_time += SESSION_TIMEOUT / 3;
            assert!(leader_time < SESSION_TIMEOUT * 4 / 3, "no eviction after {leader_time:?} with a leader");
        }
    };
    tokio::select! {
        biased;
        () = wait_for_eviction(cluster) => {}
        () = crash_leaders => {}
    }
    // The last renewal was up to one poll before the crash.
    assert!(start_time.elapsed() > SESSION_TIMEOUT - Duration::from_secs(3), "early eviction of a dead client");
    check_file(&opener, PATH.to_owned(), SESSION_TIMEOUT).await;
}

/// A client renews its session after most of its timeout. At that moment, it dies and the leaders restart.
pub(super) async fn late_renewal_before_a_leader_change(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let holder = cluster.draw_node(&[NodeKind::Client]);
    let _file = hold_file(&holder).await;
    injector.pause_node(&holder, SESSION_TIMEOUT * 5 / 6).await;
    run_without_error(&holder, |client| async move {
        while client.get_lease_deadline() < epochfs_runtime::get_boot_time() + Duration::from_secs(10) {
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    })
    .await;
    let (_hold, renewal_time) = (holder.hold_restart(), Instant::now());
    holder.machine.lose_power();
    injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
    wait_for_eviction(cluster).await;
    assert!(renewal_time.elapsed() > SESSION_TIMEOUT, "early eviction, {:?} after a renewal", renewal_time.elapsed());
}

/// A client dies with more open files than one log entry releases. The newest one is opened, and another one is removed.
pub(super) async fn eviction_with_many_files(injector: Arc<Injector>) {
    const FILE_COUNT: u64 = 1100;
    let cluster = &injector.cluster;
    let [holder, opener] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let _files = run_without_error(&holder, |client| async move {
        let save_file = async |index| {
            let file = save_open_file(&client, &format!("/{index}")).await?;
            file.write(SAVED_DATA.len() as u64, "unsaved".into()).await.map(|()| file)
        };
        try_join_all((0..FILE_COUNT).map(save_file)).await
    })
    .await;
    sleep(Duration::from_secs(2)).await;
    let _hold = holder.hold_restart();
    holder.machine.lose_power();
    let removal = run_without_error(&opener, |client| async move { client.remove_path("/0").await });
    let open = check_file(&opener, format!("/{}", FILE_COUNT - 1), SESSION_TIMEOUT + Duration::from_secs(5));
    join(removal, open).await;
    run_within((Duration::from_secs(1), "using files that await their trims"), &opener, |client| async move {
        assert_eq!(client.resolve_path("/1").await?.size, SAVED_DATA.len() as u64, "wrong size before a trim");
        client.remove_path("/2").await
    })
    .await;
    // Some seeds continue under another leader.
    if cluster.world.draw_bool(0.5) {
        find_leader(cluster, Service::Metadata).await.machine.lose_power();
    }
    run_without_error(&opener, |client| async move {
        let check_trim = async |index| {
            let file = client.open_path(&format!("/{index}"), OpenOptions::WRITE).await?;
            file.set_size(10).await?;
            assert_eq!(file.read(0, 100).await?.concat(), b"saved\0\0\0\0\0", "/{index} was not trimmed");
            file.close().await
        };
        try_join_all((3..FILE_COUNT).map(check_trim)).await
    })
    .await;
}

/// A cache whose client only has to confirm invalidations.
struct EmptyCache;

impl ExternalCache for EmptyCache {
    fn invalidate_file(&self, _: InodeId, _: u64) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

/// The file's creator or a later opener is paused. Only a save that extends the file waits for it.
pub(super) async fn saves_within_the_size_beside_a_paused_client(injector: Arc<Injector>) {
    const PAUSE_TIME: Duration = Duration::from_secs(20);
    let cluster = &injector.cluster;
    let mut files = Vec::new();
    for node in cluster.list_nodes(&[NodeKind::Client]) {
        let file = run_without_error(&node, |client| async move {
            client.set_external_cache(Arc::new(EmptyCache))?;
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            if file.get_known_size() == 0 {
                file.set_size(100).await?;
            }
            Ok(file)
        });
        files.push((node.clone(), Arc::new(file.await)));
    }
    sleep(Duration::from_secs(1)).await;
    let [(writer, file), (paused_node, _paused_file)] = cluster.world.take_items(files);
    let save_at = |offset, limit| {
        let file = file.clone();
        run_within((limit, "saving beside a paused client"), &writer, move |_| async move {
            file.write(offset, SAVED_DATA.into()).await?;
            file.sync().await
        })
    };
    let saves = async {
        let start_time = Instant::now();
        save_at(0, PAUSE_TIME / 4).await;
        save_at(100, 2 * PAUSE_TIME).await;
        assert!(start_time.elapsed() >= PAUSE_TIME, "a save has extended {PATH} without a paused client");
    };
    join(injector.pause_node(&paused_node, PAUSE_TIME), saves).await;
}
