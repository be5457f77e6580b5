//! Rebuilds of single fragments, beside inventories, drains and further failures.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochfs_map::ServerState;
use epochfs_protocol::admin::Health;
use epochfs_protocol::coding::RequestInventory;
use epochfs_types::PARITY_COUNT;
use futures::future::{join_all, select};
use tokio::time::{sleep, timeout};

use super::scripted_write::{ScriptedWrite, call_server};
use super::{
    MESSAGE_DELAY, POLL_INTERVAL, REACTION_TIME, get_primary, list_members, list_names, set_migration_paused,
    start_drain, wait_for_liveness, wait_until,
};
use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::node::{Node, NodeKind, RestartHold};
use crate::reports::remove_lost_servers;
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};

/// A failure is repaired at once, and a holder offers each fragment as soon as it has it.
pub fn use_immediate_repair(settings: &mut Settings) {
    super::use_idle_pool(settings);
    (settings.migration.repair_delay, settings.coding_intervals.release_age) = (Some(Duration::ZERO), Duration::ZERO);
}

/// The workloads write 8+2 on twelve servers, and their data stays coded.
pub fn use_two_spares(settings: &mut Settings) {
    settings.enable_coding();
    (settings.server_count, settings.store.capacity_bytes) = (12, Some(LARGE_CAPACITY_BYTES));
    settings.coding.replicate_after = Some(Duration::from_secs(7200));
    settings.migration.repair_delay = settings.migration.repair_delay.min(Some(Duration::from_secs(3)));
}

/// Cuts the power of `nodes` until the result is dropped.
pub(super) async fn fail_nodes(cluster: &Cluster, nodes: &[Arc<Node>]) -> Vec<RestartHold> {
    let holds = nodes.iter().map(Node::hold_restart).collect();
    cluster.permit_error(libc::EIO);
    nodes.iter().for_each(|node| node.machine.lose_power());
    wait_for_liveness(cluster, nodes, true).await;
    holds
}

pub(super) async fn wait_for_health(cluster: &Cluster) {
    while cluster.fetch_status().await.health != Health::Ok {
        sleep(POLL_INTERVAL).await;
    }
}

