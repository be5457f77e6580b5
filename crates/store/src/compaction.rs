//! Compaction: moves the payloads out of sparse segments, so that those are retired.
//!
//! Payloads are copied with their original checksums and without verification. A corrupt payload thus stays
//! detectable and does not stop compaction.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochfs_runtime::{record_coverage, run_blocking};
use epochfs_types::{FragmentKey, GroupIndex, MAX_EXTENT_BYTES, compute_checksums};
use tokio::time::{Instant, sleep, timeout};

use crate::allocator::{Allocator, PayloadClass, Pressure};
use crate::format::segment::SegmentId;
use crate::index::stored_extent::{Location, UnwrittenExtent};
use crate::log::tail::Log;
use crate::options::Geometry;
use crate::store::Shared;
use crate::{ExtentContent, GroupMetadata, NewExtent, Operation, Store, StoreError, StoredExtent};

const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the rate at which the segment table is scanned.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// Time before a segment that compaction has visited, but not retired, is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Number of segments that share one scan of the index.
const MAX_SELECTED_SEGMENT_COUNT: usize = 64;
const MAX_BATCH_EXTENT_COUNT: usize = 4096;
/// While space is plentiful, compaction pauses for this multiple of the time that it has worked.
const PAUSE_FACTOR: u32 = 3;
/// While space is plentiful, a batch reads for at most this long, because later commits are synced after it.
const MAX_BATCH_TIME: Duration = Duration::from_millis(10);
/// That limit applies only from this length on, because each batch ends with padding.
const MIN_BATCH_BYTES: u64 = 256 << 10;
/// It then waits for this long without another commit, at most [`MAX_YIELD_COUNT`] times.
const YIELD_INTERVAL: Duration = Duration::from_millis(20);
const MAX_YIELD_COUNT: usize = 25;

/// A payload in a segment that is being compacted.
pub(crate) enum LivePayload {
    Extent(LiveExtent),
    Fragment { key: FragmentKey, length: u64 },
}

pub(crate) struct LiveExtent {
    group: GroupIndex,
    extent: StoredExtent,
    is_staged: bool,
}

/// A segment with enough garbage to be worth compacting.
struct Candidate {
    id: SegmentId,
    live_bytes: u64,
    used_bytes: u64,
}

/// Returns the candidates, sparsest first.
fn list_candidates(allocator: &Allocator, geometry: &Geometry) -> Vec<Candidate> {
    let mut candidates: Vec<_> = (allocator.segments.iter())
        .filter_map(|(&id, state)| {
            Some(Candidate { id, live_bytes: state.segment.upgrade()?.get_live_bytes(), used_bytes: state.used_bytes })
        })
        .filter(|segment| {
            let skipped_bytes = geometry.get_skipped_garbage_bytes(segment.used_bytes, 1);
            (1..segment.used_bytes.saturating_sub(skipped_bytes)).contains(&segment.live_bytes)
        })
        .collect();
    candidates.sort_by_key(|segment| segment.live_bytes * 1024 / segment.used_bytes);
    candidates
}

/// Decides which segments to compact.
#[derive(Default)]
struct Planner {
    /// Set when space is critical, and cleared when it is plentiful again.
    is_urgent: bool,
    /// The time since which each segment has been eligible for compaction after the delay.
    eligible_since: BTreeMap<SegmentId, Instant>,
    /// The time of the last visit, for segments that an unreadable payload or a reader still holds.
    visited_at: BTreeMap<SegmentId, Instant>,
}

impl Planner {
    /// Returns the segments to compact, sparsest first, and closes them.
    fn select_segments(&mut self, log: &Log, now: Instant) -> Vec<SegmentId> {
        let mut state = log.state.lock();
        state.allocator.close_segments(|segment| segment.get_live_bytes() == 0);
        let candidates = list_candidates(&state.allocator, &log.geometry);
        let garbage_bytes: u64 = candidates.iter().map(|segment| segment.used_bytes - segment.live_bytes).sum();
        let pressure = state.allocator.get_pressure(garbage_bytes);
        let has_index_deficit = state.allocator.get_index_deficit_bytes() > 0;
        state.allocator.is_space_requested = false;
        drop(state);

        self.is_urgent = pressure == Pressure::Critical || (self.is_urgent && pressure == Pressure::Tight);
        let is_wasteful = garbage_bytes > log.files.get_live_bytes() / 8 + log.geometry.segment_bytes;
        self.eligible_since = (candidates.iter())
            .filter(|segment| {
                pressure != Pressure::Plentiful || (is_wasteful && segment.live_bytes <= segment.used_bytes / 2)
            })
            .map(|segment| (segment.id, *self.eligible_since.get(&segment.id).unwrap_or(&now)))
            .collect();
        self.visited_at.retain(|id, time| {
            now - *time < RETRY_INTERVAL && (has_index_deficit || self.eligible_since.contains_key(id))
        });
        let delay = if self.is_urgent { Duration::ZERO } else { log.geometry.compaction_delay };
        let mut segment_ids: Vec<_> = (candidates.iter().map(|segment| segment.id))
            .filter(|id| self.eligible_since.get(id).is_some_and(|&time| now - time >= delay))
            .filter(|id| !self.visited_at.contains_key(id))
            .collect();
        if segment_ids.is_empty() {
            segment_ids = log.state.lock().allocator.select_evacuated_segments(|id| !self.visited_at.contains_key(&id));
        }
        segment_ids.truncate(MAX_SELECTED_SEGMENT_COUNT);
        log.state.lock().allocator.close_segments(|segment| segment_ids.contains(&segment.id));
        segment_ids
    }
}

