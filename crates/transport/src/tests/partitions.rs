//! Connections whose packets are lost without an error. All times are simulated.

use std::time::Duration;

use epochfs_protocol::Role;
use tokio::time::{Instant, sleep};

use super::network::*;
use crate::{Payload, ServerOptions, TransportError};

#[test]
fn slow_handler_and_idle_time_do_not_close_a_connection() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let channel = create_channel(Role::Client);
        for _ in 0..2 {
            let mut call = channel.start_call(&Hold(vec![]), Payload::default());
            let (_, responder) = server.requests.recv().await.unwrap();
            sleep(Duration::from_secs(600)).await;
            responder.send(&());
            call.receive_reply().await.unwrap();
            sleep(Duration::from_secs(600)).await;
        }
    });
}

#[test]
fn call_without_a_timeout_fails_during_a_partition() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let mut call = create_channel(Role::Client).start_call(&Hold(vec![]), Payload::default());
        let _request = server.requests.recv().await;
        server.network.is_partitioned.send_replace(true);
        let start_time = Instant::now();
        assert_eq!(call.receive_reply().await.unwrap_err(), TransportError::TimedOut);
        assert!(start_time.elapsed() <= Duration::from_secs(12));
    });
}

#[test]
fn caller_with_short_timeouts_recovers_after_a_partition() {
    for partition_seconds in [1, 11, 300] {
        run_with_server(ServerOptions::default(), async move |mut server| {
            let _caller = epochfs_runtime::spawn_owned(async {
                let channel = create_channel(Role::Client);
                loop {
                    let _ = channel.call(&Hold(vec![]), Duration::from_millis(100)).await;
                    sleep(Duration::from_millis(400)).await;
                }
            });
            server.requests.recv().await.unwrap();
            server.network.is_partitioned.send_replace(true);
            sleep(Duration::from_secs(partition_seconds)).await;
            assert!(server.requests.is_empty());
            server.network.is_partitioned.send_replace(false);
            let start_time = Instant::now();
            server.requests.recv().await.unwrap();
            assert!(start_time.elapsed() <= Duration::from_secs(12));
        });
    }
}
