//! Formatting of empty directories, and recovery of a store from its files.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochfs_runtime::{Disk, get_random_u64, run_blocking};

use crate::allocator::{Allocator, SnapshotSize};
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::group::GroupTable;
use crate::journal::{self, Journal, JournalStart};
use crate::label::{INITIAL_FORMAT_VERSION, check_labels, write_labels};
use crate::log::{Log, count_file_system_shares, measure_space};
use crate::options::Geometry;
use crate::replay::Replay;
use crate::segment::{SegmentFiles, SegmentId};
use crate::snapshot::{SNAPSHOT_NAME, SnapshotTrigger, SnapshotWriter, TEMPORARY_SNAPSHOT_NAME, load_snapshot};
use crate::store::Shared;
use crate::watermark::{PayloadSelector, UnconfirmedPayloads, WatermarkWriter};
use crate::{GroupMetadata, StoreError, StoreOptions};

pub(crate) struct RecoveredStore<M> {
    pub shared: Shared<M>,
    pub journal: Journal,
}

struct ReplayedStore<M> {
    log: Arc<Log>,
    groups: GroupTable<M>,
    journal: Journal,
    replayed_bytes: u64,
    unconfirmed_payloads: UnconfirmedPayloads,
}

/// Recovers the store in `disks`. If they hold no data, it first formats them.
pub(crate) async fn recover_store<M: GroupMetadata>(
    disks: Vec<Arc<dyn Disk>>,
    options: StoreOptions,
) -> Result<RecoveredStore<M>, StoreError> {
    let replay = Arc::new(Replay::new(SegmentFiles::new(disks.clone())));
    let new_store_id = get_random_u64();
    let store_id = run_blocking(move || prepare_directories(&disks, new_store_id)).await?;
    let (start, snapshot_bytes) = load_snapshot(&replay, store_id).await?;
    let replay = Arc::into_inner(replay).expect("every frame has been applied");
    let ReplayedStore { log, groups, journal, replayed_bytes, unconfirmed_payloads } =
        run_blocking(move || replay_journal(replay, store_id, start, &options)).await?;
    log.state.lock().allocator.snapshot_size =
        SnapshotSize { file_bytes: snapshot_bytes, payload_count: log.files.get_payload_count() };
    let (watermarks, missing_fragments) =
        WatermarkWriter::start_run(log.clone(), store_id, unconfirmed_payloads).await?;
    let snapshot_trigger = Arc::new(SnapshotTrigger::default());
    snapshot_trigger.add_replay_cost(replayed_bytes);
    let shared = Shared { store_id, log, fragment_events: Default::default(), groups, snapshot_trigger, watermarks };
    for (key, location) in missing_fragments {
        shared.mark_fragment_corrupt(&key, &location.segment, "its data directory lacks the payload");
    }
    Ok(RecoveredStore { shared, journal })
}

/// Checks or formats the directories, and returns the store ID.
fn prepare_directories(disks: &[Arc<dyn Disk>], new_store_id: u64) -> Result<u64, StoreError> {
    if !has_data(disks)? {
        format_store(disks, new_store_id)?;
    }
    let store_id = check_labels(disks)?;
    // The previous process may have ended between a change of a directory and its sync.
    disks.iter().try_for_each(|disk| sync_directory(&**disk))?;
    let names = list_files(&*disks[0])?;
    if !names.iter().any(|name| name == SNAPSHOT_NAME) {
        return Err(FilePath(&*disks[0], SNAPSHOT_NAME).report_damage("the file is missing"));
    }
    if names.iter().any(|name| name == TEMPORARY_SNAPSHOT_NAME) {
        remove_file(&*disks[0], TEMPORARY_SNAPSHOT_NAME)?;
    }
    Ok(store_id)
}

