use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochfs_data_client::{WriteData, WriteEvent, Writer};
use epochfs_protocol::storage::{Refusal, WriteContent, WriteStage};
use epochfs_runtime::{Task, spawn_owned};
use epochfs_types::SessionId;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::coded_writes::send_receipt;
use crate::servers::{Servers, WIDTH, receive_next};
use crate::writes::{create_target, receive_result};

const WRITE_BYTES: u64 = 1 << 20;
const WRITE_COUNT: u64 = 12;

/// Forwards connections to `server_address`. The first of them to carry 256 KiB then stops forwarding its requests.
async fn start_proxy(server_address: String) -> (String, Task) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, has_stalled) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicBool::new(false)));
    let task = spawn_owned(async move {
        loop {
            let (mut client_input, mut client_output) = listener.accept().await.unwrap().0.into_split();
            let (mut server_input, mut server_output) = TcpStream::connect(&server_address).await.unwrap().into_split();
            let has_stalled = has_stalled.clone();
            tokio::spawn(async move { copy(&mut server_input, &mut client_output).await });
            tokio::spawn(async move {
                let byte_count = copy(&mut (&mut client_input).take(256 << 10), &mut server_output).await?;
                if byte_count == 256 << 10 && !has_stalled.swap(true, Relaxed) {
                    std::future::pending::<()>().await;
                }
                copy(&mut client_input, &mut server_output).await
            });
        }
    });
    (address, task)
}

/// Writes [`WRITE_COUNT`] stripes, and answers all requests. Server 0 takes `put_time` for each put, one after another.
async fn save_writes(servers: &mut Servers, min_coded_bytes: u64, put_time: Duration) {
    let writer = Writer::new(servers.client.clone(), SessionId(1), min_coded_bytes).await;
    let (sender, mut events) = mpsc::unbounded_channel::<WriteEvent>();
    for index in 0..WRITE_COUNT {
        let (range, sender) = (index * WRITE_BYTES..(index + 1) * WRITE_BYTES, sender.clone());
        let data = WriteData::Chunks { ranges: vec![range], chunks: vec![vec![1; WRITE_BYTES as usize].into()] };
        writer.start_write(create_target(false), data, move |event| drop(sender.send(event)));
    }
    let (put_queue, mut queued_puts) = mpsc::unbounded_channel();
    let _disk = spawn_owned(async move {
        while let Some(put) = queued_puts.recv().await {
            tokio::time::sleep(put_time).await;
            send_receipt(put);
        }
    });
    let (mut saved_ids, mut finished_count) = (BTreeSet::new(), 0);
    while finished_count < WRITE_COUNT {
        tokio::select! {
            result = receive_result(&mut events) => finished_count += result.map(|()| 1).unwrap(),
            put = receive_next(&mut servers.puts) => match put.server_index {
                0 => assert!(put_queue.send(put).is_ok()),
                _ => send_receipt(put),
            },
            write = receive_next(&mut servers.writes) => {
                let message = &write.request.message;
                if !matches!(message.content, WriteContent::Resent) {
                    saved_ids.insert(message.request_id);
                }
                write.responder.send(&saved_ids.get(&message.request_id).map(|_| WriteStage::Saved).ok_or(Refusal::WriteLost));
            }
        }
    }
}

#[tokio::test]
async fn puts_and_writes_leave_a_stalled_connection() {
    for (min_coded_bytes, expected_coded_bytes) in [(1, WRITE_COUNT * WRITE_BYTES), (u64::MAX, 0)] {
        // No spare exists.
        let mut servers = Servers::start_pool(WIDTH as u32, true).await;
        let (proxy_address, _proxy) = start_proxy(servers.get_address(0)).await;
        servers.set_address(0, proxy_address);
        save_writes(&mut servers, min_coded_bytes, Duration::ZERO).await;
        let statistics = servers.client.get_statistics();
        assert!(
            statistics.replaced_connection_count > 0 && statistics.coded_bytes == expected_coded_bytes,
            "{statistics:?}"
        );
    }
}

#[tokio::test]
async fn busy_holder_causes_few_repetitions() {
    let mut servers = Servers::start_with_holders().await;
    save_writes(&mut servers, 1, Duration::from_millis(80)).await;
    let statistics = servers.client.get_statistics();
    assert!(statistics.resent_bytes <= WRITE_BYTES / 2 && statistics.coding_fallback_count == 0, "{statistics:?}");
}
