//! One client removes trees that another one uses, while the metadata leader changes.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, NewNode, Permissions, User};
use epochfs_client::{Client, Error, File, OpenOptions};
use futures::future::{join, try_join_all};
use tokio::time::{sleep, timeout};

use super::run_without_error;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;
use crate::workloads::ActorCounts;

const ROUND_COUNT: usize = 3;
const USER_ID: u32 = 1000;
const OWN_PERMISSIONS: Permissions = Permissions { mode: 0o755, user_id: USER_ID, group_id: USER_ID };
const CONTENTS: &[u8] = b"contents";
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn adjust_settings(settings: &mut Settings) {
    settings.session_timeout = Duration::from_secs(60);
    settings.actor_counts = ActorCounts { files: 1, markers: 1, ..ActorCounts::default() };
}

/// What the client that uses a tree has of it.
struct UsedTree {
    root_id: InodeId,
    inner_id: InodeId,
    /// Files that only the tree names.
    file_ids: Vec<InodeId>,
    open_file: File,
}

async fn create_file(client: &Client, parent_id: InodeId, name: &[u8]) -> Result<File, Error> {
    let (file, _) = client.create_file(parent_id, name, OWN_PERMISSIONS, OpenOptions::CREATE).await?;
    file.write(0, CONTENTS.into()).await?;
    file.sync().await.map(|()| file)
}

/// Creates the directory `name` in the root directory. With `has_foreign_file`, its user may not remove all of it.
async fn create_tree(client: Client, name: String, file_count: u32, has_foreign_file: bool) -> Result<UsedTree, Error> {
    let create_node = async |parent_id, name: &str, node, permissions: Permissions| {
        client.create_node(parent_id, name.as_bytes(), node, permissions).await.map(|attributes| attributes.inode_id)
    };
    let root_id = create_node(InodeId::ROOT, &name, NewNode::Directory, OWN_PERMISSIONS).await?;
    let inner_id = create_node(root_id, "inner", NewNode::Directory, OWN_PERMISSIONS).await?;
    let create_empty_file = async |index: u32| {
        let parent_id = if index.is_multiple_of(2) { inner_id } else { root_id };
        create_node(parent_id, &index.to_string(), NewNode::Regular, OWN_PERMISSIONS).await
    };
    let mut file_ids = try_join_all((0..file_count).map(create_empty_file)).await?;
    file_ids.push(create_file(&client, inner_id, b"closed").await?.get_inode());
    let linked_id = create_file(&client, inner_id, b"linked").await?.get_inode();
    client.link(linked_id, InodeId::ROOT, format!("{name}-link").as_bytes()).await?;
    if has_foreign_file {
        let permissions = Permissions { user_id: USER_ID + 1, ..OWN_PERMISSIONS };
        let foreign_id = create_node(inner_id, "foreign", NewNode::Directory, permissions).await?;
        create_file(&client, foreign_id, b"file").await?;
    }
    Ok(UsedTree { root_id, inner_id, file_ids, open_file: create_file(&client, inner_id, b"open").await? })
}

async fn check_contents(client: &Client, path: String) -> Result<(), Error> {
    let data = client.open_path(&path, OpenOptions::READ).await?.read(0, 100).await?;
    assert_eq!(data.concat(), CONTENTS, "wrong data in {path}");
    Ok(())
}

/// Checks a tree whose removal has returned.
async fn check_removal(client: Client, name: String, tree: UsedTree, has_foreign_file: bool) -> Result<(), Error> {
    if !has_foreign_file {
        let result = client.lookup(tree.inner_id, b"closed").await;
        assert!(result.is_err(), "stale namespace: a removed tree has an entry");
        let result = client.create_node(tree.inner_id, b"new", NewNode::Regular, OWN_PERMISSIONS).await;
        assert!(result.is_err(), "stale namespace: a removed tree has accepted an entry");
    }
    let wait_for_deletions = async {
        for &inode_id in &tree.file_ids {
            while client.get_attributes(inode_id).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        }
        while has_foreign_file && client.lookup(InodeId::ROOT, name.as_bytes()).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let result = timeout(REMOVAL_TIMEOUT, wait_for_deletions).await;
    assert!(result.is_ok(), "wrong removal: a file remains, or a protected one is missing");
    tree.open_file.append(CONTENTS.into()).await?;
    assert_eq!(tree.open_file.read(0, 100).await?.concat(), CONTENTS.repeat(2), "wrong data in an open file");
    tree.open_file.close().await?;
    check_contents(&client, format!("/{name}-link")).await?;
    if has_foreign_file {
        check_contents(&client, format!("/{name}/inner/foreign/file")).await?;
        client.remove_tree(InodeId::ROOT, name.as_bytes()).await?;
    }
    client.unlink(InodeId::ROOT, format!("{name}-link").as_bytes()).await
}

/// A tree is gone everywhere when its removal returns. Open files, other names and protected entries stay.
pub(super) async fn tree_removals_beside_leader_changes(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    for round_index in 0..ROUND_COUNT {
        let [user, remover] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
        let (name, has_foreign_file) = (format!("tree-{round_index}"), world.draw_bool(0.3));
        let file_count = world.draw_option([0, 10, 300]);
        let tree =
            run_without_error(&user, |client| create_tree(client, name.clone(), file_count, has_foreign_file)).await;
        let (root_id, inner_id, removed_name) = (tree.root_id, tree.inner_id, name.clone());
        // The listing gives the client a lease.
        run_without_error(&user, |client| async move { client.read_directory(inner_id, 0, 1000).await }).await;
        let remove_and_check = async {
            run_without_error(&remover, |client| async move {
                let user = User { group_ids: Some(Vec::new()), ..User::new(USER_ID) };
                let entry = client.find_protected_entry(Some(user.clone()), root_id).await?;
                assert_eq!(entry.map(|entry| entry.path), has_foreign_file.then(|| b"inner/foreign/file".to_vec()));
                // The foreign file could have been created after the check.
                client.remove_tree_as(Some(user), (InodeId::ROOT, removed_name.as_bytes()), root_id).await
            })
            .await;
            run_without_error(&user, |client| check_removal(client, name, tree, has_foreign_file)).await;
        };
        let restart_members = async {
            for _ in 0..world.draw_value(0..3) {
                sleep(world.draw_duration(100)).await;
                injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
            }
        };
        join(remove_and_check, restart_members).await;
    }
}
