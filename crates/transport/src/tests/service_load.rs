//! The handshakes that one client causes at the members of a service. All times are simulated.

use std::time::Duration;

use epochfs_protocol::Role;
use epochfs_runtime::spawn_owned;
use tokio::time::{sleep, timeout};

use super::network::*;
use crate::{ServerOptions, ServiceClient};

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];

fn create_client() -> ServiceClient {
    ServiceClient::new(create_endpoint(Role::Client), ADDRESSES.map(str::to_owned).to_vec())
}

async fn search_leader(client: &ServiceClient, duration: Duration) {
    assert!(timeout(duration, client.call_leader(&FindLeader, Duration::from_secs(60))).await.is_err());
}

#[test]
fn search_during_an_election_asks_one_member_per_retry() {
    run_with_server(ServerOptions::default(), async |server| {
        let client = create_client();
        search_leader(&client, Duration::from_millis(5)).await;
        assert_eq!(*server.network.connected_addresses.lock(), ADDRESSES[..1]);
        search_leader(&client, Duration::from_secs(1)).await;
        assert_eq!(*server.network.connected_addresses.lock(), ADDRESSES);
    });
}

#[test]
fn search_waits_for_a_slow_handshake_before_it_starts_another() {
    run_with_server(ServerOptions::default(), async |server| {
        server.network.is_partitioned.send_replace(true);
        search_leader(&create_client(), Duration::from_secs(3)).await;
        assert_eq!(*server.network.connected_addresses.lock(), ADDRESSES[..1]);
        search_leader(&create_client(), Duration::from_secs(5)).await;
        assert_eq!(server.network.connected_addresses.lock()[1..], ADDRESSES[..2]);
    });
}

#[test]
fn standby_connections_are_opened_once_and_used_by_the_search() {
    run_with_server(ServerOptions::default(), async |server| {
        let client = create_client();
        let _task = spawn_owned(client.clone().maintain_standby_connections());
        sleep(Duration::from_secs(600)).await;
        assert_eq!(*server.network.connected_addresses.lock(), ADDRESSES);
        search_leader(&client, Duration::from_secs(1)).await;
        assert_eq!(*server.network.connected_addresses.lock(), ADDRESSES);
    });
}
