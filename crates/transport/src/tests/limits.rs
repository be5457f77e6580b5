//! Oversized and stalled input, and the bounds on a server's memory. All times are simulated.

use std::time::Duration;

use bytes::Bytes;
use epochfs_protocol::Role;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use super::network::*;
use crate::handshake::{self, Hello};
use crate::{Credentials, EndpointOptions, MAX_BODY_BYTES, MAX_PAYLOAD_BYTES, Payload, ServerOptions, TransportError};

const MIB: usize = 1 << 20;

fn create_payload(length: usize) -> Payload {
    Bytes::from(vec![1; length]).into()
}

#[test]
fn malformed_and_oversized_frames_close_the_connection_at_once() {
    run_with_server(ServerOptions::default(), async |server| {
        let set_kind = |kind| [vec![kind], encode_request_header(0, 0).split_off(1)].concat();
        let inputs = [
            u32::MAX.to_le_bytes().to_vec(),
            encode_segment(&[]),
            encode_segment(&set_kind(0)),
            encode_segment(&set_kind(3)),
            encode_segment(&encode_request_header(MAX_BODY_BYTES + 1, 0)),
            encode_segment(&encode_request_header(0, MAX_PAYLOAD_BYTES + 1)),
        ];
        for input in inputs {
            let mut stream = server.network.open_authenticated_stream().await;
            stream.write_all(&input).await.unwrap();
            assert_eq!(wait_until_closed(&mut stream).await, Duration::ZERO, "input {input:?}");
        }
        assert!(server.requests.is_empty());
    });
}

#[test]
fn peer_without_a_common_version_is_refused_with_both_ranges() {
    run_with_server(ServerOptions::default(), async |server| {
        let credentials = Credentials::simulated(epochfs_types::ClusterId(7), Role::Client);
        let mut hello = Hello::new(&credentials, &EndpointOptions::default());
        hello.max_version = 9.into();
        assert!(
            handshake::connect(Box::new(server.network.open_stream()), &credentials, &hello, &Default::default())
                .await
                .is_ok()
        );
        hello.min_version = 8.into();
        let message =
            handshake::connect(Box::new(server.network.open_stream()), &credentials, &hello, &Default::default())
                .await
                .err()
                .unwrap()
                .to_string();
        assert!(message.contains("versions 4 to 5, and this program supports 8 to 9"), "{message}");
    });
}

#[test]
fn program_before_the_previous_release_is_refused() {
    run_with_server(ServerOptions::default(), async |server| {
        let credentials = Credentials::simulated(epochfs_types::ClusterId(7), Role::Client);
        let mut hello = Hello::new(&credentials, &EndpointOptions::default());
        (hello.min_version, hello.max_version) = (2.into(), 3.into());
        let (stream, revocations) = (Box::new(server.network.open_stream()), Default::default());
        let message = handshake::connect(stream, &credentials, &hello, &revocations).await.err().unwrap().to_string();
        assert!(message.contains("versions 4 to 5, and this program supports 2 to 3"), "{message}");

        let ((caller, callee), new_hello) = (tokio::io::duplex(64), Hello::new(&credentials, &Default::default()));
        let (result, _) = tokio::join!(
            handshake::connect(Box::new(caller), &credentials, &new_hello, &revocations),
            handshake::accept(Box::new(callee), &credentials, &hello, &revocations)
        );
        let message = result.err().unwrap().to_string();
        assert!(message.contains("feature version 3") && message.contains("`epochfs upgrade finish`"), "{message}");
    });
}

#[test]
fn stalled_handshake_and_stalled_frames_are_closed() {
    run_with_server(ServerOptions::default(), async |server| {
        let input = [&CLIENT_HELLO[..], &encode_request(100), &[0; 99]].concat();
        for length in [0, 5, CLIENT_HELLO.len() + 1, CLIENT_HELLO.len() + 10, input.len()] {
            let mut stream = server.network.open_stream();
            stream.write_all(&input[..length]).await.unwrap();
            assert!(wait_until_closed(&mut stream).await <= Duration::from_secs(10), "length {length}");
        }
    });
}

#[test]
fn trickling_sender_is_closed_but_a_slow_link_is_not() {
    run_with_server(ServerOptions::default(), async |server| {
        for (bytes_per_second, expected_success) in [(1, false), (8192, true)] {
            let mut stream = server.network.open_authenticated_stream().await;
            let transfer = async {
                stream.write_all(&encode_request(60 * bytes_per_second)).await?;
                for _ in 0..60 {
                    sleep(Duration::from_secs(1)).await;
                    stream.write_all(&vec![0; bytes_per_second]).await?;
                }
                std::io::Result::Ok(())
            };
            assert_eq!(transfer.await.is_ok(), expected_success);
        }
    });
}

