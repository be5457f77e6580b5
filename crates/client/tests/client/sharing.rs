//! Files that several clients use concurrently.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochfs_client::{File, OpenOptions};
use epochfs_types::BLOCK_SIZE_BYTES;
use futures::future::join_all;

use crate::cluster::{Cluster, STRIPE_BYTES, generate_data, read_all, run_with_cluster, wait_until};

const PATH: &str = "/shared";

/// Opens the file on `count` new clients.
pub async fn open_on_new_clients(cluster: &Cluster, count: usize) -> Vec<File> {
    let open_file = async |_| cluster.connect_client().await.open_path(PATH, OpenOptions::CREATE).await.unwrap();
    join_all((0..count).map(open_file)).await
}

#[test]
fn stat_sees_buffered_writes_without_a_recall_and_an_open_recalls() {
    run_with_cluster(async |cluster| {
        let (writer, reader) = (cluster.connect_client().await, cluster.connect_client().await);
        let mut lease_losses = writer.subscribe_lease_losses();
        let written_file = writer.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        written_file.write(0, "buffered".into()).await.unwrap();
        let attributes = reader.resolve_path(PATH).await.unwrap();
        assert!(attributes.size == 8 && written_file.is_cacheable());
        let read_file = reader.open_path(PATH, OpenOptions::READ).await.unwrap();
        assert_eq!(read_all(&read_file).await, b"buffered");
        assert_eq!(lease_losses.recv().await, Ok(attributes.inode_id));
        assert!(!written_file.is_cacheable());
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
        let files = open_on_new_clients(cluster, 2).await;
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

#[test]
fn concurrent_appends_keep_every_line() {
    run_with_cluster(async |cluster| {
        let files = open_on_new_clients(cluster, 3).await;
        let expected_lines = BTreeSet::from_iter((0..90).map(|index| format!("line {index}\n")));
        let appends =
            expected_lines.iter().zip(files.iter().cycle()).map(|(line, file)| file.append(line.clone().into()));
        assert!(join_all(appends).await.iter().all(Result::is_ok));
        let text = String::from_utf8(read_all(&files[0]).await).unwrap();
        let mut lines = Vec::from_iter(text.split_inclusive('\n'));
        lines.sort();
        assert_eq!(lines, Vec::from_iter(&expected_lines));
    });
}
