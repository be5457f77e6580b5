//! The calls that take paths.

use epochfs_client::OpenOptions;
use epochfs_client::metadata::{NewNode, Permissions};

use crate::cluster::{read_all, run_with_cluster};

#[test]
fn paths_follow_symbolic_links_and_detect_loops() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let directory_id = client.create_directories("a//b/").await.unwrap().inode_id;
        assert_eq!(client.create_directories("/a/b").await.unwrap().inode_id, directory_id);
        let permissions = Permissions { mode: 0o777, user_id: 0, group_id: 0 };
        for (name, target) in [("parent", ".."), ("absolute", "/a/file"), ("loop", "loop")] {
            let node = NewNode::SymbolicLink(target.into());
            client.create_node(directory_id, name.as_bytes(), node, permissions).await.unwrap();
        }
        let file = client.open_path("/a/b/parent/file", OpenOptions::CREATE).await.unwrap();
        let linked_file = client.open_path("/a/b/absolute", OpenOptions::READ).await.unwrap();
        assert_eq!(linked_file.get_inode(), file.get_inode());
        assert_eq!(client.resolve_path("/a/b/loop").await.unwrap_err().get_errno(), libc::ELOOP);
        assert_eq!(client.create_directories("/a/file").await.unwrap_err().get_errno(), libc::ENOTDIR);
        assert_eq!(client.remove_path("/a").await.unwrap_err().get_errno(), libc::ENOTEMPTY);
    });
}

#[test]
fn open_file_survives_rename_and_removal() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path("old", OpenOptions::CREATE).await.unwrap();
        client.rename_path("old", "new").await.unwrap();
        let names = Vec::from_iter(client.list_path("/").await.unwrap().into_iter().map(|entry| entry.name));
        assert_eq!(names, [b"new"]);
        client.remove_path("new").await.unwrap();
        file.write(2, "data".into()).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(read_all(&file).await, b"\0\0data");
        assert_eq!(client.resolve_path("new").await.unwrap_err().get_errno(), libc::ENOENT);
    });
}

#[test]
fn truncating_open_discards_the_writes_of_another_descriptor() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path("file", OpenOptions::CREATE).await.unwrap();
        file.write(0, "old data".into()).await.unwrap();
        client.open_path("file", OpenOptions { truncate: true, ..OpenOptions::WRITE }).await.unwrap();
        file.write(4, "new".into()).await.unwrap();
        assert_eq!(read_all(&file).await, b"\0\0\0\0new");
    });
}

#[test]
fn trailing_slash_requires_a_directory() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        for name in ["source", "target"] {
            client.open_path(name, OpenOptions::CREATE).await.unwrap();
        }
        let results = [
            client.rename_path("source", "target/").await,
            client.rename_path("source/", "new").await,
            client.remove_path("target/").await,
            client.resolve_path("target/").await.map(drop),
            client.open_path("target/", OpenOptions::READ).await.map(drop),
        ];
        assert_eq!(results.map(|result| result.map_err(|error| error.get_errno())), [Err(libc::ENOTDIR); 5]);
        assert_eq!(client.open_path("new/", OpenOptions::CREATE).await.unwrap_err().get_errno(), libc::EISDIR);
        client.create_directories("directory/").await.unwrap();
        client.rename_path("directory/", "new/").await.unwrap();
        assert_eq!(client.list_path("new/").await, Ok(Vec::new()));
        assert_eq!(client.remove_path("new/").await, Ok(()));
    });
}

#[test]
fn create_follows_a_link_to_a_missing_file() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let directory_id = client.create_directories("directory").await.unwrap().inode_id;
        let permissions = Permissions { mode: 0o777, user_id: 0, group_id: 0 };
        for (name, target) in [("first", "/directory/second"), ("second", "../file"), ("loop", "loop")] {
            let node = NewNode::SymbolicLink(target.into());
            client.create_node(directory_id, name.as_bytes(), node, permissions).await.unwrap();
        }
        let get_errno = async |path, options| client.open_path(path, options).await.unwrap_err().get_errno();
        assert_eq!(get_errno("directory/first", OpenOptions::READ).await, libc::ENOENT);
        assert_eq!(
            get_errno("directory/first", OpenOptions { exclusive: true, ..OpenOptions::CREATE }).await,
            libc::EEXIST
        );
        assert_eq!(get_errno("directory/loop", OpenOptions::CREATE).await, libc::ELOOP);
        let file = client.open_path("directory/first", OpenOptions::CREATE).await.unwrap();
        assert_eq!(client.resolve_path("file").await.unwrap().inode_id, file.get_inode());
    });
}

#[test]
fn link_targets_and_attribute_names_that_a_mount_cannot_show_are_refused() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let directory = client.create_directories("directory").await.unwrap();
        let node = NewNode::SymbolicLink("a\0b".into());
        let results = [
            client.create_node(directory.inode_id, b"link", node, directory.get_permissions()).await.map(drop),
            client.set_xattr(directory.inode_id, b"", Vec::new(), None).await,
            client.set_xattr(directory.inode_id, b"user.a\0b", Vec::new(), None).await,
        ];
        assert_eq!(results.map(|result| result.map_err(|error| error.get_errno())), [Err(libc::EINVAL); 3]);
    });
}

#[test]
fn open_succeeds_while_a_link_is_replaced() {
    run_with_cluster(async |cluster| {
        let (publisher, reader) = (cluster.connect_client().await, cluster.connect_client().await);
        let directory = publisher.create_directories("run").await.unwrap();
        publisher.open_path("run/data", OpenOptions::CREATE).await.unwrap();
        let publish_link = async || {
            let node = NewNode::SymbolicLink(".".into());
            publisher.create_node(directory.inode_id, b"new", node, directory.get_permissions()).await.unwrap();
            publisher.rename_path("run/new", "run/latest").await.unwrap();
        };
        publish_link().await;
        let open_files = futures::future::join_all((0..8).map(async |_| {
            for _ in 0..25 {
                reader.open_path("run/latest/data", OpenOptions::READ).await.unwrap();
            }
        }));
        tokio::select! {
            _ = open_files => {}
            _ = async { loop { publish_link().await } } => {}
        }
    });
}
