//! One client commits the checkpoints that another one writes, while that writer and the metadata service crash.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, LATEST_LINK_NAME, MetadataError};
use epochfs_client::{CheckpointOptions, Client, Error, OpenOptions};
use futures::future::join4;
use tokio::time::sleep;

use super::run_without_error;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;
use crate::workloads::ActorCounts;

const ROUND_COUNT: usize = 4;
const FILE_COUNT: u64 = 3;
const KEEP_COUNT: usize = 2;
const RUN_PATH: &str = "/run";

pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.client_count, settings.session_timeout) = (3, Duration::from_secs(20));
    settings.actor_counts = ActorCounts { markers: 1, ..ActorCounts::default() };
    settings.store.capacity_bytes = Some(super::LARGE_CAPACITY_BYTES);
}

fn build_contents(path: &str) -> Vec<u8> {
    path.as_bytes().repeat(2)
}

/// Writes the file in two halves, so that it is partial in between.
async fn write_file(client: &Client, path: String, pause: Duration) -> Result<(), Error> {
    let file = client.open_path(&path, OpenOptions { truncate: true, ..OpenOptions::CREATE }).await?;
    file.append(path.clone().into()).await?;
    file.sync().await?;
    sleep(pause).await;
    file.append(path.into()).await?;
    file.close().await
}

/// Writes all files, and then keeps rewriting the last one after each of `delays`.
async fn write_checkpoint(client: Client, name: String, pause: Duration, delays: Vec<Duration>) -> Result<(), Error> {
    for index in 0..FILE_COUNT {
        write_file(&client, format!("{RUN_PATH}/{name}/{index}"), pause).await?;
    }
    for delay in delays {
        sleep(delay).await;
        write_file(&client, format!("{RUN_PATH}/{name}/{}", FILE_COUNT - 1), pause).await?;
    }
    Ok(())
}

/// Returns whether the checkpoint was committed within a few attempts.
async fn commit_checkpoint(
    client: Client,
    run_id: InodeId,
    name: String,
    delays: Vec<Duration>,
) -> Result<bool, Error> {
    let options =
        CheckpointOptions::ExpectedFiles { file_count: FILE_COUNT, keep_count: NonZeroU32::new(KEEP_COUNT as u32) };
    for delay in delays {
        sleep(delay).await;
        // Like the command, which sends the check and the commit in two calls.
        let directory_id = client.lookup(run_id, name.as_bytes()).await?.inode_id;
        if client.check_checkpoint(None, directory_id, Some(FILE_COUNT)).await?.is_err() {
            continue;
        }
        sleep(delay / 4).await;
        let keep_count = NonZeroU32::new(KEEP_COUNT as u32);
        match client.commit_checked_checkpoint(None, (run_id, name.as_bytes()), directory_id, keep_count).await {
            Err(Error::Metadata(MetadataError::CheckCancelled)) => {}
            result => result?,
        }
        if client.commit_checkpoint(run_id, name.as_bytes(), options).await?.is_ok() {
            check_latest(&client, run_id, &name).await?;
            return Ok(true);
        }
    }
    Ok(false)
}

/// Does what a restart does.
async fn check_latest(client: &Client, run_id: InodeId, expected_name: &str) -> Result<(), Error> {
    let name = client.read_link(client.lookup(run_id, LATEST_LINK_NAME).await?.inode_id).await?;
    assert_eq!(name, expected_name.as_bytes(), "wrong checkpoint: latest is not the last committed one");
    for index in 0..FILE_COUNT {
        let path = format!("{RUN_PATH}/{expected_name}/{index}");
        let file = client.open_path(&path, OpenOptions::READ).await?;
        assert!(
            file.read(0, 1000).await?.concat() == build_contents(&path),
            "partial checkpoint: {path} is incomplete"
        );
        assert!(!client.get_attributes(file.get_inode()).await?.has_writers, "partial checkpoint: {path} has a writer");
        file.close().await?;
    }
    Ok(())
}

/// `latest` always refers to a complete checkpoint, and exactly the last committed ones stay.
pub(super) async fn checkpoint_commits_during_crashes(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [writer, committer] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let create_directory = async |path: String| {
        run_without_error(&committer, |client| async move { client.create_directories(&path).await }).await.inode_id
    };
    let run_id = create_directory(RUN_PATH.to_owned()).await;
    let (mut committed_names, mut partial_names) = (Vec::new(), Vec::new());
    for round_index in 0..ROUND_COUNT {
        let name = format!("step-{round_index}");
        create_directory(format!("{RUN_PATH}/{name}")).await;
        let (pause, crashes_writer) = (world.draw_duration(200), world.draw_bool(0.3));
        let write = async {
            let delays = Vec::from_iter((0..world.draw_value(0..8)).map(|_| world.draw_duration(100)));
            let result = writer.run_client(|client| write_checkpoint(client, name.clone(), pause, delays)).await;
            assert!(
                matches!(result, None | Some(Ok(()) | Err(Error::Metadata(MetadataError::NotPermitted)))),
                "{result:?}"
            );
        };
        let crash_writer = async {
            if crashes_writer {
                sleep(4 * pause + world.draw_duration(200) - pause.min(world.draw_duration(400))).await;
                injector.power_off_nodes(std::slice::from_ref(&writer), Duration::ZERO).await;
            }
        };
        let restart_members = async {
            if world.draw_bool(0.3) {
                sleep(world.draw_duration(1000)).await;
                injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
            }
        };
        // The last attempt follows the eviction of a crashed writer.
        let delays = Vec::from_iter((0..8).map(|_| world.draw_duration(200)).chain([Duration::from_secs(40)]));
        let commit = run_without_error(&committer, |client| commit_checkpoint(client, run_id, name.clone(), delays));
        let ((), (), (), is_committed) = join4(write, crash_writer, restart_members, commit).await;
        assert!(is_committed || crashes_writer, "wrong checkpoint: a complete one is refused");
        if is_committed { &mut committed_names } else { &mut partial_names }.push(name);
        let last_name = committed_names.last().cloned();
        let entries = run_without_error(&committer, |client| async move {
            if let Some(name) = last_name {
                check_latest(&client, run_id, &name).await?;
            }
            client.list_path(RUN_PATH).await
        })
        .await;
        let mut names = Vec::from_iter(entries.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()));
        names.retain(|name| name.as_bytes() != LATEST_LINK_NAME);
        let mut expected = Vec::from_iter(committed_names.iter().rev().take(KEEP_COUNT).chain(&partial_names).cloned());
        names.sort();
        expected.sort();
        assert_eq!(names, expected, "wrong checkpoint: other directories remain");
    }
    run_without_error(&committer, |client| async move {
        client.remove_tree(InodeId::ROOT, &RUN_PATH.as_bytes()[1..]).await
    })
    .await;
}
