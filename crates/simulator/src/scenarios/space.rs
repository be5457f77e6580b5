//! Migrations between servers that are nearly full.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Error, OpenOptions};
use epochfs_protocol::admin::{ChangeServers, Health, ServerChange, SetMigration};
use epochfs_runtime::spawn_owned;
use tokio::time::{Instant, sleep, timeout};

use super::run_without_error;
use super::stores::{
    CHUNK_BYTES, REPORT_TIME, compute_reserve_bytes, count_available_chunks, remove_file, require_progress, save_file,
    use_fillable_pool, write_chunks,
};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::NodeKind;
use crate::settings::Settings;

/// The documented limit of a write's wait for space, plus the time to report the error.
const SPACE_TIMEOUT: Duration = Duration::from_secs(125);
/// Time in which a scenario's data moves many times over.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(200);

/// Three small servers, without coded writes or workloads.
pub(super) fn use_idle_pool(settings: &mut Settings) {
    use_fillable_pool(settings);
    settings.disable_coding();
    (settings.server_count, settings.actor_counts) = (3, Default::default());
}

pub(super) fn use_three_racks(settings: &mut Settings) {
    use_idle_pool(settings);
    (settings.server_count, settings.domain_count) = (6, Some(3));
    // The limit makes all groups of a server advance together, as large ones do.
    (settings.group_count, settings.migration.max_bytes_per_second) = (32, Some(Some(2 << 20)));
}

/// Only the last server is small. A chunk reaches every group.
pub(super) fn use_one_small_server(settings: &mut Settings) {
    use_idle_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (5, 4, 16);
    settings.migration.repair_delay = Some(Duration::ZERO);
}

/// One group has coded data. Its members are large, and the fourth holder is small.
pub(super) fn use_one_small_holder(settings: &mut Settings) {
    super::coded::use_idle_pool(settings);
    use_fillable_pool(settings);
    (settings.server_count, settings.enlarged_server_count, settings.group_count) = (4, 3, 1);
}

/// Requires that all groups become clean, although nobody deletes a file or enlarges a server.
async fn require_end_of_migration(cluster: &Cluster) {
    let start_time = Instant::now();
    loop {
        sleep(REPORT_TIME).await;
        let status = cluster.fetch_status().await;
        if status.migration.is_complete && status.health == Health::Ok {
            return;
        }
        assert!(start_time.elapsed() < MIGRATION_TIMEOUT, "the migration is deadlocked: {:?}", status.diagnoses);
    }
}

/// Two nearly full servers swap their racks, and back. Each must take many groups that the other releases only then.
pub(super) async fn exchange_of_groups_in_a_full_pool(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    save_file(cluster, "/archive", count_available_chunks(cluster, 85).await).await;
    sleep(REPORT_TIME).await;
    let nodes = &cluster.list_nodes(&[NodeKind::Storage])[..2];
    for domain_indexes in [[1, 0], [0, 1]] {
        let changes = nodes.iter().zip(domain_indexes).map(|(node, index)| {
            let failure_domain = Some(nodes[index].failure_domain.clone());
            (node.machine.name.to_string(), ServerChange::Configure { weight: None, failure_domain })
        });
        let request = ChangeServers { changes: changes.collect(), is_dry_run: false };
        cluster.call_map_service(&request).await.expect("the data fits");
        require_end_of_migration(cluster).await;
    }
    remove_file(cluster, "/archive").await;
}

/// While a server is down, one of its groups outgrows it. It refuses that group after its restart, and no write waits.
pub(super) async fn group_that_exceeds_its_server(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    require_end_of_migration(cluster).await;
    let (node, map) = (cluster.list_nodes(&[NodeKind::Storage]).pop().expect("it has five"), cluster.fetch_map().await);
    let is_holder = |(server_id, _)| *map.servers[&server_id].name == *node.machine.name;
    let groups = Vec::from_iter(map.iter_groups().filter(|(_, row)| row.iter_holders().any(is_holder)));
    // The planner can take this group away, because the data grows.
    let (group, _) = cluster.world.draw_item(&groups).expect("it has a group");
    let hold = node.hold_restart();
    node.machine.lose_power();
    let (group_count, length) = (map.groups.len() as u32, cluster.settings.store.capacity_bytes.expect("it is set"));
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path("/uneven", OpenOptions::CREATE).await?;
        let (layout, stripe_bytes) = (file.get_layout(), file.get_layout().stripe_size_bytes as usize);
        let offsets = (0..).step_by(stripe_bytes).filter(|offset| layout.get_group(*offset, group_count) == group);
        for offset in offsets.take(length as usize / stripe_bytes) {
            file.write(offset, vec![1; stripe_bytes].into()).await?;
        }
        file.close().await
    })
    .await;
    require_end_of_migration(cluster).await;
    drop(hold);
    require_progress(cluster, 2 * REPORT_TIME).await;
    require_end_of_migration(cluster).await;
    remove_file(cluster, "/uneven").await;
}

