//! The tasks that make commits durable, in three overlapping stages, and the tasks that free segments.
//!
//! 1. One writer per lane appends payloads to segments.
//! 2. The segments that were written are synced, all at once.
//! 3. The records whose payloads are synced are appended to the journal, which is then synced.
//!
//! Each [`Stream`] has its own first two stages.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::{SECTOR_BYTES, record_coverage, run_blocking};
use futures::future::{Either, join_all};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::StoreError;
use crate::error::sync_directory;
use crate::frame::TARGET_BODY_BYTES;
use crate::journal::{Journal, encode_frame};
use crate::log::{DirtySegment, Log, Stream};
use crate::snapshot::SnapshotTrigger;
use crate::stall::OperationKind;
use crate::store::Shared;

/// Stays below Linux's limit of 1024 buffers in one `pwritev`.
const MAX_BUFFER_COUNT: usize = 1000;
/// Reuse pays off only while writes follow deletions closely. After this time without a write, the pool is released.
const POOL_IDLE_TIME: Duration = Duration::from_secs(15);
/// A writer stops gathering payloads at this length, so that they are released and synced soon.
const TARGET_WRITE_BYTES: usize = 2 << 20;
const MAX_INLINE_BYTES: u64 = 128 << 10;
const FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SPACE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Runs `operation`, which writes about `length` bytes, on a thread that may block.
///
/// A short operation on tmpfs runs on the calling thread, because it takes less time than waking another one.
async fn run_disk_operation<T: Send + 'static>(
    log: &Log,
    length: u64,
    operation: impl FnOnce() -> T + Send + 'static,
) -> T {
    if log.geometry.is_in_memory && length <= MAX_INLINE_BYTES {
        tokio::task::coop::consume_budget().await;
        return operation();
    }
    run_blocking(operation).await
}

async fn run_sync(
    log: &Log,
    directory_index: usize,
    sync: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
) -> Result<(), StoreError> {
    let _operation = log.files.activity.start_operation(directory_index, OperationKind::Sync);
    let start_time = Instant::now();
    run_disk_operation(log, 0, sync).await?;
    let statistics = &mut log.state.lock().directory_statistics[directory_index];
    statistics.sync_count += 1;
    statistics.sync_time += start_time.elapsed();
    Ok(())
}

/// Like [`run_disk_operation`], but repeats `operation` for as long as it finds the file system full.
async fn retry_while_full<T: Send + 'static>(
    log: &Log,
    length: u64,
    operation: impl FnOnce() -> Result<T, StoreError> + Clone + Send + 'static,
) -> Result<T, StoreError> {
    let mut result = run_disk_operation(log, length, operation.clone()).await;
    let Some(error) = result.as_ref().err().filter(|error| error.is_out_of_space()) else { return result };
    record_coverage("store_file_system_full");
    tracing::warn!(%error, "waiting for free space in the file system");
    log.state.lock().allocator.stalled_write_count += 1;
    log.pool_signal.notify_one();
    while result.as_ref().is_err_and(StoreError::is_out_of_space) {
        tokio::time::sleep(FULL_RETRY_INTERVAL).await;
        result = run_blocking(operation.clone()).await;
    }
    log.state.lock().allocator.stalled_write_count -= 1;
    result
}

pub(crate) async fn write_payloads(log: Arc<Log>, lane_index: usize) -> Result<Infallible, StoreError> {
    let directory_index = log.state.lock().allocator.get_directory_index(lane_index);
    loop {
        let (queued_bytes, file_key) = {
            let lane = &log.state.lock().allocator.lanes[lane_index];
            (lane.queued_bytes, lane.queue.front().map(|(_, segment)| (segment.id, lane.mode)))
        };
        let Some((segment_id, mode)) = file_key else {
            log.lane_signals[lane_index].notified().await;
            continue;
        };
        // Opening a file can wait for a descriptor, also on tmpfs.
        let length = if log.files.find_open_file(segment_id, mode).is_some() { queued_bytes } else { u64::MAX };
        let writer_log = log.clone();
        let operation = Arc::new(log.files.activity.start_operation(directory_index, OperationKind::Write));
        let write_batches = move || {
            // A thread that was woken for a long write keeps going until the lane is empty.
            while write_batch(&writer_log, lane_index)? && queued_bytes > MAX_INLINE_BYTES {
                operation.record_progress();
            }
            Ok(())
        };
        retry_while_full(&log, length, write_batches).await?;
    }
}

