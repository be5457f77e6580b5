//! Checkpoints whose bottleneck is the servers' links.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::OpenOptions;
use epochfs_storage::CodingIntervals;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{REACTION_TIME, STRIPE_BYTES, generate_data};
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::settings::Settings;

const LINK_BYTES_PER_SECOND: u64 = 1 << 20;
const QUEUE_BYTES: usize = 128 << 10;
/// Both loads fill the links.
const CLIENT_COUNTS: [usize; 2] = [8, 64];
/// The part of its goodput that the pool must keep under the higher load.
const MIN_GOODPUT_RATIO: f64 = 0.9;
/// The part of the links' rate that a long checkpoint must reach.
const MIN_LINK_UTILIZATION: f64 = 0.8;
const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
/// With these, the links need 128 s for a checkpoint: twice the timeout of a reply.
const SLOW_LINK_BYTES_PER_SECOND: u64 = 256 << 10;
const LONG_FILE_BYTES: usize = 4 << 20;

pub fn use_many_clients(settings: &mut Settings) {
    super::overload::adjust_settings(settings);
    (settings.client_count, settings.store.capacity_bytes) = (CLIENT_COUNTS[1], Some(2 << 30));
    settings.coding_intervals.release_age = CodingIntervals::default().release_age;
}

/// Writes `data` to a file for each of `clients`, or reads and compares those files. Returns the bytes per second.
async fn measure_goodput(clients: &[Arc<Node>], data: &Bytes, is_write: bool) -> f64 {
    let (start_time, client_count) = (Instant::now(), clients.len());
    let transfers = clients.iter().enumerate().map(|(index, node)| {
        // Another client than the writer reads each file.
        let (data, file_index) = (data.clone(), (index + usize::from(is_write)) % client_count);
        run_without_error(node, move |client| async move {
            let file = client.open_path(&format!("/rank-{file_index}-of-{client_count}"), OpenOptions::CREATE).await?;
            if is_write {
                file.write(0, data).await?;
            } else {
                assert!(
                    file.read(0, data.len() as u64).await?.concat() == data,
                    "wrong bytes: file {file_index} differs"
                );
            }
            file.close().await.map(|()| client.get_statistics())
        })
    });
    let mut resent_bytes = 0;
    for statistics in timeout(PHASE_TIMEOUT, join_all(transfers)).await.expect("congestion collapse: no result") {
        assert_eq!(statistics.coding_fallback_count, 0, "congestion collapse: {statistics:?}");
        resent_bytes += statistics.resent_bytes;
    }
    let total_bytes = (client_count * data.len()) as u64;
    assert!(resent_bytes <= total_bytes / 10, "congestion collapse: {resent_bytes} bytes were sent again");
    total_bytes as f64 / start_time.elapsed().as_secs_f64()
}

/// The goodput of writes and of reads does not fall as the number of clients rises, and the map does not change.
pub async fn checkpoints_on_saturated_links(injector: Arc<Injector>) {
    let (cluster, network) = (&injector.cluster, &injector.cluster.world.network);
    let (servers, clients) = (cluster.list_nodes(&[NodeKind::Storage]), cluster.list_nodes(&[NodeKind::Client]));
    sleep(REACTION_TIME).await;
    let (expected_epoch, data) =
        (cluster.fetch_map().await.epoch, generate_data(cluster, STRIPE_BYTES as usize).into());
    servers.iter().for_each(|server| network.set_link_rate(&server.machine.name, LINK_BYTES_PER_SECOND, QUEUE_BYTES));
    for is_write in [true, false] {
        let light_goodput = measure_goodput(&clients[..CLIENT_COUNTS[0]], &data, is_write).await;
        let heavy_goodput = measure_goodput(&clients[..CLIENT_COUNTS[1]], &data, is_write).await;
        assert!(
            heavy_goodput >= MIN_GOODPUT_RATIO * light_goodput,
            "congestion collapse: the goodput falls from {light_goodput:.0} to {heavy_goodput:.0}; is_write is {is_write}"
        );
    }
    network.remove_link_rates();
    assert_eq!(cluster.fetch_map().await.epoch, expected_epoch, "congestion collapse: the map has changed");
}

/// Puts and reads wait for longer than the timeout of a reply, and the links still carry little else.
pub async fn checkpoints_in_long_queues(injector: Arc<Injector>) {
    let (cluster, network) = (&injector.cluster, &injector.cluster.world.network);
    let (servers, clients) = (cluster.list_nodes(&[NodeKind::Storage]), cluster.list_nodes(&[NodeKind::Client]));
    sleep(REACTION_TIME).await;
    let data = generate_data(cluster, LONG_FILE_BYTES).into();
    servers
        .iter()
        .for_each(|server| network.set_link_rate(&server.machine.name, SLOW_LINK_BYTES_PER_SECOND, QUEUE_BYTES));
    // Two of the ten servers have the parity.
    let max_goodput = (8 * SLOW_LINK_BYTES_PER_SECOND) as f64;
    for is_write in [true, false] {
        let ratio = measure_goodput(&clients, &data, is_write).await / max_goodput;
        assert!(
            ratio >= MIN_LINK_UTILIZATION,
            "congestion collapse: {ratio:.2} of the links' rate; is_write is {is_write}"
        );
    }
    network.remove_link_rates();
}
