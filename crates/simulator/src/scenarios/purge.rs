//! Purges beside another client's reads, changes of the metadata leader, and wrong clocks.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, ListUnusedFiles, MIN_PURGE_PERIOD, PurgeBatch, ReadPurgeLog};
use epochfs_client::{Client, Error, OpenOptions};
use tokio::time::sleep;

use super::run_without_error;
use crate::cluster::Cluster;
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
    // Only an open by inode can omit the handle.
    let file = client.open_inode(client.resolve_path(&get_path(index)).await?.inode_id, OpenOptions::READ).await?;
    assert_eq!(file.read(0, 100).await?.concat(), get_path(index).into_bytes(), "wrong data");
    file.close().await
}

async fn write_file(client: &Client, index: usize) -> Result<(), Error> {
    let file = client.open_path(&get_path(index), OpenOptions::CREATE).await?;
    file.write(0, get_path(index).into()).await?;
    file.close().await
}

/// Lets `duration` pass on all wall clocks, and in the elapsed time of the metadata service.
async fn skip_time(cluster: &Cluster, duration: Duration) {
    sleep(RENEWAL_TIME).await;
    for node in cluster.list_nodes(&[NodeKind::Metadata, NodeKind::Client]) {
        node.machine.advance_wall_clock(duration);
    }
    cluster.list_nodes(&[NodeKind::Metadata]).iter().for_each(|node| node.machine.advance_boot_clock(duration));
    sleep(RENEWAL_TIME).await;
}

async fn create_tree(client: Client) -> Result<InodeId, Error> {
    let directory_id = client.create_directories(TREE_PATH).await?.inode_id;
    for index in 0..FILE_COUNT {
        write_file(&client, index).await?;
    }
    client.set_purge_rule(directory_id, None, Some(MIN_PURGE_PERIOD)).await.map(|()| directory_id)
}

async fn purge_tree(client: Client, directory_id: InodeId) -> Result<(), Error> {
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
    skip_time(cluster, 2 * MIN_PURGE_PERIOD).await;
    let read_count = world.draw_value(1..FILE_COUNT - 1);
    let open_file = run_without_error(&reader, |client| async move {
        let file = client.open_path(&get_path(read_count), OpenOptions::READ).await?;
        // The later opens have a retention lease.
        client.list_path(TREE_PATH).await?;
        for index in [0; 8].into_iter().chain(1..read_count) {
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

/// Some or all members have a clock that is ahead or behind for a while. No used file is removed, and later every file is.
pub(super) async fn purge_with_wrong_clocks(injector: Arc<Injector>) {
    const MAX_ERROR: Duration = Duration::from_secs(20 * MIN_PURGE_PERIOD.as_secs());
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [user, purger] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let members = cluster.list_nodes(&[NodeKind::Metadata]);
    let wrong_members = &world.take_items::<_, 3>(members.clone())[..world.draw_value(1..=3)];
    skip_time(cluster, MAX_ERROR).await;
    let mut early_directory_id = None;
    if world.draw_bool(0.8) {
        early_directory_id = Some(run_without_error(&purger, create_tree).await);
        // A second read of a file leaves its access time, if the reader's time is close to it.
        run_without_error(&user, |client| async move { read_file(&client, 0).await }).await;
        skip_time(cluster, 2 * MIN_PURGE_PERIOD).await;
    }

    let (is_ahead, error) = (world.draw_bool(0.5), world.draw_value(MIN_PURGE_PERIOD..MAX_ERROR));
    let step_clocks = |is_forward| {
        wrong_members.iter().for_each(|node| match is_forward {
            true => node.machine.advance_wall_clock(error),
            false => node.machine.rewind_wall_clock(error),
        })
    };
    step_clocks(is_ahead);
    if world.draw_bool(0.3) {
        injector.power_off_nodes(&members, Duration::ZERO).await;
    }
    sleep(world.draw_value(Duration::ZERO..2 * RENEWAL_TIME)).await;
    let directory_id = match early_directory_id {
        Some(directory_id) => directory_id,
        None => run_without_error(&purger, create_tree).await,
    };
    let used_indexes = if world.draw_bool(0.5) { vec![0] } else { vec![0, FILE_COUNT] };
    for index in used_indexes.iter().copied() {
        run_without_error(&user, |client| async move {
            if index < FILE_COUNT { read_file(&client, index).await } else { write_file(&client, index).await }
        })
        .await;
    }
    let list_remaining_names = || {
        run_without_error(&purger, |client| async move {
            purge_tree(client.clone(), directory_id).await?;
            Ok(Vec::from_iter(client.list_path(TREE_PATH).await?.into_iter().map(|entry| entry.name)))
        })
    };
    sleep(world.draw_value(Duration::ZERO..RENEWAL_TIME)).await;
    if world.draw_bool(0.5) {
        list_remaining_names().await;
    }
    step_clocks(!is_ahead);
    sleep(world.draw_value(Duration::ZERO..2 * RENEWAL_TIME)).await;
    let names = list_remaining_names().await;
    for index in used_indexes {
        assert!(names.contains(&index.to_string().into_bytes()), "wrong purge: the used file {index} is missing");
    }

    skip_time(cluster, 2 * MAX_ERROR).await;
    assert_eq!(list_remaining_names().await.len(), 0, "unused files remain after the clocks are right again");
    run_without_error(
        &user,
        |client| async move { client.remove_tree(InodeId::ROOT, &TREE_PATH.as_bytes()[1..]).await },
    )
    .await;
}
