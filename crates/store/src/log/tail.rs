//! The in-memory end of the log: it orders records, queues their payloads and tracks what is synced.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochfs_runtime::{DiskFile, DiskSpace, run_blocking};
use epochfs_types::{Checksums, DataId, GroupIndex};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

use crate::allocator::{Allocation, Allocator, CommitSize, PayloadClass, Pressure, count_write_queues_per_directory};
use crate::directories::directory::{Directory, DirectoryTable, MAX_DIRECTORY_COUNT};
use crate::directories::stall::OperationKind;
use crate::error::FilePath;
use crate::format::record::{JournalRecord, encode_value};
use crate::format::roster::{IndexLayout, RosterWriter};
use crate::format::segment::{Segment, SegmentFiles, SegmentId};
use crate::index::stored_extent::{ExtentContent, Location, UnwrittenExtent};
use crate::options::Geometry;
use crate::{Operation, StoreError, StoredExtent};

/// The position of a commit among all commits of a store. The default precedes every commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition(pub u64);

/// A sequence of payloads that are synced in order. No stream waits for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    /// Payloads that have their record's position. Each one delays all later records.
    Records,
    /// One directory's new fragments. Their records are appended only after they are synced, so they delay no other.
    Fragments { directory_index: usize },
}

impl Stream {
    /// Returns an index up to the number of directories.
    pub fn to_index(self) -> usize {
        match self {
            Self::Records => 0,
            Self::Fragments { directory_index } => directory_index + 1,
        }
    }
}

/// The writes and syncs of one directory's segments, since the store was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct DirectoryStatistics {
    /// Bytes of all writes.
    pub written_bytes: u64,
    /// Number of writes.
    pub write_count: u64,
    /// Sum of their latencies.
    pub write_time: Duration,
    /// Number of syncs.
    pub sync_count: u64,
    /// Sum of their latencies.
    pub sync_time: Duration,
}

/// A segment with unsynced writes.
pub(crate) struct DirtySegment {
    pub file: Arc<dyn DiskFile>,
    /// Whether its directory needs a sync too.
    pub is_created: bool,
    /// Stops another stream from reusing the segment before its name is durable.
    pub segment: Arc<Segment>,
    /// Number of its [`Segment::unsynced_payloads`] that the next sync covers.
    pub retained_count: usize,
}

pub(crate) struct LogState {
    pub allocator: Allocator,
    pub last_position: u64,
    /// The encoded records that are not yet in the journal. The last one has `last_position`.
    pub records: VecDeque<Vec<u8>>,
    /// The last position of any [`Stream::Fragments`]. They share one counter.
    pub last_fragment_position: u64,
    /// While it is set, no sync of [`Stream::Records`] passes it. See [`Log::share_sync`].
    held_position: Option<u64>,
    /// By [`Stream`].
    pub dirty_segments: Vec<BTreeMap<SegmentId, DirtySegment>>,
    pub directory_statistics: Vec<DirectoryStatistics>,
    pub server_record: Vec<u8>,
    /// Whether the labels have format version 4, so that a directory can fail alone.
    pub has_roster: bool,
    pub layout: IndexLayout,
    /// Number of directories that have failed since the start.
    pub failure_count: u64,
    /// Number of those whose unsynced payloads are queued again. No sync of [`Stream::Records`] counts until all are.
    pub relocated_failure_count: u64,
    /// Nor does one that ends before this position, which follows those payloads.
    pub min_sync_position: u64,
    failure: Option<StoreError>,
    is_closed: bool,
}

impl LogState {
    /// Returns the highest position up to which all payloads of `stream` are written.
    pub fn get_written_position(&self, stream: Stream) -> u64 {
        let last_position = match stream {
            Stream::Records => self.held_position.unwrap_or(self.last_position),
            Stream::Fragments { .. } => self.last_fragment_position,
        };
        let first_payloads = self
            .allocator
            .write_queues
            .iter()
            .filter(|write_queue| write_queue.stream == stream)
            .filter_map(|write_queue| write_queue.queue.front());
        first_payloads.map(|(position, _)| position - 1).fold(last_position, u64::min)
    }

