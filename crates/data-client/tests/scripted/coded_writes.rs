use std::collections::BTreeSet;

use epochfs_data_client::Writer;
use epochfs_map::{HolderPlacement, RoutingDelta};
use epochfs_protocol::coding::PutFragment;
use epochfs_protocol::storage::{Refusal, Write, WriteContent, WriteStage};
use epochfs_types::{Epoch, Receipt, ServerId, SessionId};

use crate::servers::{Received, Servers, WIDTH, receive_next};
use crate::writes::{Events, receive_result, start_write};

const TEXT: &str = "a write that is long enough";

async fn start_coded_write() -> (Servers, Events) {
    let servers = Servers::start_with_holders().await;
    let writer = Writer::new(servers.client.clone(), SessionId(1), TEXT.len() as u64).await;
    let events = start_write(&writer, false, 0, TEXT);
    (servers, events)
}

/// Returns the puts of all fragments, by index.
async fn receive_puts(servers: &mut Servers) -> Vec<Received<PutFragment>> {
    let mut puts = Vec::new();
    for _ in 0..WIDTH {
        puts.push(receive_next(&mut servers.puts).await);
    }
    puts.sort_by_key(|put| put.request.message.key.index);
    puts
}

pub fn send_receipt(put: Received<PutFragment>) {
    let (server_id, epoch) = (ServerId(put.server_index), put.request.message.fence.epoch);
    put.responder.send(&Ok(Receipt { server_id, incarnation: Default::default(), epoch }));
}

/// Confirms the puts of all fragments, and returns the commit.
async fn confirm_puts(servers: &mut Servers, are_renewals: bool) -> Received<Write> {
    for put in receive_puts(servers).await {
        assert_eq!(put.request.payload.is_empty(), are_renewals);
        send_receipt(put);
    }
    receive_next(&mut servers.writes).await
}

fn get_receipts(commit: &Received<Write>) -> &[Receipt] {
    match &commit.request.message.content {
        WriteContent::Coded(descriptor) if commit.request.payload.is_empty() => &descriptor.receipts,
        content => panic!("expected a commit, got {content:?}"),
    }
}

async fn save_write(write: Received<Write>, mut events: Events) {
    write.responder.send(&Ok(WriteStage::Saved));
    assert_eq!(receive_result(&mut events).await, Ok(()));
}

async fn save_replicated_write(mut servers: Servers, events: Events) {
    let write = receive_next(&mut servers.writes).await;
    assert_eq!((write.request.payload.as_ref(), write.request.message.request_id.0), (TEXT.as_bytes(), 1));
    save_write(write, events).await;
    let statistics = servers.client.get_statistics();
    assert_eq!((statistics.coded_bytes, statistics.coding_fallback_count), (0, 1));
}

#[tokio::test]
async fn short_and_shared_writes_are_replicated() {
    let mut servers = Servers::start_with_holders().await;
    let writer = Writer::new(servers.client.clone(), SessionId(1), TEXT.len() as u64).await;
    for (is_shared, text) in [(false, &TEXT[1..]), (true, TEXT)] {
        let events = start_write(&writer, is_shared, 0, text);
        let write = receive_next(&mut servers.writes).await;
        assert_eq!(write.request.payload, text);
        save_write(write, events).await;
    }
    assert!(servers.puts.is_empty());
}

#[tokio::test]
async fn client_that_started_before_the_servers_were_added_codes_its_first_write() {
    let mut servers = Servers::start_with_holders().await;
    let full_delta =
        servers.replace_routing(|delta| RoutingDelta { routes: Vec::new(), placement: Default::default(), ..delta });
    let writer = Writer::new(servers.client.clone(), SessionId(1), TEXT.len() as u64).await;
    servers.replace_routing(|_| RoutingDelta { epoch: Epoch(2), ..full_delta });
    let events = start_write(&writer, false, 0, TEXT);
    save_write(confirm_puts(&mut servers, false).await, events).await;
}

#[tokio::test]
async fn write_is_replicated_after_three_refused_commits() {
    let (mut servers, events) = start_coded_write().await;
    for are_renewals in [false, true, true] {
        confirm_puts(&mut servers, are_renewals).await.responder.send(&Err(Refusal::StaleReceipt));
    }
    save_replicated_write(servers, events).await;
}

#[tokio::test]
async fn fenced_write_is_replicated() {
    let (mut servers, events) = start_coded_write().await;
    confirm_puts(&mut servers, false).await.responder.send(&Err(Refusal::Fenced));
    save_replicated_write(servers, events).await;
}

#[tokio::test]
async fn write_is_replicated_if_a_receipt_cannot_be_renewed() {
    let (mut servers, events) = start_coded_write().await;
    confirm_puts(&mut servers, false).await.responder.send(&Err(Refusal::StaleReceipt));
    let mut renewals = receive_puts(&mut servers).await;
    renewals.remove(0).responder.send(&Err(Refusal::FragmentMissing));
    save_replicated_write(servers, events).await;
}

