//! The deterministic state machine. It has no clock, random source, task or socket.
//!
//! Every change is written to [`Rows`]. Sessions and open files are also kept in memory, and are loaded from their rows.
//! An apply reads only rows, and memory that is a function of the rows, so a member's restarts change no result.
//! A change validates everything before its first modification, so a refused change has no effect.

mod access_times;
mod acls;
mod allocations;
mod attributes;
mod backup;
mod cache;
mod checkpoint_checks;
mod checkpoints;
mod command;
mod data_loss;
mod deletion;
mod detached_trees;
mod directory;
mod file_uses;
mod handles;
mod holder_index;
mod immutability;
mod inode;
mod keys;
mod locks;
mod mutation;
mod namespace;
mod open_file;
mod permissions;
mod policies;
mod prefetch;
mod purge;
mod purge_log;
mod queries;
mod quotas;
mod removal_leases;
mod rename;
mod repairs;
mod restore_report;
mod restored_files;
mod retention_leases;
mod session_leases;
mod sessions;
mod size;
#[cfg(test)]
mod tests;
mod tree_scan;
mod unreported_writes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

pub use allocations::AllocationPlan;
use allocations::AllocationTotals;
use backup::Restore;
pub use backup::{BackupReader, Part};
pub use command::*;
pub use detached_trees::add_allocated_bytes;
pub use directory::NameHash;
use epochfs_protocol::metadata::{InodeId, MetadataError, Timestamp};
use epochfs_protocol::namespace::NamespaceIdentity;
use epochfs_raft::StateError;
use epochfs_types::{Epoch, FeatureVersion, SessionId};
use keys::HEADER_KEY;
pub use mutation::check_request_limits;
use open_file::OpenFile;
use prefetch::PREFETCHED_CHANGE_COUNT;
pub use quotas::{CreditDemand, CreditGroup, Estimate, MeasurementTarget};
pub use repairs::Repair;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sessions::Session;
pub use sessions::{MAX_RELEASED_FILE_COUNT, SessionPhase};
pub use size::{SavedSize, SizeReport, SizeSource};
pub use unreported_writes::{StoredRanges, UnreportedWrites};

use crate::rows::Rows;

/// The reason why an operation on the state failed.
#[derive(Debug)]
pub enum Failure {
    /// The result for the client.
    Refused(MetadataError),
    /// The member's disk failed or holds invalid data.
    Storage(StateError),
}

impl From<MetadataError> for Failure {
    fn from(error: MetadataError) -> Self {
        Self::Refused(error)
    }
}

impl From<StateError> for Failure {
    fn from(error: StateError) -> Self {
        Self::Storage(error)
    }
}

/// The result of an operation on the state.
pub type StateResult<T> = Result<T, Failure>;

/// Separates the result for the client from a failure of the member.
pub fn split_failure<T>(result: StateResult<T>) -> Result<Result<T, MetadataError>, StateError> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Failure::Refused(error)) => Ok(Err(error)),
        Err(Failure::Storage(error)) => Err(error),
    }
}

/// Returns `error` unless `condition` holds.
fn require(condition: bool, error: MetadataError) -> StateResult<()> {
    if condition { Ok(()) } else { Err(error.into()) }
}

/// Counters and settings. The default is an unformatted namespace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Header {
    settings: Settings,
    name_hash: NameHash,
    /// The highest ID that was issued. Inode IDs and data IDs share this counter.
    last_id: u64,
    /// A lost namespace may have used the IDs below this one. Only the deletion log reports their contents as deleted.
    protected_id_end: u64,
    /// `last_id` at the last `Change::RetireDataIds`.
    last_retired_id: u64,
    last_session_id: u64,
    /// Orders the queued lock requests.
    last_lock_ticket: u64,
    inode_count: u64,
    /// Epoch of the latest eviction.
    eviction_epoch: Epoch,
    /// Highest epoch of an eviction or a size commit.
    minimum_epoch: Epoch,
    /// The positions of the entries in the deletion log.
    deletion_positions: Range<u64>,
    restore: Option<Restore>,
    #[serde(with = "epochfs_types::since_v2")]
    feature_version: FeatureVersion,
    #[serde(with = "epochfs_types::since_v4")]
    allocations: AllocationTotals,
    /// See `Redundancies::policy_revision`. It shares the counter of the IDs, so a restore does not repeat it.
    #[serde(with = "epochfs_types::since_v4")]
    policy_revision: u64,
    /// Until a directory gets the priority `high`, no inode's priority is resolved.
    #[serde(with = "epochfs_types::since_v4")]
    has_priority_policy: bool,
    /// Number of inodes that have the flag of `chattr +i`.
    #[serde(with = "epochfs_types::since_v4")]
    immutable_count: u64,
    /// Number of directories that have a `Seal`.
    #[serde(with = "epochfs_types::since_v4")]
    seal_count: u64,
    #[serde(with = "epochfs_types::since_v4")]
    purge: purge::PurgeTotals,
    /// The highest `Command::elapsed_time`.
    #[serde(with = "epochfs_types::since_v5")]
    elapsed_time: Duration,
}