    /// Queues `payload` at `position` of its stream. Returns its location, and the write queue that the caller must signal.
    pub fn allocate_location(
        &mut self,
        position: u64,
        payload: Bytes,
        checksums: Checksums,
        class: PayloadClass,
    ) -> (Location, usize) {
        let length = payload.len() as u32;
        let Allocation { write_queue_index, segment, segment_offset } =
            self.allocator.allocate_payload(position, payload, class);
        (Location { segment, segment_offset, length, head_bytes: 0, checksums }, write_queue_index)
    }

    pub fn check_health(&self) -> Result<(), StoreError> {
        self.failure.clone().or(self.is_closed.then_some(StoreError::Closed)).map_or(Ok(()), Err)
    }

    pub fn push_record(&mut self, encoded_record: Vec<u8>) -> LogPosition {
        self.records.push_back(encoded_record);
        self.last_position += 1;
        LogPosition(self.last_position)
    }
}

#[derive(Clone)]
struct Progress {
    synced_position: u64,
    failure: Option<StoreError>,
}

pub(crate) struct DirectorySignals {
    /// One for each write queue, notified when it has a payload to write.
    write_queues: Vec<Notify>,
    /// Notified when the written position of its fragments may have advanced.
    fragment_sync: Notify,
    /// The position up to which its fragments are synced.
    pub synced_fragment_position: watch::Sender<u64>,
}

pub(crate) struct Log {
    pub geometry: Geometry,
    pub files: Arc<SegmentFiles>,
    pub state: Mutex<LogState>,
    /// By directory index.
    directory_signals: Box<[OnceLock<DirectorySignals>]>,
    /// Notified when the written position of [`Stream::Records`] may have advanced.
    record_sync_signal: Notify,
    /// Notified when compaction may have new work.
    pub compaction_signal: Notify,
    /// Notified when the pool may exceed its limit.
    pub pool_signal: Notify,
    /// Notified when the free space of the file systems should be read again.
    pub space_signal: Notify,
    /// Counts the changes of the directories' states and of the layout. It changes under the lock of `state`.
    pub changes: watch::Sender<u64>,
    pub roster_writer: RosterWriter,
    progress: watch::Sender<Progress>,
    /// Repeats the failure of `progress` for the tasks that a sync of the journal should not wake.
    failure: SetOnce<StoreError>,
}

impl Log {
    /// The caller must set the layout, and then call [`Self::record_change`].
    pub fn new(
        geometry: Geometry,
        files: Arc<SegmentFiles>,
        allocator: Allocator,
        synced_position: u64,
        roster_writer: RosterWriter,
    ) -> Self {
        let state = LogState {
            allocator,
            last_position: synced_position,
            records: VecDeque::new(),
            last_fragment_position: 0,
            held_position: None,
            dirty_segments: Vec::new(),
            directory_statistics: Vec::new(),
            server_record: Vec::new(),
            has_roster: false,
            layout: IndexLayout::default(),
            failure_count: 0,
            relocated_failure_count: 0,
            min_sync_position: 0,
            failure: None,
            is_closed: false,
        };
        Self {
            geometry,
            files,
            state: Mutex::new(state),
            directory_signals: (0..MAX_DIRECTORY_COUNT).map(|_| OnceLock::new()).collect(),
            record_sync_signal: Notify::new(),
            compaction_signal: Notify::new(),
            pool_signal: Notify::new(),
            space_signal: Notify::new(),
            changes: watch::Sender::new(0),
            roster_writer,
            progress: watch::Sender::new(Progress { synced_position, failure: None }),
            failure: SetOnce::new(),
        }
    }