/// One or two holders of a partly overwritten extent fail, are removed, or get empty disks. Only their fragments are
/// written again, and the extent then survives two further failures.
pub async fn rebuild_after_holder_failures(injector: Arc<Injector>) {
    let (cluster, mut write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    write.overwrite_bytes(100, 600).await;
    let mut holders = Vec::from(cluster.world.take_items::<_, 4>(write.holders.clone()));
    let other_holders = holders.split_off(cluster.world.draw_value(1..=PARITY_COUNT));
    let mut holds = Vec::new();
    if cluster.world.draw_bool(0.3) {
        cluster.record_damage(holders.len());
        holders.iter().for_each(|holder| holder.machine.erase_disks());
    } else {
        holds = fail_nodes(cluster, &holders).await;
    }
    let descriptor = write.wait_for_repair().await.expect("the extent was converted, although spares exist");
    let changes = descriptor.receipts.iter().zip(&write.descriptor.receipts).filter(|(new, old)| new != old);
    assert_eq!(changes.count(), holders.len(), "the rebuild has replaced other holders too: {descriptor:?}");
    sleep(REACTION_TIME).await;
    let status = cluster.fetch_status().await;
    let moved_bytes: u64 = status.servers.iter().map(|row| row.statistics.backfill_moved_bytes).sum();
    let lost_bytes = holders.len() as u64 * write.get_fragment_bytes();
    // The new servers may become members, and copy the markers and the overwritten bytes.
    assert!((lost_bytes..lost_bytes * 6 / 5).contains(&moved_bytes), "{moved_bytes} bytes replace {lost_bytes}");
    let further_holds = fail_nodes(cluster, &other_holders[..PARITY_COUNT]).await;
    write.check_contents().await;
    drop((holds, further_holds));
    // The returning holders release the fragments that spares have taken over.
    while write.count_all_fragments() > write.holders.len() {
        sleep(POLL_INTERVAL).await;
    }
    write.check_contents().await;
}

/// Every server sends inventories all the time, so the spare offers its fragment before the primary has the receipt.
pub async fn inventories_during_a_rebuild(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    let (map, failed_holder) = (cluster.fetch_map().await, &write.holders[0]);
    let nodes = cluster.list_nodes(&[NodeKind::Storage]);
    // The fragment is in the index before it is synced.
    nodes.iter().for_each(|node| node.machine.set_extra_disk_delay(POLL_INTERVAL));
    let request_inventories = join_all(map.servers.keys().map(async |&server_id| {
        let node = cluster.find_server(&map, server_id).expect("no server was erased");
        let request = RequestInventory { server_id, epoch: map.epoch, groups: vec![write.descriptor.group] };
        while !Arc::ptr_eq(&node, failed_holder) {
            call_server(&node, &request).await.expect("the server has had this epoch");
            sleep(POLL_INTERVAL / 2).await;
        }
    }));
    let repair = async {
        let _holds = fail_nodes(cluster, std::slice::from_ref(failed_holder)).await;
        let result = timeout(REACTION_TIME, write.wait_for_repair()).await;
        assert!(result.is_ok(), "too few fragments: the rebuilt one is released");
    };
    select(pin!(request_inventories), pin!(repair)).await;
    nodes.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
    write.check_contents().await;
}

/// The spare is drained while its receipt is on the way to the primary.
pub async fn drain_of_a_spare_during_a_rebuild(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    let (key, primary) = (write.descriptor.get_fragment_key(0), get_primary(cluster).await);
    set_migration_paused(&injector, true).await;
    let _hold = write.holders[0].hold_restart();
    cluster.permit_error(libc::EIO);
    write.holders[0].machine.lose_power();
    let mut nodes = cluster.list_nodes(&[NodeKind::Storage]);
    nodes.retain(|node| !Arc::ptr_eq(node, &write.holders[0]));
    // The fragment is in the index before it is synced.
    nodes.iter().for_each(|node| node.machine.set_extra_disk_delay(POLL_INTERVAL));
    wait_until(|| nodes.iter().any(|node| node.has_fragment(&key))).await;
    let spare = nodes.iter().find(|node| node.has_fragment(&key)).expect("the wait has ended");
    let original_version = primary.find_newest_extent(write.get_address()).map(|(version, _)| version);
    let mut drained_id = None;
    let drain = async {
        start_drain(&injector, spare).await;
        while drained_id.is_none() {
            let mut servers = cluster.fetch_map().await.servers.into_iter();
            drained_id =
                servers.find(|(_, server)| server.state == ServerState::Drained).map(|(server_id, _)| server_id);
        }
    };
    // The drain of a member takes longer.
    let drain = async { _ = timeout(MESSAGE_DELAY, drain).await };
    injector.block_messages(std::slice::from_ref(spare), std::slice::from_ref(&primary), drain).await;
    nodes.iter().for_each(|node| node.machine.set_extra_disk_delay(Duration::ZERO));
    let repair = timeout(
        REACTION_TIME,
        wait_until(|| {
            let extent = primary.find_newest_extent(write.get_address());
            let holder_id =
                extent.as_ref().and_then(|(_, descriptor)| Some(descriptor.as_ref()?.receipts[0].server_id));
            assert!(
                drained_id.is_none() || holder_id != drained_id,
                "early end of a drain: a descriptor names the spare"
            );
            extent.map(|(version, _)| version) != original_version
        }),
    );
    // The receipt can have arrived before the drain.
    _ = repair.await;
    set_migration_paused(&injector, false).await;
    write.wait_for_repair().await;
    write.check_contents().await;
}

/// A draining holder fails, or another one does and is replaced by a spare. The drain still ends with three copies.
pub async fn failure_during_a_drain(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    set_migration_paused(&injector, true).await;
    start_drain(&injector, &write.holders[0]).await;
    let failed_index = cluster.world.draw_option([0, 0, 1]);
    let failed_holders = &write.holders[failed_index..=failed_index];
    // The primary learns of the failure and of the removal together.
    let fail_holder = async {
        let holds = fail_nodes(cluster, failed_holders).await;
        if cluster.world.draw_bool(0.5) && remove_lost_servers(cluster, &list_names(failed_holders), false).await {
            cluster.record_damage(1);
            failed_holders[0].machine.erase_disks();
        }
        holds
    };
    let mut holds = Vec::new();
    super::delay_maps(&injector, async { holds = fail_holder.await }).await;
    let is_rebuilt = write.wait_for_repair().await.is_some();
    assert!(is_rebuilt || failed_index == 0, "the extent was converted while migration is paused");
    set_migration_paused(&injector, false).await;
    sleep(2 * REACTION_TIME).await;
    let extents = list_members(cluster).await.map(|member| member.find_newest_extent(write.get_address()));
    assert!(extents.iter().all(|extent| matches!(extent, Some((_, None)))), "drain without three copies: {extents:?}");
    drop(holds);
    wait_for_health(cluster).await;
    write.check_contents().await;
}