#[tokio::test]
async fn write_is_replicated_if_two_holders_refuse() {
    let (mut servers, events) = start_coded_write().await;
    let mut puts = receive_puts(&mut servers).await;
    for refusal in [Refusal::HolderFull, Refusal::Invalid(String::new())] {
        puts.remove(0).responder.send(&Err(refusal));
    }
    save_replicated_write(servers, events).await;
}

#[tokio::test]
async fn spare_replaces_a_full_or_silent_holder() {
    for is_silent in [false, true] {
        let (mut servers, events) = start_coded_write().await;
        let mut puts = receive_puts(&mut servers).await;
        let Received { server_index: failed_index, request, responder } = puts.remove(0);
        puts.into_iter().for_each(send_receipt);
        if !is_silent {
            responder.send(&Err(Refusal::HolderFull));
        }
        let spare_put = receive_next(&mut servers.puts).await;
        assert_eq!(
            (spare_put.request.message.key, &spare_put.request.payload),
            (request.message.key, &request.payload)
        );
        send_receipt(spare_put);
        let commit = receive_next(&mut servers.writes).await;
        let holder_indexes = BTreeSet::from_iter(get_receipts(&commit).iter().map(|receipt| receipt.server_id.0));
        assert!(holder_indexes.len() == WIDTH && !holder_indexes.contains(&failed_index));
        save_write(commit, events).await;
    }
}

#[tokio::test]
async fn put_with_a_stale_epoch_is_renewed_and_resent_only_if_the_holder_lacks_it() {
    let (mut servers, events) = start_coded_write().await;
    let mut puts = receive_puts(&mut servers).await;
    let delta = servers.activate_members([3, 1, 2]);
    puts.remove(0).responder.send(&Err(Refusal::StaleEpoch { server_epoch: delta.epoch, delta: Some(delta) }));
    let renewal = receive_next(&mut servers.puts).await;
    assert!(renewal.request.payload.is_empty());
    renewal.responder.send(&Err(Refusal::FragmentMissing));
    let resent = receive_next(&mut servers.puts).await;
    assert!(resent.request.payload.starts_with(TEXT.as_bytes()));
    send_receipt(resent);
    // These receipts are older than the configuration, so the client renews them before it commits.
    puts.into_iter().for_each(send_receipt);
    for _ in 1..WIDTH {
        send_receipt(receive_next(&mut servers.puts).await);
    }
    let commit = receive_next(&mut servers.writes).await;
    assert!(commit.server_index == 3 && get_receipts(&commit).iter().all(|receipt| receipt.epoch == Epoch(2)));
    save_write(commit, events).await;
}

#[tokio::test]
async fn lost_commit_is_repeated_with_renewed_receipts() {
    let (mut servers, mut events) = start_coded_write().await;
    let first_commit = confirm_puts(&mut servers, false).await;
    first_commit.responder.send_progress(&Ok(WriteStage::Acknowledged));
    receive_next(&mut events).await;
    servers.activate_members([3, 1, 2]);
    receive_next(&mut servers.writes).await.responder.send(&Err(Refusal::WriteLost));
    let commit = confirm_puts(&mut servers, true).await;
    assert!(get_receipts(&commit).iter().all(|receipt| receipt.epoch == Epoch(2)));
    save_write(commit, events).await;
    assert_eq!(servers.client.get_statistics().coded_bytes, TEXT.len() as u64);
}

#[tokio::test]
async fn write_in_flight_stays_coded_while_its_holders_drain() {
    for (drained_count, expected_width) in [(2, WIDTH), (3, WIDTH - 1)] {
        let (mut servers, events) = start_coded_write().await;
        let mut puts = receive_puts(&mut servers).await;
        let drained_indexes = Vec::from_iter(puts[..drained_count].iter().map(|put| put.server_index));
        let names = Vec::from_iter((0..WIDTH as u32 + 2).map(|index| index.to_string()));
        let holders = (0..).zip(&names).filter(|(index, _)| !drained_indexes.contains(index));
        let placement = HolderPlacement::new(holders.map(|(index, name)| (ServerId(index), name.as_str(), 1))).0;
        servers.replace_routing(|delta| RoutingDelta { epoch: Epoch(2), placement, ..delta });
        puts.remove(0).responder.send(&Err(Refusal::StaleEpoch { server_epoch: Epoch(2), delta: None }));
        puts.into_iter().for_each(send_receipt);
        let commit = loop {
            tokio::select! {
                put = receive_next(&mut servers.puts) => send_receipt(put),
                commit = receive_next(&mut servers.writes) => break commit,
            }
        };
        let holder_indexes = BTreeSet::from_iter(get_receipts(&commit).iter().map(|receipt| receipt.server_id.0));
        assert_eq!(holder_indexes.len(), expected_width);
        assert!(drained_indexes.iter().all(|index| !holder_indexes.contains(index)));
        // The fragments of another width need other keys.
        assert_eq!(commit.request.message.request_id.0, if expected_width == WIDTH { 1 } else { 2 });
        save_write(commit, events).await;
    }
}
