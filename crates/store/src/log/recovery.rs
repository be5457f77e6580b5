//! Formatting of empty directories, and recovery of a store from its files.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochfs_runtime::{Disk, run_blocking};

use crate::allocator::{Allocator, SnapshotSize};
use crate::directories::directory::{Directory, DirectoryState};
use crate::directories::discovery::{DiscoveredStore, discover_store, has_half, run_on_disks};
use crate::directories::mirrors::Mirrors;
use crate::directories::watermark::{PayloadSelector, UnconfirmedPayloads, WatermarkWriter};
use crate::error::{FilePath, list_files, remove_file, sync_directory};
use crate::format::forwarding::remove_forwarding;
use crate::format::journal::{Journal, JournalStart, JournalTail, detect_directory_copy};
use crate::format::label::{INITIAL_FORMAT_VERSION, write_labels};
use crate::format::roster::{IndexLayout, RosterWriter};
use crate::format::segment::{SegmentFiles, SegmentId};
use crate::format::snapshot::{SNAPSHOT_NAME, SnapshotTrigger, SnapshotWriter, TEMPORARY_SNAPSHOT_NAME, load_snapshot};
use crate::index::group::GroupTable;
use crate::log::replay::{Replay, measure_segments};
use crate::log::tail::{Log, measure_share};
use crate::options::Geometry;
use crate::store::Shared;
use crate::{GroupMetadata, StoreError, StoreOptions};

/// Listing a directory's segments may take this multiple of the hang timeout.
const LISTING_TIMEOUT_FACTOR: u32 = 8;

pub(crate) struct RecoveredStore<M> {
    pub shared: Shared<M>,
    /// Whether the journal's directory is a file-level copy.
    pub is_copy: bool,
    /// Whether this start lacks a directory that was writable. That one can have a newer roster and newer commits.
    pub has_new_failure: bool,
    /// See [`DiscoveredStore::new_disks`].
    pub new_disks: Vec<Arc<dyn Disk>>,
}

/// A directory of [`IndexLayout::mirror_indexes`].
struct Candidate {
    index: usize,
    is_copy: bool,
    /// The end of its journal, if there are several candidates.
    tail: Option<JournalTail>,
}

/// The index that one directory has.
struct LoadedIndex<M> {
    replay: Replay<M>,
    selector: PayloadSelector,
    journal: Journal,
    start: JournalStart,
    snapshot_bytes: u64,
    replayed_bytes: u64,
}

/// Recovers the store in `disks`. Returns `None` if they hold no data. It saves no roster and no commit.
pub(crate) async fn recover_store<M: GroupMetadata>(
    disks: Vec<Arc<dyn Disk>>,
    options: &StoreOptions,
) -> Result<Option<RecoveredStore<M>>, StoreError> {
    let Some(store) = discover_store(&disks, options).await? else { return Ok(None) };
    let DiscoveredStore { store_id, directories, roster, has_roster, is_uniform, new_disks } = store;
    drop(disks);
    let (files, may_fail) = (SegmentFiles::new(directories), roster.generation > 0);
    let file_lengths = measure_directories(&files, &roster.layout, may_fail, options).await?;
    let (index, is_copy, mirror) = load_newest_index(&files, store_id, &roster.layout).await?;
    let (snapshot_bytes, replayed_bytes) = (index.snapshot_bytes, index.replayed_bytes);
    let writable_count = roster.entries.iter().filter(|entry| entry.state.is_writable()).count();
    let (options, roster_writer) = (options.clone(), RosterWriter::new(store_id, roster, is_uniform));
    let start_log = move || start_log(index, mirror, file_lengths, (roster_writer, has_roster), &options);
    let (log, groups, journals, unconfirmed_payloads) = run_blocking(start_log).await?;
    log.state.lock().allocator.snapshot_size =
        SnapshotSize { file_bytes: snapshot_bytes, payload_count: log.files.get_payload_count() };
    log.refresh_free_space().await?;
    let (watermarks, missing_fragments) =
        WatermarkWriter::start_run(log.clone(), store_id, unconfirmed_payloads).await?;
    let has_new_failure = log.files.directories.iter_writable().count() < writable_count;
    let snapshot_trigger = Arc::new(SnapshotTrigger::default());
    snapshot_trigger.add_replay_cost(replayed_bytes);
    let (mirrors, fragment_events) = (Mirrors::new(log.clone(), store_id, journals), Default::default());
    let shared = Shared { store_id, log, mirrors, fragment_events, groups, snapshot_trigger, watermarks };
    for (key, location) in missing_fragments {
        shared.mark_fragment_corrupt(&key, &location.segment, "its data directory lacks the payload");
    }
    Ok(Some(RecoveredStore { shared, is_copy, has_new_failure, new_disks }))
}