/// The small holder replaces a failed member. Each conversion takes more space there than it frees, so a write that
/// needs the space of its fragments fails without waiting for them.
pub(super) async fn failure_that_blocks_conversions(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    save_file(cluster, "/archive", cluster.settings.store.capacity_bytes.expect("it is set") / CHUNK_BYTES).await;
    require_end_of_migration(cluster).await;
    let map = cluster.fetch_map().await;
    let members = map.groups[0].configuration.as_ref().expect("the cluster is clean").members;
    let node = cluster.find_server(&map, members[2].server_id).expect("no server was erased");
    let _hold = node.hold_restart();
    node.machine.lose_power();
    write_chunks(&cluster.draw_node(&[NodeKind::Client]), "/next", u64::MAX).await;
    remove_file(cluster, "/archive").await;
    remove_file(cluster, "/next").await;
}

/// A server fails, and the others cannot hold its data. One coordinator's activations are late, so a new member first
/// learns of half of its groups, which would fit. Repair still leaves the write reserve.
pub(super) async fn repair_with_delayed_activations(injector: Arc<Injector>) {
    const ACTIVATION_DELAY: Duration = Duration::from_millis(500);
    let cluster = &injector.cluster;
    sleep(REPORT_TIME).await;
    save_file(cluster, "/archive", count_available_chunks(cluster, 82).await).await;
    sleep(REPORT_TIME).await;
    let [failed_node, coordinator] = cluster.draw_servers::<2>();
    let _hold = failed_node.hold_restart();
    failed_node.machine.lose_power();
    while cluster.fetch_map().await.groups.iter().all(|group| group.proposal.is_none()) {}
    injector.block_messages(&[coordinator], &cluster.list_nodes(&[NodeKind::Map]), sleep(ACTIVATION_DELAY)).await;
    sleep(2 * REPORT_TIME).await;
    for row in cluster.fetch_status().await.servers.iter().filter(|row| row.server.down_since.is_none()) {
        let (available_bytes, reserve_bytes) = (row.statistics.available_bytes, compute_reserve_bytes(&row.statistics));
        // The index of the copied groups takes a little of it.
        assert!(
            reserve_bytes > 0 && available_bytes >= reserve_bytes / 10 * 9,
            "repair has taken the write reserve: {} has {available_bytes} of {reserve_bytes} bytes",
            row.server.name
        );
    }
    remove_file(cluster, "/archive").await;
}

async fn set_migration_rate(injector: &Injector, max_bytes_per_second: Option<u64>) {
    let request = SetMigration { max_bytes_per_second: Some(max_bytes_per_second), ..SetMigration::default() };
    injector.operator.set_migration(&request).await;
}

/// Full servers keep gaining a few bytes, and wait for a migration that does not end. A write fails after 120 s.
pub(super) async fn write_that_waits_for_space(injector: Arc<Injector>) {
    const SMALL_FILE_COUNT: u32 = 12;
    let cluster = injector.cluster.clone();
    let node = cluster.draw_node(&[NodeKind::Client]);
    run_without_error(&node, |client| async move {
        for index in 0..SMALL_FILE_COUNT {
            let file = client.open_path(&format!("/small-{index}"), OpenOptions::CREATE).await?;
            file.write(0, vec![1; 100].into()).await?;
            file.close().await?;
        }
        Ok(())
    })
    .await;
    save_file(&cluster, "/archive", count_available_chunks(&cluster, 70).await).await;
    set_migration_rate(&injector, Some(1)).await;
    injector.operator.start_servers(1);
    sleep(REPORT_TIME).await;
    let _deletions = spawn_owned(async move {
        for index in 0..SMALL_FILE_COUNT {
            sleep(Duration::from_secs(20)).await;
            remove_file(&cluster, &format!("/small-{index}")).await;
        }
    });
    let wait_duration = run_without_error(&node, |client| async move {
        let file = client.open_path("/next", OpenOptions::CREATE).await?;
        for index in 0.. {
            let save = async {
                file.write(index * CHUNK_BYTES, vec![1; CHUNK_BYTES as usize].into()).await?;
                file.sync().await
            };
            let start_time = Instant::now();
            let result: Result<(), Error> = timeout(SPACE_TIMEOUT, save).await.expect("unbounded wait for space");
            if result.as_ref().is_err_and(|error| error.get_errno() == libc::ENOSPC) {
                let wait_duration = start_time.elapsed();
                // Closing can report the same error again.
                _ = file.close().await;
                return Ok(wait_duration);
            }
            result?;
        }
        unreachable!("the pool is finite")
    })
    .await;
    assert!(wait_duration > SPACE_TIMEOUT / 2, "the write failed after {wait_duration:?}, although groups were moving");
    remove_file(&injector.cluster, "/archive").await;
    remove_file(&injector.cluster, "/next").await;
    set_migration_rate(&injector, None).await;
}
