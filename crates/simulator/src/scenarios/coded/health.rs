//! What the operator is told about coded data whose holders are in no group.

use std::sync::Arc;

use epochfs_protocol::admin::{DiagnosisKind, Health, ServerChange};
use epochfs_protocol::coding::CheckFragments;
use epochfs_protocol::storage::Fence;
use tokio::time::sleep;

use super::rebuilds::{fail_nodes, wait_for_health};
use super::scripted_write::{ScriptedWrite, call_server};
use super::{
    MESSAGE_DELAY, POLL_INTERVAL, REACTION_TIME, check_statuses, delay_maps, get_primary, list_members, list_names,
    replace_primary, save_range, set_migration_paused, start_drain, wait_for_liveness, wait_until,
};
use crate::faults::{DiskBackup, DiskLoss, Injector};
use crate::node::{Node, NodeKind};
use crate::reports::{check_damaged_files, remove_lost_servers, request_stop};

/// Saves an extent, and returns it with a copy of a holder's disks from before its put.
pub(super) async fn save_after_backup(injector: &Injector) -> (ScriptedWrite, DiskBackup) {
    let nodes = injector.cluster.list_nodes(&[NodeKind::Storage]);
    let mut backups = Vec::from_iter(nodes.iter().map(DiskBackup::create));
    let write = ScriptedWrite::create_saved(&injector.cluster).await;
    let index = nodes.iter().position(|node| Arc::ptr_eq(node, &write.holders[0])).expect("the holder is a server");
    (write, backups.swap_remove(index))
}

/// A holder restarts with a disk that lacks its fragment. The health is not `ok` until the extent is repaired.
pub async fn holder_with_an_old_disk(injector: Arc<Injector>) {
    let (write, backup) = save_after_backup(&injector).await;
    sleep(REACTION_TIME).await;
    injector.apply_disk_loss(backup, DiskLoss::OldDisks);
    delay_maps(&injector, check_statuses(&injector.cluster, MESSAGE_DELAY)).await;
    check_statuses(&injector.cluster, REACTION_TIME).await;
    write.wait_for_repair().await;
    write.check_contents().await;
}

/// A restarted holder has confirmed its fragment. A new primary does not report it as missing, until the next restart.
pub async fn new_primary_after_a_holder_restart(injector: Arc<Injector>) {
    let (cluster, (write, backup)) = (&injector.cluster, save_after_backup(&injector).await);
    drop(fail_nodes(cluster, &write.holders[..1]).await);
    wait_for_liveness(cluster, &write.holders[..1], false).await;
    wait_for_health(cluster).await;
    sleep(REACTION_TIME).await;
    replace_primary(&injector).await;
    let end_time = cluster.world.get_time() + MESSAGE_DELAY;
    while cluster.world.get_time() < end_time {
        let diagnoses = cluster.fetch_status().await.diagnoses;
        let has_alarm = diagnoses.iter().any(|diagnosis| diagnosis.kind == DiagnosisKind::FragmentsMissing);
        assert!(!has_alarm, "false alarm: {diagnoses:?}");
        sleep(POLL_INTERVAL).await;
    }
    injector.apply_disk_loss(backup, DiskLoss::OldDisks);
    check_statuses(cluster, REACTION_TIME).await;
    write.wait_for_repair().await;
    write.check_contents().await;
}

