//! Delays that must cause no verdict and few epochs, and must not hide a failure.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::OpenOptions;
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};

use super::{
    POLL_INTERVAL, REACTION_TIME, check_range, generate_data, list_members, list_names, save_range, start_drain,
};
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::scenarios::run_without_error;
use crate::settings::Settings;

const PATH: &str = "/checkpoint";
const SMALL_STRIPE_BYTES: usize = 64 << 10;
const GROUP_COUNT: u32 = 64;
/// Longer than the timeouts of a ping and of a partition together.
const LONG_INPUT_DELAY: Duration = Duration::from_secs(4);
/// Each server's input waits this much longer than the previous one's.
const INPUT_DELAY_STEP: Duration = Duration::from_millis(40);
/// The drain, and the activations after 25 ms, 100 ms, 400 ms and 1.6 s, and the last ones.
const MAX_DRAIN_EPOCH_COUNT: u64 = 6;
const LINK_BYTES_PER_SECOND: u64 = 300_000;
const LINK_QUEUE_BYTES: usize = 200_000;
/// Ten links need 24 s for the fragments of these clients' files.
const WRITER_COUNT: usize = 14;
const FILE_BYTES: usize = 4 << 20;
const MAX_EXCLUSION_TIME: Duration = Duration::from_secs(16);

pub fn adjust_settings(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (14, 0, GROUP_COUNT);
    (settings.stripe_size_bytes, settings.actor_counts) = (SMALL_STRIPE_BYTES as u32, Default::default());
}

/// Four servers answer each ping after seconds, while all others have records for them. The map does not change.
///
/// One such server alone would have a degraded link, and be slow.
pub async fn writes_behind_a_long_input_queue(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.draw_servers::<4>());
    let set_delay =
        |delay| servers.iter().for_each(|node| cluster.world.network.set_input_delay(&node.machine.name, delay));
    let data = generate_data(cluster, GROUP_COUNT as usize * SMALL_STRIPE_BYTES);
    save_range(cluster, PATH, 0, &data).await;
    sleep(REACTION_TIME).await;
    let expected_epoch = cluster.fetch_map().await.epoch;
    set_delay(LONG_INPUT_DELAY);
    let end_delay = async {
        sleep(5 * LONG_INPUT_DELAY).await;
        set_delay(Duration::ZERO);
    };
    join(save_range(cluster, PATH, 0, &data), end_delay).await;
    sleep(LONG_INPUT_DELAY).await;
    assert_eq!(cluster.fetch_map().await.epoch, expected_epoch, "false verdict on {:?}", list_names(&servers));
    check_range(cluster, PATH, 0, &data).await;
}

/// The coordinators of a drain finish at different times, and still share their epochs.
pub async fn drain_with_uneven_coordinators(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    sleep(REACTION_TIME).await;
    let first_epoch = cluster.fetch_map().await.epoch;
    for (index, server) in (0..).zip(&servers) {
        cluster.world.network.set_input_delay(&server.machine.name, index * INPUT_DELAY_STEP);
    }
    start_drain(&injector, &servers[0]).await;
    while cluster.fetch_map().await.groups.iter().any(|group| group.proposal.is_some()) {
        sleep(POLL_INTERVAL).await;
    }
    let epoch_count = cluster.fetch_map().await.epoch.0 - first_epoch.0;
    assert!(epoch_count <= MAX_DRAIN_EPOCH_COUNT, "too many epochs: a drain took {epoch_count}");
    servers.iter().for_each(|server| cluster.world.network.set_input_delay(&server.machine.name, Duration::ZERO));
}

pub fn use_many_writers(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.client_count, settings.write_buffer_bytes, settings.memory_limit_bytes) =
        (WRITER_COUNT, 64 << 20, 1 << 30);
    (settings.store.capacity_bytes, settings.actor_counts) = (Some(1 << 30), Default::default());
}

/// A checkpoint saturates all links. A member, to which only its primary sends records, then loses its links to the servers.
pub async fn cut_off_member_behind_saturated_links(injector: Arc<Injector>) {
    let (cluster, servers) = (&injector.cluster, injector.cluster.list_nodes(&[NodeKind::Storage]));
    sleep(REACTION_TIME).await;
    let ([_, member, _], expected_epoch) = (list_members(cluster).await, cluster.fetch_map().await.epoch);
    for server in &servers {
        cluster.world.network.set_link_rate(&server.machine.name, LINK_BYTES_PER_SECOND, LINK_QUEUE_BYTES);
    }
    let wait_for_exclusion = async {
        loop {
            let map = cluster.fetch_map().await;
            if let Some(server) = map.servers.values().find(|server| server.exclusion.is_some()) {
                return assert_eq!(server.name, *member.machine.name, "false verdict");
            }
            sleep(10 * POLL_INTERVAL).await;
        }
    };
    let check_exclusion = async {
        timeout(MAX_EXCLUSION_TIME, wait_for_exclusion).await.expect("late verdict on a server that is cut off");
        cluster.world.network.remove_link_rates();
    };
    let cut_off_member = async {
        sleep(REACTION_TIME).await;
        assert_eq!(cluster.fetch_map().await.epoch, expected_epoch, "false verdict before the fault");
        injector.isolate_nodes(std::slice::from_ref(&member), &[NodeKind::Storage], check_exclusion).await;
    };
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let writes = clients.iter().enumerate().map(|(index, node)| {
        let data = Bytes::from(generate_data(cluster, FILE_BYTES));
        run_without_error(node, move |client| async move {
            let file = client.open_path(&format!("/rank-{index}"), OpenOptions::CREATE).await?;
            file.write(0, data.clone()).await?;
            file.sync().await?;
            assert!(file.read(0, FILE_BYTES as u64).await?.concat() == data, "wrong bytes in /rank-{index}");
            file.close().await
        })
    });
    join(join_all(writes), cut_off_member).await;
}
