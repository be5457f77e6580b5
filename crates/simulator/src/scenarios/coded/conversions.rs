//! Conversions and releases whose primary is new, or whose records or fragments are lost.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochfs_protocol::admin::SetMigration;
use epochfs_protocol::storage::Refusal;
use epochfs_types::{MIN_WIDTH, REPLICA_COUNT};
use futures::future::{join_all, select};
use tokio::time::{sleep, timeout};

use super::scripted_write::ScriptedWrite;
use super::{
    MESSAGE_DELAY, POLL_INTERVAL, REACTION_TIME, RELEASE_AGE, STRIPE_BYTES, get_primary, list_members, read_range,
    replace_primary, set_migration_paused, start_drain, wait_until,
};
use crate::faults::Injector;
use crate::node::Node;
use crate::workloads::markers::MARKER_PATH;

fn has_copy(node: &Node, write: &ScriptedWrite) -> bool {
    matches!(node.find_newest_extent(write.get_address()), Some((_, None)))
}

/// The holders send inventories while no member has synced the conversion. Then the members lose power.
pub async fn power_loss_during_a_conversion(injector: Arc<Injector>) {
    let (write, members) =
        (ScriptedWrite::create_saved(&injector.cluster).await, list_members(&injector.cluster).await);
    sleep(RELEASE_AGE).await;
    injector.cluster.permit_error(libc::EIO);
    members.iter().for_each(|member| member.machine.hang_disks(2 * MESSAGE_DELAY));
    injector.operator.request_conversion().await;
    wait_until(|| has_copy(&members[0], &write)).await;
    write.request_inventories().await;
    sleep(MESSAGE_DELAY / 2).await;
    injector.power_off_nodes(&members, Duration::ZERO).await;
    write.check_contents().await;
}

/// A part of an extent is overwritten while its conversion waits for the fragments.
pub async fn overwrite_during_a_conversion(injector: Arc<Injector>) {
    let mut write = ScriptedWrite::create_saved(&injector.cluster).await;
    let (holders, primary) = (write.holders.clone(), get_primary(&injector.cluster).await);
    let overwrite = async {
        injector.operator.request_conversion().await;
        sleep(MESSAGE_DELAY).await;
        write.overwrite_bytes(100, 600).await;
    };
    sleep(REACTION_TIME).await;
    injector.block_messages(&holders, std::slice::from_ref(&primary), overwrite).await;
    write.wait_for_release().await;
    write.check_contents().await;
}

/// A primary that has none of the group's data answers inventories, and repairs an extent that is partly overwritten.
pub async fn repair_by_an_empty_primary(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let mut write = ScriptedWrite::create_saved(cluster).await;
    write.overwrite_bytes(100, 600).await;
    set_migration_paused(&injector, true).await;
    sleep(RELEASE_AGE).await;
    replace_primary(&injector).await;
    if get_primary(cluster).await.has_synced_bytes(&write.data[100..116]) {
        replace_primary(&injector).await;
    }
    write.request_inventories().await;
    sleep(MESSAGE_DELAY).await;
    assert_eq!(write.count_fragments(), write.holders.len(), "too few fragments: the new primary has released some");
    let (mut holders, members) = (write.holders.clone(), list_members(cluster).await);
    holders.retain(|holder| !members.iter().any(|member| Arc::ptr_eq(member, holder)));
    cluster.permit_error(libc::EIO);
    injector.power_off_nodes(&holders[..2], 2 * REACTION_TIME).await;
    write.check_contents().await;
    set_migration_paused(&injector, false).await;
}

/// One holder is drained and destroyed while the fragments of two others are corrupt.
pub async fn drain_with_two_corrupt_fragments(injector: Arc<Injector>) {
    let write = ScriptedWrite::create_saved(&injector.cluster).await;
    let [drained_index, corrupt_indexes @ ..]: [_; 3] =
        injector.cluster.world.take_items(Vec::from_iter(0..write.holders.len()));
    corrupt_indexes.into_iter().for_each(|index| write.corrupt_fragment(&injector, index));
    start_drain(&injector, &write.holders[drained_index]).await;
    wait_until(|| write.holders[drained_index].is_retired()).await;
    let members = list_members(&injector.cluster).await;
    assert!(members.iter().all(|member| has_copy(member, &write)), "early end of a drain: a member has no copy");
    write.check_contents().await;
}

/// All copies of a write that partly superseded an extent are lost, after a new primary has copied only the descriptor.
pub async fn discard_of_a_superseding_write(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let mut write = ScriptedWrite::create_saved(cluster).await;
    write.overwrite_bytes(100, 600).await;
    let configuration = cluster.fetch_map().await.groups[0].configuration.clone();
    let server_ids = configuration.expect("the cluster is clean").members.map(|member| member.server_id);
    let members = list_members(cluster).await;
    set_migration_paused(&injector, true).await;
    sleep(REACTION_TIME).await;
    replace_primary(&injector).await;
    sleep(REACTION_TIME).await;
    cluster.permit_error(libc::EIO);
    cluster.record_damage(REPLICA_COUNT);
    cluster.may_lose_data.store(true, Ordering::Relaxed);
    members.iter().for_each(|member| member.machine.erase_disks());
    injector.operator.discard_lost_data(&server_ids).await;
    set_migration_paused(&injector, false).await;
    injector.operator.request_conversion().await;
    sleep(2 * REACTION_TIME).await;
    let result = read_range(cluster, MARKER_PATH, write.get_address().offset + 100, 500).await;
    assert!(
        result.ok().is_none_or(|data| data == write.data[100..600]),
        "wrong bytes: overwritten bytes have returned"
    );
    let release = timeout(4 * RELEASE_AGE, write.wait_for_release());
    release.await.expect("the fragments of a discarded extent are released");
}

/// A holder with constant writes delays the fetch of a conversion, which then becomes urgent. It finishes at once.
pub async fn urgent_conversion_at_a_busy_holder(injector: Arc<Injector>) {
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    let mut write = ScriptedWrite::create_with_geometry(cluster, 0, STRIPE_BYTES as usize / 2, MIN_WIDTH).await;
    write.put_fragments().await;
    write.commit_descriptor().await.expect("no fault is active");
    let (primary, address) = (get_primary(cluster).await, write.get_address());
    let is_converted = || matches!(primary.find_newest_extent(address), Some((_, None)));
    let convert = async {
        operator.request_conversion().await;
        sleep(MESSAGE_DELAY).await;
        assert!(!is_converted(), "the conversion has not yielded to the writes");
        operator.set_migration(&SetMigration { ignores_clients: Some(true), ..SetMigration::default() }).await;
        timeout(2 * MESSAGE_DELAY, wait_until(is_converted)).await.expect("an urgent conversion yields to writes");
    };
    let repeat_put = async |_| {
        loop {
            let result = write.call_holder(0, true, cluster.fetch_map().await.epoch).await;
            assert!(matches!(result, Ok(_) | Err(Refusal::StaleEpoch { .. })), "the holder has answered {result:?}");
            sleep(POLL_INTERVAL).await;
        }
    };
    // A few delayed packets of a single writer would leave the holder idle.
    select(pin!(convert), pin!(join_all((0..3).map(repeat_put)))).await;
    write.check_contents().await;
}
