//! Appends and other conditional writes beside another client's plain writes. Range locks force the races.

use std::time::Duration;

use bytes::Bytes;
use epochfs_client::{ClientOptions, File, OpenOptions};
use futures::future::join_all;

use crate::cluster::{Cluster, STRIPE_BYTES, generate_data, read_all, run_with_cluster, wait_until};
use crate::sharing::{end_buffering, open_on_new_clients, open_unbuffered};

/// The time that a call gets to reach a lock. With too little, a test still passes, but misses its race.
const ARRIVAL_DELAY: Duration = Duration::from_millis(300);

#[test]
fn append_follows_a_write_that_has_overtaken_its_size_query() {
    for write_offset in [0, 1000] {
        run_with_cluster(async |cluster| {
            let [appender, writer] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
            let lock = writer.lock_stored_range(0..STRIPE_BYTES).await.unwrap();
            let (append, ()) = tokio::join!(appender.append("append".into()), async {
                tokio::time::sleep(ARRIVAL_DELAY).await;
                writer.write(write_offset, "write".into()).await.unwrap();
                drop(lock);
            });
            assert_eq!(append, Ok(write_offset + 5));
            assert_eq!(&read_all(writer).await[write_offset as usize..], b"writeappend");
        });
    }
}

#[test]
fn write_into_a_later_stripe_waits_for_a_delayed_append() {
    run_with_cluster(async |cluster| {
        let [appender, writer] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
        let lock = writer.lock_stored_range(0..STRIPE_BYTES).await.unwrap();
        let write_byte = async {
            tokio::time::sleep(ARRIVAL_DELAY).await;
            writer.write(STRIPE_BYTES, "w".into()).await
        };
        let query_size = async {
            tokio::time::sleep(2 * ARRIVAL_DELAY).await;
            let size = writer.get_size().await;
            drop(lock);
            size
        };
        let data = generate_data(1, 2 * STRIPE_BYTES);
        let (offset, (), size) = tokio::try_join!(appender.append(data.clone()), write_byte, query_size).unwrap();
        assert!(offset > 0 || size != STRIPE_BYTES + 1, "the offset is 0, but the size before the append was {size}");
        let mut expected = [&vec![0; offset as usize][..], &data].concat();
        expected[STRIPE_BYTES as usize] = b'w';
        assert!(read_all(writer).await == expected, "wrong bytes after an append at offset {offset}");
    });
}

#[test]
fn append_follows_a_write_that_has_returned_while_its_stripes_were_locked() {
    run_with_cluster(async |cluster| {
        let [appender, writer] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
        let last_lock = writer.lock_stored_range(2 * STRIPE_BYTES..3 * STRIPE_BYTES).await.unwrap();
        let (offset, size) = tokio::join!(appender.append(generate_data(1, 3 * STRIPE_BYTES)), async {
            // This makes `_first_lock` outlast any lock that the append has taken.
            tokio::time::sleep(10 * ARRIVAL_DELAY).await;
            let _first_lock = writer.lock_stored_range(0..STRIPE_BYTES).await.unwrap();
            drop(last_lock);
            writer.write(STRIPE_BYTES, "w".into()).await.unwrap();
            writer.get_size().await.unwrap()
        });
        assert!(offset.unwrap() > 0 || size > STRIPE_BYTES + 1, "an append has started below an earlier size");
    });
}

/// Many times the appender's write buffer, so that the append takes several steps.
const LONG_APPEND_BYTES: u64 = 16 << 20;

/// Starts `intervene` on another client's file during an append, and returns the data of the append and of the file.
async fn interrupt_append(cluster: &Cluster, intervene: impl AsyncFnOnce(&File)) -> (Bytes, Vec<u8>) {
    let [other_file] = open_on_new_clients(cluster, 1).await.try_into().unwrap();
    let options = ClientOptions { write_buffer_bytes: 1 << 20, ..cluster.options.clone() };
    let client = cluster.connect_with_options(options).await;
    let appender = client.open_inode(other_file.get_inode(), OpenOptions::WRITE).await.unwrap();
    end_buffering(&[&appender, &other_file]).await;
    let data = generate_data(1, LONG_APPEND_BYTES);
    let (offset, ()) = tokio::join!(appender.append(data.clone()), async {
        wait_until(async || other_file.get_size().await.unwrap() > 0).await;
        intervene(&other_file).await;
    });
    assert_eq!(offset, Ok(0));
    (data, read_all(&other_file).await)
}

#[test]
fn later_stripe_of_an_append_keeps_the_writes_that_follow_its_start() {
    run_with_cluster(async |cluster| {
        let offsets =
            [LONG_APPEND_BYTES - 5, LONG_APPEND_BYTES - STRIPE_BYTES, LONG_APPEND_BYTES / 2 + 9, STRIPE_BYTES];
        let write_words = async |writer: &File| {
            for offset in offsets {
                writer.write(offset, "write".into()).await.unwrap();
            }
        };
        let (data, actual) = interrupt_append(cluster, write_words).await;
        let mut expected = data.to_vec();
        offsets.iter().for_each(|offset| expected[*offset as usize..][..5].copy_from_slice(b"write"));
        assert!(actual == expected);
    });
}

