//! Lets a leader distinguish an outage of the map service from a failure of its own links.

use std::sync::Arc;
use std::time::Duration;

use epochfs_transport::{Router, ServiceClient};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::service::Service;

/// Time for which a member waits for the map service's next answer. It asks once a second.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

epochfs_protocol::define_methods! {
    599, Server: ProbeMapService => bool;
}

/// Asks a member whether the map service answers it.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct ProbeMapService;

pub fn add_witness_probe(service: &Arc<Service>, router: &mut Router) {
    let service = service.clone();
    router.add_method(move |ProbeMapService| {
        let mut capacity = service.capacity.subscribe();
        async move { timeout(PROBE_TIMEOUT, capacity.changed()).await.is_ok() }
    });
}

/// Returns whether the map service answers another member.
pub async fn probe_followers(service: &Service) -> bool {
    let addresses = service.raft.get_not_leader().member_addresses;
    let probes = FuturesUnordered::new();
    for address in addresses.iter().filter(|address| **address != service.options.raft.address) {
        let channel = service.endpoint.get_channel(address, ServiceClient::CHANNEL);
        probes.push(async move { channel.call(&ProbeMapService, 2 * PROBE_TIMEOUT).await.unwrap_or(false) });
    }
    probes.any(std::future::ready).await
}
