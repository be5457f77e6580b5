//! Space that `fallocate` has reserved, while the pool fills, changes and restarts.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Error, OpenOptions};
use futures::future::{join, join_all};
use tokio::time::sleep;

use super::run_without_error;
use super::stores::{CHUNK_BYTES, REPORT_TIME, count_available_chunks, remove_file, use_fillable_pool};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;

const RANK_COUNT: u64 = 12;

/// Small servers without workloads, whose writes would be refused in the full pool.
pub(super) fn use_pool_without_workloads(settings: &mut Settings) {
    use_fillable_pool(settings);
    settings.actor_counts = Default::default();
}

/// Returns false for `ENOSPC`.
fn check_space(result: Result<(), Error>) -> Result<bool, Error> {
    result.map(|()| true).or_else(|error| if error.get_errno() == libc::ENOSPC { Ok(false) } else { Err(error) })
}

pub(super) async fn allocate_file(cluster: &Cluster, path: String, chunk_count: u64) -> bool {
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path(&path, OpenOptions::CREATE).await?;
        let is_allocated = check_space(file.allocate(0, chunk_count * CHUNK_BYTES).await)?;
        file.close().await.map(|()| is_allocated)
    })
    .await
}

/// Returns whether all chunks are saved.
pub(super) async fn write_file(cluster: &Cluster, path: String, chunk_count: u64) -> bool {
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path(&path, OpenOptions::CREATE).await?;
        for index in 0..chunk_count {
            let save = async {
                file.write(index * CHUNK_BYTES, vec![1; CHUNK_BYTES as usize].into()).await?;
                file.sync().await
            };
            if !check_space(save.await)? {
                // Closing can report the same error again.
                return check_space(file.close().await).map(|_| false);
            }
        }
        file.close().await.map(|()| true)
    })
    .await
}

/// Ranks allocate more than fits, during a crash. Each that has succeeded can write its file in the full pool.
pub(super) async fn allocations_in_a_full_pool(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    sleep(REPORT_TIME).await;
    let pool_chunk_count = count_available_chunks(cluster, 100).await;
    let chunk_count = pool_chunk_count / 8;
    let get_path = |rank: u64| format!("/rank-{rank}");
    let crash = async {
        sleep(Duration::from_millis(world.draw_option([0, 2, 10, 30]))).await;
        injector.power_off_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), Duration::from_millis(100)).await;
    };
    let (results, ()) =
        join(join_all((0..RANK_COUNT).map(|rank| allocate_file(cluster, get_path(rank), chunk_count))), crash).await;
    let mut ranks = Vec::from_iter((0..RANK_COUNT).filter(|rank| results[*rank as usize]));
    assert!(ranks.len() as u64 * chunk_count <= pool_chunk_count, "the allocations of ranks {ranks:?} exceed the pool");
    assert!(ranks.len() >= 5, "spurious ENOSPC: only the ranks {ranks:?} have their allocations");
    for rank in ranks.split_off(4) {
        remove_file(cluster, &get_path(rank)).await;
    }
    // Two files are written and two are not, so half of the pool is free.
    for rank in ranks.split_off(2) {
        assert!(write_file(cluster, get_path(rank), chunk_count).await, "a write into an allocated range has failed");
    }
    sleep(REPORT_TIME).await;
    assert!(allocate_file(cluster, "/next".into(), 3 * chunk_count).await, "written space is still reserved");
    remove_file(cluster, "/next").await;
    if world.draw_bool(0.5) {
        injector.operator.start_servers(1);
        sleep(REPORT_TIME).await;
        injector.operator.drain_servers(|names| names[..1].to_vec()).await;
        injector.operator.wait_until_clean().await;
    }
    let restarted_kind = world.draw_option([NodeKind::Metadata, NodeKind::Storage]);
    injector.power_off_nodes(&cluster.list_nodes(&[restarted_kind]), Duration::from_secs(1)).await;
    assert!(!write_file(cluster, "/filler".into(), u64::MAX).await);
    for rank in ranks {
        assert!(write_file(cluster, get_path(rank), chunk_count).await, "a write into an allocated range has failed");
    }
    remove_file(cluster, "/filler").await;
}

/// Saves one write for each of `chunk_indexes` with one commit, and returns the file's reserved chunks after a delay.
async fn save_chunks(cluster: &Cluster, chunk_indexes: Vec<u64>) -> u64 {
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path("/reserved", OpenOptions::CREATE).await?;
        for index in chunk_indexes {
            file.write(index * CHUNK_BYTES, vec![1; CHUNK_BYTES as usize].into()).await?;
        }
        let inode_id = file.get_inode();
        file.close().await?;
        sleep(REPORT_TIME).await;
        Ok(client.get_attributes(inode_id).await?.allocation.unwritten_bytes.div_ceil(CHUNK_BYTES))
    })
    .await
}

/// Commits cover many separate ranges of a reserved file, first as new data and then as overwrites.
pub(super) async fn scattered_overwrites_of_an_allocation(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    let chunk_count = count_available_chunks(cluster, 100).await / 2;
    assert!(allocate_file(cluster, "/reserved".into(), chunk_count).await);
    let chunk_indexes = Vec::from_iter((0..chunk_count).step_by(3));
    let expected_count = chunk_count - chunk_indexes.len() as u64;
    for _ in 0..3 {
        let reserved_count = save_chunks(cluster, chunk_indexes.clone()).await;
        assert!(
            reserved_count >= expected_count,
            "unwritten bytes have lost their reservation: {reserved_count} chunks"
        );
        assert_eq!(reserved_count, expected_count, "written space is still reserved");
    }
    assert!(!write_file(cluster, "/filler".into(), u64::MAX).await);
    let remaining_indexes = (0..chunk_count).filter(|index| index % 3 != 0).collect();
    assert_eq!(save_chunks(cluster, remaining_indexes).await, 0, "written space is still reserved");
    remove_file(cluster, "/filler").await;
}