/// Writes the first payloads of a lane with one system call. Returns `false` if the lane is empty.
fn write_batch(log: &Log, lane_index: usize) -> Result<bool, StoreError> {
    let state = log.state.lock();
    let lane = &state.allocator.lanes[lane_index];
    let (mode, Some((_, segment))) = (lane.mode, lane.queue.front().cloned()) else { return Ok(false) };
    let (stream, reused_bytes) = (lane.stream, state.allocator.segments[&segment.id].reused_bytes);
    let unwritten_payloads = segment.unwritten_payloads.lock();
    drop(state);
    let offset = unwritten_payloads[0].0;
    let is_in_batch = |(payload_offset, _): &&(u32, Bytes)| ((payload_offset - offset) as usize) < TARGET_WRITE_BYTES;
    let batch = unwritten_payloads.iter().take(MAX_BUFFER_COUNT).take_while(is_in_batch);
    let payloads: Vec<Bytes> = batch.map(|(_, payload)| payload.clone()).collect();
    drop(unwritten_payloads);

    let file = log.files.open_file(segment.id, mode)?;
    let parts: Vec<_> = payloads.iter().flat_map(|payload| mode.prepare_buffers(payload)).collect();
    let mut buffers: Vec<_> = parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
    let written_bytes: u64 = parts.iter().map(|part| part.len() as u64).sum();
    let end_offset = u64::from(offset) + written_bytes;
    // The kernel would otherwise read the sector first, or rewrite it later to extend the file.
    let padding_bytes = end_offset.next_multiple_of(log.geometry.sector_bytes) - end_offset;
    buffers.extend((padding_bytes > 0).then(|| IoSlice::new(&[0; SECTOR_BYTES][..padding_bytes as usize])));
    let start_time = Instant::now();
    log.files.check_io("write", segment.id, file.write_at(offset.into(), &mut buffers))?;
    segment.unwritten_payloads.lock().drain(..payloads.len());

    let mut state = log.state.lock();
    let statistics = &mut state.directory_statistics[usize::from(segment.id.directory_index)];
    statistics.written_bytes += written_bytes;
    statistics.write_count += 1;
    statistics.write_time += start_time.elapsed();
    let is_created = offset == 0 && reused_bytes == 0;
    let entry = state.dirty_segments[stream.to_index()].entry(segment.id);
    entry.or_insert(DirtySegment { file, is_created, segment }).is_created |= is_created;
    state.allocator.finish_write(lane_index, payloads.len(), written_bytes);
    drop(state);
    log.get_sync_signal(stream).notify_one();
    Ok(true)
}

/// Publishes, in `synced_position`, the position up to which all payloads of `stream` are synced.
pub(crate) async fn sync_payloads(
    log: Arc<Log>,
    stream: Stream,
    synced_position: watch::Sender<u64>,
) -> Result<Infallible, StoreError> {
    loop {
        log.get_sync_signal(stream).notified().await;
        let (written_position, dirty_segments) = {
            let mut state = log.state.lock();
            let written_position = state.get_written_position(stream);
            if written_position == *synced_position.borrow() {
                continue;
            }
            state.allocator.sync_positions[stream.to_index()] = written_position;
            (written_position, std::mem::take(&mut state.dirty_segments[stream.to_index()]))
        };
        let created_segments = dirty_segments.iter().filter(|(_, dirty)| dirty.is_created);
        let directory_indexes: BTreeSet<_> = created_segments.map(|(id, _)| usize::from(id.directory_index)).collect();
        let directory_syncs = directory_indexes.into_iter().map(|index| {
            let disk = log.files.disks[index].clone();
            Either::Left(run_sync(&log, index, move || sync_directory(&*disk)))
        });
        let segment_syncs = dirty_segments.values().map(|dirty| {
            let (segment_id, file) = (dirty.segment.id, dirty.file.clone());
            let (files, index) = (log.files.clone(), segment_id.directory_index.into());
            Either::Right(run_sync(&log, index, move || files.check_io("sync", segment_id, file.sync_data())))
        });
        let syncs: Vec<_> = segment_syncs.chain(directory_syncs).collect();
        join_all(syncs).await.into_iter().collect::<Result<(), _>>()?;
        synced_position.send_replace(written_position);
    }
}

