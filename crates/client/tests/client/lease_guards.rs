//! Leases that a caller demands and holds.

use std::time::Duration;

use epochfs_client::metadata::Lease;
use epochfs_client::{File, LeaseGuard, OpenOptions};
use futures::future::join_all;
use tokio::time::timeout;

use crate::cluster::{read_all, run_with_cluster, wait_until};
use crate::sharing::open_on_new_clients;

/// Polls `future` until `guard` is recalled, and checks that it waits.
async fn wait_for_recall(guard: &LeaseGuard, future: impl Future) {
    let wait = async {
        guard.wait_for_recall().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    tokio::select! {
        _ = future => panic!("a call has not waited for {guard:?}"),
        () = wait => {}
    }
}

#[test]
fn holder_of_a_recalled_guard_can_still_change_the_file() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 2).await;
        let guard = files[0].demand_lease(Lease::Exclusive).await.unwrap();
        let mut read = Box::pin(read_all(&files[1]));
        wait_for_recall(&guard, &mut read).await;
        assert!(guard.is_recalled() && files[0].try_hold_lease(Lease::Read).is_none());
        files[0].write(0, "written".into()).await.unwrap();
        files[0].set_size(5).await.unwrap();
        files[0].append("!".into()).await.unwrap();
        files[0].punch_hole(0, 1).await.unwrap();
        drop(guard);
        assert_eq!(read.await, b"\0ritt!");
    });
}

#[test]
fn holder_of_a_recalled_guard_can_open_the_file_again() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_client().await, cluster.connect_client().await);
        client.open_path("/file", OpenOptions::CREATE).await.unwrap().close().await.unwrap();
        for (options, lease) in [(OpenOptions::READ, Lease::Read), (OpenOptions::WRITE, Lease::Exclusive)] {
            let file = client.open_path("/file", options).await.unwrap();
            let guard = file.demand_lease(lease).await.unwrap();
            let mut write = Box::pin(async {
                let other_file = other_client.open_path("/file", OpenOptions::WRITE).await?;
                other_file.write(0, "new".into()).await?;
                other_file.close().await
            });
            wait_for_recall(&guard, &mut write).await;
            for options in [options, OpenOptions::READ] {
                let second_file = timeout(Duration::from_secs(60), client.open_path("/file", options)).await;
                second_file.expect("the open waits for the guard").unwrap().close().await.unwrap();
            }
            drop(guard);
            write.await.unwrap();
            file.close().await.unwrap();
        }
    });
}

#[test]
fn invalid_ranges_are_refused() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 1).await;
        for (start, end) in [(5, 1), (u64::MAX - 1, u64::MAX)] {
            assert_eq!(files[0].hold_range(start..end, true).await.unwrap_err().get_errno(), libc::EINVAL);
            assert_eq!(files[0].lock_stored_range(start..end).await.err().unwrap().get_errno(), libc::EINVAL);
        }
    });
}

#[test]
fn read_guards_suspend_a_writer_that_has_the_file_open() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        files[0].write(0, "old".into()).await.unwrap();
        let guards = join_all(files[1..].iter().map(async |file| file.demand_lease(Lease::Read).await.unwrap())).await;
        assert!(files[1..].iter().all(|file| file.get_known_size() == 3));
        let mut write = Box::pin(files[0].write(0, "newer".into()));
        for (guard, file) in guards.into_iter().zip(&files[1..]) {
            wait_for_recall(&guard, &mut write).await;
            assert_eq!(read_all(file).await, b"old");
        }
        write.await.unwrap();
        assert_eq!(read_all(&files[1]).await, b"newer");
    });
}

#[test]
fn increments_under_exclusive_guards_are_not_lost() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 4).await;
        let increment = async |file: &File| {
            for _ in 0..25 {
                let _guard = file.demand_lease(Lease::Exclusive).await.unwrap();
                let count = read_all(file).await.first().copied().unwrap_or(0);
                file.write(0, vec![count + 1].into()).await.unwrap();
            }
        };
        join_all(files.iter().map(increment)).await;
        assert_eq!(read_all(&files[0]).await, [100]);
    });
}

#[test]
fn close_ends_a_waiting_demand_and_recalls_the_own_guard() {
    run_with_cluster(async |cluster| {
        let mut files = open_on_new_clients(cluster, 3).await;
        let [holder, waiter, writer] = [(); 3].map(|()| files.remove(0));
        let guard = holder.demand_lease(Lease::Exclusive).await.unwrap();
        assert!(timeout(Duration::from_millis(50), waiter.demand_lease(Lease::Exclusive)).await.is_err());
        waiter.close().await.unwrap();
        let mut close = Box::pin(holder.close());
        wait_for_recall(&guard, &mut close).await;
        drop(guard);
        close.await.unwrap();
        writer.write(0, "data".into()).await.unwrap();
    });
}

#[test]
fn writes_within_a_held_range_take_effect_together() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 2).await;
        // The first round uses a claim, and the later ones the exclusive lease.
        for byte in 1..4 {
            let guard = files[0].hold_range(0..2, true).await.unwrap();
            files[0].write(0, vec![byte].into()).await.unwrap();
            let finish_write = async {
                tokio::time::sleep(Duration::from_millis(50)).await;
                files[0].write(1, vec![byte].into()).await.unwrap();
                drop(guard);
            };
            assert_eq!(tokio::join!(files[1].read(0, 2), finish_write).0.unwrap().concat(), [byte; 2]);
        }
    });
}

#[test]
fn appends_under_a_held_end_are_contiguous() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let append_pairs = async |(index, file): (usize, &File)| {
            for _ in 0..10 {
                let _guard = file.hold_end_of_file().await.unwrap();
                let offset = file.append(vec![index as u8].into()).await.unwrap();
                assert_eq!(file.append(vec![index as u8].into()).await, Ok(offset + 1));
            }
        };
        join_all(files.iter().enumerate().map(append_pairs)).await;
        assert_eq!(files[0].get_size().await, Ok(60));
    });
}

#[test]
fn writer_beside_idle_openers_has_the_exclusive_lease_while_it_writes() {
    run_with_cluster(async |cluster| {
        let [writer, _idle_writer] = &open_on_new_clients(cluster, 2).await[..] else { unreachable!() };
        let reader = cluster.connect_client().await.open_inode(writer.get_inode(), OpenOptions::READ).await.unwrap();
        drop(writer.demand_lease(Lease::Read).await.unwrap());
        // The lease is released when it has been idle.
        wait_until(async || {
            writer.append("a".into()).await.is_ok() && writer.try_hold_lease(Lease::Exclusive).is_some()
        })
        .await;
        // Each check is a use of the lease.
        while writer.try_hold_lease(Lease::Exclusive).is_some() {
            tokio::time::sleep(Duration::from_millis(2500)).await;
        }
        assert_eq!(read_all(&reader).await[0], b'a');
    });
}
