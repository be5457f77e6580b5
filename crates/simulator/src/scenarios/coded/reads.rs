//! Reads of extents whose fragments are missing, or disappear during the read.

use std::sync::Arc;

use epochfs_client::OpenOptions;
use epochfs_types::{MAX_WIDTH, MIN_WIDTH, PARITY_COUNT};
use futures::future::join;
use tokio::time::sleep;

use super::scripted_write::{DEFAULT_LENGTH, ScriptedWrite};
use super::{
    MESSAGE_DELAY, POLL_INTERVAL, RELEASE_AGE, STRIPE_BYTES, check_range, generate_data, save_range, wait_until,
};
use crate::faults::Injector;
use crate::node::{Node, NodeKind};
use crate::scenarios::run_without_error;
use crate::workloads::markers::MARKER_PATH;

/// At every width, an extent without each pair of its fragments is read and converted. Lengths and offsets are unaligned.
pub async fn every_pair_of_missing_fragments(injector: Arc<Injector>) {
    let (cluster, world, mut writes) = (&injector.cluster, &injector.cluster.world, Vec::new());
    // The delays vary the order in which a reader learns of the missing fragments.
    world.network.set_extra_delay(world.draw_option([0, 100]));
    for width in MIN_WIDTH..=MAX_WIDTH {
        let pairs = (0..width).flat_map(|second| (0..=second).map(move |first| [first, second]));
        for missing_indexes in Vec::from_iter(pairs) {
            let aligned_length = (width - PARITY_COUNT) * 4096 * world.draw_option([1, 1, 2, 3, 17]);
            let length = aligned_length + 1 - world.draw_option([0, 1, 2, world.draw_value(0..4096)]);
            let offset = world.draw_option([0, world.draw_value(0..100_000)]);
            let mut write = ScriptedWrite::create_with_geometry(cluster, offset, length, width).await;
            for index in 0..width {
                if !missing_indexes.contains(&index) {
                    write.put_fragment(index).await;
                }
            }
            write.commit_descriptor().await.expect("the receipts are current");
            write.check_contents().await;
            let start = world.draw_value(0..length);
            let part = &write.data[start..world.draw_value(start + 1..=length)];
            check_range(cluster, MARKER_PATH, write.get_address().offset + start as u64, part).await;
            writes.push(write);
        }
    }
    world.network.set_extra_delay(0);
    injector.operator.request_conversion().await;
    for write in &writes {
        wait_until(|| write.count_fragments() == 0).await;
        write.check_contents().await;
    }
}

/// Two holders lose power. Clients read without an error until the repair has released all other fragments.
pub async fn degraded_reads_during_a_conversion(injector: Arc<Injector>) {
    const PATH: &str = "/degraded";
    let (cluster, world) = (&injector.cluster, &injector.cluster.world);
    let data = generate_data(cluster, 2 * STRIPE_BYTES as usize + world.draw_value(1000..100_000));
    save_range(cluster, PATH, 0, &data).await;
    sleep(RELEASE_AGE).await;
    let nodes = cluster.draw_servers::<2>();
    let _holds = nodes.each_ref().map(Node::hold_restart);
    nodes.iter().for_each(|node| node.machine.lose_power());
    let has_fragments = |row: &epochfs_protocol::admin::ServerStatus| {
        row.server.down_since.is_none() && row.statistics.coding.fragment_bytes > 0
    };
    while cluster.fetch_status().await.servers.iter().any(has_fragments) {
        let start = world.draw_option([0, world.draw_value(0..data.len())]);
        check_range(cluster, PATH, start as u64, &data[start..]).await;
        sleep(POLL_INTERVAL).await;
    }
    assert!(world.get_coverage_count("conversion: repaired") > 0, "no extent was repaired");
    check_range(cluster, PATH, 0, &data).await;
}

/// A reader has selected a coded extent and a replicated one of the same block. One write then replaces both.
pub async fn overwrite_during_a_coded_read(injector: Arc<Injector>) {
    let cluster = &injector.cluster;
    let mut write = ScriptedWrite::create(cluster).await;
    write.put_fragments().await;
    write.commit_descriptor().await.expect("no fault is active");
    write.overwrite_bytes(100, 600).await;
    sleep(RELEASE_AGE).await;
    let [reader, writer] = cluster.world.take_items(cluster.list_nodes(&[NodeKind::Client]));
    // The read ends the lease of the other client.
    let open_file = |client: epochfs_client::Client| async move {
        let file = client.open_path(MARKER_PATH, OpenOptions::CREATE).await?;
        file.read(0, 1).await.map(|_| file)
    };
    let (writer_file, reader_file) =
        (run_without_error(&writer, open_file).await, run_without_error(&reader, open_file).await);
    let (offset, new_data) = (write.get_address().offset, generate_data(cluster, DEFAULT_LENGTH));
    // This write ends the reader's lease. Otherwise the overwrite would recall it, and wait for the read.
    let writer_file = run_without_error(&writer, |_| async move {
        writer_file.write(offset + STRIPE_BYTES - 1, vec![1].into()).await?;
        writer_file.sync().await.map(|()| writer_file)
    })
    .await;
    let overwrite = async {
        sleep(MESSAGE_DELAY / 5).await;
        let data = new_data.clone().into();
        run_without_error(
            &writer,
            |_| async move { writer_file.write(offset, data).await.and(writer_file.close().await) },
        )
        .await;
        write.wait_for_release().await;
    };
    let read = run_without_error(&reader, |_| async move {
        let data = reader_file.read(offset, DEFAULT_LENGTH as u64).await?.concat();
        reader_file.close().await.map(|()| data)
    });
    let ((), data) =
        join(injector.block_messages(std::slice::from_ref(&reader), &write.holders, overwrite), read).await;
    assert!(data == new_data || data == write.data, "wrong bytes: a block mixes two writes");
}

/// A client reads small parts of a coded extent, and overwrites the adjacent bytes before it reads those.
pub async fn reads_after_own_overwrites(injector: Arc<Injector>) {
    const PATH: &str = "/overwritten";
    let cluster = injector.cluster.clone();
    let mut expected_data = generate_data(&cluster, STRIPE_BYTES as usize);
    save_range(&cluster, PATH, 0, &expected_data).await;
    run_without_error(&cluster.draw_node(&[NodeKind::Client]), |client| async move {
        let file = client.open_path(PATH, OpenOptions::CREATE).await?;
        for _ in 0..30 {
            let (offset, data) =
                (cluster.world.draw_value(0..expected_data.len() - 1000), generate_data(&cluster, 500));
            file.read(offset as u64, 100).await?;
            expected_data[offset + 500..offset + 1000].copy_from_slice(&data);
            file.write(offset as u64 + 500, data.into()).await?;
            file.sync().await?;
            let data = file.read(offset as u64, 1000).await?.concat();
            assert!(data == expected_data[offset..offset + 1000], "wrong bytes: a read at offset {offset} is stale");
        }
        file.close().await
    })
    .await;
}
