//! Grants, the timeout of a request that advances, and cancellations. All times are simulated.

use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::Role;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

use super::network::*;
use crate::{Payload, ServerOptions, TransportError};

const MIB: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

fn create_payload() -> Payload {
    Bytes::from(vec![1; MIB]).into()
}

#[test]
fn call_times_out_only_while_its_queue_stands_still() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let other_channel = create_channel(Role::Client);
        let mut call = create_channel(Role::Client).start_call(&Queue, create_payload());
        let _held_request = server.queued_requests.recv().await.unwrap();
        let (start_time, busy_time) = (Instant::now(), 5 * TIMEOUT);
        let serve_others = async {
            while start_time.elapsed() < busy_time {
                let _call = other_channel.start_call(&Queue, create_payload());
                server.queued_requests.recv().await.unwrap().1.send(&());
                sleep(Duration::from_secs(3)).await;
            }
        };
        let (result, ()) = tokio::join!(call.receive_reply_while_advancing(TIMEOUT), serve_others);
        assert_eq!(result.unwrap_err(), TransportError::TimedOut);
        assert!(start_time.elapsed().abs_diff(busy_time + TIMEOUT) < Duration::from_secs(5));
    });
}

#[test]
fn dropped_call_ends_the_wait_of_its_handler_only_if_it_asks_for_that() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let channel = create_channel(Role::Client);
        for should_cancel in [false, true] {
            let mut call = channel.start_call(&Queue, Payload::default());
            let (_, responder) = server.queued_requests.recv().await.unwrap();
            if should_cancel {
                call.cancel_on_drop();
            }
            drop(call);
            assert_eq!(responder.run_until_abandoned(sleep(TIMEOUT)).await.is_none(), should_cancel);
            assert!(!responder.is_closed());
        }
    });
}

#[test]
fn withdrawn_payload_does_not_delay_the_next_requests() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let channel = create_channel(Role::Client);
        channel.negotiate_version().await;
        for yield_count in 0..20 {
            let mut call = channel.start_call(&Hold(vec![0]), Bytes::from(vec![1; 8 * MIB]).into());
            for _ in 0..yield_count {
                tokio::task::yield_now().await;
            }
            let is_withdrawn = call.withdraw_request();
            let _calls =
                [Payload::default(), create_payload()].map(|payload| channel.start_call(&Hold(vec![1]), payload));
            for expected_length in [8 * MIB, 0, MIB].into_iter().skip(is_withdrawn.into()) {
                let request = timeout(Duration::from_millis(1), server.requests.recv()).await.unwrap().unwrap().0;
                assert_eq!(request.payload.len(), expected_length);
            }
            sleep(TIMEOUT).await;
        }
    });
}

#[test]
fn previous_release_sends_payloads_without_a_grant() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let mut stream = server.network.open_authenticated_stream().await;
        stream.write_all(&[encode_request(MIB), vec![1; MIB]].concat()).await.unwrap();
        let _request = server.requests.recv().await.unwrap();
        // It could not decode a grant.
        let mut byte = [0];
        timeout(Duration::from_secs(1), tokio::io::AsyncReadExt::read(&mut stream, &mut byte)).await.unwrap_err();
    });
}
