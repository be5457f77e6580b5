//! Reads, writes and size changes, compared with a model.

use epochfs_client::{Client, ClientOptions, File, OpenOptions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, STRIPE_BYTES, generate_data, read_all, run_with_cluster};

const PATH: &str = "/file";
/// Above the stripe size times the group count, so that a group stores several stripes of the file.
const MAX_OFFSET: u64 = 24 * STRIPE_BYTES;

/// Applies one random operation to `file` and to `model`, and compares what it returns.
async fn apply_random_operation(file: &File, model: &mut Vec<u8>, random: &mut SmallRng) {
    let max_length = [100, 10_000, 3 * STRIPE_BYTES, MAX_OFFSET][random.random_range(0..4)];
    let (offset, length) = (random.random_range(0..MAX_OFFSET), random.random_range(1..max_length));
    let (start, end) = (offset as usize, (offset + length) as usize);
    let existing_range = start.min(model.len())..end.min(model.len());
    match random.random_range(0..16) {
        0..5 => {
            let data = generate_data(random.random(), length);
            model.resize(model.len().max(end), 0);
            model[start..end].copy_from_slice(&data);
            file.write(offset, data).await.unwrap();
        }
        5 => {
            let data = generate_data(random.random(), length.min(STRIPE_BYTES));
            assert_eq!(file.append(data.clone()).await.unwrap(), model.len() as u64);
            model.extend(data);
        }
        6 => {
            model.resize(start, 0);
            file.set_size(offset).await.unwrap();
        }
        7 => {
            model[existing_range].fill(0);
            file.punch_hole(offset, length).await.unwrap();
        }
        8 => {
            model.resize(model.len().max(end), 0);
            file.allocate(offset, length).await.unwrap();
        }
        9 => file.sync().await.unwrap(),
        10 => assert_eq!(file.get_size().await.unwrap(), model.len() as u64),
        _ => {
            // Two adjacent reads start the read-ahead.
            let mut chunks = file.read(offset, length / 2).await.unwrap();
            chunks.extend(file.read(offset + length / 2, length - length / 2).await.unwrap());
            assert!(chunks.concat() == model[existing_range], "read of offset {offset}, length {length}");
        }
    }
}

/// Lets `clients` take turns on one file, which each closes and opens again at random.
pub async fn check_against_model(cluster: &Cluster, clients: &[Client], needs_sync_between_clients: bool) {
    let (mut random, mut model) = (SmallRng::seed_from_u64(clients.len() as u64), Vec::new());
    let mut files = Vec::from_iter(clients.iter().map(|_| None));
    for turn in 0..60 {
        if turn == 30 {
            cluster.drain_server("storage-0").await;
        }
        let index = random.random_range(0..clients.len());
        let file = match files[index].take() {
            Some(file) => file,
            None => clients[index].open_path(PATH, OpenOptions::CREATE).await.unwrap(),
        };
        for _ in 0..10 {
            apply_random_operation(&file, &mut model, &mut random).await;
        }
        if needs_sync_between_clients {
            file.sync().await.unwrap();
        }
        assert_eq!(clients[0].resolve_path(PATH).await.unwrap().size, model.len() as u64);
        match random.random_range(0..4) {
            0 => file.close().await.unwrap(),
            1 => drop(file),
            _ => files[index] = Some(file),
        }
    }
    for client in clients {
        client.close().await.unwrap();
    }
    let file = cluster.connect_client().await.open_path(PATH, OpenOptions::READ).await.unwrap();
    assert!(read_all(&file).await == model);
}

#[test]
fn exclusive_file_matches_the_model() {
    run_with_cluster(async |cluster| check_against_model(cluster, &[cluster.connect_client().await], false).await);
}

#[test]
fn exclusive_file_matches_the_model_with_minimal_memory() {
    run_with_cluster(async |cluster| {
        let options = ClientOptions { write_buffer_bytes: 1 << 20, read_cache_bytes: 0, ..cluster.options.clone() };
        check_against_model(cluster, &[cluster.connect_with_options(options).await], false).await;
    });
}