    pub fn get_signals(&self, directory_index: usize) -> &DirectorySignals {
        self.directory_signals[directory_index].get_or_init(|| DirectorySignals {
            write_queues: (0..count_write_queues_per_directory(&self.geometry)).map(|_| Notify::new()).collect(),
            fragment_sync: Notify::new(),
            synced_fragment_position: watch::Sender::new(0),
        })
    }

    pub fn get_write_queue_signal(&self, write_queue_index: usize) -> &Notify {
        let write_queue_count = count_write_queues_per_directory(&self.geometry);
        &self.get_signals(write_queue_index / write_queue_count).write_queues[write_queue_index % write_queue_count]
    }

    pub fn get_sync_signal(&self, stream: Stream) -> &Notify {
        match stream {
            Stream::Records => &self.record_sync_signal,
            Stream::Fragments { directory_index } => &self.get_signals(directory_index).fragment_sync,
        }
    }

    /// Starts compaction without delay.
    pub fn request_space(&self) {
        self.state.lock().allocator.is_space_requested = true;
        self.compaction_signal.notify_one();
    }

    /// Appends a commit, and returns its operations with the locations of their payloads.
    pub fn append_commit(
        &self,
        group: GroupIndex,
        operations: &[Operation<UnwrittenExtent>],
        update: Option<Vec<u8>>,
        class: PayloadClass,
    ) -> Result<(LogPosition, Vec<Operation<StoredExtent>>), StoreError> {
        let new_extents = operations.iter().filter_map(Operation::get_extent);
        let lengths = new_extents.map(|extent| extent.content.get_payload().len() as u64);
        let size = CommitSize { total_bytes: lengths.clone().sum(), max_payload_bytes: lengths.max().unwrap_or(0) };
        let mut write_queue_indexes = Vec::new();
        let mut state = self.state.lock();
        state.check_health()?;
        if !state.allocator.admit_commit(size, class) {
            return Err(StoreError::Full);
        }
        let position = state.last_position + 1;
        let mut allocate_extent = |UnwrittenExtent { content: new, head_bytes }: &UnwrittenExtent| match &new.content {
            ExtentContent::Zeros => StoredExtent::new_tombstone(new.extent),
            ExtentContent::Data { checksums, payload } => {
                let (location, write_queue_index) =
                    state.allocate_location(position, payload.clone(), checksums.clone(), class);
                write_queue_indexes.push(write_queue_index);
                StoredExtent::new_local(new.extent, Location { head_bytes: *head_bytes, ..location })
            }
            ExtentContent::Coded(descriptor) => StoredExtent::new_coded(new.extent, descriptor, &self.files),
        };
        let operations: Vec<_> = operations.iter().map(|item| item.convert_extent(&mut allocate_extent)).collect();
        let mut previous_descriptor = None;
        let mut create_record = |extent: &StoredExtent| extent.to_record(&mut previous_descriptor);
        let logged_operations = operations.iter().map(|item| item.convert_extent(&mut create_record)).collect();
        let record = JournalRecord::Commit { group, operations: logged_operations, update };
        let position = state.push_record(encode_value(&record));
        drop(state);
        if write_queue_indexes.is_empty() {
            self.get_sync_signal(Stream::Records).notify_one();
        }
        for write_queue_index in write_queue_indexes {
            self.get_write_queue_signal(write_queue_index).notify_one();
        }
        Ok((position, operations))
    }

    /// Runs `append_commits`, which must not block, before the next sync starts, so that its payloads share sectors.
    ///
    /// If two calls overlap, fewer payloads share sectors.
    pub fn share_sync<T>(&self, append_commits: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        state.held_position = Some(state.last_position);
        drop(state);
        let result = append_commits();
        self.state.lock().held_position = None;
        self.get_sync_signal(Stream::Records).notify_one();
        result
    }

    pub fn append_deletion(&self, sorted_data_ids: &[DataId]) -> Result<LogPosition, StoreError> {
        self.append_record(&JournalRecord::DeleteData { sorted_data_ids: sorted_data_ids.to_vec() }, false)
    }

