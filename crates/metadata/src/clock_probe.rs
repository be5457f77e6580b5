//! Lets a leader compare its wall clock with those of the other members.

use std::time::Duration;

use epochfs_protocol::metadata::Timestamp;
use epochfs_runtime::get_wall_time;
use epochfs_transport::{Router, ServiceClient};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::service::Service;

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

epochfs_protocol::define_methods! {
    598, Server: ReadWallClock => Timestamp;
}

/// Asks a member for its wall time. It needs feature version 4.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct ReadWallClock;

pub fn add_clock_probe(router: &mut Router) {
    router.add_method(|ReadWallClock| async { get_wall_time().into() });
}

/// Returns the address and the time of the other members that answer, or `None` unless they and this one are a majority.
///
/// Once a majority has answered, the others have `minority_timeout`.
pub async fn read_member_clocks(service: &Service, minority_timeout: Duration) -> Option<Vec<(String, Timestamp)>> {
    let addresses = service.raft.get_not_leader().member_addresses;
    let probes = FuturesUnordered::new();
    for address in addresses.iter().filter(|address| **address != service.options.raft.address) {
        let channel = service.endpoint.get_channel(address, ServiceClient::CHANNEL);
        probes.push(async move { Some((address.clone(), channel.call(&ReadWallClock, PROBE_TIMEOUT).await.ok()?)) });
    }
    let (mut answers, mut readings) = (probes.filter_map(std::future::ready), Vec::new());
    while readings.len() < addresses.len() / 2 {
        readings.push(answers.next().await?);
    }
    let remaining_answers = answers.map(|reading| readings.push(reading)).collect::<()>();
    timeout(minority_timeout, remaining_answers).await.unwrap_or_default();
    Some(readings)
}
