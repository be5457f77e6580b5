//! Coded writes of the client library that are interrupted, abandoned or truncated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochfs_client::OpenOptions;
use epochfs_protocol::coding::SetCoding;
use epochfs_protocol::metadata::EvictClient;
use epochfs_types::{Descriptor, GroupIndex};
use futures::future::join;
use tokio::time::sleep;

use super::{
    MESSAGE_DELAY, REACTION_TIME, RELEASE_AGE, STRIPE_BYTES, check_range, generate_data, get_primary, list_members,
    read_range, save_range, set_migration_paused, start_drain, wait_for_liveness, wait_until,
};
use crate::cluster::{ATTEMPT_TIMEOUT, Cluster};
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::settings::Settings;
use crate::stored_data::ByteAddress;

const PATH: &str = "/coded";

pub fn use_frequent_inventories(settings: &mut Settings) {
    super::use_idle_pool(settings);
    settings.coding_intervals.inventory_interval = Duration::from_secs(10);
}

async fn list_other_servers(cluster: &Cluster) -> Vec<Arc<Node>> {
    let (mut nodes, members) = (cluster.list_nodes(&[NodeKind::Storage]), list_members(cluster).await);
    nodes.retain(|node| !members.iter().any(|member| Arc::ptr_eq(member, node)));
    nodes
}

/// A client is evicted when only some of its puts have arrived. The old bytes stay, and the fragments are released.
pub async fn eviction_during_puts(injector: Arc<Injector>) {
    evict_during_puts(&injector, true).await;
}

/// The client resumes while its eviction can still be pending. Its write is committed, or its fragments are released.
pub async fn puts_during_a_pending_eviction(injector: Arc<Injector>) {
    evict_during_puts(&injector, false).await;
}

/// With `waits_for_epoch`, the writer stays paused until the servers have the map that ends its session.
async fn evict_during_puts(injector: &Injector, waits_for_epoch: bool) {
    let (cluster, writer) = (&injector.cluster, injector.cluster.draw_node(&[NodeKind::Client]));
    let (old_data, new_data) = (generate_data(cluster, 900), generate_data(cluster, 100_000));
    let new_prefix = new_data[..old_data.len()].to_vec();
    // With a map from before the last server was added, the writer would not use the blocked servers as holders.
    // Its own write gets it the current map, once the servers have that.
    sleep(REACTION_TIME).await;
    let saved_data = old_data.clone().into();
    let save = |client: epochfs_client::Client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.write(0, saved_data).await.and(file.close().await)
    };
    run_without_error(&writer, save).await;
    let servers = cluster.list_nodes(&[NodeKind::Storage]);
    let blocked_nodes = &list_other_servers(cluster).await[..cluster.world.draw_value(3..7)];
    let has_fragments = |nodes: &[Arc<Node>]| nodes.iter().any(|node| node.has_fragments(GroupIndex(0)));
    let write = writer.run_client(|client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        file.write(0, new_data.into()).await.and(file.close().await)
    });
    let evict_writer = async {
        sleep(MESSAGE_DELAY).await;
        let sessions = cluster.list_sessions().await;
        let session =
            sessions.iter().find(|session| *session.client_name == *writer.machine.name).expect("it has a session");
        let request = EvictClient { session_id: session.session_id };
        assert!(has_fragments(&servers), "no put has arrived");
        assert!(!has_fragments(blocked_nodes), "a put has arrived at a blocked server");
        let previous_epoch = cluster.fetch_map().await.epoch;
        _ = cluster.metadata_service.call_leader(&request, ATTEMPT_TIMEOUT).await;
        // The remaining puts and the commit are valid until the servers have the map that ends the session.
        let process = writer.machine.get_process().expect("the client does not crash");
        process.pause();
        while waits_for_epoch && cluster.fetch_map().await.epoch == previous_epoch {
            sleep(MESSAGE_DELAY).await;
        }
        sleep(REACTION_TIME).await;
        process.resume();
    };
    let ((), result) =
        join(injector.block_messages(std::slice::from_ref(&writer), blocked_nodes, evict_writer), write).await;
    assert!(result.expect("the client does not crash").is_err(), "the write of an evicted client was saved");
    if !waits_for_epoch && read_range(cluster, PATH, 0, old_data.len() as u64).await.as_ref() == Ok(&new_prefix) {
        cluster.world.record_coverage("scenario: commit before the end of an eviction");
        sleep(4 * RELEASE_AGE).await;
        return check_range(cluster, PATH, 0, &new_prefix).await;
    }
    while has_fragments(&servers) || cluster.fetch_status().await.coding.fragment_bytes > 0 {
        sleep(MESSAGE_DELAY).await;
    }
    check_range(cluster, PATH, 0, &old_data).await;
}