#[test]
fn shared_file_matches_the_model_without_syncs() {
    run_with_cluster(async |cluster| {
        let clients = [cluster.connect_client().await, cluster.connect_client().await, cluster.connect_client().await];
        check_against_model(cluster, &clients, false).await;
    });
}

#[test]
fn buffered_shared_writes_match_the_model_after_each_sync() {
    run_with_cluster(async |cluster| {
        let options = ClientOptions { buffer_shared_writes: true, ..cluster.options.clone() };
        let clients =
            [cluster.connect_with_options(options.clone()).await, cluster.connect_with_options(options).await];
        check_against_model(cluster, &clients, true).await;
    });
}

#[test]
fn read_beside_a_buffered_shared_write_returns_no_zeros() {
    run_with_cluster(async |cluster| {
        let options = ClientOptions { buffer_shared_writes: true, ..cluster.options.clone() };
        let (writer, reader) = (cluster.connect_with_options(options).await, cluster.connect_client().await);
        let file = writer.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        let reader_file = reader.open_path(PATH, OpenOptions::READ).await.unwrap();
        crate::sharing::end_buffering(&[&file, &reader_file]).await;
        for offset in 0..10 {
            let (chunks, result) = tokio::join!(biased; file.read(offset, 1), file.write(offset, "x".into()));
            result.unwrap();
            assert!(b"x".starts_with(&chunks.unwrap().concat()), "a zero was read at offset {offset}");
        }
    });
}

#[test]
fn invalid_writes_fail_with_their_errno() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let writable_file = client.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        assert_eq!(writable_file.write(u64::MAX, "x".into()).await.unwrap_err().get_errno(), libc::EFBIG);
        let read_only_file = client.open_path(PATH, OpenOptions::READ).await.unwrap();
        assert_eq!(read_only_file.write(0, "x".into()).await.unwrap_err().get_errno(), libc::EBADF);
        assert_eq!(read_all(&read_only_file).await, b"");
    });
}

#[test]
fn write_that_does_not_fit_fails_every_later_sync() {
    run_with_cluster(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        let data = generate_data(0, 8 << 20);
        let error = loop {
            if let Err(error) = file.append(data.clone()).await {
                break error;
            }
        };
        assert_eq!(error.get_errno(), libc::ENOSPC);
        assert_eq!(file.sync().await, Err(error.clone()));
        assert_eq!(file.close().await, Err(error));
    });
}

#[test]
fn strided_reads_fetch_only_their_records_and_see_later_writes() {
    run_with_cluster(async |cluster| {
        const RECORD_BYTES: u64 = 4700;
        const STRIDE_BYTES: u64 = 20 * RECORD_BYTES;
        let client = cluster.connect_client().await;
        let file = client.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        let mut model = generate_data(0, 60 * STRIDE_BYTES).to_vec();
        file.write(0, model.clone().into()).await.unwrap();
        file.sync().await.unwrap();
        for offset in (0..model.len()).step_by(STRIDE_BYTES as usize) {
            // Most of these writes change a record that has been prefetched.
            model[offset] = 0;
            file.write(offset as u64, vec![0].into()).await.unwrap();
            let data = file.read(offset as u64, RECORD_BYTES).await.unwrap().concat();
            assert!(data == model[offset..][..RECORD_BYTES as usize], "offset {offset}");
        }
        assert!(client.get_statistics().read_bytes < model.len() as u64 / 4);
    });
}

#[test]
fn seeks_agree_where_the_search_of_a_long_hole_ends() {
    const SEARCH_INTERVAL_BYTES: u64 = 65_536 * STRIPE_BYTES;
    run_with_cluster(async |cluster| {
        let file = cluster.connect_client().await.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        file.set_size(1 << 50).await.unwrap();
        assert_eq!(file.seek_hole(0).await, Ok(Some(0)));
        assert_eq!(file.seek_data(SEARCH_INTERVAL_BYTES - 10 * STRIPE_BYTES).await, Ok(Some(SEARCH_INTERVAL_BYTES)));
        assert_eq!(file.seek_hole(SEARCH_INTERVAL_BYTES).await, Ok(Some(SEARCH_INTERVAL_BYTES + 65_536)));
    });
}
