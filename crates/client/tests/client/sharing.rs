//! Files that several clients use concurrently.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use epochfs_client::metadata::{AttributeChanges, Lease, NewTime, Timestamp};
use epochfs_client::{File, OpenOptions};
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{
    Cluster, SERVER_CAPACITY_BYTES, STRIPE_BYTES, generate_data, read_all, run_with_cluster, run_with_spare_servers,
    wait_until,
};

const PATH: &str = "/shared";

/// Opens the file on `count` new clients.
pub async fn open_on_new_clients(cluster: &Cluster, count: usize) -> Vec<File> {
    let open_file = async |_| cluster.connect_client().await.open_path(PATH, OpenOptions::CREATE).await.unwrap();
    join_all((0..count).map(open_file)).await
}

/// Gives all `files`, which are on different clients, the `Uncached` lease. The first is writable.
pub async fn end_buffering(files: &[&File]) {
    // A client that is slow can find the lease released, because it was idle.
    loop {
        drop(files[0].demand_lease(Lease::Exclusive).await.unwrap());
        for file in files.iter().rev() {
            file.read(0, 1).await.unwrap();
        }
        if files[0].try_hold_lease(Lease::Read).is_none() {
            return;
        }
    }
}

/// Like [`open_on_new_clients`], with `Uncached` leases.
pub async fn open_unbuffered(cluster: &Cluster, count: usize) -> Vec<File> {
    let files = open_on_new_clients(cluster, count).await;
    end_buffering(&Vec::from_iter(&files)).await;
    files
}

#[test]
fn stat_sees_buffered_writes_without_a_recall_and_an_open_recalls() {
    run_with_cluster(async |cluster| {
        let (writer, reader) = (cluster.connect_client().await, cluster.connect_client().await);
        let written_file = writer.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        written_file.write(0, "buffered".into()).await.unwrap();
        let attributes = reader.resolve_path(PATH).await.unwrap();
        assert!(attributes.size == 8 && written_file.is_cacheable());
        let read_file = reader.open_path(PATH, OpenOptions::READ).await.unwrap();
        assert_eq!(read_all(&read_file).await, b"buffered");
        assert!(written_file.try_hold_lease(Lease::Read).is_none());
        written_file.close().await.unwrap();
        assert_eq!(writer.resolve_path(PATH).await.unwrap().modification_time, attributes.modification_time);
        wait_until(async || read_file.is_cacheable()).await;
    });
}

#[test]
fn cached_data_is_dropped_when_another_client_opens_for_writing() {
    run_with_cluster(async |cluster| {
        let (writer, reader) = (cluster.connect_client().await, cluster.connect_client().await);
        writer.open_path(PATH, OpenOptions::CREATE).await.unwrap().close().await.unwrap();
        let read_file = reader.open_path(PATH, OpenOptions::READ).await.unwrap();
        for text in ["first", "other"] {
            let written_file = writer.open_path(PATH, OpenOptions::WRITE).await.unwrap();
            written_file.write(0, text.into()).await.unwrap();
            assert_eq!(read_all(&read_file).await, text.as_bytes());
            written_file.close().await.unwrap();
            wait_until(async || read_file.is_cacheable()).await;
            assert_eq!(read_all(&read_file).await, text.as_bytes());
            let read_bytes = reader.get_statistics().read_bytes;
            assert_eq!(read_all(&read_file).await, text.as_bytes());
            assert_eq!(reader.get_statistics().read_bytes, read_bytes);
        }
    });
}

#[test]
fn reader_of_a_growing_file_never_sees_zeros() {
    run_with_cluster(async |cluster| {
        let files = open_unbuffered(cluster, 2).await;
        let data = generate_data(1, 100 * STRIPE_BYTES);
        let write_all = async {
            for (index, record) in data.chunks(300_001).enumerate() {
                files[0].write(index as u64 * 300_001, data.slice_ref(record)).await.unwrap();
            }
        };
        let follow_file = async {
            let mut offset = 0;
            while offset < data.len() {
                let read_data = files[1].read(offset as u64, 4 * STRIPE_BYTES).await.unwrap().concat();
                assert!(read_data == data[offset..offset + read_data.len()], "wrong bytes at offset {offset}");
                offset += read_data.len();
            }
        };
        tokio::join!(write_all, follow_file);
    });
}

#[test]
fn overlapping_writes_never_mix_within_a_block() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let overwrite_and_check = async |(index, file): (usize, &File)| {
            for round in 0..30 {
                let data = vec![(index * 30 + round) as u8; 5 * BLOCK_SIZE_BYTES as usize];
                let chunks = data.chunks(50_000).map(Bytes::copy_from_slice).collect();
                file.write_chunks(0, chunks).await.unwrap();
                for block in read_all(file).await.chunks(BLOCK_SIZE_BYTES as usize) {
                    assert!(block.iter().all(|byte| *byte == block[0]));
                }
            }
        };
        join_all(files.iter().enumerate().map(overwrite_and_check)).await;
    });
}