/// The namespace, the sessions, and their handles and locks.
#[derive(Default)]
pub struct State {
    pub rows: Rows,
    header: Header,
    /// Time of the command that is being applied.
    now: Timestamp,
    /// Whether a `Change::MutateWithoutSpace` is being applied.
    is_full: bool,
    sessions: BTreeMap<SessionId, Session>,
    sessions_by_nonce: BTreeMap<u64, SessionId>,
    /// The files that have a handle or a pending repair. Nothing deterministic iterates over it.
    open_files: FxHashMap<InodeId, Box<OpenFile>>,
    /// The directories whose entries the current command has changed. Their rows are written once, at its end.
    changed_directories: FxHashMap<InodeId, inode::Inode>,
    files_to_repair: repairs::RepairQueues,
    files_with_queued_locks: BTreeSet<InodeId>,
    removal_leases: BTreeMap<InodeId, SessionId>,
    retention: retention_leases::Retention,
    detached: detached_trees::DetachedTrees,
    tree_marks: immutability::MarkCache,
    quotas: quotas::Quotas,
    checkpoint_checks: checkpoint_checks::CheckpointChecks,
    recent_checkpoints: checkpoints::RecentCheckpoints,
    deletion_tail: deletion::DeletionTail,
    /// The reserved bytes of each group that are not written yet.
    unwritten_group_bytes: Vec<u64>,
    events: Vec<Event>,
}

impl State {
    /// Builds the state from `rows`.
    pub fn load(rows: Rows) -> Result<Self, StateError> {
        let mut state = Self { header: rows.get(HEADER_KEY)?.unwrap_or_default(), rows, ..Self::default() };
        state.rows.feature_version = state.header.feature_version;
        state.load_sessions()?;
        state.load_open_files()?;
        state.load_allocations()?;
        state.load_retention_leases()?;
        state.load_removal_leases()?;
        state.load_detached_trees()?;
        state.load_checkpoint_checks()?;
        state.load_quotas()?;
        Ok(state)
    }

    /// Applies `command`, and returns one result for each of its changes.
    pub fn apply_command(&mut self, command: Command) -> Result<Vec<ChangeResult>, StateError> {
        self.now = command.time;
        if self.header.feature_version >= FeatureVersion::V5 {
            self.header.elapsed_time = self.header.elapsed_time.max(command.elapsed_time);
        }
        let (mut results, mut changes) = (Vec::with_capacity(command.changes.len()), command.changes.into_iter());
        while !changes.as_slice().is_empty() {
            self.prefetch_changes(&changes.as_slice()[..changes.len().min(PREFETCHED_CHANGE_COUNT)]);
            for change in changes.by_ref().take(PREFETCHED_CHANGE_COUNT) {
                results.push(split_failure(self.apply_change(change))?);
            }
        }
        self.finish_quota_changes()?;
        self.store_changed_directories();
        self.rows.put(HEADER_KEY, &self.header);
        Ok(results)
    }

    /// Returns the version of the changes, rows and leases that the service may use.
    pub fn get_feature_version(&self) -> FeatureVersion {
        self.header.feature_version
    }

    pub fn is_formatted(&self) -> bool {
        self.header.inode_count > 0
    }

    pub fn get_identity(&self) -> NamespaceIdentity {
        let Header { name_hash, last_id, last_session_id, protected_id_end, restore, .. } = self.header;
        NamespaceIdentity {
            namespace_id: name_hash.seed,
            last_session_id: SessionId(last_session_id),
            // The counters have the values of `format_namespace`.
            is_unused: restore.is_none() && last_session_id == last_id && protected_id_end == last_id + 1,
        }
    }

    /// Returns the lowest epoch of a map with which servers delete data, and with which a leader confirms the namespace.
    pub fn get_eviction_epoch(&self) -> Epoch {
        self.header.eviction_epoch
    }

    fn raise_eviction_epoch(&mut self, epoch: Epoch) {
        self.header.eviction_epoch = self.header.eviction_epoch.max(epoch);
        self.header.minimum_epoch = self.header.minimum_epoch.max(epoch);
    }

