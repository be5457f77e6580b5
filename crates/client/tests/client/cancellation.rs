//! A call whose future is dropped takes effect before the later calls, or not at all.

use std::io;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, Lock, LockKind, LockMode};
use epochfs_client::{CallToken, ClientOptions, Error, OpenOptions};
use epochfs_runtime::{Listener, spawn_owned};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};

use crate::cluster::{read_all, run_with_cluster};
use crate::sharing::{open_on_new_clients, open_unbuffered};

const ROUND_COUNT: usize = 10;
/// It exceeds each step of a handshake.
const LARGE_REQUEST_BYTES: usize = 4000;
const LOCK: Lock =
    Lock { kind: LockKind::Range, owner: 1, process_id: 1, mode: LockMode::Exclusive, first_offset: 0, last_offset: 7 };

/// Gives a cancelled call that is still running the time to take effect.
async fn wait_for_late_effects() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}

#[test]
fn cancelled_append_does_not_overwrite_an_append_after_the_close() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_client().await, cluster.connect_client().await);
        for path in (0..ROUND_COUNT).map(|round| round.to_string()) {
            let file = client.open_path(&path, OpenOptions::CREATE).await.unwrap();
            let other_file = other_client.open_path(&path, OpenOptions::WRITE).await.unwrap();
            other_file.append("first".into()).await.unwrap();
            file.append("second".into()).await.unwrap();
            file.append(vec![b'x'; 1 << 20].into()).now_or_never();
            file.close().await.unwrap();
            let offset = other_file.append("last".into()).await.unwrap();
            other_file.sync().await.unwrap();
            wait_for_late_effects().await;
            assert!([11, 11 + (1 << 20)].contains(&offset), "a part of the append ends at {offset}");
            assert!(read_all(&other_file).await[offset as usize..] == *b"last", "round {path}");
        }
        assert_eq!(client.close().await, Ok(()));
    });
}

#[test]
fn cancelled_truncation_and_hole_punch_keep_a_later_write() {
    run_with_cluster(async |cluster| {
        let clients = [cluster.connect_client().await, cluster.connect_client().await];
        for round in 0..ROUND_COUNT {
            let file = clients[0].open_path(&round.to_string(), OpenOptions::CREATE).await.unwrap();
            let _other_file = clients[1].open_path(&round.to_string(), OpenOptions::WRITE).await.unwrap();
            file.write(0, "old".into()).await.unwrap();
            file.sync().await.unwrap();
            async { if round % 2 == 0 { file.set_size(0).await } else { file.punch_hole(0, 100).await } }
                .now_or_never();
            file.write(0, "new".into()).await.unwrap();
            file.sync().await.unwrap();
            wait_for_late_effects().await;
            assert_eq!(read_all(&file).await, b"new", "round {round}");
        }
    });
}

#[test]
fn cancelled_truncating_open_keeps_a_later_write() {
    run_with_cluster(async |cluster| {
        let [file] = open_on_new_clients(cluster, 1).await.try_into().unwrap();
        let client = cluster.connect_client().await;
        let other_file = client.open_inode(file.get_inode(), OpenOptions::WRITE).await.unwrap();
        for round in 0..ROUND_COUNT {
            client.open_inode(file.get_inode(), OpenOptions { truncate: true, ..OpenOptions::WRITE }).now_or_never();
            other_file.write(0, "new".into()).await.unwrap();
            other_file.sync().await.unwrap();
            wait_for_late_effects().await;
            assert_eq!(read_all(&other_file).await, b"new", "round {round}");
        }
    });
}

#[test]
fn cancelled_lock_request_does_not_restore_a_lock_from_before_the_close() {
    run_with_cluster(async |cluster| {
        let (client, observer) = (cluster.connect_client().await, cluster.connect_client().await);
        let file = client.open_path("locked", OpenOptions::CREATE).await.unwrap();
        let observed_file = observer.open_path("locked", OpenOptions::READ).await.unwrap();
        file.set_lock(LOCK, true).await.unwrap();
        // The announcement of this write keeps the inode's state beyond the close.
        file.write(0, "record".into()).await.unwrap();
        file.close().await.unwrap();
        let file = client.open_path("locked", OpenOptions::WRITE).await.unwrap();
        while file.set_lock(LOCK, true).now_or_never().is_some() {
            file.set_lock(Lock { mode: LockMode::Unlocked, ..LOCK }, false).await.unwrap();
        }
        // A later request of the client waits until the cancellation is complete.
        file.set_lock(Lock { first_offset: 100, last_offset: 100, ..LOCK }, false).await.unwrap();
        assert_eq!(observed_file.test_lock(LOCK).await, Ok(None));
    });
}