/// A holder finds its fragment corrupt, and the primary that it tells is replaced before it can repair the extent.
pub async fn corrupt_fragment_and_a_new_primary(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    let (key, receipt) = write.descriptor.iter_fragments().next().expect("the width is positive");
    let primary = get_primary(cluster).await;
    sleep(REACTION_TIME).await;
    write.corrupt_fragment(&injector, 0);
    let fence = Fence { epoch: cluster.fetch_map().await.epoch, server_id: receipt.server_id, session_id: None };
    let check_health = async |duration| {
        let end_time = cluster.world.get_time() + duration;
        while cluster.world.get_time() < end_time {
            let is_ok = cluster.fetch_status().await.health == Health::Ok;
            let extents = list_members(cluster).await.map(|member| member.find_newest_extent(write.get_address()));
            let is_converted = extents.iter().any(|extent| matches!(extent, Some((_, None))));
            let is_repaired = is_converted
                || write.holders[0].has_valid_fragment(&key)
                || extents.iter().flatten().any(|(_, descriptor)| {
                    descriptor.as_ref().is_some_and(|descriptor| descriptor.receipts[0].server_id != receipt.server_id)
                });
            assert!(!is_ok || is_repaired, "false health: it is ok, although a holder has found {key:?} corrupt");
            sleep(POLL_INTERVAL).await;
        }
    };
    // In half of the seeds, only the holder's heartbeats tell of the corruption at first.
    let silent_holders = &write.holders[cluster.world.draw_value(0..2)..];
    let find_corruption = async {
        let request = CheckFragments { fence, keys: vec![key], should_read: true };
        call_server(&write.holders[0], &request).await.expect("the epoch is current");
        assert!(!write.holders[0].has_valid_fragment(&key), "the holder has not noticed the corruption");
        sleep(MESSAGE_DELAY).await;
        check_health(MESSAGE_DELAY / 5).await;
        replace_primary(&injector).await;
    };
    injector.block_messages(silent_holders, &[primary], find_corruption).await;
    check_health(REACTION_TIME).await;
    write.check_contents().await;
}

/// `verify` finds a corrupt parity fragment, which no read uses, and the extent is repaired.
pub async fn verification_of_a_corrupt_parity(injector: Arc<Injector>) {
    let write = ScriptedWrite::create_saved(&injector.cluster).await;
    let index = write.holders.len() - injector.cluster.world.draw_value(1..=2);
    write.corrupt_fragment(&injector, index);
    injector.cluster.create_admin_client().verify_copies(|_, _| {}).await.expect("the services are up");
    // The holder may have its rebuilt fragment already.
    let is_unnoticed = injector.cluster.world.get_coverage_count("store_corrupt_fragment") == 0;
    assert!(!is_unnoticed, "unverified fragment: the fragment with index {index} is corrupt");
    write.wait_for_repair().await;
    write.check_contents().await;
}

/// A holder is drained while migration is paused, and the primary learns of the drain late.
pub async fn drain_of_a_holder(injector: Arc<Injector>) {
    let write = ScriptedWrite::create_saved(&injector.cluster).await;
    set_migration_paused(&injector, true).await;
    for is_cancelled in [true, false] {
        sleep(REACTION_TIME).await;
        let drain = async {
            start_drain(&injector, &write.holders[0]).await;
            sleep(MESSAGE_DELAY).await;
        };
        delay_maps(&injector, drain).await;
        sleep(REACTION_TIME).await;
        assert!(!write.holders[0].is_retired(), "early end of a drain: the extent is not converted");
        if is_cancelled {
            injector.operator.cancel_drain().await;
        }
    }
    set_migration_paused(&injector, false).await;
    wait_until(|| write.holders[0].is_retired()).await;
    write.check_contents().await;
}

/// Three holders stop without an approval. The damage is reported, blocks a drain and their removal, and then ends.
pub async fn three_holders_down(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    let (last_holder, holders) = write.holders.split_last().expect("the width is positive");
    sleep(REACTION_TIME).await;
    assert!(!request_stop(cluster, &list_names(holders)).await, "unsafe stop: three holders are approved");
    let holds = Vec::from_iter(holders.iter().map(Node::hold_restart));
    cluster.permit_error(libc::EIO);
    holders.iter().for_each(|holder| holder.machine.lose_power());
    wait_for_liveness(cluster, holders, true).await;
    check_statuses(cluster, REACTION_TIME).await;
    assert_eq!(cluster.fetch_status().await.health, Health::Unavailable, "unreported damage");
    check_damaged_files(cluster).await;
    assert!(!remove_lost_servers(cluster, &list_names(holders), true).await, "unsafe removal of three holders");
    start_drain(&injector, last_holder).await;
    sleep(REACTION_TIME).await;
    assert!(!last_holder.is_retired(), "early end of a drain: the server holds a fragment of a damaged extent");
    drop(holds);
    wait_until(|| last_holder.is_retired()).await;
    write.check_contents().await;
}