/// A commit takes effect, its reply is lost, and a holder fails. The replicated retry must not be applied too.
pub async fn fallback_after_a_lost_reply(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let (clients, primary) = (cluster.list_nodes(&[NodeKind::Client]), get_primary(cluster).await);
    let (holders, data) = (list_other_servers(cluster).await, generate_data(cluster, 100_000));
    let data_id = save_range(cluster, PATH, 0, &[1]).await.data_id;
    let address = ByteAddress { group: GroupIndex(0), data_id, offset: 1 };
    let _hold = holders[0].hold_restart();
    let lose_reply = async {
        wait_until(|| primary.find_descriptor(address).is_some()).await;
        let processes = Vec::from_iter(clients.iter().filter_map(|client| client.machine.get_process()));
        processes.iter().for_each(|process| process.pause());
        let extent = primary.find_newest_extent(address);
        holders[0].machine.lose_power();
        wait_for_liveness(cluster, &holders[..1], true).await;
        for process in processes {
            let network = &cluster.world.network;
            network.list_connections(&process.machine.name).into_iter().for_each(|id| network.reset_connection(id));
            process.resume();
        }
        extent.map(|(version, _)| version)
    };
    let (_, expected_version) = join(save_range(cluster, PATH, 0, &data), lose_reply).await;
    assert_eq!(
        primary.find_newest_extent(address).map(|(version, _)| version),
        expected_version,
        "write applied twice"
    );
    check_range(cluster, PATH, 0, &data).await;
}

/// The width falls during each write, and further epochs refuse its puts. `verify` then checks every fragment.
pub async fn width_changes_during_writes(injector: Arc<Injector>) {
    let (cluster, operator) = (&injector.cluster, &injector.operator);
    // The fragments of this write keep each drain from finishing.
    save_range(cluster, PATH, 0, &generate_data(cluster, 10_000)).await;
    set_migration_paused(&injector, true).await;
    for write_index in 1..20 {
        let stripe_index = 100 * write_index + cluster.world.draw_value(0..100);
        let (offset, data) = (stripe_index * STRIPE_BYTES, generate_data(cluster, 64_000));
        let node = cluster.world.draw_item(&list_other_servers(cluster).await).expect("there are ten servers");
        let change_width = async {
            sleep(Duration::from_millis(cluster.world.draw_value(0..30))).await;
            let start_epochs = async {
                for seconds in 7000..7008 {
                    let replicate_after = Some(Duration::from_secs(seconds));
                    operator.set_coding(SetCoding { replicate_after, ..SetCoding::default() }).await;
                }
            };
            join(start_drain(&injector, &node), start_epochs).await;
        };
        join(save_range(cluster, PATH, offset, &data), change_width).await;
        operator.cancel_drain().await;
        check_range(cluster, PATH, offset, &data).await;
    }
    set_migration_paused(&injector, false).await;
}

