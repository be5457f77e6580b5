//! Checkpoints whose requests wait for busy or slow servers, although nothing has failed.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use futures::future::join_all;
use tokio::time::sleep;

use super::{REACTION_TIME, STRIPE_BYTES, check_range, generate_data, list_members, save_range};
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::scenarios::run_without_error;
use crate::settings::Settings;

const STRIPE_COUNT: u64 = 6;
const MAX_DISK_DELAY: Duration = Duration::from_millis(400);
/// Both exceed the timeouts of a heartbeat and of the leader's probe. The second also exceeds the server's silence timeout.
const INPUT_DELAYS: [Duration; 2] = [Duration::from_millis(900), Duration::from_millis(1900)];
const CONGESTION_TIME: Duration = Duration::from_secs(15);
const LARGE_STRIPE_BYTES: usize = 4 << 20;
const LARGE_STRIPE_COUNT: usize = 28;
/// Too short for a put to lag.
const SLOW_DISK_DELAY: Duration = Duration::from_millis(150);
/// The disk's delays are random, so its backlog can stay short during a checkpoint.
const MAX_CHECKPOINT_COUNT: usize = 6;

pub fn adjust_settings(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.client_count, settings.write_buffer_bytes, settings.actor_counts) = (4, 64 << 20, Default::default());
}

/// The pool has no spare. The clients wait for its queues, on the connections that they have, and code all data.
pub async fn checkpoint_on_busy_servers(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    sleep(REACTION_TIME).await;
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(MAX_DISK_DELAY));
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let checkpoints = clients.iter().enumerate().map(|(index, node)| {
        let data = generate_data(cluster, (STRIPE_COUNT * STRIPE_BYTES) as usize).into();
        run_without_error(node, move |client| async move {
            let file = client.open_path(&format!("/rank-{index}"), OpenOptions::CREATE).await?;
            file.write(0, data).await?;
            file.close().await.map(|()| client.get_statistics())
        })
    });
    for statistics in join_all(checkpoints).await {
        let counts = (statistics.replaced_connection_count, statistics.coding_fallback_count);
        assert_eq!(counts, (0, 0), "needless retries: {statistics:?}");
    }
    servers.iter().for_each(|server| server.machine.set_extra_disk_delay(Duration::ZERO));
}

pub fn use_five_members(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.service_member_count, settings.actor_counts) = (5, Default::default());
}

/// All packets to one server suddenly wait in a queue. The map does not change.
pub async fn server_with_a_congested_input(injector: Arc<Injector>) {
    let (cluster, [server]) = (&injector.cluster, injector.cluster.draw_servers());
    sleep(REACTION_TIME).await;
    let expected_epoch = cluster.fetch_map().await.epoch;
    cluster.world.network.set_input_delay(&server.machine.name, cluster.world.draw_option(INPUT_DELAYS));
    sleep(CONGESTION_TIME).await;
    cluster.world.network.set_input_delay(&server.machine.name, Duration::ZERO);
    assert_eq!(cluster.fetch_map().await.epoch, expected_epoch, "false verdict on {}", server.machine.name);
}

pub fn use_large_stripes(settings: &mut Settings) {
    adjust_settings(settings);
    (settings.server_count, settings.client_count, settings.stripe_size_bytes) = (12, 1, LARGE_STRIPE_BYTES as u32);
    (settings.write_buffer_bytes, settings.store.capacity_bytes) = (48 << 20, Some(2 << 30));
}

/// One holder answers much later than the others. Spares take some of its fragments, and the data is intact.
pub async fn checkpoint_with_a_slow_holder(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    sleep(REACTION_TIME).await;
    let members = list_members(cluster).await;
    let is_member = |server| members.iter().any(|member| Arc::ptr_eq(member, server));
    let slow_holder = servers.iter().find(|server| !is_member(server)).expect("a group has three members");
    slow_holder.machine.set_extra_disk_delay(SLOW_DISK_DELAY);
    let node = cluster.draw_node(&[NodeKind::Client]);
    for _ in 0..MAX_CHECKPOINT_COUNT {
        let data = generate_data(cluster, LARGE_STRIPE_COUNT * LARGE_STRIPE_BYTES);
        save_range(cluster, "/rank", 0, &data).await;
        if run_without_error(&node, |client| async move { Ok(client.get_statistics()) }).await.diverted_put_count > 0 {
            slow_holder.machine.set_extra_disk_delay(Duration::ZERO);
            return check_range(cluster, "/rank", 0, &data).await;
        }
    }
    panic!("unrelieved holder: no fragment of {MAX_CHECKPOINT_COUNT} checkpoints went to a spare at once");
}
