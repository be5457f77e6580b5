use epochfs_data_client::{DataError, ReadResult};
use epochfs_protocol::storage::{Read, ReadResponse, Refusal};
use epochfs_runtime::{Task, spawn_owned};
use epochfs_transport::Responder;
use epochfs_types::{Generation, ServerId, compute_checksums};

use crate::servers::{LAYOUT, Servers, receive_next};

const DATA: &[u8] = b"data";

fn start_read(servers: &Servers) -> Task<Result<ReadResult, DataError>> {
    let client = servers.client.clone();
    spawn_owned(async move { client.read(LAYOUT, 0..DATA.len() as u64, Default::default()).await })
}

pub fn create_response() -> ReadResponse {
    ReadResponse {
        coded_extents: Vec::new(),
        checksums: compute_checksums(0, DATA),
        data_end_offset: 4,
        stored_bytes: 4,
        generation: Generation(0),
        is_backfilling: false,
    }
}

/// Replies with `payload` and the checksums of `DATA`.
fn send_payload(responder: Responder<Read>, payload: &'static [u8]) {
    responder.send_with_payload(&Ok(create_response()), bytes::Bytes::from_static(payload).into());
}

#[tokio::test]
async fn next_read_avoids_a_member_that_is_receiving_backfill() {
    let mut servers = Servers::start().await;
    for (expected_index, is_backfilling) in [(0, false), (0, true), (1, true), (2, true), (0, false), (0, false)] {
        let read = start_read(&servers);
        let received = receive_next(&mut servers.reads).await;
        assert_eq!(received.server_index, expected_index);
        let response = ReadResponse { is_backfilling, ..create_response() };
        received.responder.send_with_payload(&Ok(response), bytes::Bytes::from_static(DATA).into());
        assert_eq!(read.await.unwrap().chunks, [DATA]);
    }
}

#[tokio::test]
async fn read_skips_a_corrupt_reply_and_a_silent_member() {
    let mut servers = Servers::start().await;
    let read = start_read(&servers);
    send_payload(receive_next(&mut servers.reads).await.responder, b"dat@");
    let _unanswered = receive_next(&mut servers.reads).await;
    let last = receive_next(&mut servers.reads).await;
    assert_eq!(last.server_index, 2);
    send_payload(last.responder, DATA);
    assert_eq!(read.await.unwrap().chunks, [DATA]);
}

#[tokio::test]
async fn overdue_reads_are_repeated_one_at_a_time() {
    let mut servers = Servers::start().await;
    let (mut reads, mut requests) = (Vec::new(), Vec::new());
    for _ in 0..32 {
        reads.push(start_read(&servers));
        requests.push(receive_next(&mut servers.reads).await);
    }
    let _first_repetition = receive_next(&mut servers.reads).await;
    // All 32 reads are overdue after this, and one more may be repeated each second.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    requests.into_iter().for_each(|request| send_payload(request.responder, DATA));
    for read in reads {
        assert_eq!(read.await.unwrap().chunks, [DATA]);
    }
    assert!(servers.reads.len() < 16, "{} more of 32 reads were repeated", servers.reads.len());
}

#[tokio::test]
async fn incomplete_member_serves_the_read_when_the_complete_ones_fail() {
    let mut servers = Servers::start().await;
    let read = start_read(&servers);
    let redirect = Refusal::Redirect { server_id: ServerId(2) };
    for (expected_index, refusal) in [(0, redirect), (2, Refusal::Unavailable), (1, Refusal::Unavailable)] {
        let received = receive_next(&mut servers.reads).await;
        assert_eq!(received.server_index, expected_index);
        received.responder.send(&Err(refusal));
    }
    let last = receive_next(&mut servers.reads).await;
    assert_eq!((last.server_index, last.request.message.may_redirect), (0, false));
    send_payload(last.responder, DATA);
    assert_eq!(read.await.unwrap().chunks, [DATA]);
}

#[tokio::test]
async fn read_fails_when_no_member_has_a_valid_copy() {
    let mut servers = Servers::start().await;
    let read = start_read(&servers);
    let refuse_reads = async {
        loop {
            receive_next(&mut servers.reads).await.responder.send(&Err(Refusal::DataUnreadable));
        }
    };
    let result = tokio::select! { result = read => result, () = refuse_reads => unreachable!() };
    assert_eq!(result.unwrap_err(), DataError::Unreadable);
}

#[tokio::test]
async fn read_waits_for_the_servers_that_have_its_data() {
    let mut servers = Servers::start().await;
    let read = start_read(&servers);
    // More rounds over the three members than a read of corrupt data makes.
    for _ in 0..5 * 3 {
        receive_next(&mut servers.reads).await.responder.send(&Err(Refusal::DataUnreachable));
    }
    send_payload(receive_next(&mut servers.reads).await.responder, DATA);
    assert_eq!(read.await.unwrap().chunks, [DATA]);
}
