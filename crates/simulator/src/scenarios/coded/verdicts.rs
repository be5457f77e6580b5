//! Delays that must cause no verdict and few epochs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use super::{POLL_INTERVAL, REACTION_TIME, check_range, generate_data, save_range, start_drain};
use crate::faults::Injector;
use crate::node::NodeKind;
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

pub fn adjust_settings(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (14, 0, GROUP_COUNT);
    (settings.stripe_size_bytes, settings.actor_counts) = (SMALL_STRIPE_BYTES as u32, Default::default());
}

/// One server answers each ping after seconds, while all others have records for it. The map does not change.
pub async fn writes_behind_a_long_input_queue(injector: Arc<Injector>) {
    let (cluster, [server]) = (&injector.cluster, injector.cluster.draw_servers());
    let data = generate_data(cluster, GROUP_COUNT as usize * SMALL_STRIPE_BYTES);
    save_range(cluster, PATH, 0, &data).await;
    sleep(REACTION_TIME).await;
    let expected_epoch = cluster.fetch_map().await.epoch;
    cluster.world.network.set_input_delay(&server.machine.name, LONG_INPUT_DELAY);
    let end_delay = async {
        sleep(5 * LONG_INPUT_DELAY).await;
        cluster.world.network.set_input_delay(&server.machine.name, Duration::ZERO);
    };
    join(save_range(cluster, PATH, 0, &data), end_delay).await;
    sleep(LONG_INPUT_DELAY).await;
    assert_eq!(cluster.fetch_map().await.epoch, expected_epoch, "false verdict on {}", server.machine.name);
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