    /// If `is_last` is set, every later record is refused with [`StoreError::Closed`].
    pub fn append_server_record(&self, server_record: Vec<u8>, is_last: bool) -> Result<LogPosition, StoreError> {
        self.append_record(&JournalRecord::PutServerRecord(server_record), is_last)
    }

    pub fn append_record(&self, record: &JournalRecord, is_last: bool) -> Result<LogPosition, StoreError> {
        let encoded_record = encode_value(record);
        let mut state = self.state.lock();
        state.check_health()?;
        state.is_closed = is_last;
        if let JournalRecord::PutServerRecord(server_record) = record {
            state.server_record.clone_from(server_record);
        }
        self.get_sync_signal(Stream::Records).notify_one();
        Ok(state.push_record(encoded_record))
    }

    pub fn get_synced_position(&self) -> u64 {
        self.progress.borrow().synced_position
    }

    pub fn set_synced_position(&self, position: u64) {
        self.progress.send_modify(|progress| progress.synced_position = position);
    }

    pub async fn wait_synced(&self, position: u64) -> Result<(), StoreError> {
        let is_decided = |progress: &Progress| progress.synced_position >= position || progress.failure.is_some();
        let progress = self.progress.subscribe().wait_for(is_decided).await.expect("the log owns the sender").clone();
        progress.failure.filter(|_| progress.synced_position < position).map_or(Ok(()), Err)
    }

    pub async fn sync_all(&self) -> Result<(), StoreError> {
        let last_position = self.state.lock().last_position;
        self.wait_synced(last_position).await
    }

    /// Fails the store, unless it has failed before.
    pub fn report_failure(&self, error: StoreError) {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            epochfs_runtime::record_coverage("store_failed");
            tracing::error!(%error, "the store accepts no more commits");
            state.failure = Some(error.clone());
            self.failure.set(error.clone()).expect("only the first failure is reported");
            self.progress.send_modify(|progress| progress.failure = Some(error));
        }
    }

    pub async fn wait_for_failure(&self) -> StoreError {
        self.failure.wait().await.clone()
    }

    /// Reads the free space of the file systems, which other programs can change.
    pub async fn refresh_free_space(&self) -> Result<(), StoreError> {
        let (files, mut changes) = (self.files.clone(), self.changes.subscribe());
        let measure = move || {
            let directories = files.directories.iter().filter(|directory| directory.is_active());
            Vec::from_iter(directories.map(|directory| (directory.index, measure_share(&files.directories, directory))))
        };
        let results = match self.geometry.is_inline(0) {
            true => measure(),
            false => tokio::select! {
                biased;
                results = run_blocking(measure) => results,
                // The change can be the failure of a directory that hangs.
                _ = changes.changed() => return Box::pin(self.refresh_free_space()).await,
            },
        };
        for (index, result) in results {
            match result {
                Ok(space) => self.state.lock().allocator.set_file_system_space(index, space),
                Err(error) if self.fail_directory(&self.files.directories[index], error.describe_cause()) => {}
                Err(error) => return Err(error),
            }
        }
        let mut state = self.state.lock();
        state.allocator.update_missing_bytes();
        if state.allocator.get_pressure(state.allocator.get_garbage_bytes()) == Pressure::Critical
            || state.allocator.get_index_deficit_bytes() > 0
        {
            self.compaction_signal.notify_one();
        }
        Ok(())
    }
}

/// Returns the space of `directory`. The active directories on one file system get equal shares of it. It may block.
pub(crate) fn measure_share(directories: &DirectoryTable, directory: &Directory) -> Result<DiskSpace, StoreError> {
    let (disk, share_count) = (directory.get_disk(), directories.count_shares(directory));
    let _operation = directory.activity.start_operation(OperationKind::Probe);
    let space = FilePath(&*disk, "").check_io("read the free space of", disk.get_space())?;
    Ok(DiskSpace { total_bytes: space.total_bytes / share_count, available_bytes: space.available_bytes / share_count })
}
