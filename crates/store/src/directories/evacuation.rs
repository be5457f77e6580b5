//! Moves the payloads out of the directories that are draining or have failed, and reports those that are unreadable.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage, run_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::compaction::{LivePayload, find_live_payloads, move_batch, yield_to_commits};
use crate::directories::directory::{Directory, DirectoryState};
use crate::directories::membership::erase_directory;
use crate::directories::stall::OperationKind;
use crate::format::forwarding::{StoreLocation, write_forwarding};
use crate::format::segment::SegmentId;
use crate::log::tail::Stream;
use crate::store::Shared;
use crate::{GroupMetadata, StoreError};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two scans of the index is at least this, and [`PAUSE_FACTOR`] times the duration of a scan.
const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(2);
const PAUSE_FACTOR: u32 = 4;
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(60);

/// Copies the payloads that a failed directory has not synced from memory to the others. Later syncs wait for that.
pub(crate) async fn relocate_unsynced_payloads<M: GroupMetadata>(
    shared: Arc<Shared<M>>,
) -> Result<Infallible, StoreError> {
    let (log, mut changes) = (&shared.log, shared.log.changes.subscribe());
    loop {
        let (failure_count, segments) = {
            let state = log.state.lock();
            let is_pending = state.relocated_failure_count < state.failure_count;
            (state.failure_count, is_pending.then(|| state.allocator.list_unsynced_failed_segments()))
        };
        let Some(segments) = segments else {
            changes.changed().await.expect("the log owns the sender");
            continue;
        };
        let segment_ids = Vec::from_iter(segments.iter().map(|segment| segment.id));
        if !segment_ids.is_empty() && is_safeguard_enabled(Safeguard::PayloadRelocation) {
            let shared = shared.clone();
            run_blocking(move || copy_from_memory(&shared, &segment_ids)).await?;
        }
        segments.iter().for_each(|segment| segment.discard_unsynced_payloads());
        let state = &mut *log.state.lock();
        (state.relocated_failure_count, state.min_sync_position) = (failure_count, state.last_position);
        log.get_sync_signal(Stream::Records).notify_one();
    }
}

fn copy_from_memory<M: GroupMetadata>(shared: &Shared<M>, segment_ids: &[SegmentId]) -> Result<(), StoreError> {
    let found_payloads =
        find_live_payloads(shared, |location| segment_ids.contains(&location.segment.id) && location.is_in_memory());
    for (segment_id, mut payloads) in found_payloads {
        record_coverage("store_payload_relocated");
        while !payloads.is_empty() {
            let errors = move_batch(shared, segment_id, &mut payloads, u64::MAX);
            // A payload that was corrupt before its move is reported as missing.
            errors.into_iter().find(|error| !error.is_unreadable_payload()).map_or(Ok(()), Err)?;
        }
    }
    Ok(())
}

pub(crate) async fn evacuate_directories<M: GroupMetadata>(shared: Arc<Shared<M>>) -> Result<Infallible, StoreError> {
    let (log, mut changes) = (&shared.log, shared.log.changes.subscribe());
    let (mut closed_indexes, mut next_scan_time) = (Vec::new(), Instant::now());
    loop {
        let is_leaving = |item: &&Arc<Directory>| {
            item.get_state() != DirectoryState::Active && !closed_indexes.contains(&item.index)
        };
        let directories = Vec::from_iter(log.files.directories.iter().filter(is_leaving));
        let is_relocated = {
            let state = log.state.lock();
            state.relocated_failure_count == state.failure_count
        };
        let has_payloads = directories.iter().any(|directory| directory.get_live_bytes() > 0);
        if has_payloads && is_relocated && Instant::now() >= next_scan_time {
            let start_time = Instant::now();
            tokio::select! {
                biased;
                // The payloads of another failed directory must be found soon.
                _ = changes.changed() => continue,
                result = move_payloads(&shared) => result?,
            }
            next_scan_time =
                Instant::now() + (start_time.elapsed() * PAUSE_FACTOR).clamp(MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL);
        }
        for directory in directories.iter().filter(|directory| directory.get_live_bytes() == 0) {
            if close_directory(&shared, directory).await? {
                closed_indexes.push(directory.index);
            }
        }
        let delay = if directories.is_empty() { Duration::MAX } else { POLL_INTERVAL };
        if timeout(delay, changes.changed()).await.is_ok() {
            next_scan_time = Instant::now();
        }
    }
}

/// Tries to move each payload of the leaving directories once, first those of failed ones.
async fn move_payloads<M: GroupMetadata>(shared: &Arc<Shared<M>>) -> Result<(), StoreError> {
    let (log, scanned_shared) = (&shared.log, shared.clone());
    let scan = move || find_live_payloads(&scanned_shared, |location| !location.segment.directory.is_active());
    let mut segments: Vec<(SegmentId, Vec<LivePayload>)> = Vec::from_iter(run_blocking(scan).await);
    let get_directory = |segment_id: &SegmentId| &log.files.directories[segment_id.directory_index.into()];
    segments.sort_by_cached_key(|(segment_id, _)| get_directory(segment_id).is_writable());
    for (segment_id, mut payloads) in segments {
        let directory = get_directory(&segment_id);
        while !payloads.is_empty() {
            let (start_time, batch_shared, was_hung) = (Instant::now(), shared.clone(), directory.is_hung());
            let max_bytes = log.state.lock().allocator.get_usage().repair_bytes;
            let batch = move || (move_batch(&batch_shared, segment_id, &mut payloads, max_bytes), payloads);
            let errors;
            (errors, payloads) = tokio::select! {
                biased;
                result = run_blocking(batch) => result,
                () = directory.wait_for_condition(|condition| condition.is_hung), if !was_hung => return Ok(()),
            };
            log.sync_all().await?;
            if errors.contains(&StoreError::Full) && !errors.iter().any(StoreError::is_unreadable_payload) {
                log.request_space();
                // The segment is readable. Another one may not be.
                break;
            }
            if directory.is_writable() {
                yield_to_commits(log, start_time.elapsed()).await;
            }
        }
    }
    Ok(())
}

/// Closes the files of `directory`, which has no payloads, so that it can be unmounted. It is false if it has the index.
async fn close_directory<M: GroupMetadata>(shared: &Shared<M>, directory: &Arc<Directory>) -> Result<bool, StoreError> {
    let log = &shared.log;
    log.sync_all().await?;
    let is_drained = {
        let state = &mut *log.state.lock();
        if state.layout.contains(directory.index) {
            return Ok(false);
        }
        let is_drained = directory.get_state() == DirectoryState::Draining;
        if is_drained {
            log.set_directory_state(state, directory, DirectoryState::Drained);
        }
        is_drained
    };
    crate::log::pipeline::retry_while_full(log, || log.save_roster()).await?;
    if is_drained {
        record_coverage("store_directory_drained");
        let directory_names = log.files.directories.iter_writable().map(|other| other.name.clone()).collect();
        let location = StoreLocation { store_id: shared.store_id, directory_names };
        let erasure = directory.run_operation(OperationKind::Probe, false, move |disk, _| {
            // On a full file system, the erasure makes room for the file.
            let result = write_forwarding(disk, &location);
            erase_directory(&**disk)?;
            result.or_else(|_| write_forwarding(disk, &location))
        });
        tokio::select! {
            biased;
            result = erasure => drop(result.inspect_err(|error| tracing::warn!(%error, "cannot empty a drained directory"))),
            () = sleep(log.geometry.hang_timeout) => {}
        }
    }
    log.files.close_directory(directory).await;
    Ok(true)
}
