//! Requests, replies and the life cycle of a connection.

use bytes::Bytes;
use epochfs_protocol::Role;
use epochfs_transport::{MAX_PAYLOAD_BYTES, Payload, Router, TransportError};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn pipelined_bodies_and_payloads_of_all_sizes_arrive_intact() {
    let lengths = [0, 1, 4095, 16_384, 65_514, 65_536, 65_537, 1 << 20, 9 << 20];
    for encrypt_file_data in [false, true] {
        let mut cluster = Cluster::new(1);
        let server = cluster.start_server().await;
        cluster.options.encrypt_file_data = encrypt_file_data;
        let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
        let mut calls = Vec::new();
        for data in lengths.map(create_data) {
            for text in lengths.map(|length| "x".repeat(length)) {
                let payload =
                    Payload::from_iter([data.slice(..data.len() / 3), Bytes::new(), data.slice(data.len() / 3..)]);
                calls.push((channel.start_call(&Echo(text.clone()), payload), text, data.clone()));
            }
        }
        for (mut call, text, data) in calls {
            let reply = call.receive_reply().await.unwrap();
            assert!(reply.response == text && reply.payload == data, "lengths {} and {}", text.len(), data.len());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_arrive_in_call_order_and_replies_in_any_order() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    let calls: Vec<_> = (0..2000).map(|index| channel.start_call(&Hold(index), Payload::default())).collect();
    let mut responders = Vec::new();
    for index in 0..2000 {
        let (request, responder) = server.held_requests.recv().await.unwrap();
        assert_eq!((request.message.0, request.role), (index, Role::Client));
        responder.send_progress(&index);
        responders.push((index, responder));
    }
    responders.into_iter().rev().for_each(|(index, responder)| responder.send(&(index + 1)));
    for (index, mut call) in (0..).zip(calls) {
        assert_eq!(call.receive_reply().await.unwrap().response, index);
        assert_eq!(call.receive_reply().await.unwrap().response, index + 1);
        assert_eq!(call.receive_reply().await.unwrap_err(), TransportError::Abandoned);
    }
}

#[tokio::test]
async fn failed_calls_leave_the_connection_usable() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    let mut surviving_call = channel.start_call(&Hold(1), Payload::default());
    let (_, surviving_responder) = server.held_requests.recv().await.unwrap();

    let mut abandoned_call = channel.start_call(&Hold(2), Payload::default());
    drop(server.held_requests.recv().await);
    assert_eq!(abandoned_call.receive_reply().await.unwrap_err(), TransportError::Abandoned);
    assert!(matches!(channel.call(&GetLeaderName, TIMEOUT).await, Err(TransportError::Incompatible(_))));
    let mut oversized_call = channel.start_call(&Hold(3), Bytes::from(vec![0; MAX_PAYLOAD_BYTES + 1]).into());
    assert!(matches!(oversized_call.receive_reply().await, Err(TransportError::InvalidMessage(_))));

    surviving_responder.send(&7);
    assert_eq!(surviving_call.receive_reply().await.unwrap().response, 7);
}

#[tokio::test]
async fn dropped_call_is_not_sent_if_it_is_still_queued() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    drop(channel.start_call(&Hold(1), Payload::default()));
    let _call = channel.start_call(&Hold(2), Payload::default());
    assert_eq!(server.held_requests.recv().await.unwrap().0.message.0, 2);
}

#[tokio::test]
async fn payload_of_an_abandoned_call_is_not_freed_until_the_server_has_read_it() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    let data = create_data(1 << 20);
    let call = channel.start_call(&Hold(1), data.clone().into());
    let (request, _responder) = server.held_requests.recv().await.unwrap();
    drop(call);
    assert!(request.payload == data && !data.is_unique());
    channel.call(&Echo("a".into()), TIMEOUT).await.unwrap();
    assert!(data.is_unique());
}

#[tokio::test]
async fn channel_reconnects_after_a_server_restart() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let channel = cluster.create_endpoint(Role::Client).get_channel(&server.address, 0);
    let mut call = channel.start_call(&Hold(1), Payload::default());
    let _held_request = server.held_requests.recv().await;
    drop(server.task);
    assert_eq!(call.receive_reply().await.unwrap_err(), TransportError::Disconnected);
    assert_eq!(channel.call(&Echo("a".into()), TIMEOUT).await, Err(TransportError::ConnectionRefused));
    let _server = start_server(&cluster.create_endpoint(Role::Server), &server.address, Router::default()).await;
    assert_eq!(channel.call(&Echo("a".into()), TIMEOUT).await.unwrap(), "a");
}

#[tokio::test]
async fn responder_sees_that_the_caller_is_gone() {
    let cluster = Cluster::new(1);
    let mut server = cluster.start_server().await;
    let call =
        cluster.create_endpoint(Role::Client).get_channel(&server.address, 0).start_call(&Hold(1), Payload::default());
    let (_, responder) = server.held_requests.recv().await.unwrap();
    assert!(!responder.is_closed());
    drop(call);
    tokio::time::timeout(TIMEOUT, responder.wait_closed()).await.unwrap();
}
