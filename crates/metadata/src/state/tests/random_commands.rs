//! Draws commands of every kind that name the inodes, entries and handles of a state. Some are those of a faulty client.

use std::num::NonZeroU32;

use epochfs_protocol::storage::WriteSummary;
use epochfs_types::MAX_FILE_SIZE_BYTES;

use super::*;
use crate::state::directory::Entry;
use crate::state::inode::Inode;
use crate::state::keys::RowKind;
use crate::state::open_file::Holder;

const NAMES: [&str; 4] = ["a", "b", "c", "latest"];
const DAY: Duration = Duration::from_secs(86_400);
const GROUP_COUNT: u32 = 5;

/// The source of one history.
pub struct Generator {
    random_state: u64,
    time: Timestamp,
    last_request_id: RequestId,
    /// Every inode so far, also the deleted ones.
    known_ids: BTreeSet<InodeId>,
    /// Each history omits some kinds of operations, so that the others interact more often.
    omitted_kinds: u64,
}

/// What the next command can name.
struct Candidates {
    directory_ids: Vec<InodeId>,
    inode_ids: Vec<InodeId>,
    entries: Vec<(EntryName, InodeId)>,
    directory_entries: Vec<(EntryName, InodeId)>,
    handles: Vec<(SessionId, InodeId, RequestId)>,
    session_ids: Vec<SessionId>,
}

fn scan_rows<T: serde::de::DeserializeOwned>(state: &State, kind: RowKind) -> Vec<(InodeId, T)> {
    let rows = state.rows.scan(kind.get_keys_from(0, 0), usize::MAX).unwrap();
    rows.into_iter().map(|(key, value)| (InodeId(key.1), value)).collect()
}

