//! Commits and inventories that are delayed until the state on which they rest has changed.

use std::sync::Arc;
use std::time::Duration;

use epochfs_map::Member;
use epochfs_protocol::coding::{InventoryEntry, SetCoding, SubmitInventory};
use epochfs_protocol::storage::Refusal;
use tokio::time::sleep;

use super::scripted_write::{ScriptedWrite, call_server};
use super::{MESSAGE_DELAY, REACTION_TIME, RELEASE_AGE, get_primary, replace_primary, set_migration_paused};
use crate::faults::{DiskBackup, DiskLoss, Injector};
use crate::node::NodeKind;

async fn require_refusal(write: &ScriptedWrite) {
    let result = write.commit_descriptor().await;
    assert!(result.is_err(), "late commit: it was saved with {} fragments", write.count_fragments());
}

/// The fragments of a write whose client has paused are released. Then its commit arrives.
pub async fn commit_of_released_fragments(injector: Arc<Injector>) {
    let mut write = ScriptedWrite::create(&injector.cluster).await;
    write.put_fragments().await;
    write.wait_for_release().await;
    require_refusal(&write).await;
    // The restart erases the primary's fence.
    injector.power_off_nodes(&[get_primary(&injector.cluster).await], Duration::ZERO).await;
    sleep(REACTION_TIME).await;
    require_refusal(&write).await;
}

/// Puts arrive with the epoch from before a request to convert all coded data. That request must not cover their write.
pub async fn put_with_an_old_epoch(injector: Arc<Injector>) {
    let (cluster, mut write) = (&injector.cluster, ScriptedWrite::create(&injector.cluster).await);
    let old_epoch = cluster.fetch_map().await.epoch;
    injector.operator.set_coding(SetCoding { should_convert: true, ..SetCoding::default() }).await;
    sleep(REACTION_TIME).await;
    for index in 0..write.holders.len() {
        let result = write.call_holder(index, true, old_epoch).await;
        assert!(matches!(result, Err(Refusal::StaleEpoch { .. })), "stale put: a holder has answered {result:?}");
    }
    write.put_fragments().await;
    write.commit_descriptor().await.expect("the receipts are as new as the configuration");
    assert!(!cluster.fetch_map().await.coding.is_conversion_requested(&write.descriptor));
    write.check_contents().await;
}

/// Between its receipt and the commit, a holder restarts with a disk from before the put.
pub async fn commit_after_a_holder_rollback(injector: Arc<Injector>) {
    let mut write = ScriptedWrite::create(&injector.cluster).await;
    let backup = DiskBackup::create(&write.holders[0]);
    write.put_fragments().await;
    injector.apply_disk_loss(backup, DiskLoss::OldDisks);
    sleep(REACTION_TIME).await;
    require_refusal(&write).await;
}

/// The answer that releases a fragment arrives after the next primary has committed a renewed receipt.
pub async fn renewal_during_an_inventory(injector: Arc<Injector>) {
    let mut write = ScriptedWrite::create(&injector.cluster).await;
    let (primary, holder) = (get_primary(&injector.cluster).await, write.holders[0].clone());
    set_migration_paused(&injector, true).await;
    // This inventory opens the holder's connection to the primary.
    write.request_inventory(0).await;
    sleep(MESSAGE_DELAY).await;
    write.put_fragments().await;
    sleep(RELEASE_AGE).await;
    let mut is_saved = false;
    let commit = async {
        write.request_inventory(0).await;
        sleep(MESSAGE_DELAY / 10).await;
        replace_primary(&injector).await;
        for index in 0..write.holders.len() {
            write.renew_receipt(index).await.expect("the answer has not arrived");
        }
        is_saved = write.commit_descriptor().await.is_ok();
    };
    // If the holder becomes a member, it needs the blocked link, and the commit is never sent.
    let commit = async { _ = tokio::time::timeout(2 * MESSAGE_DELAY, commit).await };
    injector.block_messages(&[primary], &[holder], commit).await;
    sleep(2 * MESSAGE_DELAY).await;
    assert!(
        !is_saved || write.count_fragments() == write.holders.len(),
        "too few fragments: a renewed one is released"
    );
    set_migration_paused(&injector, false).await;
}

/// A primary that does not know of its replacement gets an inventory with a fragment that its successor has committed.
pub async fn inventory_at_a_replaced_primary(injector: Arc<Injector>) {
    let (cluster, primary) = (&injector.cluster, get_primary(&injector.cluster).await);
    let configuration = cluster.fetch_map().await.groups[0].configuration.clone();
    let server_id = configuration.expect("the cluster is clean").members[0].server_id;
    let mut write = ScriptedWrite::create(cluster).await;
    let submit_inventory = async {
        sleep(2 * REACTION_TIME).await;
        write.put_fragments().await;
        write.commit_descriptor().await.expect("the group has a new primary");
        let (key, receipt) = write.descriptor.iter_fragments().next().expect("the width is positive");
        let inventory = SubmitInventory {
            server_id,
            holder: Member { server_id: receipt.server_id, incarnation: receipt.incarnation },
            epoch: receipt.epoch,
            space_need: None,
            groups: vec![(key.group, vec![InventoryEntry { key, is_corrupt: false, is_offered: true }])],
        };
        let released_keys = call_server(&primary, &inventory).await.unwrap_or_default().released_keys;
        assert!(released_keys.is_empty(), "too few fragments: a replaced primary releases {released_keys:?}");
    };
    injector.isolate_nodes(std::slice::from_ref(&primary), &NodeKind::ALL, submit_inventory).await;
}
