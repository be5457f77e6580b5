//! Files with the priority `high` beside others.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::metadata::{Policy, Priority};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use super::{REACTION_TIME, STRIPE_BYTES, check_range, generate_data};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::{random_faults, run_without_error};
use crate::settings::Settings;

const FILE_BYTES: usize = 6 * STRIPE_BYTES as usize;

pub fn adjust_settings(settings: &mut Settings) {
    super::overload::adjust_settings(settings);
    (settings.server_count, settings.disk_count, settings.stripe_size_bytes) = (4, 1, 128 << 10);
    (settings.store.segment_bytes, settings.store.journal_bytes) = (Some(1 << 20), Some(1 << 20));
}

async fn set_priority(cluster: &Cluster, path: &'static str, priority: Priority) {
    let changes = Policy { priority: Some(priority), ..Policy::default() };
    let node = cluster.draw_node(&[NodeKind::Client]);
    let change = node.run_client(|client| async move {
        client.create_directories(path).await?;
        client.set_policy(client.resolve_path(path).await?.inode_id, changes).await
    });
    change.await.map(|result| cluster.check_result(result));
}

/// Returns the virtual time that it has taken.
async fn save_file(node: &Node, path: String, data: &[u8]) -> Duration {
    let (data, start_time) = (data.to_vec().into(), Instant::now());
    run_without_error(node, |client| async move {
        let file = client.open_path(&path, OpenOptions::CREATE).await?;
        file.write(0, data).await.and(file.close().await)
    })
    .await;
    start_time.elapsed()
}

/// One client writes a file with high priority while three others keep slow disks busy. They finish afterwards.
pub async fn high_priority_beside_other_writers(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    let (clients, data) = (cluster.list_nodes(&[NodeKind::Client]), &generate_data(cluster, FILE_BYTES));
    set_priority(cluster, "/forecast", Priority::High).await;
    sleep(REACTION_TIME).await;
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::from_millis(100)));
    let alone_time = save_file(&clients[0], "/forecast/alone".into(), data).await;
    sleep(REACTION_TIME).await;
    let other_writes = (1..clients.len()).map(|index| save_file(&clients[index], format!("/other-{index}"), data));
    let competing_write = async {
        sleep(alone_time / 4).await;
        save_file(&clients[0], "/forecast/competing".into(), data).await
    };
    let (competing_time, _) = join(competing_write, join_all(other_writes)).await;
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::ZERO));
    let ratio = competing_time.div_duration_f64(alone_time);
    assert!(ratio < 2.0, "no priority: the write takes {ratio:.2} times the {alone_time:?} that it takes alone");
    for path in ["/forecast/competing", "/other-1"] {
        check_range(cluster, path, 0, data).await;
    }
}

/// The priority of the workloads' files changes all the time, so that their requests have both.
pub async fn random_faults_with_changing_priorities(injector: Arc<Injector>) {
    let change_priorities = async {
        for priority in [Priority::High, Priority::Normal].into_iter().cycle() {
            set_priority(&injector.cluster, "/", priority).await;
            sleep(injector.cluster.world.draw_duration(3000)).await;
        }
    };
    tokio::select! {
        biased;
        () = random_faults(injector.clone()) => {}
        () = change_priorities => {}
    }
}