fn get_pressure(log: &Log) -> Pressure {
    let state = log.state.lock();
    state.allocator.get_pressure(state.allocator.get_garbage_bytes())
}

pub(crate) async fn compact_segments<M: GroupMetadata>(shared: Arc<Shared<M>>) -> Result<Infallible, StoreError> {
    let mut planner = Planner::default();
    loop {
        let segment_ids = planner.select_segments(&shared.log, Instant::now());
        if segment_ids.is_empty() {
            timeout(IDLE_INTERVAL, shared.log.compaction_signal.notified()).await.ok();
        } else {
            let (scanned_shared, scanned_ids) = (shared.clone(), BTreeSet::from_iter(segment_ids.clone()));
            let scan =
                move || find_live_payloads(&scanned_shared, |location| scanned_ids.contains(&location.segment.id));
            let mut live_payloads = run_blocking(scan).await;
            for segment_id in segment_ids {
                let live_payloads = live_payloads.remove(&segment_id).unwrap_or_default();
                if !compact_segment(&shared, segment_id, live_payloads).await? {
                    planner.visited_at.insert(segment_id, Instant::now());
                }
                if planner.is_urgent && get_pressure(&shared.log) == Pressure::Plentiful {
                    break;
                }
            }
        }
        sleep(MIN_INTERVAL).await;
    }
}

/// Returns the payloads whose locations `is_selected` accepts, by segment.
pub(crate) fn find_live_payloads<M: GroupMetadata>(
    shared: &Shared<M>,
    is_selected: impl Fn(&Location) -> bool,
) -> BTreeMap<SegmentId, Vec<LivePayload>> {
    let mut live_payloads = BTreeMap::<_, Vec<_>>::new();
    for (group, _) in shared.groups.list_groups() {
        let guard = shared.lock_group(group);
        for (key, fragment) in guard.state.fragments.0.iter().filter(|(_, item)| is_selected(item.get_location())) {
            let Location { segment, length, .. } = fragment.get_location();
            live_payloads
                .entry(segment.id)
                .or_default()
                .push(LivePayload::Fragment { key: *key, length: (*length).into() });
        }
        for (extents, is_staged) in
            [(guard.state.index.get_extents(), false), (guard.state.index.get_staged_extents(), true)]
        {
            for extent in extents {
                if let Some(location) = extent.lock_location().filter(|location| is_selected(location)) {
                    let payload = LivePayload::Extent(LiveExtent { group, extent: extent.clone(), is_staged });
                    live_payloads.entry(location.segment.id).or_default().push(payload);
                }
            }
        }
    }
    live_payloads
}

impl<M: GroupMetadata> Store<M> {
    /// Returns whether a directory that has failed has a live payload, of an extent or of a fragment.
    pub fn has_failed_payloads(&self) -> bool {
        self.shared.log.files.directories.iter().any(|item| !item.is_writable() && item.get_live_bytes() > 0)
    }

    /// Waits until [`Self::has_failed_payloads`] is true.
    pub async fn wait_for_failed_payloads(&self) {
        let mut changes = self.shared.log.changes.subscribe();
        while !self.has_failed_payloads() {
            changes.changed().await.expect("the log owns the sender");
        }
    }

    /// Returns the groups with an extent whose payload is in a directory that has failed. It reads no disk.
    pub async fn list_groups_with_failed_payloads(&self) -> BTreeSet<GroupIndex> {
        let shared = self.shared.clone();
        run_blocking(move || {
            let has_failed_payload = |group: &GroupIndex| {
                let guard = shared.lock_group(*group);
                let indexes = [guard.state.index.get_extents(), guard.state.index.get_staged_extents()];
                let mut locations = indexes.into_iter().flatten().filter_map(|extent| extent.lock_location());
                locations.any(|location| !location.segment.directory.is_writable())
            };
            shared.groups.list_groups().map(|(group, _)| group).filter(has_failed_payload).collect()
        })
        .await
    }
}

/// Returns whether `live_payloads` was not empty and none of them had to stay in the segment.
async fn compact_segment<M: GroupMetadata>(
    shared: &Arc<Shared<M>>,
    segment_id: SegmentId,
    mut live_payloads: Vec<LivePayload>,
) -> Result<bool, StoreError> {
    let (mut is_complete, directory) = (!live_payloads.is_empty(), shared.log.files.get_directory(segment_id));
    while !live_payloads.is_empty() {
        let start_time = Instant::now();
        let batch_shared = shared.clone();
        let batch = move || (move_batch(&batch_shared, segment_id, &mut live_payloads, u64::MAX), live_payloads);
        let errors;
        (errors, live_payloads) = tokio::select! {
            biased;
            result = run_blocking(batch) => result,
            () = directory.wait_for_condition(|condition| !condition.state.is_writable()) => return Ok(false),
        };
        is_complete &= errors.is_empty();
        shared.log.sync_all().await?;
        yield_to_commits(&shared.log, start_time.elapsed() * PAUSE_FACTOR).await;
    }
    record_coverage("store_compaction");
    Ok(is_complete)
}

