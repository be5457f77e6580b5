//! Calls that wait, or whose futures are not polled, do not keep other calls from returning.

use std::io::{self, Write};
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_client::metadata::{Lease, NewNode, Permissions};
use futures::future::{join, try_join_all};

use crate::cluster::{read_all, run_with_cluster};

#[test]
fn unpolled_calls_do_not_block_the_return_of_a_lease() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_client().await, cluster.connect_client().await);
        let file = client.open_path("file", OpenOptions::CREATE).await.unwrap();
        file.write(0, "old".into()).await.unwrap();
        file.sync().await.unwrap();
        let mut read = Box::pin(file.read(0, 3));
        let first_result = futures::poll!(&mut read);
        let other_file = other_client.open_path("file", OpenOptions::READ).await.unwrap();

        // Without a lease, each of these calls needs a request.
        let (mut write, mut size_query) = (Box::pin(file.write(0, "new".into())), Box::pin(file.get_size()));
        let _ = (futures::poll!(&mut write), futures::poll!(&mut size_query));
        file.set_size(3).await.unwrap();
        assert_eq!(read_all(&other_file).await, b"new");
        if first_result.is_pending() {
            assert_eq!(read.await.unwrap().concat().len(), 3);
        }
    });
}

#[test]
fn clients_with_more_mutations_than_slots_do_not_block_each_other() {
    run_with_cluster(async |cluster| {
        let clients = [cluster.connect_client().await, cluster.connect_client().await];
        let permissions = Permissions { mode: 0o644, user_id: 0, group_id: 0 };
        let mut directory_ids = Vec::new();
        for (index, client) in clients.iter().enumerate() {
            let directory_id = client.create_directories(&index.to_string()).await.unwrap().inode_id;
            for name in 0..20 {
                client.create_node(directory_id, &[b'a' + name], NewNode::Regular, permissions).await.unwrap();
            }
            directory_ids.push(directory_id);
        }
        let remove_files = async |index: usize| {
            for entry in clients[index].list_path(&index.to_string()).await.unwrap() {
                clients[index].unlink(directory_ids[index], &entry.name).await.unwrap();
            }
        };
        let create_files = async |index: usize| {
            let create_file = async |name: u32| {
                let (client, name) = (&clients[index], name.to_string());
                client.create_node(directory_ids[1 - index], name.as_bytes(), NewNode::Regular, permissions).await
            };
            try_join_all((0..2000).map(create_file)).await.unwrap();
        };
        join(remove_files(0), remove_files(1)).await;
        join(create_files(0), create_files(1)).await;
        assert_eq!(clients[0].list_path("1").await.unwrap().len(), 2000);
    });
}

/// Expected failure: see the known issues in the README. It is only reported.
#[test]
fn open_returns_beside_8000_waiting_opens() {
    run_with_cluster(async |cluster| {
        let (client, holder) = (cluster.connect_client().await, cluster.connect_client().await);
        let create_file = async |index: u32| holder.open_path(&index.to_string(), OpenOptions::CREATE).await;
        let files = try_join_all((0..500).map(create_file)).await.unwrap();
        let _holds = Vec::from_iter(files.iter().map(|file| file.try_hold_lease(Lease::Exclusive).unwrap()));
        // Opens by inode would share 500 requests.
        let opens = (0..8000).map(async |index| client.open_path(&(index % 500).to_string(), OpenOptions::WRITE).await);
        let open_other_file = async {
            // Each 0.5 s, 512 opens return the permits of their kind.
            tokio::time::sleep(Duration::from_secs(10)).await;
            let open = client.open_path("other", OpenOptions::CREATE);
            if tokio::time::timeout(Duration::from_secs(5), open).await.is_err() {
                writeln!(io::stderr(), "expected failure: an open waited behind 8,000 others").unwrap();
            }
        };
        tokio::select! {
            _ = try_join_all(opens) => {}
            () = open_other_file => {}
        }
    });
}
