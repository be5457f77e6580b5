//! The tasks that make commits durable, in three overlapping stages, and the tasks that free segments.
//!
//! 1. One writer per write queue appends payloads to segments.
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
use epochfs_runtime::{Disk, SECTOR_BYTES, record_coverage};
use futures::future::{Either, join_all};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::StoreError;
use crate::directories::directory::Directory;
use crate::directories::stall::OperationKind;
use crate::error::sync_directory;
use crate::format::frame::TARGET_BODY_BYTES;
use crate::format::journal::encode_frame;
use crate::log::gathering::{has_full_batch, wait_for_payloads};
use crate::log::tail::{DirtySegment, Log, Stream};
use crate::options::MAX_INLINE_BYTES;
use crate::store::Shared;

/// Stays below Linux's limit of 1024 buffers in one `pwritev`.
const MAX_BUFFER_COUNT: usize = 1000;
/// Reuse pays off only while writes follow deletions closely. After this time without a write, the pool is released.
const POOL_IDLE_TIME: Duration = Duration::from_secs(15);
/// A writer stops gathering payloads at this length, so that they are released and synced soon.
const TARGET_WRITE_BYTES: usize = 2 << 20;
const FULL_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SPACE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Returns false if the directory has failed.
async fn run_sync(
    log: &Log,
    directory: &Directory,
    sync: impl FnOnce(&Arc<dyn Disk>) -> Result<(), StoreError> + Send + 'static,
) -> Result<bool, StoreError> {
    let start_time = Instant::now();
    let result = log.run_sized_write(directory, (OperationKind::Sync, 0), |disk, _| sync(disk)).await?;
    let statistics = &mut log.state.lock().directory_statistics[directory.index];
    statistics.sync_count += 1;
    statistics.sync_time += start_time.elapsed();
    Ok(result.is_some())
}

/// Repeats `attempt` for as long as it finds a file system full.
pub(crate) async fn retry_while_full<T, F: Future<Output = Result<T, StoreError>>>(
    log: &Log,
    attempt: impl Fn() -> F,
) -> Result<T, StoreError> {
    let mut result = attempt().await;
    let Some(error) = result.as_ref().err().filter(|error| error.is_out_of_space()) else { return result };
    record_coverage("store_file_system_full");
    tracing::warn!(%error, "waiting for free space in the file system");
    log.state.lock().allocator.stalled_write_count += 1;
    log.pool_signal.notify_one();
    while result.as_ref().is_err_and(StoreError::is_out_of_space) {
        tokio::time::sleep(FULL_RETRY_INTERVAL).await;
        result = attempt().await;
    }
    log.state.lock().allocator.stalled_write_count -= 1;
    result
}

pub(crate) async fn write_payloads(log: Arc<Log>, write_queue_index: usize) -> Result<Infallible, StoreError> {
    let directory = &log.files.directories[log.state.lock().allocator.get_directory_index(write_queue_index)];
    let mut write_time = None;
    loop {
        wait_for_payloads(&log, write_queue_index, write_time).await;
        write_time = Some(Instant::now());
        let (queued_bytes, file_key) = {
            let write_queue = &log.state.lock().allocator.write_queues[write_queue_index];
            (write_queue.queued_bytes, write_queue.queue.front().map(|(_, segment)| (segment.id, write_queue.mode)))
        };
        let Some((segment_id, mode)) = file_key else { continue };
        // Opening a file can wait for a descriptor, also on tmpfs.
        let length = if log.files.find_open_file(segment_id, mode).is_some() { queued_bytes } else { u64::MAX };
        let write_batches = || {
            let writer_log = log.clone();
            log.run_sized_write(directory, (OperationKind::Write, length), move |_, operation| {
                // A thread that was woken for a long write keeps going while the write queue has enough.
                while write_batch(&writer_log, write_queue_index)?
                    && queued_bytes > MAX_INLINE_BYTES
                    && has_full_batch(&writer_log, write_queue_index)
                {
                    operation.record_progress();
                }
                Ok(())
            })
        };
        retry_while_full(&log, write_batches).await?;
    }
}

