//! A server's reports of its queue, and its closing of idle connections. All times are simulated.

use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::Role;
use tokio::time::sleep;

use super::network::*;
use crate::{Payload, ServerOptions};

const MIB: usize = 1 << 20;

fn create_payload() -> Payload {
    Bytes::from(vec![1; MIB]).into()
}

#[test]
fn waiting_request_is_reported_until_the_connection_fails() {
    run_with_server(ServerOptions::default(), async |server| {
        let channel = create_channel(Role::Client);
        let _call = channel.start_call(&Queue, create_payload());
        sleep(Duration::from_millis(150)).await;
        for _ in 0..200 {
            assert_eq!(channel.find_queue_report().unwrap().grant_bytes, None);
            sleep(Duration::from_millis(70)).await;
        }
        server.network.is_partitioned.send_replace(true);
        sleep(Duration::from_millis(350)).await;
        assert_eq!(channel.find_queue_report(), None);
    });
}

#[test]
fn exhausted_budget_is_divided_among_the_callers() {
    run_with_server(ServerOptions { receive_buffer_bytes: MIB, ..ServerOptions::default() }, async |mut server| {
        let channels = [(); 8].map(|()| create_channel(Role::Client));
        let _calls = channels.each_ref().map(|channel| channel.start_call(&Queue, create_payload()));
        for expected_advance in [false, true, false] {
            sleep(Duration::from_millis(if expected_advance { 500 } else { 2000 })).await;
            for report in channels.each_ref().map(|channel| channel.find_queue_report().unwrap()) {
                assert_eq!((report.grant_bytes, report.is_advancing), (Some(MIB as u64 / 2), expected_advance));
            }
            if !expected_advance {
                let (request, responder) = server.queued_requests.recv().await.unwrap();
                drop(request);
                std::mem::forget(responder);
            }
        }
    });
}

#[test]
fn small_payload_does_not_wait_for_the_budget_of_large_ones() {
    run_with_server(ServerOptions { receive_buffer_bytes: MIB, ..ServerOptions::default() }, async |mut server| {
        let _large_calls = [(); 2].map(|()| create_channel(Role::Client).start_call(&Queue, create_payload()));
        let _held_request = server.queued_requests.recv().await.unwrap();
        let _call = create_channel(Role::Client).start_call(&Queue, Bytes::from(vec![1; 4096]).into());
        assert_eq!(server.queued_requests.recv().await.unwrap().0.payload.len(), 4096);
    });
}

#[test]
fn request_that_is_still_in_the_network_is_not_reported() {
    let create_body = |read_request_count| crate::queue_report::ReportBody {
        read_request_count,
        is_advancing: true,
        grant_bytes: None,
        interval: Duration::ZERO,
        is_saturated: false,
    };
    let is_accepted = |count| create_body(count).accept(2, tokio::time::Instant::now()).is_some();
    assert_eq!([Some(1), Some(2), None].map(is_accepted), [false, true, true]);
}

#[test]
fn idle_connection_is_closed_after_its_timeout() {
    let idle_timeout = Duration::from_secs(100);
    run_with_server(ServerOptions { idle_timeout, ..ServerOptions::default() }, async move |server| {
        assert_eq!(wait_until_closed(&mut server.network.open_authenticated_stream().await).await, idle_timeout);
    });
}

#[test]
fn connection_beyond_the_limit_replaces_the_one_that_was_idle_longest() {
    run_with_server(ServerOptions { max_connection_count: 3, ..ServerOptions::default() }, async |mut server| {
        let _busy_call = create_channel(Role::Client).start_call(&Hold(vec![]), Payload::default());
        let (_, busy_responder) = server.requests.recv().await.unwrap();
        let mut oldest_stream = server.network.open_authenticated_stream().await;
        let _newer_stream = server.network.open_authenticated_stream().await;
        sleep(Duration::from_secs(60)).await;
        let _call = create_channel(Role::Client).start_call(&Hold(vec![]), Payload::default());
        server.requests.recv().await.unwrap();
        assert_eq!(wait_until_closed(&mut oldest_stream).await, Duration::ZERO);
        assert!(!busy_responder.is_closed());
    });
}