impl Candidates {
    fn new(state: &State) -> Self {
        let inodes = scan_rows::<Inode>(state, RowKind::Inode);
        let directory_ids = Vec::from_iter(inodes.iter().filter(|(_, inode)| inode.is_directory()).map(|(id, _)| *id));
        let buckets = scan_rows::<Vec<Entry>>(state, RowKind::Bucket).into_iter();
        let entries = Vec::from_iter(buckets.flat_map(|(parent_id, entries)| {
            entries.into_iter().map(move |entry| (EntryName { parent_id, name: entry.name }, entry.inode_id))
        }));
        let holders = scan_rows::<Holder>(state, RowKind::Holder).into_iter();
        let handles = holders.flat_map(|(inode_id, Holder { session_id, handles, .. })| {
            handles.into_iter().map(move |handle| (session_id, inode_id, handle.id))
        });
        Self {
            inode_ids: inodes.iter().map(|(id, _)| *id).collect(),
            directory_entries: entries.iter().filter(|(_, id)| directory_ids.contains(id)).cloned().collect(),
            directory_ids,
            entries,
            handles: handles.collect(),
            session_ids: state.list_sessions(SessionPhase::Active).map(|(id, _)| id).collect(),
        }
    }
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let (time, known_ids) = (Timestamp(1_000 * DAY.as_nanos() as i64), BTreeSet::from([InodeId::ROOT]));
        let mut generator =
            Self { random_state: seed, time, last_request_id: RequestId(0), known_ids, omitted_kinds: 0 };
        generator.omitted_kinds = (0..64).map(|bit| u64::from(generator.draw_below(3) == 0) << bit).sum();
        generator
    }

    /// Returns a number below `end`.
    pub fn draw_below(&mut self, end: u64) -> u64 {
        self.random_state = self.random_state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random_state >> 33) % end
    }

    fn draw_flag(&mut self) -> bool {
        self.draw_below(2) == 0
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.get(self.draw_below(items.len().max(1) as u64) as usize).cloned()
    }

    fn choose_value<T: Clone, const N: usize>(&mut self, values: [T; N]) -> T {
        self.choose_item(&values).expect("N is not 0")
    }

    /// Returns one of `inode_ids`, or rarely an inode of another type or a deleted one.
    fn draw_inode(&mut self, inode_ids: &[InodeId]) -> InodeId {
        let known_ids = Vec::from_iter(self.known_ids.iter().copied());
        let inode_ids = if self.draw_below(16) == 0 { &known_ids } else { inode_ids };
        self.choose_item(inode_ids).unwrap_or(InodeId::ROOT)
    }

    fn draw_offset(&mut self) -> u64 {
        match self.draw_below(16) {
            0 => self.choose_value([MAX_FILE_SIZE_BYTES - 1, MAX_FILE_SIZE_BYTES, u64::MAX]),
            1..4 => 0,
            _ => self.draw_below(100),
        }
    }

    fn draw_range(&mut self) -> Range<u64> {
        let start = self.draw_offset();
        start..start.saturating_add(self.draw_offset()).saturating_add(1)
    }

    fn draw_permissions(&mut self) -> Permissions {
        let mode = self.choose_value([0o777, 0o777, 0o755, 0o2775, 0o1777, 0o500]);
        Permissions { mode, user_id: 1 + self.draw_below(2) as u32, group_id: 1 }
    }

    fn draw_user(&mut self) -> Option<User> {
        let user = User { group_ids: Some(vec![1]), ..User::new(1) };
        (self.draw_below(4) == 0).then_some(user)
    }

    fn draw_new_entry(&mut self, candidates: &Candidates) -> EntryName {
        build_entry(self.draw_inode(&candidates.directory_ids), self.choose_value(NAMES))
    }

    fn draw_end_offset(&mut self, state: &State, inode_id: InodeId) -> Option<EndOffset> {
        let contents = state.get_committed_attributes(inode_id).ok()?.contents?;
        let writes = WriteSummary { end_offset: self.draw_below(100), last_write_time: Some(self.time) };
        Some(EndOffset { contents, writes })
    }

    fn draw_commit(&mut self, state: &State, inode_id: InodeId) -> Option<SizeCommit> {
        let contents = self.draw_end_offset(state, inode_id)?.contents;
        let mut written_ranges = WrittenRanges::default();
        written_ranges.exact_ranges[0] = (self.draw_offset(), self.draw_offset());
        written_ranges.remaining_span = Some((self.draw_offset(), self.draw_offset())).filter(|_| self.draw_flag());
        let changes = DeferredChanges::default().add_changes(self.draw_attribute_changes(), self.time);
        Some(SizeCommit {
            contents,
            end_offset: self.draw_offset(),
            written_bytes: self.draw_offset(),
            freed_bytes: self.choose_value([0, 0, 0, 20, u64::MAX]),
            has_lost_write: self.draw_below(16) == 0,
            written_ranges,
            modification_time: self.time,
            epoch: Epoch(self.draw_below(9)),
            deferred_changes: (self.draw_below(4) == 0).then_some(changes),
        })
    }

    fn draw_attribute_changes(&mut self) -> AttributeChanges {
        let Permissions { mode, user_id, .. } = self.draw_permissions();
        let times = [None, None, Some(NewTime::Now), Some(NewTime::At(Timestamp(i64::MIN)))];
        AttributeChanges {
            mode: self.choose_value([None, Some(mode)]),
            user_id: self.choose_value([None, Some(user_id)]),
            group_id: None,
            access_time: self.choose_value(times),
            modification_time: self.choose_value(times),
        }
    }

    fn draw_quota_changes(&mut self) -> Box<QuotaChanges> {
        let limits = [QuotaLimit::Unlimited, QuotaLimit::AtMost(u64::MAX), QuotaLimit::AtMost(self.draw_below(200))];
        Box::new(QuotaChanges {
            user_id: self.choose_value([None, None, Some(1)]),
            bytes: Some(self.choose_value(limits)),
            files: self.choose_value([None, None, Some(QuotaLimit::AtMost(6))]),
            reserved_bytes: self.choose_value([None, None, None, Some(0), Some(50)]),
        })
    }

    fn draw_lock(&mut self) -> Lock {
        let kind = self.choose_value([LockKind::Range, LockKind::Range, LockKind::WholeFile, LockKind::SizeWatch]);
        let first_offset = if kind == LockKind::Range { self.draw_below(4) } else { 0 };
        let last_offset = if kind == LockKind::Range { first_offset + self.draw_below(3) } else { u64::MAX };
        let mode = self.choose_value([LockMode::Shared, LockMode::Exclusive, LockMode::Unlocked]);
        Lock { kind, owner: self.draw_below(2), process_id: 1, mode, first_offset, last_offset }
    }

    /// Returns a number below `kind_count`, or `None` if this history omits it.
    fn draw_kind(&mut self, first_bit: u64, kind_count: u64) -> Option<u64> {
        Some(self.draw_below(kind_count)).filter(|kind| self.omitted_kinds >> (first_bit + kind) & 1 == 0)
    }

    fn draw_creation(&mut self, candidates: &Candidates) -> Operation {
        let (entry, permissions) = (self.draw_new_entry(candidates), self.draw_permissions().into());
        let access = self.choose_value([Access::Read, Access::Read, Access::Write, Access::Write, Access::Truncate]);
        match self.draw_below(8) {
            0..3 => Operation::Create { entry, node: NewNode::Directory, permissions },
            3 => Operation::Create { entry, node: NewNode::Regular, permissions },
            4 | 5 => Operation::OpenEntry { entry, create: Some(permissions), is_exclusive: false, access },
            6 => Operation::Open { inode_id: self.draw_inode(&candidates.inode_ids), access },
            _ => Operation::CreateReserved { entry, inode_id: self.draw_inode(&[]), permissions, access },
        }
    }

    fn draw_namespace_operation(&mut self, state: &State, candidates: &Candidates) -> Option<Operation> {
        let (directory_id, inode_id) =
            (self.draw_inode(&candidates.directory_ids), self.draw_inode(&candidates.inode_ids));
        let (user, (entry, _)) = (self.draw_user(), self.choose_item(&candidates.entries)?);
        let directory_entry = self.choose_item(&candidates.directory_entries);
        Some(match self.draw_kind(0, 21)? {
            0 => Operation::Unlink(entry, user),
            1 | 2 => Operation::RemoveDirectory(directory_entry?.0, user, None),
            3 | 4 => {
                let mode = self.choose_value([RenameMode::Replace, RenameMode::Replace, RenameMode::Exchange]);
                let target = self.draw_new_entry(candidates);
                Operation::Rename { source: entry, target, mode, user, replaced_id: None }
            }
            5 => Operation::Link { inode_id, entry: self.draw_new_entry(candidates) },
            6 => directory_entry.map(|(entry, directory_id)| Operation::RemoveTree { entry, directory_id, user })?,
            7 | 8 => Operation::SetQuota { directory_id, changes: self.draw_quota_changes(), has_space: true },
            9 => {
                let redundancy = self.choose_value([None, Some(Redundancy::Coded), Some(Redundancy::Copies)]);
                let priority = self.choose_value([None, Some(Priority::High), Some(Priority::Normal)]);
                Operation::SetPolicy { directory_id, changes: Policy { redundancy, priority } }
            }
            10 => Operation::SetImmutable { inode_id, is_immutable: self.draw_below(3) == 0 },
            11 => {
                let period = self.choose_value([None, Some(MIN_PURGE_PERIOD), Some(MIN_PURGE_PERIOD)]);
                Operation::SetPurgeRule { directory_id, owner_id: self.choose_value([None, Some(1)]), period }
            }
            12 => {
                Operation::PurgeFiles(Box::new(PurgeBatch { directory_id, user, names: NAMES.map(Name::from).into() }))
            }
            13 => Operation::BeginCheckpointCheck(directory_id),
            14 => Operation::SetAttributes {
                inode_id,
                changes: self.draw_attribute_changes(),
                last_timestamp: None,
                required_owner_id: None,
                acl_change: None,
            },
            15 => Operation::SetExtendedAttribute { inode_id, name: "user.a".into(), value: vec![1], must_exist: None },
            16 => Operation::RemoveExtendedAttribute { inode_id, name: "user.a".into() },
            17 => Operation::AcquireRetentionLease(directory_id),
            18 => Operation::ReturnRetentionLease(directory_id, self.choose_value([None, Some(vec![inode_id])])),
            _ => self.draw_checkpoint_step(state, candidates)?,
        })
    }

    /// Returns the next step of the commit of a directory, whatever its scan would find.
    fn draw_checkpoint_step(&mut self, state: &State, candidates: &Candidates) -> Option<Operation> {
        let entries = candidates.directory_entries.iter();
        let checked_entries = Vec::from_iter(entries.filter(|(_, id)| state.is_being_checked(*id)).cloned());
        let Some((entry, directory_id)) = self.choose_item(&checked_entries) else {
            return Some(Operation::BeginCheckpointCheck(self.draw_inode(&candidates.directory_ids)));
        };
        if state.get_check_result(directory_id, None).is_ok() {
            let keep_count = NonZeroU32::new(self.draw_below(3) as u32);
            return Some(Operation::CommitCheckpoint { entry, directory_id, user: None, keep_count });
        }
        let scan = ScanCheckpoint { root_id: directory_id, check_id: None, user: None, ranges: Vec::new() };
        let check_id = state.scan_checkpoint(&scan).ok()?.ok()?.check_id;
        let summary =
            CheckpointSummary { file_count: 1, byte_count: 1, duration: Duration::ZERO, slowest_writer: None };
        Some(Operation::PassCheckpointCheck { directory_id, check_id, user: None, summary: Box::new(summary) })
    }

    fn draw_file_operation(
        &mut self,
        state: &State,
        candidates: &Candidates,
        (inode_id, handle_id): (InodeId, RequestId),
    ) -> Option<Operation> {
        let attributes = state.get_committed_attributes(inode_id).unwrap();
        let (contents, commit) = (attributes.contents?, self.draw_commit(state, inode_id).filter(|_| self.draw_flag()));
        let data_id = contents.layout.data_id;
        Some(match self.draw_kind(32, 17)? {
            0 | 1 => Operation::Close { inode_id, handle_id, commit },
            2 => Operation::Commit { inode_id, commit: commit? },
            3 => Operation::DiscardWrites { inode_id, commit: commit? },
            4 => Operation::ReturnLease { inode_id, handle_id, commit },
            5 => Operation::UpgradeLease { inode_id, handle_id },
            6 => Operation::ReleaseLease { inode_id, commit },
            7 => {
                use LeaseDemand::*;
                let demand =
                    self.choose_value([Read, Write, UnclaimedWrite, Growth, CachedRead, Exclusive, Shrink(contents)]);
                Operation::DemandLease { inode_id, demand }
            }
            8 => Operation::Resize { inode_id, size: self.draw_offset(), is_grow_only: self.draw_flag(), commit },
            9 => {
                let (start, stored_start) = (self.draw_below(100), self.draw_below(100));
                let (range, stored_ranges) = (start..start + 30, Vec::from_iter(Some(stored_start..stored_start + 9)));
                let grant = Some(SpaceGrant { data_id, bytes: 30, group_count: GROUP_COUNT, is_reserved: false });
                let is_zeroed = start % 3 == 0;
                Operation::Allocate(Box::new(Allocate { inode_id, range, stored_ranges, data_id, grant, is_zeroed }))
            }
            10 => Operation::Deallocate { inode_id, range: self.draw_range() },
            11 => {
                let quota_id = attributes.quota_id.filter(|_| self.draw_flag());
                let quota_id = quota_id.unwrap_or_else(|| self.draw_inode(&candidates.directory_ids));
                Operation::AcquireQuotaCredit(Box::new(CreditRequest {
                    account: QuotaAccount { quota_id, user_id: attributes.user_id },
                    inode_id,
                    range: self.draw_range(),
                    is_append: self.draw_flag(),
                    preferred_bytes: self.draw_offset(),
                }))
            }
            12 => Operation::ReleaseQuotaCredits,
            13 => Operation::SetLock { inode_id, lock: self.draw_lock(), is_blocking: self.draw_flag() },
            14 => {
                let lock_request_id = RequestId(self.last_request_id.0.saturating_sub(self.draw_below(20)));
                Operation::CancelLock { inode_id, lock_request_id }
            }
            15 => Operation::CopyLocks { inode_id, source_id: self.choose_item(&candidates.session_ids)? },
            _ => Operation::Open { inode_id, access: self.choose_value([Access::Read, Access::Write]) },
        })
    }

    fn draw_mutation(&mut self, state: &State, candidates: &Candidates) -> Option<Change> {
        let (mut session_id, mut end_offset) = (self.choose_item(&candidates.session_ids)?, None);
        let operation = match self.draw_below(8) {
            0 | 1 => self.draw_creation(candidates),
            2..6 => self.draw_namespace_operation(state, candidates)?,
            _ => {
                let (holder_id, inode_id, handle_id) = self.choose_item(&candidates.handles)?;
                let operation = self.draw_file_operation(state, candidates, (inode_id, handle_id))?;
                if !matches!(operation, Operation::Open { .. }) {
                    session_id = holder_id;
                }
                end_offset = self.draw_end_offset(state, inode_id);
                operation
            }
        };
        self.last_request_id.0 += 1;
        let request = Mutate { session_id, slot: 0, request_id: self.last_request_id, operation };
        check_request_limits(&request).ok()?;
        let is_full = self.draw_below(40) == 0;
        Some(if is_full { Change::MutateWithoutSpace(request) } else { Change::Mutate { request, end_offset } })
    }

    fn draw_repair(&mut self, state: &State, inode_id: InodeId) -> Option<Change> {
        Some(match state.get_repair(inode_id).unwrap()? {
            Repair::FindUsedSize { contents, minimum_used_size } => {
                Change::SetUsedSize { inode_id, contents, used_size: minimum_used_size }
            }
            Repair::Truncate { contents, .. } | Repair::TruncateStoredGroups { contents, .. } => {
                Change::FinishTruncation { inode_id, contents }
            }
            Repair::RecoverSize { eviction_epoch, .. } => {
                let end_offset = self.draw_end_offset(state, inode_id)?;
                Change::FinishSizeRecovery { inode_id, eviction_epoch, end_offset, save_epoch: eviction_epoch }
            }
        })
    }

    /// Returns a change that the leader proposes for its own tasks.
    fn draw_task_change(&mut self, state: &State, candidates: &Candidates) -> Option<Change> {
        let session_id = self.choose_item(&candidates.session_ids)?;
        Some(match self.draw_below(16) {
            0 if self.draw_below(3) == 0 => match self.draw_flag() {
                true => Change::StartEviction(session_id),
                false => Change::CloseSession(CloseSession { session_id, has_unsaved_writes: false }),
            },
            1 if state.get_feature_version() >= FeatureVersion::V5 && self.draw_flag() => {
                let Some(ended) = state.get_ended_sessions(|_| false) else {
                    return Some(Change::RecordSilences(vec![(session_id, Duration::from_secs(self.draw_below(3)))]));
                };
                let session_id = self.choose_item(&[ended.closed, ended.evicted].concat())?;
                let inode_ids = state.iter_open_files(session_id).filter(|_| self.draw_flag()).collect();
                Change::ReleaseFiles { session_id, epoch: Epoch(9), inode_ids }
            }
            0 | 1 => {
                let ended = state.get_ended_sessions(|_| false)?;
                Change::RemoveSessions { session_ids: [ended.closed, ended.evicted].concat(), epoch: Epoch(9) }
            }
            2..5 => {
                let root_id = self.choose_item(&Vec::from_iter(state.get_detached_trees().keys().copied()))?;
                match state.get_detached_trees()[&root_id].cursor {
                    Some(_) => Change::SweepTree { root_id, step_count: 1 + self.draw_below(3) as u32 },
                    None => Change::ReattachTree(root_id),
                }
            }
            5 if state.has_deleted_allocations().unwrap() => Change::ReleaseDeletedPieces,
            5 if let Some(&estimate) = state.list_estimates(InodeId(0), 1).unwrap().first() => {
                Change::CorrectEstimate { estimate, stored_bytes: 1 }
            }
            5 => Change::CountQuotas,
            6 => Change::RecordAccesses(vec![(self.draw_inode(&candidates.inode_ids), self.time)]),
            7 => {
                let writes = state.list_unreported_writes(Default::default(), 1).unwrap().pop()?;
                let ranges = state.list_reserved_ranges(&writes).unwrap()?;
                Change::FillAllocation(Box::new(StoredRanges { writes, ranges, is_last_part: self.draw_flag() }))
            }
            8 => Change::RetireDataIds,
            9 | 10 => state.is_recording_uses().then_some(Change::RecordElapsedTime)?,
            _ => {
                let batched_ids = state.list_batched_truncations().map(|(inode_id, ..)| inode_id);
                let inode_id = self.choose_item(&Vec::from_iter(state.list_files_to_repair().chain(batched_ids)))?;
                self.draw_repair(state, inode_id)?
            }
        })
    }

    fn draw_change(&mut self, state: &State, candidates: &Candidates) -> Option<Change> {
        if candidates.session_ids.len() < 3 {
            let request = OpenSession { nonce: self.draw_below(1 << 30), client_name: "test".to_owned() };
            return Some(Change::OpenSession { request, timeout: Duration::from_secs(60) });
        }
        match self.draw_below(4) {
            0 => self.draw_task_change(state, candidates),
            _ => self.draw_mutation(state, candidates),
        }
    }

    /// Returns a command with `changes`, at a time that can be days later or earlier than that of the last one.
    pub fn build_command(&mut self, changes: Vec<Change>) -> Command {
        let day_count = self.choose_value([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 3, 3, -1]);
        self.time.0 += 1000 + day_count * DAY.as_nanos() as i64;
        let elapsed_time = Duration::from_nanos(self.time.0.max(0) as u64);
        Command { time: self.time, elapsed_time, changes }
    }

    /// Returns a command whose changes were all drawn for `state`, like those of concurrent requests.
    pub fn draw_command(&mut self, state: &State) -> Command {
        let (candidates, change_count) = (Candidates::new(state), self.choose_value([1, 1, 2, 4]));
        self.known_ids.extend(&candidates.inode_ids);
        let changes = std::iter::repeat_with(|| self.draw_change(state, &candidates)).flatten();
        let changes = changes.take(change_count).collect();
        self.build_command(changes)
    }

    /// Runs queries that fill the caches of `state`, as only the leader does.
    pub fn run_queries(&mut self, state: &State) {
        for &inode_id in &self.known_ids {
            drop((state.get_committed_attributes(inode_id), state.is_detached(inode_id)));
        }
    }
}