/// Returns the length of every segment file. With `may_fail`, an error fails only its directory.
async fn measure_directories(
    files: &SegmentFiles,
    layout: &IndexLayout,
    may_fail: bool,
    options: &StoreOptions,
) -> Result<BTreeMap<SegmentId, u64>, StoreError> {
    let disks = Vec::from_iter(files.directories.iter().map(|directory| directory.get_disk()));
    let timeout = options.hang_timeout * LISTING_TIMEOUT_FACTOR;
    let measure = |disk: &Arc<dyn Disk>| measure_segments(&**disk);
    let results = run_on_disks(&disks, measure, |results| (may_fail && has_half(results)).then_some(timeout)).await;
    let mut lengths = BTreeMap::new();
    for (directory, result) in files.directories.iter().zip(results) {
        let create_id = |number| SegmentId { directory_index: directory.index as u16, number };
        let is_needed = || {
            let is_other = |other: &&Arc<Directory>| other.index != directory.index && other.is_active();
            layout.overflow_indexes.contains(&directory.index) || files.directories.iter().find(is_other).is_none()
        };
        match result {
            Ok(segments) => lengths.extend(segments.into_iter().map(|(number, length)| (create_id(number), length))),
            Err(error) if may_fail && !is_needed() => directory.record_failure_at_start(&error),
            Err(error) => return Err(error),
        }
    }
    Ok(lengths)
}

/// Loads the mirror with the longest journal. Returns whether it is a copy, and another mirror with the same journal.
async fn load_newest_index<M: GroupMetadata>(
    files: &Arc<SegmentFiles>,
    store_id: u64,
    layout: &IndexLayout,
) -> Result<(LoadedIndex<M>, bool, Option<Journal>), StoreError> {
    let directories = layout.mirror_indexes.iter().map(|index| files.directories[*index].clone());
    let directories = Vec::from_iter(directories.filter(|directory| directory.is_writable()));
    let has_several = directories.len() > 1;
    let inspect_directory = move |directory: Arc<Directory>| {
        let disk = directory.get_disk();
        let is_copy = detect_directory_copy(&*disk);
        let tail = has_several.then(|| JournalTail::read_from(&disk, store_id).ok().flatten()).flatten();
        Candidate { index: directory.index, is_copy, tail }
    };
    let mut candidates = run_blocking(move || Vec::from_iter(directories.into_iter().map(inspect_directory))).await;
    candidates.sort_by_key(|item| (Reverse(item.tail.as_ref().map(JournalTail::get_position)), item.is_copy));
    let (mut candidates, mut first_error) = (candidates.into_iter(), None);
    while let Some(Candidate { index, is_copy, tail }) = candidates.next() {
        match load_index(files, store_id, index, &layout.overflow_indexes).await {
            Ok(loaded) => {
                let mut mirrors = candidates.filter_map(|other| Some((other.index, other.tail?)));
                let mirror =
                    mirrors.find(|(_, other_tail)| tail.as_ref().is_some_and(|tail| tail.is_equal(other_tail)));
                let resume_mirror = move || {
                    let mirror = mirror.and_then(|(index, tail)| loaded.journal.resume_mirror(index, tail).ok());
                    Ok((loaded, is_copy, mirror))
                };
                return run_blocking(resume_mirror).await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot load a copy of the index");
                first_error.get_or_insert(error);
            }
        }
    }
    Err(first_error.unwrap_or(StoreError::IndexLost))
}

async fn load_index<M: GroupMetadata>(
    files: &Arc<SegmentFiles>,
    store_id: u64,
    directory_index: usize,
    overflow_indexes: &[usize],
) -> Result<LoadedIndex<M>, StoreError> {
    let disk = files.directories[directory_index].get_disk();
    let checked_disk = disk.clone();
    run_blocking(move || {
        if !list_files(&*checked_disk)?.iter().any(|name| name == SNAPSHOT_NAME) {
            return Err(FilePath(&*checked_disk, SNAPSHOT_NAME).report_damage("the file is missing"));
        }
        remove_file(&*checked_disk, TEMPORARY_SNAPSHOT_NAME)
    })
    .await?;
    let replay = Arc::new(Replay::<M>::new(files.clone()));
    let (start, snapshot_bytes) = load_snapshot(&replay, &disk, store_id).await?;
    let replay = Arc::into_inner(replay).expect("every frame has been applied");
    let overflow_indexes = overflow_indexes.to_vec();
    run_blocking(move || {
        let mut selector = PayloadSelector::load(&replay.files.directories, directory_index, store_id)?;
        let apply_record = |position, record| {
            selector.add_record(position, &record);
            replay.apply_journal_record(position, record)
        };
        let directories = (replay.files.clone(), directory_index, overflow_indexes);
        let (journal, replayed_bytes) = Journal::replay(directories, store_id, start, apply_record)?;
        if let Some((group, state)) =
            replay.groups.list_groups().find(|(_, state)| state.lock().position > journal.last_position)
        {
            let reason = format!("group {group} includes record {}, which the journal lacks", state.lock().position);
            return Err(FilePath(&*disk, SNAPSHOT_NAME).report_damage(reason));
        }
        Ok(LoadedIndex { replay, selector, journal, start, snapshot_bytes, replayed_bytes })
    })
    .await
}