#[test]
fn paused_sender_loses_its_budget_to_a_waiting_client() {
    run_with_server(ServerOptions { receive_buffer_bytes: MIB, ..ServerOptions::default() }, async |mut server| {
        let mut paused_stream = server.network.open_authenticated_stream().await;
        paused_stream.write_all(&[encode_request(MIB), vec![0; MIB / 2]].concat()).await.unwrap();
        let start_time = Instant::now();
        let _call = create_channel(Role::Client).start_call(&Hold(vec![]), create_payload(MIB));
        assert_eq!(server.requests.recv().await.unwrap().0.payload, vec![1; MIB]);
        assert!(start_time.elapsed() <= Duration::from_secs(4));
    });
}

#[test]
fn exhausted_budget_delays_only_payloads_of_the_same_role() {
    run_with_server(ServerOptions { receive_buffer_bytes: MIB, ..ServerOptions::default() }, async |mut server| {
        let channel = create_channel(Role::Client);
        let _first_call = channel.start_call(&Hold(vec![1]), create_payload(2 * MIB));
        let mut blocked_call = channel.start_call(&Hold(vec![2]), create_payload(MIB));
        let retained_slice = server.requests.recv().await.unwrap().0.payload.slice(..1);
        sleep(Duration::from_secs(60)).await;
        let _relayed_call = create_channel(Role::Server).start_call(&Hold(vec![3]), create_payload(MIB));
        sleep(Duration::from_secs(60)).await;
        assert!(server.requests.is_empty());

        create_channel(Role::Server).start_call(&Replicate, create_payload(MIB)).receive_reply().await.unwrap();
        let _control_call = create_channel(Role::Client).start_call(&Hold(vec![4; MIB]), Payload::default());
        assert_eq!(server.requests.recv().await.unwrap().0.message.0, vec![4; MIB]);

        drop(retained_slice);
        server.requests.recv().await.unwrap().1.send(&());
        blocked_call.receive_reply().await.unwrap();
    });
}

#[test]
fn peer_that_never_reads_replies_is_throttled_and_then_closed() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let mut stream = server.network.open_authenticated_stream().await;
        let (start_time, reply_data) = (Instant::now(), Bytes::from(vec![0; MIB]));
        let mut reply_count = 0;
        while stream.write_all(&encode_request(0)).await.is_ok() {
            if let Ok(request) = tokio::time::timeout(Duration::from_millis(100), server.requests.recv()).await {
                request.unwrap().1.send_with_payload(&(), reply_data.clone().into());
                reply_count += 1;
            }
        }
        assert!(reply_count <= 10, "reply_count {reply_count}");
        assert!(start_time.elapsed() <= Duration::from_secs(11));
        assert!(reply_data.is_unique());
    });
}

#[test]
fn replies_beyond_the_queue_limit_close_the_connection() {
    run_with_server(
        ServerOptions { max_queued_reply_bytes: 4 * MIB, ..ServerOptions::default() },
        async |mut server| {
            let mut stream = server.network.open_authenticated_stream().await;
            stream.write_all(&encode_request(0).repeat(8)).await.unwrap();
            let mut requests = Vec::new();
            assert_eq!(server.requests.recv_many(&mut requests, 8).await, 8);
            let (_, last_responder) = requests.pop().unwrap();
            requests.into_iter().for_each(|(_, responder)| responder.send_with_payload(&(), create_payload(MIB)));
            assert!(last_responder.is_closed());
        },
    );
}

#[test]
fn connection_is_not_read_beyond_its_request_limit() {
    run_with_server(ServerOptions::default(), async |mut server| {
        let channel = create_channel(Role::Client);
        let _calls: Vec<_> = (0..20_000).map(|_| channel.start_call(&Hold(vec![]), Payload::default())).collect();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(server.requests.len(), 16_384);
        for _ in 0..20_000 {
            server.requests.recv().await.unwrap();
        }
    });
}

#[test]
fn connection_beyond_the_limit_is_closed_until_another_ends() {
    run_with_server(ServerOptions { max_connection_count: 1, ..ServerOptions::default() }, async |mut server| {
        let first_stream = server.network.open_authenticated_stream().await;
        let channel = create_channel(Role::Client);
        assert_eq!(channel.call(&Hold(vec![]), Duration::from_secs(1)).await, Err(TransportError::Disconnected));
        drop(first_stream);
        sleep(Duration::from_millis(1)).await;
        let _call = channel.start_call(&Hold(vec![]), Payload::default());
        server.requests.recv().await.unwrap();
    });
}