/// Coded writes of unaligned lengths alternate with truncations, holes and conversions. No padding or old byte appears.
pub async fn coded_writes_after_truncations(injector: Arc<Injector>) {
    const MAX_SIZE: usize = 300_000;
    let (cluster, world, mut expected_data) = (&injector.cluster, &injector.cluster.world, Vec::new());
    for _ in 0..20 {
        let [size, offset, hole_start] = [(); 3].map(|()| world.draw_value(1..MAX_SIZE));
        let data = generate_data(cluster, world.draw_option([1000, 32_767, 32_769, world.draw_value(1000..MAX_SIZE)]));
        expected_data.resize(size, 0);
        expected_data.resize(2 * MAX_SIZE, 0);
        expected_data[offset..offset + data.len()].copy_from_slice(&data);
        expected_data[hole_start..hole_start + 5000].fill(0);
        let mutate = |client: epochfs_client::Client| async move {
            let file = client.open_path(PATH, OpenOptions::CREATE).await?;
            file.set_size(size as u64).await?;
            file.write(offset as u64, data.into()).await?;
            file.sync().await?;
            file.set_size(2 * MAX_SIZE as u64).await?;
            file.punch_hole(hole_start as u64, 5000).await?;
            file.close().await
        };
        if world.draw_bool(0.4) {
            injector.operator.request_conversion().await;
            sleep(world.draw_duration(2000)).await;
        }
        run_without_error(&cluster.draw_node(&[NodeKind::Client]), mutate).await;
        check_range(cluster, PATH, 0, &expected_data).await;
    }
    injector.operator.request_conversion().await;
    while cluster.fetch_status().await.coding.fragment_bytes > 0 {
        sleep(MESSAGE_DELAY).await;
    }
    assert!(world.get_coverage_count("conversion: migrated") > 0, "no extent was converted");
    check_range(cluster, PATH, 0, &expected_data).await;
}

pub fn use_default_coded_length(settings: &mut Settings) {
    super::use_idle_pool(settings);
    settings.min_coded_write_bytes = 512 << 10;
}

/// Saves one to four short records in each stripe. Returns each one's offset and bytes, and its descriptor if it is coded.
async fn save_scattered_records(cluster: &Cluster) -> Vec<(u64, Vec<u8>, Option<Arc<Descriptor>>)> {
    const RECORD_BYTES: usize = 47_008;
    const STRIPE_COUNT: u64 = 16;
    let mut records = Vec::new();
    for stripe_index in 0..STRIPE_COUNT {
        let offsets = (0..1 + stripe_index % 4).map(|index| stripe_index * STRIPE_BYTES + index * 200_000 + 7);
        records.extend(offsets.map(|offset| (offset, generate_data(cluster, RECORD_BYTES))));
    }
    let written_records = records.clone();
    let write = |client: epochfs_client::Client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        for (offset, data) in written_records {
            file.write(offset, data.into()).await?;
        }
        let data_id = file.get_layout().data_id;
        file.close().await.map(|()| data_id)
    };
    let data_id = run_without_error(&cluster.draw_node(&[NodeKind::Client]), write).await;
    let primary = get_primary(cluster).await;
    let find_descriptor = |offset| primary.find_descriptor(ByteAddress { group: GroupIndex(0), data_id, offset });
    records.into_iter().map(|(offset, data)| (offset, data, find_descriptor(offset))).collect()
}

/// A rank's records are short and far apart, so each stripe has a narrow code. They survive the loss of two servers.
pub async fn scattered_records_with_narrow_codes(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let records = save_scattered_records(cluster).await;
    let widths = BTreeSet::from_iter(records.iter().flat_map(|record| &record.2).map(|code| code.receipts.len()));
    assert!(widths.len() > 2 && widths.first() == Some(&5), "the records have the widths {widths:?}");
    sleep(cluster.world.draw_duration(10_000)).await;
    let nodes = cluster.draw_servers::<2>();
    let _holds = nodes.each_ref().map(Node::hold_restart);
    nodes.iter().for_each(|node| node.machine.lose_power());
    for (offset, data, _) in &records {
        check_range(cluster, PATH, *offset, data).await;
    }
}

/// A holder returns a part of a block without verifying it. The reader finds it corrupt, and the holder learns of that.
pub async fn corrupt_part_of_a_fragment_block(injector: Arc<Injector>) {
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let records = save_scattered_records(cluster).await;
    // The second of four records starts in the middle of the second of six data fragments.
    let (offset, data, descriptor) = &records[records.len() - 3];
    let (key, receipt) = descriptor.iter().flat_map(|code| code.iter_fragments()).nth(1).expect("the record is coded");
    let holder = cluster.find_server(&cluster.fetch_map().await, receipt.server_id).expect("no server was erased");
    injector.corrupt_bytes(&holder, &data[100..132]);
    check_range(cluster, PATH, *offset, data).await;
    assert!(world.get_coverage_count("coded read: repeated with verification") > 0, "the first read was verified");
    assert!(
        world.get_coverage_count("store_corrupt_fragment") > 0,
        "the holder has not noticed that {key:?} is corrupt"
    );
}
