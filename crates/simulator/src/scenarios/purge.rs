//! A purge follows another client's reads at once, while the metadata leader changes.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, ListUnusedFiles, MIN_PURGE_PERIOD, PurgeBatch, ReadPurgeLog};
use epochfs_client::{Client, Error, OpenOptions};
use tokio::time::sleep;

use super::run_without_error;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;

const TREE_PATH: &str = "/scratch";
const FILE_COUNT: usize = 8;
/// Each client learns the new time with a renewal.
const RENEWAL_TIME: Duration = Duration::from_secs(10);
/// Longer than the wait of a leader before its first pass.
const PASS_TIME: Duration = Duration::from_secs(640);

pub(super) fn adjust_settings(settings: &mut Settings) {
    super::make_groups_idle(settings);
    (settings.client_count, settings.session_timeout) = (2, Duration::from_secs(60));
}

fn get_path(index: usize) -> String {
    format!("{TREE_PATH}/{index}")
}

async fn read_file(client: &Client, index: usize) -> Result<(), Error> {
    let file = client.open_path(&get_path(index), OpenOptions::READ).await?;
    assert_eq!(file.read(0, 100).await?.concat(), get_path(index).into_bytes(), "wrong data");
    file.close().await
}

async fn create_tree(client: Client) -> Result<InodeId, Error> {
    let directory_id = client.create_directories(TREE_PATH).await?.inode_id;
    for index in 0..FILE_COUNT {
        let file = client.open_path(&get_path(index), OpenOptions::CREATE).await?;
        file.write(0, get_path(index).into()).await?;
        file.close().await?;
    }
    client.set_purge_rule(directory_id, None, Some(MIN_PURGE_PERIOD)).await.map(|()| directory_id)
}

async fn purge_tree(client: Client, directory_id: InodeId) -> Result<(), Error> {
    client.collect_accesses().await?;
    let page = client.list_unused_files(ListUnusedFiles { directory_id, user: None, after_cookie: 0 }).await?;
    client
        .purge_files(PurgeBatch {
            directory_id,
            user: None,
            names: page.files.into_iter().map(|file| file.name).collect(),
        })
        .await
}

/// Exactly the files that nobody has read or has open are removed and logged, by a command or by the leader's pass.
pub(super) async fn purge_beside_readers(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [reader, purger] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let directory_id = run_without_error(&purger, create_tree).await;
    // The reader has the files in its cache, and opens them without a commit.
    run_without_error(&reader, |client| async move {
        client.list_path(TREE_PATH).await?;
        for index in 0..FILE_COUNT {
            read_file(&client, index).await?;
        }
        Ok(())
    })
    .await;
    sleep(RENEWAL_TIME).await;
    for node in cluster.list_nodes(&[NodeKind::Metadata, NodeKind::Client]) {
        node.machine.advance_wall_clock(2 * MIN_PURGE_PERIOD);
    }
    sleep(RENEWAL_TIME).await;
    let read_count = world.draw_value(1..FILE_COUNT - 1);
    let open_file = run_without_error(&reader, |client| async move {
        let file = client.open_path(&get_path(read_count), OpenOptions::READ).await?;
        for index in 0..read_count {
            read_file(&client, index).await?;
        }
        Ok(file)
    })
    .await;
    if world.draw_bool(0.3) {
        injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
    }
    match world.draw_bool(0.75) {
        true => run_without_error(&purger, |client| purge_tree(client, directory_id)).await,
        false => sleep(PASS_TIME).await,
    }
    run_without_error(&reader, |client| async move {
        let mut names = Vec::from_iter(client.list_path(TREE_PATH).await?.into_iter().map(|entry| entry.name));
        names.sort();
        let expected = Vec::from_iter((0..FILE_COUNT).map(|index| index.to_string().into_bytes()));
        assert!(
            names == expected[..=read_count],
            "wrong purge: {} files remain, and {} are used",
            names.len(),
            read_count + 1
        );
        let record = client.read_purge_log(ReadPurgeLog { directory_id, user: None, position: 0 }).await?.record;
        let logged_names = Vec::from_iter(record.into_iter().flat_map(|record| record.files).map(|file| file.name));
        assert_eq!(logged_names, expected[read_count + 1..], "wrong log");
        open_file.close().await?;
        client.remove_tree(InodeId::ROOT, &TREE_PATH.as_bytes()[1..]).await
    })
    .await;
}