async fn append_and_check_lines(files: &[File]) {
    let expected_lines = BTreeSet::from_iter((0..90).map(|index| format!("line {index}\n")));
    let appends = expected_lines.iter().zip(files.iter().cycle()).map(|(line, file)| file.append(line.clone().into()));
    assert!(join_all(appends).await.iter().all(Result::is_ok));
    let text = String::from_utf8(read_all(&files[0]).await).unwrap();
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.sort();
    assert_eq!(lines, Vec::from_iter(&expected_lines));
}

#[test]
fn concurrent_appends_keep_every_line() {
    run_with_cluster(async |cluster| append_and_check_lines(&open_on_new_clients(cluster, 3).await).await);
}

#[test]
fn appends_that_start_before_the_groups_are_active_keep_every_line() {
    run_with_spare_servers(SERVER_CAPACITY_BYTES, async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let add_servers = async {
            // Meanwhile the first size query loads a map without routes.
            tokio::time::sleep(Duration::from_millis(500)).await;
            cluster.add_servers().await;
        };
        tokio::join!(append_and_check_lines(&files), add_servers);
    });
}

#[test]
fn interleaved_writers_do_not_wait_for_the_servers_and_stat_sees_every_write() {
    run_with_cluster(async |cluster| {
        const RECORD_BYTES: usize = 47;
        let (files, observer) = (open_on_new_clients(cluster, 3).await, cluster.connect_client().await);
        let data = generate_data(1, 300 * RECORD_BYTES as u64);
        for (index, (record, file)) in data.chunks(RECORD_BYTES).zip(files.iter().cycle()).enumerate() {
            let mut write =
                Box::pin(tokio::task::unconstrained(file.write((index * RECORD_BYTES) as u64, data.slice_ref(record))));
            // From its third record on, each client has claimed its share of the file.
            if index >= 9 {
                assert_eq!(futures::poll!(&mut write), Poll::Ready(Ok(())));
            } else {
                write.await.unwrap();
            }
            assert_eq!(observer.resolve_path(PATH).await.unwrap().size, ((index + 1) * RECORD_BYTES) as u64);
        }
        assert!(read_all(&observer.open_path(PATH, OpenOptions::READ).await.unwrap()).await == data);
    });
}

#[test]
fn writes_are_buffered_again_after_the_last_read() {
    run_with_cluster(async |cluster| {
        let (files, data) = (open_unbuffered(cluster, 2).await, generate_data(1, 1 << 20));
        let write_is_buffered = async || {
            files[0].write(0, data.clone()).await.unwrap();
            let mut write = Box::pin(tokio::task::unconstrained(files[0].write(0, "first".into())));
            let is_buffered = futures::poll!(&mut write).is_ready();
            if !is_buffered {
                write.await.unwrap();
            }
            is_buffered
        };
        wait_until(write_is_buffered).await;
        files[1].write(1, "other".into()).await.unwrap();
        assert_eq!(files[0].read(0, 6).await.unwrap().concat(), b"fother");
    });
}

#[test]
fn write_into_the_claim_of_another_client_is_ordered_after_its_buffered_writes() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let (mut random, mut model) = (SmallRng::seed_from_u64(1), vec![0; 4000]);
        files[0].set_size(model.len() as u64).await.unwrap();
        for seed in 0..40 {
            let (file, start) = (&files[random.random_range(0..files.len())], random.random_range(0..2000));
            let stride_bytes = [10, 30, 40][random.random_range(0..3)];
            for offset in (start..).step_by(stride_bytes).take(50) {
                let data = generate_data(seed, 10);
                model[offset..offset + 10].copy_from_slice(&data);
                file.write(offset as u64, data).await.unwrap();
            }
        }
        assert!(read_all(&files[1]).await == model);
    });
}

#[test]
fn every_client_sees_the_modification_time_of_each_shared_write_and_of_utimensat() {
    run_with_cluster(async |cluster| {
        let (writer, observer) = (cluster.connect_client().await, cluster.connect_client().await);
        let get_time = async || {
            let time = observer.resolve_path(PATH).await.unwrap().modification_time;
            assert_eq!(writer.resolve_path(PATH).await.unwrap().modification_time, time);
            time
        };
        let changes = AttributeChanges { modification_time: Some(NewTime::At(Timestamp(7))), ..Default::default() };
        // The writer has a `Range` lease, and then none. The last round must ignore the timestamps that the servers
        // keep.
        for options in [OpenOptions::WRITE, OpenOptions::READ, OpenOptions::READ] {
            let file = writer.open_path(PATH, OpenOptions::CREATE).await.unwrap();
            let initial_time = get_time().await;
            let other_file = observer.open_path(PATH, options).await.unwrap();
            assert_eq!(get_time().await, initial_time);
            let mut previous_time = initial_time;
            for has_explicit_time in [false, false, true, false] {
                file.write(0, "overwritten".into()).await.unwrap();
                let time = get_time().await;
                assert!(time > previous_time, "{time:?} after a write, and {previous_time:?} before it");
                previous_time = time;
                if has_explicit_time {
                    observer.set_attributes(file.get_inode(), changes).await.unwrap();
                    assert_eq!(get_time().await, Timestamp(7));
                }
            }
            let inode_id = file.get_inode();
            file.close().await.unwrap();
            other_file.close().await.unwrap();
            assert_eq!(get_time().await, previous_time);
            observer.set_attributes(inode_id, changes).await.unwrap();
        }
    });
}