#[test]
fn withdrawn_call_changes_nothing() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path("file", OpenOptions::CREATE).await.unwrap();
        file.write(0, "data".into()).await.unwrap();
        let token = CallToken::default();
        token.withdraw_call();
        let calls = [
            client.remove_path("file").boxed(),
            client.rename_path("file", "other").boxed(),
            client.set_xattr(file.get_inode(), b"user.name", Vec::new(), None).boxed(),
            file.write(0, "late".into()).boxed(),
            file.append("late".into()).map(|result| result.map(drop)).boxed(),
            file.set_size(0).boxed(),
            file.allocate(0, 100).boxed(),
            file.punch_hole(0, 4).boxed(),
        ];
        for (index, call) in calls.into_iter().enumerate() {
            assert_eq!(token.run_call(call).await, Err(Error::Interrupted), "call {index}");
        }
        assert_eq!(read_all(&client.open_path("file", OpenOptions::READ).await.unwrap()).await, b"data");
        assert_eq!(client.list_xattrs(file.get_inode()).await, Ok(Vec::new()));
    });
}

/// Forwards connections to `address`. It holds each large request until the value sent to `holds` is dropped.
async fn run_proxy(listener: Box<dyn Listener>, address: String, holds: mpsc::UnboundedSender<oneshot::Sender<()>>) {
    let mut tasks = Vec::new();
    while let Ok(stream) = listener.accept().await {
        let server_stream = epochfs_runtime::connect(&address, Duration::from_secs(60)).await.unwrap();
        let (mut client_reader, mut client_writer) = tokio::io::split(stream);
        let (mut server_reader, mut server_writer) = tokio::io::split(server_stream);
        let (holds, mut buffer) = (holds.clone(), vec![0; 1 << 16]);
        let forward_requests = async move {
            while let length @ 1.. = client_reader.read(&mut buffer).await? {
                if length >= LARGE_REQUEST_BYTES {
                    let (hold, release) = oneshot::channel();
                    holds.send(hold).ok();
                    release.await.ok();
                }
                server_writer.write_all(&buffer[..length]).await?;
            }
            io::Result::Ok(())
        };
        tasks.push(spawn_owned(async move {
            tokio::select! {
                _ = forward_requests => {}
                _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
            }
        }));
    }
}

#[test]
fn cancelled_change_keeps_a_later_change_of_another_client() {
    run_with_cluster(async |cluster| {
        let listener = epochfs_runtime::listen("127.0.0.1:0").await.unwrap();
        let metadata_addresses = vec![listener.get_local_address().unwrap()];
        let (sender, mut holds) = mpsc::unbounded_channel();
        let _proxy = spawn_owned(run_proxy(listener, cluster.options.metadata_addresses[0].clone(), sender));
        let client =
            cluster.connect_with_options(ClientOptions { metadata_addresses, ..cluster.options.clone() }).await;
        let other_client = cluster.connect_client().await;
        client.set_xattr(InodeId::ROOT, b"user.name", Vec::new(), None).await.unwrap();
        for is_cancelled in [false, true] {
            let mut call = client.set_xattr(InodeId::ROOT, b"user.name", vec![1; LARGE_REQUEST_BYTES], None).boxed();
            let hold = loop {
                tokio::select! {
                    result = &mut call => break result.map(|_| None).unwrap(),
                    hold = holds.recv() => if is_cancelled { break hold },
                }
            };
            drop(call);
            other_client.set_xattr(InodeId::ROOT, b"user.name", b"later".to_vec(), None).await.unwrap();
            drop(hold);
            wait_for_late_effects().await;
            let value = other_client.get_xattr(InodeId::ROOT, b"user.name").await.unwrap();
            assert!(value == b"later", "the value has {} bytes, and is_cancelled is {is_cancelled}", value.len());
        }
    });
}

