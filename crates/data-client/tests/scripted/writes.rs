use epochfs_data_client::{DataError, WriteData, WriteEvent, WriteTarget, Writer};
use epochfs_protocol::storage::{Refusal, WriteContent, WriteStage};
use epochfs_types::{Epoch, Generation, SessionId};
use tokio::sync::mpsc;

use crate::servers::{LAYOUT, Servers, receive_next};

pub type Events = mpsc::UnboundedReceiver<WriteEvent>;

async fn start_writer() -> (Servers, Writer) {
    let servers = Servers::start().await;
    let writer = Writer::new(servers.client.clone(), SessionId(1), u64::MAX).await;
    (servers, writer)
}

pub fn create_target(is_shared: bool) -> WriteTarget {
    WriteTarget {
        layout: LAYOUT,
        generation: Generation(0),
        minimum_generation: Generation(0),
        shared_write_time: is_shared.then(Default::default),
        preserved_size: None,
        ignores_range_locks: false,
        is_bulk: false,
        is_high_priority: false,
        append_token: None,
        confirmed_epoch: None,
    }
}

pub fn start_write(writer: &Writer, is_shared: bool, offset: u64, text: &'static str) -> Events {
    let ((sender, events), target) = (mpsc::unbounded_channel(), create_target(is_shared));
    let range = offset..offset + text.len() as u64;
    writer.start_write(target, WriteData::Chunks { ranges: vec![range], chunks: vec![text.into()] }, move |event| {
        drop(sender.send(event))
    });
    events
}

pub async fn receive_result(events: &mut Events) -> Result<(), DataError> {
    loop {
        if let WriteEvent::Finished(result) = receive_next(events).await {
            return result;
        }
    }
}

/// Acknowledges the next write, and then replaces its primary with server 3, which reports it as lost.
async fn lose_acknowledged_write(servers: &mut Servers, events: &mut Events) {
    let original = receive_next(&mut servers.writes).await;
    original.responder.send_progress(&Ok(WriteStage::Acknowledged));
    assert!(matches!(receive_next(events).await, WriteEvent::Acknowledged(_)));
    servers.activate_members([3, 1, 2]);
    let probe = receive_next(&mut servers.writes).await;
    assert_eq!((probe.server_index, probe.request.message.request_id), (3, original.request.message.request_id));
    assert!(matches!(probe.request.message.content, WriteContent::Acknowledged) && probe.request.payload.is_empty());
    probe.responder.send(&Err(Refusal::WriteLost));
}

#[tokio::test]
async fn refused_write_follows_the_delta_and_an_older_delta_is_ignored() {
    let (mut servers, writer) = start_writer().await;
    let mut events = start_write(&writer, false, 0, "a");
    let mut received = receive_next(&mut servers.writes).await;
    let request_id = received.request.message.request_id;
    let (older_delta, newer_delta) = (servers.activate_members([1, 0, 2]), servers.activate_members([3, 0, 2]));
    for delta in [newer_delta, older_delta] {
        received.responder.send(&Err(Refusal::StaleEpoch { server_epoch: delta.epoch, delta: Some(delta) }));
        received = receive_next(&mut servers.writes).await;
        let write = &received.request.message;
        assert_eq!((received.server_index, write.fence.epoch, write.request_id), (3, Epoch(3), request_id));
    }
    received.responder.send(&Ok(WriteStage::Saved));
    assert_eq!(receive_result(&mut events).await, Ok(()));
    assert_eq!(servers.client.get_statistics().map_service_request_count, 1);
}

#[tokio::test]
async fn write_leaves_a_silent_primary_without_asking_the_map_service() {
    let (mut servers, writer) = start_writer().await;
    let mut events = start_write(&writer, true, 0, "a");
    let _unanswered = receive_next(&mut servers.writes).await;
    servers.activate_members([3, 1, 2]);
    let resent = receive_next(&mut servers.writes).await;
    assert_eq!((resent.server_index, resent.request.payload.as_ref()), (3, b"a".as_ref()));
    resent.responder.send(&Ok(WriteStage::Saved));
    assert_eq!(receive_result(&mut events).await, Ok(()));
    assert_eq!(servers.client.get_statistics().map_service_request_count, 1);
}

#[tokio::test]
async fn lost_exclusive_write_is_reapplied_before_the_write_that_overlaps_it() {
    let (mut servers, writer) = start_writer().await;
    let mut first_events = start_write(&writer, false, 0, "first");
    let mut second_events = start_write(&writer, false, 4, "second");
    lose_acknowledged_write(&mut servers, &mut first_events).await;
    for expected_payload in ["first", "second"] {
        let received = receive_next(&mut servers.writes).await;
        assert_eq!(received.request.payload, expected_payload);
        assert_eq!(received.request.message.lowest_unsaved_request_id, received.request.message.request_id);
        received.responder.send(&Ok(WriteStage::Saved));
    }
    assert_eq!(receive_result(&mut first_events).await, Ok(()));
    assert_eq!(receive_result(&mut second_events).await, Ok(()));
}

#[tokio::test]
async fn lost_shared_write_fails() {
    let (mut servers, writer) = start_writer().await;
    let mut events = start_write(&writer, true, 0, "a");
    lose_acknowledged_write(&mut servers, &mut events).await;
    assert_eq!(receive_result(&mut events).await, Err(DataError::WriteLost));
}

#[tokio::test]
async fn eviction_fails_the_waiting_and_the_later_writes() {
    let (mut servers, writer) = start_writer().await;
    let pending_events = [start_write(&writer, false, 0, "a"), start_write(&writer, false, 0, "b")];
    receive_next(&mut servers.writes).await.responder.send(&Err(Refusal::Evicted));
    for mut events in pending_events {
        assert_eq!(receive_result(&mut events).await, Err(DataError::Evicted));
    }
    assert_eq!(receive_result(&mut start_write(&writer, false, 9, "c")).await, Err(DataError::Evicted));
    assert!(servers.writes.is_empty());
}
