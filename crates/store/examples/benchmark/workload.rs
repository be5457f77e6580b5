//! Checkpoints of 16 files whose extents arrive interleaved, and the measurement of the process.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use epochfs_runtime::Buffer;
use epochfs_store::{GroupMetadata, NewExtent, Operation, Store};
use epochfs_types::{
    BLOCK_SIZE_BYTES, Checksums, DataId, Epoch, Extent, ExtentKind, GroupIndex, Version, compute_checksums,
};
use futures::{StreamExt, TryStreamExt, stream};
use rand::RngCore;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const FILE_COUNT: u64 = 16;
const GROUP_COUNT: u64 = 509;
/// Number of distinct payloads. With 1 MiB extents they exceed the processor's caches.
const PAYLOAD_COUNT: u64 = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct NoMetadata;

impl GroupMetadata for NoMetadata {
    type Update = ();

    fn apply_update(&mut self, (): &()) {}

    fn remove_data(&mut self, _: &[DataId]) {}
}

pub type BenchmarkStore = Store<NoMetadata>;

pub struct Workload {
    pub extent_count: u64,
    extent_bytes: u64,
    concurrency: usize,
    payloads: Vec<(Bytes, Checksums)>,
}

impl Workload {
    pub fn new(extent_count: u64, extent_bytes: u64, concurrency: usize) -> Self {
        let create_payload = |_| {
            let mut buffer = Buffer::allocate(extent_bytes as usize);
            rand::rng().fill_bytes(&mut buffer);
            let checksums = compute_checksums(0, &buffer);
            (buffer.into_bytes(), checksums)
        };
        Self { extent_count, extent_bytes, concurrency, payloads: (0..PAYLOAD_COUNT).map(create_payload).collect() }
    }

    pub fn get_checkpoint_bytes(&self) -> u64 {
        self.extent_count * self.extent_bytes
    }

    fn create_extent(&self, checkpoint: u64, index: u64) -> (GroupIndex, NewExtent) {
        let extent = Extent {
            version: Version { epoch: Epoch(1), sequence: checkpoint * self.extent_count + index + 1 },
            data_id: DataId(checkpoint * FILE_COUNT + index % FILE_COUNT),
            offset: index / FILE_COUNT * self.extent_bytes.next_multiple_of(BLOCK_SIZE_BYTES),
            length: self.extent_bytes,
            kind: ExtentKind::Data,
        };
        let (payload, checksums) = self.payloads[(index % PAYLOAD_COUNT) as usize].clone();
        (
            GroupIndex((index % GROUP_COUNT) as u32),
            NewExtent { extent, content: epochfs_store::ExtentContent::Data { checksums, payload } },
        )
    }

    /// Commits each extent, and after its sync the durable version, as a storage server does.
    pub async fn write_checkpoint(&self, store: &BenchmarkStore, checkpoint: u64) -> Result<()> {
        let write_extent = async |index| {
            let (group, content) = self.create_extent(checkpoint, index);
            let version = content.extent.version;
            let position = store.lock_group(group).commit(vec![Operation::Put(content)], None)?;
            store.wait_synced(position).await.map(|()| (group, version))
        };
        let mut writes = stream::iter(0..self.extent_count).map(write_extent).buffered(self.concurrency);
        while let Some((group, version)) = writes.try_next().await? {
            store.lock_group(group).commit(vec![Operation::SetDurableVersion(version)], None)?;
        }
        Ok(store.sync_all().await?)
    }

    /// Reads one file after another. The store verifies every byte against the checksums of the write.
    pub async fn read_checkpoint(&self, store: &BenchmarkStore, checkpoint: u64) -> Result<()> {
        let start_read = |index| {
            let (store, (group, new)) = (store.clone(), self.create_extent(checkpoint, index));
            tokio::spawn(async move {
                let (extent, payload) = (new.extent, new.get_payload());
                let pieces = store.lock_group(group).resolve_range(extent.data_id, extent.get_range());
                let (range, stored_extent) = pieces.first().context("an extent is missing")?;
                let bytes = store.read_extent(stored_extent, range.clone()).await?;
                ensure!(
                    bytes.len() == payload.len() && bytes.last_chunk::<8>() == payload.last_chunk(),
                    "wrong payload"
                );
                Ok(())
            })
        };
        let indexes =
            (0..FILE_COUNT).flat_map(|file_index| (file_index..self.extent_count).step_by(FILE_COUNT as usize));
        let reads = stream::iter(indexes).map(start_read).buffer_unordered(self.concurrency);
        reads.map(|result| result?).try_collect().await
    }

    pub async fn delete_checkpoint(&self, store: &BenchmarkStore, checkpoint: u64) -> Result<()> {
        for data_id in checkpoint * FILE_COUNT..(checkpoint + 1) * FILE_COUNT {
            store.delete_data(vec![DataId(data_id)]).await?;
        }
        Ok(())
    }
}

/// Measures the elapsed time and this process's CPU time. The kernel's own threads are not included.
pub struct Stopwatch {
    start_time: Instant,
    start_cpu_seconds: f64,
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { start_time: Instant::now(), start_cpu_seconds: get_cpu_seconds() }
    }

    pub fn format_rate(&self, byte_count: u64) -> String {
        let (gib, seconds) = (byte_count as f64 / crate::GIB as f64, self.start_time.elapsed().as_secs_f64());
        let cpu_seconds = get_cpu_seconds() - self.start_cpu_seconds;
        format!("{seconds:.2} s, {:.2} GiB/s, {:.3} CPU s/GiB", gib / seconds, cpu_seconds / gib)
    }
}

/// Returns the value `name` of the file `/proc/self/{file_name}`.
pub fn read_process_counter(file_name: &str, name: &str) -> Result<u64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc/self/{file_name} has no {name}"))?.parse()?)
}