#[test]
fn slow_round_trips_do_not_lengthen_the_deadline_of_a_change() {
    /// Runs `call`, holds its first large request for a second, and returns the number of its large requests.
    async fn count_requests(holds: &mut mpsc::UnboundedReceiver<oneshot::Sender<()>>, call: impl Future) -> u32 {
        let mut request_count = 0;
        let release_requests = async {
            while let Some(_hold) = holds.recv().await {
                request_count += 1;
                tokio::time::sleep(Duration::from_secs((request_count == 1).into())).await;
            }
        };
        tokio::select! {
            _ = call => {}
            () = release_requests => {}
        }
        request_count
    }
    run_with_cluster(async |cluster| {
        let listener = epochfs_runtime::listen("127.0.0.1:0").await.unwrap();
        let metadata_addresses = vec![listener.get_local_address().unwrap()];
        let (sender, mut holds) = mpsc::unbounded_channel();
        let _proxy = spawn_owned(run_proxy(listener, cluster.options.metadata_addresses[0].clone(), sender));
        let options = ClientOptions { metadata_addresses, ..cluster.options.clone() };
        // After a redirect or a timeout, a client uses the member's own address, and the proxy sees no repetition.
        for _ in 0..ROUND_COUNT {
            let client = cluster.connect_with_options(options.clone()).await;
            for letter in *b"abc" {
                count_requests(&mut holds, client.lookup_path(InodeId::ROOT, vec![vec![letter; 250]; 20])).await;
            }
            let change = client.set_xattr(InodeId::ROOT, b"user.name", vec![1; LARGE_REQUEST_BYTES], None);
            if count_requests(&mut holds, change.map(Result::unwrap)).await > 1 {
                return;
            }
        }
        panic!("the leader accepted each change that was a second old");
    });
}

#[test]
fn cancelled_shared_write_keeps_a_later_write_of_another_client() {
    run_with_cluster(async |cluster| {
        let [file, other_file] = &open_on_new_clients(cluster, 2).await[..] else { unreachable!() };
        // The first round's request has no valid deadline, because the client does not know the server's clock yet.
        for round in 0..6 {
            let lock = other_file.lock_stored_range(0..5).await.unwrap();
            let call = match round % 3 {
                0 | 1 => file.write(0, "early".into()).boxed(),
                _ => file.punch_hole(0, 5).boxed(),
            };
            tokio::time::timeout(Duration::from_millis(100), call).await.ok();
            other_file.write(0, "later".into()).await.unwrap();
            other_file.sync().await.unwrap();
            drop(lock);
            file.sync().await.unwrap();
            assert_eq!(read_all(other_file).await, b"later", "round {round}");
            file.write(0, "first".into()).await.unwrap();
        }
    });
}

#[test]
fn attributes_include_a_cancelled_append() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_client().await, cluster.connect_client().await);
        let file = client.open_path("/file", OpenOptions::CREATE).await.unwrap();
        let other_file = other_client.open_path("/file", OpenOptions::WRITE).await.unwrap();
        let lock = other_file.lock_stored_range(0..5).await.unwrap();
        tokio::time::timeout(Duration::from_millis(300), file.append("early".into())).await.ok();
        let unlock = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop(lock);
        };
        let (by_id, by_path, ()) =
            tokio::join!(client.get_attributes(file.get_inode()), client.resolve_path("/file"), unlock);
        assert_eq!([by_id.unwrap().size, by_path.unwrap().size], [file.get_size().await.unwrap(); 2]);
    });
}

#[test]
fn cancelled_shared_write_precedes_a_write_after_the_next_sync() {
    run_with_cluster(async |cluster| {
        let [file, other_file] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
        let lock = other_file.lock_stored_range(0..5).await.unwrap();
        tokio::time::timeout(Duration::from_millis(300), file.write(0, "early".into())).await.ok();
        let overwrite = async {
            file.sync().await.unwrap();
            other_file.write(0, "later".into()).await.unwrap();
        };
        let unlock = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            drop(lock);
        };
        tokio::join!(overwrite, unlock);
        file.sync().await.unwrap();
        assert_eq!(read_all(other_file).await, b"later");
    });
}