#[test]
fn short_append_does_not_start_inside_a_longer_one() {
    run_with_cluster(async |cluster| {
        let append = async |writer: &File| assert_eq!(writer.append("short".into()).await, Ok(LONG_APPEND_BYTES));
        let (data, actual) = interrupt_append(cluster, append).await;
        assert!(actual == [&data[..], b"short"].concat());
    });
}

#[test]
fn write_into_a_hole_ends_before_the_stripe_in_which_it_would_replace_data() {
    run_with_cluster(async |cluster| {
        let [first, second] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
        first.write(STRIPE_BYTES + 100, "first".into()).await.unwrap();
        let write_bytes = async |offset, length| second.write_into_hole(offset, vec![vec![7; length].into()]).await;
        assert_eq!(write_bytes(STRIPE_BYTES - 10, 111).await, Ok(STRIPE_BYTES));
        assert_eq!(write_bytes(STRIPE_BYTES, 100).await, Ok(STRIPE_BYTES + 100));
        assert_eq!(write_bytes(STRIPE_BYTES + 104, 100).await, Ok(STRIPE_BYTES + 104));
        assert_eq!(read_all(first).await[STRIPE_BYTES as usize - 10..], [&[7; 110][..], b"first"].concat());
    });
}

#[test]
fn append_keeps_a_write_of_its_client_that_waits_for_the_write_buffer() {
    run_with_cluster(async |cluster| {
        let options = ClientOptions { write_buffer_bytes: 1 << 20, ..cluster.options.clone() };
        let client = cluster.connect_with_options(options).await;
        let other_file = client.open_path("/other", OpenOptions::CREATE).await.unwrap();
        let data = generate_data(1, 2 << 20);
        for index in 0..20 {
            let file = client.open_path(&format!("/file-{index}"), OpenOptions::CREATE).await.unwrap();
            let (other_write, write) = (other_file.write(0, data.clone()), file.write(0, data.clone()));
            let ((), (), offset) = tokio::try_join!(other_write, write, file.append("append".into())).unwrap();
            // An append that precedes a block of the write is replaced by it.
            assert!(read_all(&file).await.starts_with(&data), "the append at offset {offset} has replaced the write");
        }
    });
}

#[test]
fn truncation_waits_for_the_last_piece_of_an_append() {
    run_with_cluster(async |cluster| {
        let (data, actual) = interrupt_append(cluster, async |resizer| resizer.set_size(50).await.unwrap()).await;
        assert_eq!(actual, data[..50]);
    });
}

#[test]
fn appends_finish_beside_a_sequential_writer() {
    run_with_cluster(async |cluster| {
        let [appender, writer] = &open_unbuffered(cluster, 2).await[..] else { unreachable!() };
        let write_sequentially = async {
            for offset in (0..).step_by(100) {
                writer.write(offset, vec![1; 100].into()).await.unwrap();
            }
        };
        let append_records = async {
            for _ in 0..10 {
                let size = appender.get_size().await.unwrap();
                assert!(appender.append("append".into()).await.unwrap() >= size);
            }
        };
        tokio::select! {
            () = write_sequentially => unreachable!(),
            () = append_records => {}
        }
    });
}

/// A record that follows a sequential write must also follow the sparse write that had returned before that one.
#[test]
fn append_follows_a_sparse_write_after_many_lost_races() {
    const SPARSE_OFFSET: u64 = 100 * STRIPE_BYTES;
    run_with_cluster(async |cluster| {
        let run_races = async |race_count: u64| {
            let (path, clients) =
                (race_count.to_string(), [cluster.connect_client().await, cluster.connect_client().await]);
            let writer = clients[0].open_path(&path, OpenOptions::CREATE).await.unwrap();
            let appender = clients[1].open_path(&path, OpenOptions::WRITE).await.unwrap();
            end_buffering(&[&writer, &appender]).await;
            let mut lock = writer.lock_stored_range(0..STRIPE_BYTES).await.unwrap();
            let (result, ()) = tokio::join!(appender.append("a".into()), async {
                for offset in 0..race_count {
                    tokio::time::sleep(ARRIVAL_DELAY / 10).await;
                    writer.write(offset, "w".into()).await.unwrap();
                    // The next lock waits behind the append, which therefore gets one attempt.
                    let (next_lock, ()) = tokio::join!(writer.lock_stored_range(0..STRIPE_BYTES), async move {
                        tokio::time::sleep(ARRIVAL_DELAY / 10).await;
                        drop(lock);
                    });
                    lock = next_lock.unwrap();
                }
                writer.write(SPARSE_OFFSET, "s".into()).await.unwrap();
                writer.write(race_count, "w".into()).await.unwrap();
                drop(lock);
            });
            let offset = result.unwrap();
            assert!(offset <= race_count || offset > SPARSE_OFFSET, "the offset is {offset} after {race_count} races");
        };
        join_all([15, 16, 17, 31, 32, 33, 60].map(run_races)).await;
    });
}