/// The primary and two servers without data fail, and the group activates late. Their removal waits for its report.
pub async fn removal_during_a_slow_activation(injector: Arc<Injector>) {
    let (cluster, members) = (&injector.cluster, list_members(&injector.cluster).await);
    let mut survivors = cluster.list_nodes(&[NodeKind::Storage]);
    survivors.retain(|node| !members.iter().any(|member| Arc::ptr_eq(member, node)));
    let mut failed_nodes = survivors.split_off(survivors.len() - 2);
    failed_nodes.push(members[0].clone());
    survivors.extend_from_slice(&members[1..]);
    let holds = Vec::from_iter(failed_nodes.iter().map(Node::hold_restart));
    failed_nodes.iter().for_each(|node| node.machine.lose_power());
    let delay_activation = async {
        wait_for_liveness(cluster, &failed_nodes, true).await;
        sleep(REACTION_TIME).await;
    };
    let remove_servers = async {
        wait_for_liveness(cluster, &failed_nodes, true).await;
        let changes = list_names(&failed_nodes).into_iter().map(|name| (name, ServerChange::RemoveLost)).collect();
        cluster.create_admin_client().change_servers(changes, true).await
    };
    let ((), result) = tokio::join!(injector.block_messages(&survivors, &survivors, delay_activation), remove_servers);
    assert!(result.is_ok(), "refused removal: no data is lost, but the result is {result:?}");
    drop(holds);
    wait_for_liveness(cluster, &failed_nodes, false).await;
}

/// A holder moves into the failure domain of another. The health is not `ok` until the extent has three copies.
pub async fn holders_in_one_domain(injector: Arc<Injector>) {
    let write = ScriptedWrite::create_saved(&injector.cluster).await;
    set_migration_paused(&injector, true).await;
    injector.operator.set_failure_domain(&write.holders[0], &write.holders[1].failure_domain).await;
    check_statuses(&injector.cluster, REACTION_TIME).await;
    let is_approved = request_stop(&injector.cluster, &list_names(&write.holders[..3])).await;
    assert!(!is_approved, "unsafe stop: three holders in two domains are approved");
    set_migration_paused(&injector, false).await;
    write.wait_for_release().await;
    injector.operator.set_failure_domain(&write.holders[0], &write.holders[0].failure_domain).await;
}

/// Three holders fail while the primary has gaps, and the metadata service is cut off. The damage is reported.
pub async fn three_holders_down_at_an_incomplete_primary(injector: Arc<Injector>) {
    let (cluster, write) = (&injector.cluster, ScriptedWrite::create_saved(&injector.cluster).await);
    save_range(cluster, "/newer", 0, &[1]).await;
    set_migration_paused(&injector, true).await;
    sleep(REACTION_TIME).await;
    replace_primary(&injector).await;
    sleep(REACTION_TIME).await;
    let (member_names, mut holders) = (list_names(&list_members(cluster).await), write.holders.clone());
    holders.sort_by_key(|holder| member_names.iter().any(|name| **name == *holder.machine.name));
    holders.truncate(3);
    cluster.permit_error(libc::EIO);
    let fail_holders = async {
        let _holds = Vec::from_iter(holders.iter().map(Node::hold_restart));
        holders.iter().for_each(|holder| holder.machine.lose_power());
        wait_for_liveness(cluster, &holders, true).await;
        check_statuses(cluster, REACTION_TIME).await;
        assert_eq!(cluster.fetch_status().await.health, Health::Unavailable, "unreported damage");
    };
    injector.isolate_nodes(&cluster.list_nodes(&[NodeKind::Metadata]), &[NodeKind::Storage], fail_holders).await;
    set_migration_paused(&injector, false).await;
    wait_for_liveness(cluster, &holders, false).await;
    write.check_contents().await;
}
