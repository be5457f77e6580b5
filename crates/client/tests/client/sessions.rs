//! The end of sessions and handles.

use epochfs_client::{Error, OpenOptions};

use crate::cluster::{generate_data, read_all, run_with_cluster, wait_until};

#[test]
fn evicted_client_fails_its_open_files_and_continues_in_a_new_session() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let old_file = client.open_path("/file", OpenOptions::CREATE).await.unwrap();
        old_file.write(0, "saved".into()).await.unwrap();
        old_file.sync().await.unwrap();
        cluster.evict_all_clients().await;
        let late_write = async { old_file.write(0, "stale data".into()).await.and(old_file.sync().await) };
        assert_eq!(late_write.await, Err(Error::SessionEnded));
        assert_eq!(old_file.read(0, 5).await.unwrap_err().get_errno(), libc::EIO);
        assert_eq!(read_all(&client.open_path("/file", OpenOptions::READ).await.unwrap()).await, b"saved");
    });
}

#[test]
fn dropping_a_client_saves_its_files_and_ends_its_session() {
    run_with_cluster(async |cluster| {
        let file = cluster.connect_client().await.open_path("/file", OpenOptions::CREATE).await.unwrap();
        file.write(0, "dropped".into()).await.unwrap();
        drop(file);
        wait_until(async || cluster.list_open_file_counts().await.is_empty()).await;
        let file = cluster.connect_client().await.open_path("/file", OpenOptions::READ).await.unwrap();
        assert_eq!(read_all(&file).await, b"dropped");
    });
}

#[test]
fn cancelled_open_leaks_no_handle() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        // The open has no effect if the leader is too slow for its deadline.
        wait_until(async || {
            drop(futures::poll!(Box::pin(client.open_path("/file", OpenOptions::CREATE))));
            client.resolve_path("/file").await.is_ok()
        })
        .await;
        wait_until(async || cluster.list_open_file_counts().await == [0]).await;
    });
}

#[test]
fn closed_client_refuses_calls() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        client.close().await.unwrap();
        assert_eq!(client.resolve_path("/").await, Err(Error::SessionEnded));
        assert_eq!(cluster.list_open_file_counts().await, [0u64; 0]);
    });
}

#[test]
fn close_reports_the_lost_writes_of_a_replaced_session() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path("evicted", OpenOptions::CREATE).await.unwrap();
        file.write(0, "unsaved".into()).await.unwrap();
        cluster.evict_all_clients().await;
        client.resolve_path("evicted").await.unwrap();
        assert_eq!(client.close().await.unwrap_err().get_errno(), libc::EIO);
    });
}

#[test]
fn runtime_shuts_down_beside_opens_that_wait_for_one_handle() {
    run_with_cluster(async |cluster| {
        let (client, holder) = (cluster.connect_client().await, cluster.connect_client().await);
        let file = holder.open_path("/held", OpenOptions::CREATE).await.unwrap();
        let _hold = file.try_hold_lease(epochfs_client::metadata::Lease::Exclusive).unwrap();
        let opens = (0..8).map(|_| client.open_inode(file.get_inode(), OpenOptions::WRITE));
        assert!(futures::poll!(futures::future::join_all(opens)).is_pending());
    });
}

/// The service refuses more than 16,384 handles of one file in a session.
#[test]
fn files_of_one_inode_share_a_handle_until_the_last_is_closed() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_client().await, cluster.connect_client().await);
        let first_file = client.open_path("/shared", OpenOptions::CREATE).await.unwrap();
        let inode_id = first_file.get_inode();
        first_file.close().await.unwrap();
        let opens = (0..17_000).map(|_| client.open_inode(inode_id, OpenOptions::WRITE));
        let mut files = futures::future::try_join_all(opens).await.unwrap();
        let (last_file, data) = (files.pop().unwrap(), generate_data(1, 100));
        files[0].write(0, data.clone()).await.unwrap();
        for file in files {
            file.close().await.unwrap();
        }
        assert_eq!(other_client.get_attributes(inode_id).await.unwrap().committed_size, 100);
        other_client.remove_path("/shared").await.unwrap();
        assert_eq!(last_file.read(0, 100).await.unwrap().concat(), data);
        last_file.close().await.unwrap();
        assert_eq!(cluster.list_open_file_counts().await, [0, 0]);
    });
}
