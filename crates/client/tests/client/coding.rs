//! Coded writes, and the cache of their descriptors.

use epochfs_client::OpenOptions;

use crate::cluster::{STRIPE_BYTES, generate_data, read_all, run_with_cluster};
use crate::data::check_against_model;

#[test]
fn coded_file_matches_the_model() {
    run_with_cluster(async |cluster| {
        let clients = [cluster.connect_coding_client().await];
        check_against_model(cluster, &clients, false).await;
        assert!(clients[0].get_statistics().coded_bytes > 0);
    });
}

#[test]
fn partial_overwrite_invalidates_the_cached_descriptor() {
    run_with_cluster(async |cluster| {
        let (client, other_client) = (cluster.connect_coding_client().await, cluster.connect_client().await);
        for (path, overwriter) in [("/own", &client), ("/other", &other_client)] {
            let file = client.open_path(path, OpenOptions::CREATE).await.unwrap();
            let mut expected_data = generate_data(1, STRIPE_BYTES).to_vec();
            file.write(0, expected_data.clone().into()).await.unwrap();
            file.sync().await.unwrap();
            // The second read caches the descriptor of the whole stripe.
            for offset in [50_000, 10_000] {
                file.read(offset, 1).await.unwrap();
            }
            let overwritten_file = overwriter.open_path(path, OpenOptions::WRITE).await.unwrap();
            overwritten_file.write(100_000, vec![0].into()).await.unwrap();
            overwritten_file.close().await.unwrap();
            expected_data[100_000] = 0;
            assert!(read_all(&file).await == expected_data, "path {path}");
        }
        assert_eq!(client.get_statistics().coded_bytes, 2 * STRIPE_BYTES);
    });
}

#[test]
fn read_fetches_no_bytes_of_the_adjacent_coded_writes() {
    const SLAB_BYTES: u64 = 10_001;
    run_with_cluster(async |cluster| {
        let (writer, reader) = (cluster.connect_coding_client().await, cluster.connect_client().await);
        let (file, data) =
            (writer.open_path("/file", OpenOptions::CREATE).await.unwrap(), generate_data(1, 12 * SLAB_BYTES));
        let get_slab = |index: u64| data.slice((index * SLAB_BYTES) as usize..((index + 1) * SLAB_BYTES) as usize);
        for index in 0..12 {
            file.write(index * SLAB_BYTES, get_slab(index)).await.unwrap();
            file.sync().await.unwrap();
        }
        file.close().await.unwrap();
        let file = reader.open_path("/file", OpenOptions::READ).await.unwrap();
        // The first read shows that the file is coded, and the second one caches its descriptors.
        file.read(0, 1).await.unwrap();
        for index in [9, 3, 7] {
            let initial_bytes = reader.get_statistics().read_bytes;
            assert!(file.read(index * SLAB_BYTES, SLAB_BYTES).await.unwrap().concat() == get_slab(index));
            assert_eq!(reader.get_statistics().read_bytes - initial_bytes, SLAB_BYTES, "index {index}");
        }
    });
}

#[test]
fn strided_readers_of_one_client_share_the_blocks_of_a_coded_range() {
    const RECORD_BYTES: u64 = 5_000;
    const RECORD_COUNT: u64 = 20;
    run_with_cluster(async |cluster| {
        let (writer, reader) = (cluster.connect_coding_client().await, cluster.connect_client().await);
        let file = writer.open_path("/file", OpenOptions::CREATE).await.unwrap();
        let (inode_id, get_offset) = (file.get_inode(), |index: u64| 777 + index * STRIPE_BYTES);
        for index in 0..RECORD_COUNT {
            file.write(get_offset(index), generate_data(index, 2 * RECORD_BYTES)).await.unwrap();
        }
        file.close().await.unwrap();
        // Like the opens of a mount, these share one handle.
        let first_file = reader.open_inode(inode_id, OpenOptions::READ).await.unwrap();
        let second_file = reader.open_inode(inode_id, OpenOptions::READ).await.unwrap();
        for index in 0..RECORD_COUNT {
            first_file.read(get_offset(index), RECORD_BYTES).await.unwrap();
        }
        // The first prefetched records precede the descriptors.
        let (index, initial_bytes) = (RECORD_COUNT - 1, reader.get_statistics().read_bytes);
        let chunks = second_file.read(get_offset(index) + RECORD_BYTES, RECORD_BYTES).await.unwrap();
        assert!(chunks.concat() == generate_data(index, 2 * RECORD_BYTES)[RECORD_BYTES as usize..]);
        assert_eq!(reader.get_statistics().read_bytes, initial_bytes);
    });
}