/// Appends the records up to `ready_position` to the journal.
pub(crate) async fn write_journal(
    log: Arc<Log>,
    journal: Arc<Mutex<Journal>>,
    snapshot_trigger: Arc<SnapshotTrigger>,
    ready_position: watch::Sender<u64>,
) -> Result<Infallible, StoreError> {
    loop {
        let synced_position = log.get_synced_position();
        let is_ready = |position: &u64| *position > synced_position;
        let ready_count =
            *ready_position.subscribe().wait_for(is_ready).await.expect("this task owns a sender") - synced_position;
        let records = take_records(&log, ready_count as usize);
        let record_count = records.len() as u64;
        let body = Bytes::from(encode_frame(synced_position + 1, &records));
        let body_bytes = body.len() as u64;
        let (writer_log, journal) = (log.clone(), journal.clone());
        let append_frame = move || {
            let frame_bytes = journal.lock().append_frame(&body, record_count, writer_log.geometry.journal_bytes)?;
            writer_log.set_synced_position(synced_position + record_count);
            writer_log.refresh_free_space().map(|()| frame_bytes)
        };
        let _operation = log.files.activity.start_operation(0, OperationKind::JournalWrite);
        snapshot_trigger.add_replay_cost(retry_while_full(&log, body_bytes, append_frame).await?);
    }
}

/// Takes the records of the next frame, of which there are between 1 and `ready_count`.
fn take_records(log: &Log, ready_count: usize) -> Vec<Vec<u8>> {
    let mut state = log.state.lock();
    let mut body_bytes = 0;
    let has_room = |record: &&Vec<u8>| {
        body_bytes += record.len();
        body_bytes - record.len() < TARGET_BODY_BYTES
    };
    let record_count = state.records.iter().take(ready_count).take_while(has_room).count();
    state.records.drain(..record_count).collect()
}

/// Moves retired segments to the pool.
///
/// It must keep the index alive: dropping the index at shutdown retires the segments that hold data too.
pub(crate) async fn free_segments<M>(shared: Arc<Shared<M>>) -> Result<Infallible, StoreError> {
    let log = &shared.log;
    loop {
        log.files.retirement_signal.notified().await;
        let segment_ids = log.files.take_retired_segments();
        // A record has its position before it is applied, so this covers the records that emptied the segments.
        log.sync_all().await?;
        shared.watermarks.write_watermarks().await?;
        log.state.lock().allocator.free_segments(&segment_ids);
        log.pool_signal.notify_one();
    }
}

/// Removes the free segments that exceed the pool's limit, and all of them once the store is idle.
pub(crate) async fn trim_pool(log: Arc<Log>) -> Result<Infallible, StoreError> {
    let (mut allocation_count, mut allocation_time) = (0, Instant::now());
    loop {
        // Other programs change the free space without a signal.
        tokio::time::timeout(SPACE_REFRESH_INTERVAL, log.pool_signal.notified()).await.ok();
        let current_count = log.state.lock().allocator.allocation_count;
        if current_count != allocation_count {
            (allocation_count, allocation_time) = (current_count, Instant::now());
        }
        let (log, is_idle) = (log.clone(), allocation_time.elapsed() >= POOL_IDLE_TIME);
        let take_excess_segment = move |log: &Log| log.state.lock().allocator.take_excess_segment(is_idle);
        run_blocking(move || {
            log.refresh_free_space()?;
            std::iter::from_fn(|| take_excess_segment(&log)).try_for_each(|id| log.files.remove_file(id))
        })
        .await?;
    }
}
