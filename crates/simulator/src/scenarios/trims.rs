//! Trims and shrinks: what they discard, and how many records they write.

use std::sync::Arc;
use std::time::Duration;

use epochfs_client::{Client, Error, File, OpenOptions};
use epochfs_protocol::admin::SetMigration;
use futures::future::{join, try_join_all};
use tokio::time::sleep;

use super::run_without_error;
use crate::faults::{Fault, Injector};
use crate::node::NodeKind;
use crate::settings::{LARGE_CAPACITY_BYTES, Settings};
use crate::workloads::ActorCounts;

/// More than one search covers.
const FILE_COUNT: u64 = 140;
const STRIPE_BYTES: u64 = 64 << 10;
const SAVED_DATA: &[u8] = b"step 1\n";
const UNCOMMITTED_DATA: &[u8] = b"step 2\n";
/// Each is in another group. The first shares it with `SAVED_DATA`.
const UNCOMMITTED_OFFSETS: [u64; 3] = [SAVED_DATA.len() as u64, 5 * STRIPE_BYTES, ((1 << 24) + 9) * STRIPE_BYTES];
const TRUNCATION_EVENT: &str = "truncate: record written";

/// The workloads are off, because their truncations would count toward the bound.
pub(super) fn adjust_settings(settings: &mut Settings) {
    (settings.group_count, settings.stripe_size_bytes, settings.domain_count) = (64, STRIPE_BYTES as u32, None);
    (settings.session_timeout, settings.store.capacity_bytes) = (Duration::from_secs(5), Some(LARGE_CAPACITY_BYTES));
    settings.actor_counts = ActorCounts::default();
}

async fn write_file(client: &Client, index: u64) -> Result<File, Error> {
    let file = client.open_path(&format!("/log-{index}"), OpenOptions::CREATE).await?;
    file.write(0, SAVED_DATA.into()).await?;
    file.sync().await?;
    for offset in UNCOMMITTED_OFFSETS {
        file.write(offset, UNCOMMITTED_DATA.into()).await?;
    }
    Ok(file)
}

/// Extends the file over the uncommitted writes, which must then read as zeros, and shrinks it again.
async fn check_file(client: &Client, index: u64) -> Result<(), Error> {
    let file = client.open_path(&format!("/log-{index}"), OpenOptions::WRITE).await?;
    assert_eq!(file.read(0, 100).await?.concat(), SAVED_DATA, "wrong bytes in /log-{index}");
    file.set_size(1 << 50).await?;
    for offset in UNCOMMITTED_OFFSETS {
        let data = file.read(offset, UNCOMMITTED_DATA.len() as u64).await?.concat();
        assert_eq!(data, [0; UNCOMMITTED_DATA.len()], "the trim of /log-{index} has left bytes at offset {offset}");
    }
    file.set_size(1).await?;
    file.close().await
}

/// Some seeds first replace servers with paused backfill, so that only former members store some of the files.
pub(super) async fn trims_after_a_client_crash(injector: Arc<Injector>) {
    let (cluster, operator, world) = (&injector.cluster, &injector.operator, &injector.cluster.world);
    let writer = cluster.draw_node(&[NodeKind::Client]);
    let _files = run_without_error(&writer, |client| async move {
        try_join_all((0..FILE_COUNT).map(|index| write_file(&client, index))).await
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    let set_paused = async |is_paused| {
        operator.set_migration(&SetMigration { is_paused: Some(is_paused), ..SetMigration::default() }).await;
    };
    if world.draw_bool(0.6) {
        set_paused(true).await;
        let old_servers = cluster.draw_servers::<3>();
        operator.start_servers(3);
        sleep(Duration::from_secs(5)).await;
        operator.drain_servers(|_| old_servers.iter().map(|node| node.machine.name.to_string()).collect()).await;
    }
    writer.machine.lose_power();
    if world.draw_bool(0.5) {
        sleep(cluster.settings.session_timeout - Duration::from_secs(2)).await;
        let faults = [Fault::TriggeredCrash, Fault::BrokenConnections, Fault::Partition, Fault::AddServers];
        injector.inject_faults(&faults, Duration::from_secs(4)).await;
        // A session that a fault has ended is replaced when its client has learned of that.
        sleep(Duration::from_secs(20)).await;
    }
    run_without_error(&writer, |client| async move {
        try_join_all((0..FILE_COUNT).map(|index| check_file(&client, index))).await
    })
    .await;
    // A record that a fault discards before it is saved is written again.
    let (record_count, expected_count) =
        (world.get_coverage_count(TRUNCATION_EVENT), 2 * FILE_COUNT * UNCOMMITTED_OFFSETS.len() as u64);
    assert!(
        (expected_count..=2 * expected_count).contains(&record_count),
        "a trim and a shrink of {FILE_COUNT} files wrote {record_count} records; expected {expected_count}"
    );
    set_paused(false).await;
}

/// Another client writes to groups that the file has not used: after one shrink, and during another.
pub(super) async fn shrinks_of_a_shared_file(injector: Arc<Injector>) {
    const PATH: &str = "/shared";
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let [writer, truncator] = world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    let open_file = |options| move |client: Client| async move { client.open_path(PATH, options).await.map(Arc::new) };
    let truncated_file = run_without_error(&truncator, open_file(OpenOptions::CREATE)).await;
    // It rules out `Range` leases.
    let _reader = run_without_error(&truncator, open_file(OpenOptions::READ)).await;
    let written_file = run_without_error(&writer, open_file(OpenOptions::WRITE)).await;
    let save_stripe = |stripe_index: u64| {
        let file = written_file.clone();
        run_without_error(&writer, move |_| async move {
            file.write(stripe_index * STRIPE_BYTES, SAVED_DATA.into()).await?;
            file.sync().await
        })
    };
    let shrink_file = || {
        let file = truncated_file.clone();
        run_without_error(&truncator, |_| async move { file.set_size(1).await })
    };
    // A commit of an old generation is ignored.
    let check_committed_size = async |stripe_index: u64| {
        let attributes = run_without_error(&truncator, |client| async move { client.resolve_path(PATH).await }).await;
        let expected_size = stripe_index * STRIPE_BYTES + SAVED_DATA.len() as u64;
        assert_eq!(attributes.committed_size, expected_size, "{PATH} has lost the saved stripe {stripe_index}");
    };
    save_stripe(1).await;
    shrink_file().await;
    save_stripe(2).await;
    check_committed_size(2).await;

    let shrink_later = async {
        sleep(Duration::from_millis(300)).await;
        shrink_file().await;
    };
    join(injector.isolate_nodes(std::slice::from_ref(&writer), &[NodeKind::Storage], shrink_later), save_stripe(9))
        .await;
    check_committed_size(9).await;
    assert_eq!(world.get_coverage_count(TRUNCATION_EVENT), 2 + 10, "wrong number of records for two shrinks");
}
