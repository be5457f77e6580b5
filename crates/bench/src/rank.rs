//! The work of one rank.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use epochfs_runtime::{Buffer, Task};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::calls::{Call, CallLog};
use crate::data::{count_wrong_bytes, fill_data};
use crate::fields::FieldTable;
use crate::file_system::{AccessMode, FileSystem, OpenFile};
use crate::{Checkpoint, Pattern};

/// What every rank does in a phase.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Opens its file, writes its records, syncs and closes. It then renames an irregular file.
    Write,
    /// Reads its records through another client than the one that wrote them, and compares them.
    Verify,
    /// Reads and compares randomly chosen fields of all files.
    ReadFields {
        /// How long to read.
        duration: Duration,
        /// Exponent of the Zipf distribution of the fields' popularity. With 0 it is uniform.
        skew: f64,
        /// The rate that each rank does not exceed.
        bytes_per_second: Option<f64>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RankResult {
    /// Before the first open.
    pub start_time: SystemTime,
    /// After the last close or rename.
    pub end_time: SystemTime,
    pub bytes: u64,
    pub wrong_bytes: u64,
    /// For a write, the time of the sync and the close. For fields, the time of each read.
    pub latencies: Vec<Duration>,
    pub calls: CallLog,
}

pub(crate) struct Rank {
    pub index: u32,
    pub checkpoint: Checkpoint,
    pub file_system: FileSystem,
    /// Bytes that the process's ranks have transferred.
    pub progress_bytes: watch::Sender<u64>,
}

impl Rank {
    /// `fields` is the table for [`Operation::ReadFields`].
    pub fn spawn_operation(self, operation: Operation, fields: Option<Arc<FieldTable>>) -> Task<Result<RankResult>> {
        self.file_system.clone().spawn_task(async move {
            self.run_operation(operation, fields.as_deref()).await.with_context(|| format!("rank {}", self.index))
        })
    }

    async fn run_operation(&self, operation: Operation, fields: Option<&FieldTable>) -> Result<RankResult> {
        let start_time = SystemTime::now();
        let (latencies, calls) = Default::default();
        let mut result = RankResult { start_time, end_time: start_time, bytes: 0, wrong_bytes: 0, latencies, calls };
        match (operation, fields) {
            (Operation::ReadFields { duration, bytes_per_second, .. }, Some(fields)) => {
                self.read_fields(fields, duration, bytes_per_second, &mut result).await?
            }
            (Operation::Write, _) => self.write_records(&mut result).await?,
            _ => self.verify_records(&mut result).await?,
        }
        result.end_time = SystemTime::now();
        Ok(result)
    }

    async fn write_records(&self, result: &mut RankResult) -> Result<()> {
        let file_index = self.checkpoint.get_file_index(self.index);
        let (path, seed) = (self.checkpoint.get_file_path(file_index), self.checkpoint.get_file_seed(file_index));
        let is_irregular = self.checkpoint.pattern == Pattern::Irregular;
        let temporary_path = is_irregular.then(|| self.checkpoint.get_temporary_path(file_index));
        let mode = if self.checkpoint.pattern == Pattern::Slabs { AccessMode::ReadWrite } else { AccessMode::Write };
        let open = self.file_system.open_file(temporary_path.as_ref().unwrap_or(&path), mode);
        let file = result.calls.time_call(Call::Open, open).await?;
        let mut records = self.checkpoint.iter_records(self.index);
        let header = if self.checkpoint.has_header(self.index) { records.next() } else { None };
        if let Some(header) = &header {
            // The first version has other bytes, so that verification detects a lost rewrite.
            write_range(&file, !seed, header, &mut result.calls).await?;
        }
        for record in records.chain(header) {
            write_range(&file, seed, &record, &mut result.calls).await?;
            self.count_bytes(&record, result);
        }
        let close_start = Instant::now();
        result.calls.time_call(Call::SyncAndClose, file.save_and_close()).await?;
        result.latencies.push(close_start.elapsed());
        if let Some(temporary_path) = temporary_path {
            result.calls.time_call(Call::Rename, self.file_system.rename_path(&temporary_path, &path)).await?;
        }
        Ok(())
    }

    async fn verify_records(&self, result: &mut RankResult) -> Result<()> {
        let file_index = self.checkpoint.get_file_index(self.index);
        let path = self.checkpoint.get_file_path(file_index);
        let file = result.calls.time_call(Call::Open, self.file_system.open_file(&path, AccessMode::Read)).await?;
        let holes = self.checkpoint.list_holes();
        for record in self.checkpoint.iter_verified_ranges(self.index) {
            self.verify_range(&file, file_index, &holes, record.clone(), result).await?;
            self.count_bytes(&record, result);
        }
        for hole in holes.iter().skip(self.index as usize).step_by(self.checkpoint.get_read_rank_count() as usize) {
            self.verify_range(&file, file_index, &holes, hole.clone(), result).await?;
        }
        let size = self.checkpoint.get_file_size(file_index);
        let excess_data = file.read(size..size + 1).await?;
        result.wrong_bytes += excess_data.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        Ok(())
    }

    async fn read_fields(
        &self,
        fields: &FieldTable,
        duration: Duration,
        bytes_per_second: Option<f64>,
        result: &mut RankResult,
    ) -> Result<()> {
        let (mut files, holes) = (BTreeMap::new(), self.checkpoint.list_holes());
        let start = Instant::now();
        while start.elapsed() < duration {
            let (file_index, range) = fields.choose_field();
            if let Some(rate) = bytes_per_second {
                // The random part keeps the ranks from starting in step.
                let due_bytes = result.bytes + rand::random_range(0..range.end - range.start);
                let due_time = Duration::from_secs_f64((due_bytes as f64 / rate).min(duration.as_secs_f64()));
                tokio::time::sleep_until((start + due_time).into()).await;
                if start.elapsed() >= duration {
                    break;
                }
            }
            let file = match files.entry(file_index) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(
                    self.file_system.open_file(&self.checkpoint.get_file_path(file_index), AccessMode::Read).await?,
                ),
            };
            let latency = self.verify_range(file, file_index, &holes, range.clone(), result).await?;
            self.count_bytes(&range, result);
            result.latencies.push(latency);
        }
        Ok(())
    }

    /// Reads and compares `range`, and returns the time of the read. Missing bytes count as wrong.
    async fn verify_range(
        &self,
        file: &OpenFile,
        file_index: u32,
        holes: &[Range<u64>],
        range: Range<u64>,
        result: &mut RankResult,
    ) -> Result<Duration> {
        let read_start = Instant::now();
        let chunks = file.read(range.clone()).await?;
        let latency = read_start.elapsed();
        result.calls.record_call(Call::Read, latency, SystemTime::now());
        let mut offset = range.start;
        for chunk in chunks {
            result.wrong_bytes += count_wrong_bytes(self.checkpoint.get_file_seed(file_index), holes, offset, &chunk);
            offset += chunk.len() as u64;
        }
        result.wrong_bytes += range.end.abs_diff(offset);
        Ok(latency)
    }

    fn count_bytes(&self, range: &Range<u64>, result: &mut RankResult) {
        result.bytes += range.end - range.start;
        self.progress_bytes.send_modify(|bytes| *bytes += range.end - range.start);
    }
}

async fn write_range(file: &OpenFile, seed: u64, range: &Range<u64>, calls: &mut CallLog) -> Result<()> {
    let mut data = Buffer::allocate((range.end - range.start) as usize);
    fill_data(seed, range.start, &mut data);
    calls.time_call(Call::Write, file.write(range.start, data)).await
}
