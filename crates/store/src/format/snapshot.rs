//! Snapshots of the index, which bound the journal that a restart replays.
//!
//! A snapshot locks one group at a time and records the position that each group has reached. Replay skips the
//! records that a group already includes.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochfs_runtime::{Disk, record_coverage, run_blocking};
use epochfs_types::Descriptor;
use futures::future::join_all;
use futures::{TryStreamExt, stream};
use tokio::sync::Notify;

use crate::allocator::SnapshotSize;
use crate::directories::stall::OperationKind;
use crate::error::{FilePath, remove_file};
use crate::format::frame::{FrameFile, FrameReader, TARGET_BODY_BYTES};
use crate::format::journal::JournalStart;
use crate::format::record::{SnapshotRecord, encode_value};
use crate::log::replay::Replay;
use crate::store::Shared;
use crate::{GroupMetadata, StoreError};

pub(crate) const SNAPSHOT_NAME: &str = "snapshot";
pub(crate) const TEMPORARY_SNAPSHOT_NAME: &str = "snapshot.new";
const LOADER_COUNT: usize = 16;
/// A snapshot is due when the journal reaches this fraction of the last one, because only snapshots load in parallel.
const JOURNAL_DIVISOR: u64 = 4;
const FULL_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Wakes the snapshot task as the journal grows.
#[derive(Default)]
pub(crate) struct SnapshotTrigger {
    /// The work of replaying the journal, in units of one journal byte.
    replay_cost: AtomicU64,
    signal: Notify,
}

impl SnapshotTrigger {
    pub fn add_replay_cost(&self, cost: u64) {
        self.replay_cost.fetch_add(cost, Ordering::Relaxed);
        self.signal.notify_one();
    }
}

/// Writes `snapshot.new`.
pub(crate) struct SnapshotWriter {
    file: FrameFile,
    body: Vec<u8>,
    /// The last group record. Each frame starts with it, so that frames can be loaded in any order.
    group_record: Vec<u8>,
    /// The last descriptor in `body`.
    previous_descriptor: Option<Arc<Descriptor>>,
}

impl SnapshotWriter {
    pub fn create(disk: &Arc<dyn Disk>, store_id: u64) -> Result<Self, StoreError> {
        Ok(Self {
            file: FrameFile::create(disk, TEMPORARY_SNAPSHOT_NAME, store_id)?,
            body: Vec::new(),
            group_record: Vec::new(),
            previous_descriptor: None,
        })
    }

    fn append_record(
        &mut self,
        create_record: impl FnOnce(&mut Option<Arc<Descriptor>>) -> SnapshotRecord,
    ) -> Result<(), StoreError> {
        if self.body.len() >= TARGET_BODY_BYTES + 2 * self.group_record.len() {
            self.file.append_frame(&self.body)?;
            self.body.clone_from(&self.group_record);
            self.previous_descriptor = None;
        }
        let record = create_record(&mut self.previous_descriptor);
        let encoded_record = encode_value(&record);
        self.body.extend_from_slice(&encoded_record);
        if let SnapshotRecord::Group { .. } = record {
            self.group_record = encoded_record;
        }
        Ok(())
    }

    /// Returns the complete, synced file.
    pub fn finish_writing(mut self, start: JournalStart, server_record: Vec<u8>) -> Result<FrameFile, StoreError> {
        self.append_record(|_| SnapshotRecord::End {
            journal_number: start.number,
            position: start.position,
            server_record,
        })?;
        self.file.append_frame(&self.body)?;
        self.file.sync_data()?;
        Ok(self.file)
    }
}

/// Applies the snapshot's frames on several threads. Returns where the journal starts, and the snapshot's length.
pub(crate) async fn load_snapshot<M: GroupMetadata>(
    replay: &Arc<Replay<M>>,
    disk: &Arc<dyn Disk>,
    store_id: u64,
) -> Result<(JournalStart, u64), StoreError> {
    let path = FilePath(&**disk, SNAPSHOT_NAME);
    let disk = disk.clone();
    let reader = run_blocking(move || FrameReader::open(&disk, SNAPSHOT_NAME, store_id)).await?;
    let bodies = stream::try_unfold(reader, |mut reader| {
        run_blocking(move || Ok(reader.read_frame()?.map(<[u8]>::to_vec).map(|body| (body, reader))))
    });
    let apply_frame = |body: Vec<u8>| {
        let (replay, frame_bytes) = (replay.clone(), 2 * body.len() as u64);
        let result = run_blocking(move || replay.apply_snapshot_frame(&body));
        async move { Ok((result.await.map_err(|reason| path.report_damage(reason))?, frame_bytes)) }
    };
    let results: Vec<_> = bodies.map_ok(apply_frame).try_buffered(LOADER_COUNT).try_collect().await?;
    let start = results.last().and_then(|(start, _)| *start);
    let start = start.ok_or_else(|| path.report_damage("its last frame is missing or invalid"))?;
    Ok((start, results.iter().map(|(_, frame_bytes)| frame_bytes).sum()))
}

