//! Buffered writes that fail after their calls have returned.

use epochfs_client::{Client, File, OpenOptions};

use crate::cluster::{Cluster, generate_data, read_all, run_with_spare_servers, wait_until};

const PATH: &str = "/checkpoint";
const SERVER_CAPACITY_BYTES: u64 = 8 << 20;
/// More than the pool can store, and less than the write buffer.
const DATA_BYTES: u64 = 16 << 20;
const SAVED_BYTES: usize = 100_000;

/// Writes `DATA_BYTES` like a program that checks no result until `close`, and checks what remains of the file.
async fn write_beyond_capacity(cluster: &Cluster, writer: &Client) {
    let (data, observer) = (generate_data(1, DATA_BYTES), cluster.connect_client().await);
    let file = writer.open_path(PATH, OpenOptions::CREATE).await.unwrap();
    file.write(0, data.slice(..SAVED_BYTES)).await.unwrap();
    file.sync().await.unwrap();
    file.write(SAVED_BYTES as u64, data.slice(SAVED_BYTES..)).await.unwrap();
    assert_eq!(file.sync().await.unwrap_err().get_errno(), libc::ENOSPC);
    let size = observer.resolve_path(PATH).await.unwrap().size;
    assert!((SAVED_BYTES as u64..DATA_BYTES).contains(&size), "size {size} after ENOSPC");
    assert_eq!(file.get_size().await, Ok(size));
    assert!(read_all(&file).await == data[..size as usize]);

    // Neither call may leave a hole where the lost bytes belong, although the trim has freed space.
    for _ in 0..2 {
        assert_eq!(file.write(DATA_BYTES, "trailer".into()).await.unwrap_err().get_errno(), libc::ENOSPC);
        assert_eq!(file.set_size(DATA_BYTES).await.unwrap_err().get_errno(), libc::ENOSPC);
    }
    assert_eq!(file.close().await.unwrap_err().get_errno(), libc::ENOSPC);
    let file = observer.open_path(PATH, OpenOptions::WRITE).await.unwrap();
    assert!(read_all(&file).await == data[..size as usize]);
    file.set_size(DATA_BYTES).await.unwrap();
    assert!(read_all(&file).await[size as usize..].iter().all(|byte| *byte == 0), "a discarded write is in the hole");
}

fn run_with_small_pool(test: impl AsyncFnOnce(&Cluster)) {
    run_with_spare_servers(SERVER_CAPACITY_BYTES, async |cluster| {
        cluster.add_servers().await;
        test(cluster).await;
    });
}

async fn open_on_new_client(cluster: &Cluster) -> File {
    cluster.connect_client().await.open_path(PATH, OpenOptions::CREATE).await.unwrap()
}

#[test]
fn file_ends_before_a_write_that_did_not_fit() {
    run_with_small_pool(async |cluster| write_beyond_capacity(cluster, &cluster.connect_client().await).await);
}

#[test]
fn shared_file_ends_before_a_claimed_write_that_did_not_fit() {
    run_with_small_pool(async |cluster| {
        let _other_file = open_on_new_client(cluster).await;
        write_beyond_capacity(cluster, &cluster.connect_client().await).await;
    });
}

#[test]
fn trim_keeps_the_write_of_another_client_beyond_the_lost_one() {
    run_with_small_pool(async |cluster| {
        let (file, other_client) = (open_on_new_client(cluster).await, cluster.connect_client().await);
        let other_file = other_client.open_path(PATH, OpenOptions::WRITE).await.unwrap();
        other_file.write(DATA_BYTES, "other".into()).await.unwrap();
        // The write is saved before the pool is full, and its size is not committed.
        wait_until(async || other_client.get_statistics().written_bytes > 0).await;
        file.write(0, generate_data(1, DATA_BYTES)).await.unwrap();
        assert_eq!(file.close().await.unwrap_err().get_errno(), libc::ENOSPC);
        other_file.sync().await.unwrap();
        assert_eq!(other_file.read(DATA_BYTES, 100).await.unwrap().concat(), b"other");
    });
}

#[test]
fn close_of_one_of_two_range_handles_reports_a_lost_write() {
    run_with_small_pool(async |cluster| {
        let (_other_file, client) = (open_on_new_client(cluster).await, cluster.connect_client().await);
        let file = client.open_path(PATH, OpenOptions::WRITE).await.unwrap();
        let second_file = client.open_path(PATH, OpenOptions::WRITE).await.unwrap();
        file.write(0, generate_data(1, DATA_BYTES)).await.unwrap();
        assert_eq!(file.close().await.unwrap_err().get_errno(), libc::ENOSPC);
        assert!(second_file.get_size().await.unwrap() < DATA_BYTES);
    });
}

#[test]
fn write_beyond_a_remote_truncation_repeats_the_error_of_the_lost_write() {
    run_with_small_pool(async |cluster| {
        let file = open_on_new_client(cluster).await;
        file.write(0, generate_data(1, SAVED_BYTES as u64)).await.unwrap();
        file.sync().await.unwrap();
        file.write(SAVED_BYTES as u64, generate_data(2, DATA_BYTES)).await.unwrap();
        assert_eq!(file.sync().await.unwrap_err().get_errno(), libc::ENOSPC);
        assert_eq!(file.write(0, "reported".into()).await.unwrap_err().get_errno(), libc::ENOSPC);
        let other_file = open_on_new_client(cluster).await;
        // The read ends the `Range` leases, so the client does not learn of the truncation before its write.
        file.read(0, 1).await.unwrap();
        other_file.set_size(0).await.unwrap();
        assert_eq!(file.write(SAVED_BYTES as u64, "hole".into()).await.unwrap_err().get_errno(), libc::ENOSPC);
        assert_eq!(other_file.get_size().await, Ok(0));
    });
}

#[test]
fn close_of_the_client_reports_the_lost_write_of_an_open_file() {
    run_with_small_pool(async |cluster| {
        let client = cluster.connect_client().await;
        let file = client.open_path(PATH, OpenOptions::CREATE).await.unwrap();
        file.write(0, generate_data(1, DATA_BYTES)).await.unwrap();
        wait_until(async || file.get_size().await.unwrap() < DATA_BYTES).await;
        for _ in 0..2 {
            assert_eq!(client.close().await.unwrap_err().get_errno(), libc::ENOSPC);
        }
    });
}
