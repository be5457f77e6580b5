//! Advisory locks across clients.

use std::time::Duration;

use epochfs_client::metadata::{Lock, LockKind, LockMode};
use futures::FutureExt;
use futures::future::join_all;

use crate::cluster::{read_all, run_with_cluster};
use crate::sharing::open_on_new_clients;

const EXCLUSIVE: Lock =
    Lock { kind: LockKind::Range, owner: 1, process_id: 1, mode: LockMode::Exclusive, first_offset: 0, last_offset: 7 };
const UNLOCKED: Lock = Lock { mode: LockMode::Unlocked, ..EXCLUSIVE };

#[test]
fn locked_increments_are_not_lost() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let increments = files.iter().map(async |file| {
            for _ in 0..20 {
                file.set_lock(EXCLUSIVE, true).await.unwrap();
                let counter = read_all(file).await.first().copied().unwrap_or(0);
                file.write(0, vec![counter + 1].into()).await.unwrap();
                file.set_lock(UNLOCKED, false).await.unwrap();
            }
        });
        join_all(increments).await;
        assert_eq!(read_all(&files[0]).await, [60]);
    });
}

#[test]
fn cancelled_request_leaves_no_lock() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 2).await;
        // This request is cancelled while it is queued.
        files[0].set_lock(EXCLUSIVE, false).await.unwrap();
        assert_eq!(files[1].set_lock(EXCLUSIVE, false).await.unwrap_err().get_errno(), libc::EAGAIN);
        assert_eq!(files[1].test_lock(EXCLUSIVE).await, Ok(Some(EXCLUSIVE)));
        assert!(tokio::time::timeout(Duration::from_millis(100), files[1].set_lock(EXCLUSIVE, true)).await.is_err());
        files[0].set_lock(UNLOCKED, false).await.unwrap();
        // This one is cancelled although it is granted. Its task can finish during the first poll.
        while let Some(result) = files[1].set_lock(EXCLUSIVE, true).now_or_never() {
            result.unwrap();
            files[1].set_lock(UNLOCKED, false).await.unwrap();
        }
        // A later request of the client waits until the cancellations are complete.
        files[1].set_lock(Lock { first_offset: 100, last_offset: 100, ..EXCLUSIVE }, false).await.unwrap();
        assert_eq!(files[0].test_lock(EXCLUSIVE).await, Ok(None));
    });
}

#[test]
fn cycle_through_a_lock_with_several_holders_is_a_deadlock() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        for file in &files {
            file.set_lock(Lock { mode: LockMode::Shared, ..EXCLUSIVE }, false).await.unwrap();
        }
        for indexes in [[0, 1], [1, 2], [2, 0]] {
            let upgrades = indexes.map(|index| Box::pin(files[index].set_lock(EXCLUSIVE, true)));
            assert_eq!(futures::future::select_all(upgrades).await.0.unwrap_err().get_errno(), libc::EDEADLK);
            for file in &files {
                // It waits until the other upgrade is cancelled.
                file.set_lock(Lock { mode: LockMode::Shared, ..EXCLUSIVE }, false).await.unwrap();
            }
        }
    });
}
