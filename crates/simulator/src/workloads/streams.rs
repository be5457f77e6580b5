//! Files that one program at a time extends without holes, while others query, read or only open them.
//!
//! The writer continues after errors, and can crash. No reader may get zeros, and each write must change `st_mtime`.

use std::ops::Range;
use std::sync::Arc;

use epochfs_client::metadata::Timestamp;
use epochfs_client::{Client, File};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{Workload, has_lost_all_members, open_or_create, read_bytes, wait_between_calls};
use crate::cluster::Cluster;
use crate::history::Tick;

const FILE_COUNT: usize = 2;

#[derive(Default)]
struct Stream {
    /// The bytes of each session whose writes were saved, in ascending order.
    saved_ranges: Vec<Range<u64>>,
    /// The offset of each session's first write.
    start_offsets: Vec<u64>,
    /// Whether a write may have been sent without a lease or claim.
    has_shared_writes: bool,
    /// From the call of each saved write until it had to be visible.
    write_ticks: Vec<Range<Tick>>,
    times: Vec<(Range<Tick>, Timestamp)>,
}

pub(super) struct StreamWorkload {
    cluster: Arc<Cluster>,
    streams: [Mutex<Stream>; FILE_COUNT],
    writer_mutexes: [tokio::sync::Mutex<()>; FILE_COUNT],
    /// The probability that a program reads the file. The others leave the writer its `Range` lease.
    read_probability: f64,
}

fn get_path(index: usize) -> String {
    format!("/stream-{index}")
}

fn get_byte(offset: u64) -> u8 {
    1 + (offset % 251) as u8
}

impl StreamWorkload {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let read_probability = cluster.world.draw_option([0.0, 0.1, 0.5]);
        Self {
            cluster: cluster.clone(),
            streams: Default::default(),
            writer_mutexes: Default::default(),
            read_probability,
        }
    }

    async fn run_session(&self, client: &Client) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let index = world.draw_value(0..FILE_COUNT);
        if let Ok(_writer_guard) = self.writer_mutexes[index].try_lock() {
            return self.extend_file(client, index).await;
        }
        let file = if world.draw_bool(0.6) { open_or_create(cluster, client, &get_path(index)).await } else { None };
        let is_reader = world.draw_bool(self.read_probability);
        for _ in 0..world.draw_value(1..12) {
            wait_between_calls(cluster).await;
            match &file {
                Some(file) if is_reader && world.draw_bool(0.5) => drop(self.check_contents(file, index).await),
                _ => self.record_time(client, index).await,
            }
        }
        cluster.check_result(file?.close().await)
    }

    async fn extend_file(&self, client: &Client, index: usize) -> Option<()> {
        let (cluster, world) = (&*self.cluster, &self.cluster.world);
        let file = open_or_create(cluster, client, &get_path(index)).await?;
        let (mut offset, mut write_ticks) = (cluster.check_result(file.get_size().await)?, Vec::new());
        let start_offset = offset;
        self.streams[index].lock().start_offsets.push(start_offset);
        for _ in 0..world.draw_value(1..12) {
            wait_between_calls(cluster).await;
            let length = world.draw_option([20, 20, 3000, 3000, 70_000]);
            let (data, start_tick) = ((offset..offset + length).map(get_byte).collect(), cluster.take_tick());
            self.streams[index].lock().has_shared_writes |= !file.is_cacheable();
            tracing::info!("{}: writing {length} bytes at offset {offset}", get_path(index));
            let result = cluster.check_result(file.write(offset, data).await);
            self.streams[index].lock().has_shared_writes |= !file.is_cacheable();
            // A call that fails has not written all of its bytes, so the next one repeats them.
            if result.is_some() {
                write_ticks.push(start_tick..cluster.take_tick());
                offset += length;
            }
        }
        cluster.check_result(file.close().await)?;
        let mut stream = self.streams[index].lock();
        if !write_ticks.is_empty() {
            stream.saved_ranges.push(start_offset..offset);
        }
        let end_tick = cluster.take_tick();
        let is_deferred = cluster.settings.buffer_shared_writes;
        stream
            .write_ticks
            .extend(write_ticks.iter().map(|ticks| if is_deferred { ticks.start..end_tick } else { ticks.clone() }));
        Some(())
    }

    async fn record_time(&self, client: &Client, index: usize) {
        let start_tick = self.cluster.take_tick();
        // The writer may not have created the file yet.
        if let Ok(attributes) = client.resolve_path(&get_path(index)).await {
            self.streams[index].lock().times.push((start_tick..self.cluster.take_tick(), attributes.modification_time));
        }
    }

    async fn check_contents(&self, file: &File, index: usize) -> Option<()> {
        let (path, saved_ranges) = (get_path(index), self.streams[index].lock().saved_ranges.clone());
        let saved_size = saved_ranges.last().map_or(0, |range| range.end);
        let data = read_bytes(&self.cluster, file, 0, 1 << 30).await?;
        assert!(data.len() as u64 >= saved_size, "{path} has {} bytes, and {saved_size} are saved", data.len());
        assert_ne!(data.last(), Some(&0), "{path} ends with a hole at offset {}", data.len());
        let may_have_holes = self.may_have_holes(index, &data);
        for (offset, byte) in (0..).zip(data) {
            let is_hole = || byte == 0 && may_have_holes && !saved_ranges.iter().any(|range| range.contains(&offset));
            assert!(byte == get_byte(offset) || is_hole(), "{path} has {byte} at offset {offset}");
        }
        self.cluster.world.record_coverage("workload: stream checked");
        Some(())
    }

    /// Returns whether `data`, which is the whole file, may have holes below later writes.
    ///
    /// With `buffer_shared_writes`, a write can arrive before an earlier one. Otherwise the first hole must reach the
    /// start of a session, which took the size from a crashed writer's shared write before all members lost that.
    fn may_have_holes(&self, index: usize, data: &[u8]) -> bool {
        let Stream { has_shared_writes, start_offsets, .. } = &*self.streams[index].lock();
        let hole_start = data.iter().take_while(|byte| **byte != 0).count();
        let hole_end = hole_start + data[hole_start..].iter().take_while(|byte| **byte == 0).count();
        let reaches_session =
            start_offsets.iter().any(|offset| (hole_start + 1..=hole_end).contains(&(*offset as usize)));
        *has_shared_writes
            && (self.cluster.settings.buffer_shared_writes || (reaches_session && has_lost_all_members(&self.cluster)))
    }

    fn check_times(&self, index: usize) {
        let Stream { write_ticks, times, .. } = &*self.streams[index].lock();
        for write in write_ticks {
            let earlier =
                times.iter().filter(|(ticks, _)| ticks.end < write.start).max_by_key(|(ticks, _)| ticks.start);
            let later = times.iter().filter(|(ticks, _)| write.end < ticks.start).min_by_key(|(ticks, _)| ticks.end);
            if let (Some(earlier), Some(later)) = (earlier, later) {
                let path = get_path(index);
                assert!(earlier.1 != later.1, "{path}: {earlier:?} and {later:?} miss the write during {write:?}");
            }
        }
    }
}

impl Workload for StreamWorkload {
    fn run_step(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            self.run_session(&client).await;
        })
    }

    fn check_final_state(self: Arc<Self>, client: Client) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            for index in 0..FILE_COUNT {
                let file = open_or_create(&self.cluster, &client, &get_path(index)).await;
                self.check_contents(&file.expect("errors are forbidden"), index).await;
                self.check_times(index);
            }
        })
    }
}