/// Writes the first payloads of a write queue with one system call. Returns `false` if the write queue is empty.
fn write_batch(log: &Log, write_queue_index: usize) -> Result<bool, StoreError> {
    let state = log.state.lock();
    let write_queue = &state.allocator.write_queues[write_queue_index];
    let (mode, Some((_, segment))) = (write_queue.mode, write_queue.queue.front().cloned()) else { return Ok(false) };
    let (stream, reused_bytes) = (write_queue.stream, state.allocator.segments[&segment.id].reused_bytes);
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

    let mut state = log.state.lock();
    if !segment.directory.is_writable() {
        // Its write queues have been cleared.
        return Ok(false);
    }
    let is_retained = stream == Stream::Records && state.has_roster && state.directory_statistics.len() > 1;
    let retained_count = if is_retained { payloads.len() } else { 0 };
    let mut unwritten_payloads = segment.unwritten_payloads.lock();
    if is_retained {
        segment.unsynced_payloads.lock().extend(unwritten_payloads.range(..retained_count).cloned());
    }
    unwritten_payloads.drain(..payloads.len());
    drop(unwritten_payloads);
    let statistics = &mut state.directory_statistics[usize::from(segment.id.directory_index)];
    statistics.written_bytes += written_bytes;
    statistics.write_count += 1;
    statistics.write_time += start_time.elapsed();
    let is_created = offset == 0 && reused_bytes == 0;
    let entry = state.dirty_segments[stream.to_index()].entry(segment.id);
    let dirty = entry.or_insert(DirtySegment { file, is_created, segment, retained_count: 0 });
    (dirty.is_created, dirty.retained_count) = (dirty.is_created | is_created, dirty.retained_count + retained_count);
    state.allocator.finish_write(write_queue_index, payloads.len(), written_bytes);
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
        let (written_position, failure_count, dirty_segments) = {
            let mut state = log.state.lock();
            let written_position = state.get_written_position(stream);
            let is_blocked = match stream {
                Stream::Records => {
                    state.relocated_failure_count < state.failure_count || written_position < state.min_sync_position
                }
                Stream::Fragments { directory_index } => !log.files.directories[directory_index].is_writable(),
            };
            if written_position == *synced_position.borrow() || is_blocked {
                continue;
            }
            state.allocator.sync_positions[stream.to_index()] = written_position;
            (written_position, state.failure_count, std::mem::take(&mut state.dirty_segments[stream.to_index()]))
        };
        let created_segments = dirty_segments.iter().filter(|(_, dirty)| dirty.is_created);
        let directory_indexes: BTreeSet<_> = created_segments.map(|(id, _)| usize::from(id.directory_index)).collect();
        let directory_syncs = directory_indexes
            .into_iter()
            .map(|index| Either::Left(run_sync(&log, &log.files.directories[index], |disk| sync_directory(&**disk))));
        let segment_syncs = dirty_segments.values().map(|dirty| {
            let (segment_id, file, files) = (dirty.segment.id, dirty.file.clone(), log.files.clone());
            let sync = move |_: &Arc<dyn Disk>| files.check_io("sync", segment_id, file.sync_data());
            Either::Right(run_sync(&log, &dirty.segment.directory, sync))
        });
        let syncs: Vec<_> = segment_syncs.chain(directory_syncs).collect();
        let results = join_all(syncs).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (mut synced_payloads, state) = (Vec::new(), log.state.lock());
        for DirtySegment { segment, retained_count, .. } in
            dirty_segments.values().filter(|item| item.retained_count > 0)
        {
            if segment.directory.is_writable() {
                synced_payloads.extend(segment.unsynced_payloads.lock().drain(..retained_count));
            }
        }
        let is_synced =
            if stream == Stream::Records { state.failure_count == failure_count } else { !results.contains(&false) };
        drop(state);
        if is_synced {
            synced_position.send_replace(written_position);
        }
    }
}

/// Appends the records up to `ready_position` to the journal.
pub(crate) async fn write_journal<M>(
    shared: Arc<Shared<M>>,
    ready_position: watch::Sender<u64>,
) -> Result<Infallible, StoreError> {
    let log = &shared.log;
    loop {
        let synced_position = log.get_synced_position();
        let is_ready = |position: &u64| *position > synced_position;
        let ready_count =
            *ready_position.subscribe().wait_for(is_ready).await.expect("this task owns a sender") - synced_position;
        let records = take_records(log, ready_count as usize);
        let record_count = records.len() as u64;
        let body = Bytes::from(encode_frame(synced_position + 1, &records));
        let frame_bytes = retry_while_full(log, || shared.mirrors.append_frame(body.clone(), record_count)).await?;
        retry_while_full(log, || log.save_roster()).await?;
        log.set_synced_position(synced_position + record_count);
        log.space_signal.notify_one();
        shared.snapshot_trigger.add_replay_cost(frame_bytes);
    }
}

/// Reads the free space after each journal write.
pub(crate) async fn refresh_free_space(log: Arc<Log>) -> Result<Infallible, StoreError> {
    loop {
        log.space_signal.notified().await;
        log.refresh_free_space().await?;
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
        let is_idle = allocation_time.elapsed() >= POOL_IDLE_TIME;
        log.refresh_free_space().await?;
        let take_excess_segment = || log.state.lock().allocator.take_excess_segment(is_idle);
        while let Some(segment_id) = take_excess_segment() {
            let files = log.files.clone();
            let remove = move |_: &_| files.remove_file(segment_id);
            log.run_write(log.files.get_directory(segment_id), OperationKind::Probe, remove).await?;
        }
    }
}
