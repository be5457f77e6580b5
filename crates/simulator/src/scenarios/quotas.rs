//! Clients fill a quota while nodes crash, and a reserved tree is written in a full pool.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::metadata::{InodeId, QuotaChanges, QuotaLimit};
use epochfs_client::{Client, Error, OpenOptions};
use futures::future::{join_all, join3};
use tokio::time::sleep;

use super::allocations::{allocate_file, write_file};
use super::run_without_error;
use super::stores::{CHUNK_BYTES, REPORT_TIME, count_available_chunks, remove_file};
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;
use crate::workloads::ActorCounts;

const TREE_PATH: &str = "/tree";
const WRITE_BYTES: u64 = 1000;
const LIMIT_BYTES: u64 = 300 * WRITE_BYTES;
const WRITERS_PER_CLIENT: usize = 2;

pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.client_count, settings.session_timeout) = (4, Duration::from_secs(20));
    settings.actor_counts = ActorCounts { markers: 1, ..ActorCounts::default() };
    settings.store.capacity_bytes = Some(super::LARGE_CAPACITY_BYTES);
}

/// Appends to `path` until `EDQUOT`, and returns the bytes of the successful calls.
async fn append_until_refused(client: Client, path: String, pause: Duration) -> Result<u64, Error> {
    let (file, mut written_bytes) = (client.open_path(&path, OpenOptions::CREATE).await?, 0);
    loop {
        match file.append(vec![1; WRITE_BYTES as usize].into()).await {
            Err(error) if error.get_errno() == libc::EDQUOT => return file.close().await.map(|()| written_bytes),
            result => result?,
        };
        written_bytes += WRITE_BYTES;
        assert!(written_bytes <= 2 * LIMIT_BYTES, "quota overshoot: one writer has {written_bytes} bytes");
        sleep(pause).await;
    }
}

/// Returns the counted bytes, and the sum of the files' sizes.
async fn measure_tree(client: Client, tree_id: InodeId) -> Result<(u64, u64), Error> {
    let mut size_sum = 0;
    for entry in client.list_path(TREE_PATH).await? {
        size_sum += client.get_attributes(entry.attributes.inode_id).await?.size;
    }
    Ok((client.get_quota(tree_id, 0).await?.expect("the tree has a quota").tree.used_bytes, size_sum))
}

/// Writers of own and shared files all end with `EDQUOT`, at the limit, and keep what they have written.
pub(super) async fn quota_during_crashes(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let clients = cluster.list_nodes(&[NodeKind::Client]);
    let tree_id = run_without_error(&clients[0], |client| async move {
        let tree_id = client.create_directories(TREE_PATH).await?.inode_id;
        client
            .set_quota(tree_id, QuotaChanges { bytes: Some(QuotaLimit::AtMost(LIMIT_BYTES)), ..Default::default() })
            .await?;
        Ok(tree_id)
    })
    .await;
    let (writer_count, crashes_writer) = (clients.len() * WRITERS_PER_CLIENT, world.draw_bool(0.3));
    let writers = (0..writer_count).map(|index| {
        let name = if world.draw_bool(0.3) { "shared".to_owned() } else { index.to_string() };
        let pause = world.draw_duration(30);
        clients[index % clients.len()]
            .run_client(move |client| append_until_refused(client, format!("{TREE_PATH}/{name}"), pause))
    });
    let crash_writer = async {
        sleep(world.draw_duration(500)).await;
        if crashes_writer {
            injector.power_off_nodes(&clients[..1], Duration::ZERO).await;
        }
    };
    let restart_members = async {
        for _ in 0..world.draw_value(0..3) {
            sleep(world.draw_duration(1000)).await;
            injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::ZERO).await;
        }
    };
    let (results, (), ()) = join3(join_all(writers), crash_writer, restart_members).await;
    let written_bytes: u64 = results.into_iter().flatten().map(|result| result.expect("only EDQUOT is expected")).sum();
    let (used_bytes, size_sum) = run_without_error(&clients[1], |client| measure_tree(client, tree_id)).await;
    assert!(
        size_sum <= LIMIT_BYTES + writer_count as u64 * WRITE_BYTES,
        "quota overshoot: the tree has {size_sum} bytes"
    );
    assert!(size_sum >= LIMIT_BYTES, "early EDQUOT: the tree has {size_sum} bytes");
    assert!(size_sum >= written_bytes, "lost writes: the tree has {size_sum} of {written_bytes} bytes");
    assert!(used_bytes == size_sum || crashes_writer, "wrong usage: {used_bytes} bytes instead of {size_sum}");
    run_without_error(&clients[1], |client| async move {
        client.remove_tree(InodeId::ROOT, &TREE_PATH.as_bytes()[1..]).await
    })
    .await;
}

/// A reservation that does not fit is refused. One that does can be allocated and written after others have filled the pool.
pub(super) async fn reserved_tree_in_a_full_pool(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    sleep(REPORT_TIME).await;
    let pool_chunk_count = count_available_chunks(cluster, 100).await;
    let file_chunk_count = pool_chunk_count / 6;
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let tree_id = client.create_directories(TREE_PATH).await?.inode_id;
        let reserve = |chunk_count| {
            client.set_quota(
                tree_id,
                QuotaChanges { reserved_bytes: Some(chunk_count * CHUNK_BYTES), ..Default::default() },
            )
        };
        assert_eq!(reserve(2 * pool_chunk_count).await.map_err(|error| error.get_errno()), Err(libc::ENOSPC));
        reserve(2 * file_chunk_count).await
    })
    .await;
    let restarted_kind = world.draw_option([NodeKind::Metadata, NodeKind::Storage]);
    injector.power_off_nodes(&cluster.list_nodes(&[restarted_kind]), Duration::from_secs(1)).await;
    assert!(!write_file(cluster, "/filler".into(), u64::MAX).await);
    let [allocated_path, plain_path] = ["allocated", "plain"].map(|name| format!("{TREE_PATH}/{name}"));
    assert!(
        allocate_file(cluster, allocated_path.clone(), file_chunk_count).await,
        "an allocation in a reserved tree has failed"
    );
    for path in [plain_path, allocated_path] {
        assert!(write_file(cluster, path, file_chunk_count).await, "a write in a reserved tree has failed");
    }
    remove_file(cluster, "/filler").await;
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        client.remove_tree(InodeId::ROOT, &TREE_PATH.as_bytes()[1..]).await
    })
    .await;
}