/// Pauses for `min_pause`, and then while others commit. A shortage of space ends the pause.
pub(crate) async fn yield_to_commits(log: &Log, min_pause: Duration) {
    for pause in [min_pause].into_iter().chain([YIELD_INTERVAL; MAX_YIELD_COUNT]) {
        if get_pressure(log) != Pressure::Plentiful {
            return;
        }
        let position = log.get_synced_position();
        timeout(pause, log.compaction_signal.notified()).await.ok();
        if log.get_synced_position() == position {
            return;
        }
    }
}

/// Removes some of `live_payloads` and moves up to `max_bytes` of their payloads. Returns the errors of the others.
///
/// Unreadable payloads of a directory that is not active are reported as missing.
pub(crate) fn move_batch<M: GroupMetadata>(
    shared: &Shared<M>,
    segment_id: SegmentId,
    live_payloads: &mut Vec<LivePayload>,
    max_bytes: u64,
) -> Vec<StoreError> {
    let (mut errors, mut copies, mut moved_bytes) = (Vec::new(), Vec::new(), 0);
    let end_time = (get_pressure(&shared.log) == Pressure::Plentiful).then(|| Instant::now() + MAX_BATCH_TIME);
    for live_payload in std::iter::from_fn(|| live_payloads.pop()).take(MAX_BATCH_EXTENT_COUNT) {
        match live_payload {
            LivePayload::Extent(live) => {
                moved_bytes += live.extent.get_extent().length;
                match read_extent(shared, segment_id, &live.extent) {
                    Ok(Some(_)) if moved_bytes > max_bytes => errors.push(StoreError::Full),
                    Ok(copy) => copies.extend(copy.map(|copy| (live, copy))),
                    Err(error) => {
                        if !shared.log.files.get_directory(segment_id).is_active() {
                            shared.watermarks.report_missing_extent(live.group, live.extent.get_extent());
                        }
                        errors.push(error);
                    }
                }
            }
            LivePayload::Fragment { key, length } => {
                moved_bytes += length;
                errors.extend(shared.move_fragment(&key, segment_id, moved_bytes <= max_bytes).err());
            }
        }
        let is_overdue = moved_bytes >= MIN_BATCH_BYTES && end_time.is_some_and(|time| Instant::now() >= time);
        if moved_bytes >= 4 * MAX_EXTENT_BYTES || is_overdue {
            break;
        }
    }
    let results = copies.into_iter().map(|(live, copy)| commit_copy(shared, segment_id, &live, copy));
    shared.log.share_sync(|| errors.extend(results.filter_map(Result::err)));
    for error in &errors {
        record_coverage("store_compaction_skipped_extent");
        tracing::debug!(%error, ?segment_id, "compaction cannot move a payload");
    }
    errors
}

/// Returns a copy of `stored`, unless its payload is outside `segment_id`. It may block.
fn read_extent<M: GroupMetadata>(
    shared: &Shared<M>,
    segment_id: SegmentId,
    stored: &StoredExtent,
) -> Result<Option<UnwrittenExtent>, StoreError> {
    let Some(location) = stored.get_location().filter(|location| location.segment.id == segment_id) else {
        return Ok(None);
    };
    let payload = location.read_unverified(shared.log.geometry.select_io_mode(location.length.into()))?;
    let extent = stored.get_extent();
    // Recovery looks for a missing payload only in the segment in which it first found it missing.
    if (shared.watermarks.is_damaged(segment_id) || !location.segment.directory.is_writable())
        && compute_checksums(extent.offset - u64::from(location.head_bytes), &payload) != location.checksums
    {
        return Err(StoreError::Corrupt { extent, reason: "its payload is not repaired yet".to_owned() });
    }
    let content = NewExtent { extent, content: ExtentContent::Data { checksums: location.checksums, payload } };
    Ok(Some(UnwrittenExtent { content, head_bytes: location.head_bytes }))
}

fn commit_copy<M: GroupMetadata>(
    shared: &Shared<M>,
    segment_id: SegmentId,
    live_extent: &LiveExtent,
    copy: UnwrittenExtent,
) -> Result<(), StoreError> {
    let mut guard = shared.lock_group(live_extent.group);
    let index = &guard.state.index;
    let extents = if live_extent.is_staged { index.get_staged_extents() } else { index.get_extents() };
    // The extent may have been removed, or replaced by a repaired copy, since the read.
    if extents.get(&live_extent.extent).and_then(StoredExtent::get_segment_id) != Some(segment_id) {
        return Ok(());
    }
    let operation = if live_extent.is_staged { Operation::Stage(copy) } else { Operation::Put(copy) };
    guard.commit_unchecked(&[operation], None, PayloadClass::Compacted).map(drop)
}
