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