/// Takes a snapshot whenever the journal is long compared with the last one, or most of the last one is obsolete.
pub(crate) async fn take_snapshots<M: GroupMetadata>(shared: Arc<Shared<M>>) -> Result<Infallible, StoreError> {
    let (log, trigger) = (&shared.log, &shared.snapshot_trigger);
    let mut changes = log.changes.subscribe();
    loop {
        tokio::select! {
            biased;
            () = trigger.signal.notified() => {}
            _ = changes.changed() => {}
        }
        let payload_count = log.files.get_payload_count();
        let replay_cost = trigger.replay_cost.load(Ordering::Relaxed);
        let (SnapshotSize { file_bytes: snapshot_bytes, payload_count: snapshot_payload_count }, deficit_bytes) = {
            let allocator = &log.state.lock().allocator;
            (allocator.snapshot_size, allocator.get_index_deficit_bytes())
        };
        // While the first directory is short of space, a shorter snapshot may be all that a deletion frees there.
        let obsolete_count = snapshot_payload_count / if deficit_bytes > 0 { 32 } else { 2 };
        let is_obsolete =
            snapshot_bytes > log.geometry.journal_bytes && payload_count + obsolete_count < snapshot_payload_count;
        let is_journal_short = replay_cost < (snapshot_bytes / JOURNAL_DIVISOR).max(log.geometry.journal_bytes);
        if !is_obsolete && is_journal_short && !shared.mirrors.needs_snapshot() {
            continue;
        }
        match take_snapshot(&shared).await {
            Err(error) if error.is_out_of_space() => {
                tracing::warn!(%error, "postponing a snapshot");
                tokio::time::sleep(FULL_RETRY_INTERVAL).await;
                trigger.signal.notify_one();
            }
            result => {
                let Some(file_bytes) = result? else { continue };
                log.state.lock().allocator.snapshot_size = SnapshotSize { file_bytes, payload_count };
                trigger.replay_cost.fetch_sub(replay_cost, Ordering::Relaxed);
            }
        }
    }
}

/// Writes a snapshot to each mirror. Returns its length, or `None` if their directories have failed.
async fn take_snapshot<M: GroupMetadata>(shared: &Arc<Shared<M>>) -> Result<Option<u64>, StoreError> {
    let (log, (start, directories)) = (&shared.log, shared.mirrors.begin_snapshot().await?);
    let replace_snapshot = async |directory| {
        let writer_shared = shared.clone();
        let write = move |disk: &Arc<dyn Disk>| {
            let remove_partial_file = |_: &_| _ = remove_file(&**disk, TEMPORARY_SNAPSHOT_NAME);
            write_snapshot(&writer_shared, disk, start).inspect_err(remove_partial_file)
        };
        let Some(file) = log.run_write(directory, OperationKind::Snapshot, write).await? else { return Ok(None) };
        // The snapshot includes commits whose payloads may not be synced yet.
        log.sync_all().await?;
        shared.watermarks.write_watermarks().await?;
        let snapshot_bytes = file.get_offset();
        let publish = move |_: &_| file.publish_as(SNAPSHOT_NAME).map(|()| snapshot_bytes);
        log.run_write(directory, OperationKind::Snapshot, publish).await
    };
    let results = join_all(directories.iter().map(|directory| replace_snapshot(directory))).await;
    let published = directories.iter().zip(&results).filter(|(_, result)| matches!(result, Ok(Some(_))));
    shared.mirrors.finish_snapshot(start, &Vec::from_iter(published.map(|(directory, _)| directory.index))).await?;
    record_coverage("store_snapshot");
    // After a shortage in any directory, the next attempt waits.
    Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().next())
}

fn write_snapshot<M: GroupMetadata>(
    shared: &Shared<M>,
    disk: &Arc<dyn Disk>,
    start: JournalStart,
) -> Result<FrameFile, StoreError> {
    let mut writer = SnapshotWriter::create(disk, shared.store_id)?;
    for (group, _) in shared.groups.list_groups() {
        let guard = shared.lock_group(group);
        let (position, index) = (guard.state.position, &guard.state.index);
        let metadata = encode_value(&guard.state.metadata);
        let record = SnapshotRecord::Group { group, position, durable_version: index.get_durable_version(), metadata };
        // A later commit can only move these extents' payloads to the location that its replay sets too.
        let extents: Vec<_> = index.get_extents().iter().cloned().collect();
        let staged_extents: Vec<_> = index.get_staged_extents().iter().cloned().collect();
        let fragments = Vec::from_iter(guard.state.fragments.0.iter().map(|(key, fragment)| fragment.to_record(*key)));
        drop(guard);
        writer.append_record(|_| record)?;
        for fragment in fragments {
            writer.append_record(|_| SnapshotRecord::Fragment(fragment))?;
        }
        for extent in extents {
            writer.append_record(|previous| SnapshotRecord::Extent(extent.to_record(previous)))?;
        }
        for extent in staged_extents {
            writer.append_record(|previous| SnapshotRecord::StagedExtent(extent.to_record(previous)))?;
        }
    }
    let server_record = shared.log.state.lock().server_record.clone();
    writer.finish_writing(start, server_record)
}