type StartedLog<M> = (Arc<Log>, GroupTable<M>, Vec<Journal>, UnconfirmedPayloads);

fn start_log<M: GroupMetadata>(
    LoadedIndex { replay, selector, mut journal, start, .. }: LoadedIndex<M>,
    mirror: Option<Journal>,
    file_lengths: BTreeMap<SegmentId, u64>,
    (roster_writer, has_roster): (RosterWriter, bool),
    options: &StoreOptions,
) -> Result<StartedLog<M>, StoreError> {
    let mut lengths = file_lengths.clone();
    let journal_positions = start.position..=journal.last_position;
    let has_mirror = has_roster && replay.files.directories.len() > 1;
    let unconfirmed_payloads = selector.select_payloads(&replay.groups, &journal_positions, has_mirror, &mut lengths);
    create_segment_files(&replay.files, lengths.keys().copied().filter(|id| !file_lengths.contains_key(id)))?;
    let segments = replay.list_segments(lengths)?;
    if let Err(error) = journal.finish_overflow(start.number, has_roster) {
        tracing::warn!(%error, "cannot remove the older journal files; the next snapshot tries again");
    }

    let used_bytes =
        segments.iter().filter(|(segment, _)| segment.directory.is_active()).map(|(_, length)| length).sum();
    let geometry = compute_geometry(&replay.files, journal.home_index, options, used_bytes)?;
    let allocator = Allocator::new(geometry, &replay.files, &segments);
    let (last_position, overflow_indexes) = (journal.last_position, journal.overflow_indexes.clone());
    let journals = Vec::from_iter([journal].into_iter().chain(mirror));
    let mirror_indexes = Vec::from_iter(journals.iter().map(|journal| journal.home_index));
    let log = Log::new(geometry, replay.files, allocator, last_position, roster_writer);
    {
        let state = &mut *log.state.lock();
        (state.server_record, state.has_roster) = (replay.server_record.into_inner(), has_roster);
        state.layout = IndexLayout { mirror_indexes, overflow_indexes };
        log.record_change(state);
    }
    Ok((Arc::new(log), replay.groups, journals, unconfirmed_payloads))
}

/// Durably creates the files that an old copy of a directory lacks, since the allocator reuses them after the repair.
fn create_segment_files(files: &SegmentFiles, segment_ids: impl Iterator<Item = SegmentId>) -> Result<(), StoreError> {
    let mut directory_indexes = BTreeSet::new();
    for id in segment_ids.filter(|id| files.get_directory(*id).is_writable()) {
        files.check_io("create", id, files.get_directory(id).get_disk().open_file(&id.get_file_name()))?;
        directory_indexes.insert(usize::from(id.directory_index));
    }
    directory_indexes.into_iter().try_for_each(|index| sync_directory(&*files.directories[index].get_disk()))
}

pub(crate) fn format_store(disks: &[Arc<dyn Disk>], store_id: u64) -> Result<(), StoreError> {
    disks.iter().try_for_each(|disk| remove_forwarding(&**disk))?;
    let start = JournalStart { number: 1, position: 0 };
    write_labels(disks, store_id, INITIAL_FORMAT_VERSION)?;
    let files = SegmentFiles::new([Directory::new(0, disks[0].clone(), DirectoryState::Active, None)]);
    Journal::create(files, 0, store_id, start)?;
    SnapshotWriter::create(&disks[0], store_id)?.finish_writing(start, Vec::new())?.publish_as(SNAPSHOT_NAME)
}

fn compute_geometry(
    files: &SegmentFiles,
    index_directory_index: usize,
    options: &StoreOptions,
    used_bytes: u64,
) -> Result<Geometry, StoreError> {
    let (directories, index_directory) = (&files.directories, &files.directories[index_directory_index]);
    let active_directories = directories.iter().filter(|directory| directory.is_active());
    let mut reachable_bytes = used_bytes;
    for directory in active_directories.clone() {
        reachable_bytes = reachable_bytes.saturating_add(measure_share(directories, directory)?.available_bytes);
    }
    let index_disk_bytes =
        measure_share(directories, index_directory)?.total_bytes * directories.count_shares(index_directory);
    let is_in_memory = active_directories.clone().all(|directory| directory.get_disk().is_in_memory());
    Ok(Geometry::new(options, reachable_bytes, index_disk_bytes, is_in_memory))
}