    /// Returns the events since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    fn apply_change(&mut self, change: Change) -> StateResult<Applied> {
        match change {
            Change::Mutate { request, end_offset } => return self.apply_mutation(request, end_offset),
            Change::MutateWithoutSpace(request) => {
                self.is_full = true;
                let result = self.apply_mutation(request, None);
                self.is_full = false;
                return result;
            }
            Change::OpenSession { request, timeout } => {
                return self.open_session(request, timeout).map(Applied::Session);
            }
            Change::Configure { settings, name_hash } => self.configure(settings, name_hash),
            Change::RaiseFeatureVersion(version) => {
                if self.header.feature_version < FeatureVersion::V5 && version >= FeatureVersion::V5 {
                    self.migrate_restored_header();
                }
                self.header.feature_version = self.header.feature_version.max(version);
                self.rows.feature_version = self.header.feature_version;
            }
            Change::CloseSession(request) => self.close_session(&request)?,
            Change::StartEviction(session_id) => self.end_session(session_id, SessionPhase::Evicting),
            Change::RemoveSessions { session_ids, epoch } => self.remove_sessions(&session_ids, epoch)?,
            Change::RecordSilences(silences) => self.record_silences(&silences),
            Change::ReleaseFiles { session_id, epoch, inode_ids } => {
                self.release_ended_files(session_id, epoch, &inode_ids)?
            }
            Change::RestorePart(part) => self.restore_part(*part)?,
            Change::StartRestore { part, last_ended_session_id } => {
                self.restore_first_part(*part, last_ended_session_id)?
            }
            Change::RaiseEvictionEpoch(epoch) => self.raise_eviction_epoch(epoch),
            Change::WriteRestoreReport { page_id, paths } => self.append_restore_report(page_id, &paths)?,
            Change::AdjustRestoredFiles(files) => self.adjust_restored_files(&files)?,
            Change::ReleaseUnreferencedData => self.release_unreferenced_data(),
            Change::RecordAccesses(accesses) => self.record_accesses(&accesses)?,
            Change::FillAllocation(stored) => self.apply_stored_ranges(*stored)?,
            Change::SweepTree { root_id, step_count } => self.sweep_tree(root_id, step_count)?,
            Change::ReattachTree(root_id) => self.reattach_tree(root_id)?,
            Change::CountQuotas => self.continue_recounts(),
            Change::PurgeFiles(batch) => self.purge_files(&batch)?,
            Change::RecordElapsedTime => {}
            Change::CorrectEstimate { estimate, stored_bytes } => self.correct_estimate(estimate, stored_bytes)?,
            Change::ReleaseDeletedPieces => self.release_deleted_pieces()?,
            Change::ReleaseHandles(session_id, handles) => self.release_handles(session_id, &handles)?,
            Change::RetireDataIds => self.header.last_retired_id = self.header.last_id,
            Change::CommitEndOffset { inode_id, end_offset } => self.commit_end_offset(inode_id, end_offset)?,
            Change::SetUsedSize { inode_id, contents, used_size } => self.set_used_size(inode_id, contents, used_size),
            Change::FinishTruncation { inode_id, contents } => self.finish_truncation(inode_id, contents)?,
            Change::FinishSizeRecovery { inode_id, eviction_epoch, end_offset, save_epoch } => {
                self.header.minimum_epoch = self.header.minimum_epoch.max(save_epoch);
                self.finish_size_recovery(inode_id, eviction_epoch, end_offset)?
            }
        }
        Ok(Applied::Done)
    }

    fn configure(&mut self, settings: Settings, name_hash: NameHash) {
        self.header.settings = settings;
        if !self.is_formatted() {
            self.format_namespace(name_hash);
        }
    }

    /// Starts the counters at a value that grows with time, faster than any namespace can advance them. A service that
    /// has lost all of its directories therefore repeats no ID that the storage servers or the map service know.
    fn format_namespace(&mut self, name_hash: NameHash) {
        const NANOSECONDS_PER_ID: u64 = 256;
        const START_OF_2026: i64 = 1_767_225_600_000_000_000;
        let base = (self.now.0.saturating_sub(START_OF_2026).max(0) as u64 / NANOSECONDS_PER_ID).max(InodeId::ROOT.0);
        let header = &mut self.header;
        (header.name_hash, header.last_id, header.last_session_id) = (name_hash, base, base);
        header.protected_id_end = base + 1;
        header.deletion_positions = base..base;
        self.create_root();
    }

    fn allocate_id(&mut self) -> u64 {
        self.header.last_id += 1;
        self.header.last_id
    }

    fn emit_change(&mut self, topic: Topic) {
        self.events.push(Event::Changed(topic));
    }
}