fn replay_journal<M: GroupMetadata>(
    replay: Replay<M>,
    store_id: u64,
    start: JournalStart,
    options: &StoreOptions,
) -> Result<ReplayedStore<M>, StoreError> {
    let disk = replay.files.disks[0].clone();
    let mut selector = PayloadSelector::load(&replay.files.disks, store_id)?;
    let (mut journal, replayed_bytes) = Journal::replay(&replay.files.disks, store_id, start, |position, record| {
        selector.add_record(position, &record);
        replay.apply_journal_record(position, record)
    })?;
    if let Some((group, state)) =
        replay.groups.list_groups().find(|(_, state)| state.lock().position > journal.last_position)
    {
        let reason = format!("group {group} includes record {}, which the journal lacks", state.lock().position);
        return Err(FilePath(&*disk, SNAPSHOT_NAME).report_damage(reason));
    }
    let file_lengths = replay.measure_segments()?;
    let mut lengths = file_lengths.clone();
    let journal_positions = start.position..=journal.last_position;
    let unconfirmed_payloads = selector.select_payloads(&replay.groups, &journal_positions, &mut lengths);
    create_segment_files(&replay.files, lengths.keys().copied().filter(|id| !file_lengths.contains_key(id)))?;
    let segments = replay.list_segments(lengths)?;
    journal::remove_older_files(&replay.files.disks, start.number)?;
    if let Err(error) = journal.finish_overflow() {
        tracing::warn!(%error, "cannot lower a label's format version; the next start tries again");
    }

    let geometry = compute_geometry(&replay.files.disks, options, segments.iter().map(|(_, length)| length).sum())?;
    let allocator = Allocator::new(geometry, &replay.files, &segments);
    let log =
        Arc::new(Log::new(geometry, replay.files, allocator, journal.last_position, replay.server_record.into_inner()));
    log.refresh_free_space()?;
    Ok(ReplayedStore { log, groups: replay.groups, journal, replayed_bytes, unconfirmed_payloads })
}

/// Durably creates the files that an old copy of a directory lacks, since the allocator reuses them after the repair.
fn create_segment_files(files: &SegmentFiles, segment_ids: impl Iterator<Item = SegmentId>) -> Result<(), StoreError> {
    let mut directory_indexes = BTreeSet::new();
    for id in segment_ids {
        files.check_io("create", id, files.get_disk(id).open_file(&id.get_file_name()))?;
        directory_indexes.insert(usize::from(id.directory_index));
    }
    directory_indexes.into_iter().try_for_each(|index| sync_directory(&*files.disks[index]))
}

/// Returns `false` for empty directories, and for what an interrupted [`format_store`] leaves.
fn has_data(disks: &[Arc<dyn Disk>]) -> Result<bool, StoreError> {
    for disk in disks {
        for name in list_files(&**disk)? {
            let get_length =
                || FilePath(&**disk, &name).check_io("read", disk.open_file(&name).and_then(|file| file.get_length()));
            if name == SNAPSHOT_NAME
                || SegmentId::parse_file_name(0, &name).is_some()
                || (journal::parse_file_name(&name).is_some() && get_length()? > 0)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn format_store(disks: &[Arc<dyn Disk>], store_id: u64) -> Result<(), StoreError> {
    let start = JournalStart { number: 1, position: 0 };
    write_labels(disks, store_id, INITIAL_FORMAT_VERSION)?;
    Journal::create(disks, store_id, start)?;
    SnapshotWriter::create(&disks[0], store_id)?.finish_writing(start, Vec::new())?.publish_as(SNAPSHOT_NAME)
}

fn compute_geometry(disks: &[Arc<dyn Disk>], options: &StoreOptions, used_bytes: u64) -> Result<Geometry, StoreError> {
    let spaces = measure_space(disks)?;
    let total_bytes = spaces.iter().map(|space| space.total_bytes).fold(0, u64::saturating_add);
    let reachable_bytes = spaces.iter().map(|space| space.available_bytes).fold(used_bytes, u64::saturating_add);
    let index_disk_bytes = spaces[0].total_bytes * count_file_system_shares(disks, &disks[0]);
    let is_in_memory = disks.iter().all(|disk| disk.is_in_memory());
    Ok(Geometry::new(options, total_bytes, reachable_bytes, index_disk_bytes, is_in_memory))
}
