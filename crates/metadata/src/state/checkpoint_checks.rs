//! The check that precedes the commit of a checkpoint. See `journal/design/checkpoint-commit.md`.
//!
//! Invariant: while a check exists, no entry of its tree has changed since its start, and no file was opened for writing.
//! A file that a scan has found without a writer therefore stays as it is.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use epochfs_protocol::metadata::{
    CheckpointDefect, CheckpointPage, CheckpointRefusal, CheckpointSummary, EntryName, EntryRange, FileTotals, InodeId,
    MAX_SCAN_RANGE_COUNT, MetadataError, Protection, ScanCheckpoint, Timestamp, User,
};
use epochfs_raft::StateError;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, SessionId};
use serde::{Deserialize, Serialize};

use super::cache::DirectoryCache;
use super::directory::Entry;
use super::inode::Inode;
use super::keys::RowKind;
use super::tree_scan::{find_protection, is_owner};
use super::{State, StateResult, require};

/// A refused check remains until its tree changes. Beyond this number, the owner with the most loses the oldest one.
pub(super) const MAX_CHECK_COUNT: usize = if cfg!(test) { 16 } else { 4096 };
/// Entries of one page. The state is locked for a few milliseconds.
const PAGE_ENTRY_COUNT: usize = 2048;
/// A large directory is split into at most this many ranges, which a client scans concurrently.
const MAX_DIRECTORY_RANGE_COUNT: u64 = 64;
const MAX_SAVED_DIRECTORY_COUNT: usize = 1 << 18;

/// It is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckpointCheck {
    check_id: u64,
    /// The user and the result of the last scan that has passed.
    result: Option<(Option<User>, CheckpointSummary)>,
    /// The owner of the tree's root.
    #[serde(with = "epochfs_types::since_v5")]
    owner_id: u32,
}

#[derive(Debug, Default)]
pub struct CheckpointChecks {
    /// By the IDs of their roots.
    checks: BTreeMap<InodeId, CheckpointCheck>,
    /// The last save of a file in each directory. It is not stored, so no change may depend on it.
    last_saves: DirectoryCache<(Timestamp, SessionId), MAX_SAVED_DIRECTORY_COUNT>,
}

/// Returns the time of the creation of `file`, or a later one if it predates feature version 5 and has been read.
fn estimate_creation_time(file: &Inode) -> Timestamp {
    if file.creation_time != Timestamp::default() {
        return file.creation_time.min(file.change_time);
    }
    let is_access_time_set = file.access_time_set_at != Timestamp::default();
    if is_access_time_set { file.change_time } else { file.access_time.min(file.change_time) }
}

impl State {
    pub(super) fn load_checkpoint_checks(&mut self) -> Result<(), StateError> {
        let rows = self.rows.scan::<CheckpointCheck>(RowKind::CheckpointCheck.get_keys_from(0, 0), usize::MAX)?;
        self.checkpoint_checks.checks = rows.into_iter().map(|(key, check)| (InodeId(key.1), check)).collect();
        Ok(())
    }

    pub(super) fn has_checkpoint_checks(&self) -> bool {
        !self.checkpoint_checks.checks.is_empty()
    }

    pub(super) fn is_being_checked(&self, root_id: InodeId) -> bool {
        self.checkpoint_checks.checks.contains_key(&root_id)
    }

    /// Notes that `session_id` has committed writes to `file`.
    pub(super) fn record_save(&mut self, file: &Inode, session_id: SessionId) {
        if let Some(parent_id) = file.parents.iter_ids().next() {
            self.checkpoint_checks.last_saves.insert(parent_id, (self.now, session_id));
        }
    }

    /// Call it for each open file of an evicted session. Even without a lease, a writer may not have finished its part.
    pub(super) fn mark_interrupted_writer(&mut self, inode_id: InodeId, session_id: SessionId) -> StateResult<()> {
        if self.get_feature_version() >= FeatureVersion::V4 && self.get_holder(inode_id, session_id)?.has_writer() {
            let mut file = self.get_inode(inode_id)?;
            file.set_lost_write(true);
            self.put_inode(inode_id, &file);
        }
        Ok(())
    }

    fn put_checkpoint_check(&mut self, root_id: InodeId, check: CheckpointCheck) {
        self.rows.put(RowKind::CheckpointCheck.get_key(root_id.0, 0), &check);
        self.checkpoint_checks.checks.insert(root_id, check);
    }

    pub(super) fn begin_checkpoint_check(&mut self, root_id: InodeId) -> StateResult<()> {
        let root = self.get_directory(root_id)?;
        require(root_id != InodeId::ROOT, MetadataError::NotPermitted)?;
        if self.is_being_checked(root_id) || self.is_sealed(root_id, &root)? {
            return Ok(());
        }
        if self.checkpoint_checks.checks.len() >= MAX_CHECK_COUNT
            && let Some(cancelled_id) = self.select_cancelled_check()
        {
            self.end_checkpoint_check(cancelled_id);
        }
        let owner_id = if self.get_feature_version() >= FeatureVersion::V5 { root.permissions.user_id } else { 0 };
        let check = CheckpointCheck { check_id: self.allocate_id(), result: None, owner_id };
        self.put_checkpoint_check(root_id, check);
        self.discard_tree_marks();
        Ok(())
    }

    /// Returns the root of the oldest check of the owner who has the most.
    fn select_cancelled_check(&self) -> Option<InodeId> {
        let (checks, mut counts) = (&self.checkpoint_checks.checks, BTreeMap::<u32, usize>::new());
        checks.values().for_each(|check| *counts.entry(check.owner_id).or_default() += 1);
        checks.iter().min_by_key(|(_, check)| (Reverse(counts[&check.owner_id]), check.check_id)).map(|(id, _)| *id)
    }

    pub(super) fn end_checkpoint_check(&mut self, root_id: InodeId) {
        if self.checkpoint_checks.checks.remove(&root_id).is_some() {
            self.rows.remove(RowKind::CheckpointCheck.get_key(root_id.0, 0));
            self.discard_tree_marks();
        }
    }

    fn find_check_id(&self, root_id: InodeId) -> Option<u64> {
        self.checkpoint_checks.checks.get(&root_id).map(|check| check.check_id)
    }

    pub(super) fn pass_checkpoint_check(
        &mut self,
        root_id: InodeId,
        check_id: u64,
        user: Option<User>,
        summary: CheckpointSummary,
    ) -> StateResult<()> {
        let check = self.checkpoint_checks.checks.get(&root_id).filter(|check| check.check_id == check_id);
        let owner_id = check.ok_or(MetadataError::CheckCancelled)?.owner_id;
        self.put_checkpoint_check(root_id, CheckpointCheck { check_id, result: Some((user, summary)), owner_id });
        Ok(())
    }

    /// Returns the result of the check of `root_id`, if it has passed for `user`.
    pub(super) fn get_check_result(&self, root_id: InodeId, user: Option<&User>) -> StateResult<CheckpointSummary> {
        let result = self.checkpoint_checks.checks.get(&root_id).and_then(|check| check.result.as_ref());
        let (_, summary) = result.filter(|result| result.0.as_ref() == user).ok_or(MetadataError::CheckCancelled)?;
        Ok(summary.clone())
    }

    /// Returns the reply to a `ScanCheckpoint`.
    pub fn scan_checkpoint(&self, request: &ScanCheckpoint) -> StateResult<Result<CheckpointPage, CheckpointRefusal>> {
        if request.ranges.len() > MAX_SCAN_RANGE_COUNT || request.ranges.iter().any(|range| range.hashes.is_empty()) {
            let message = format!("ranges has an empty element, or more than {MAX_SCAN_RANGE_COUNT}");
            return Err(MetadataError::Invalid(message).into());
        }
        let check_id =
            self.find_check_id(request.root_id).filter(|id| request.check_id.is_none_or(|other| other == *id));
        let Some(check_id) = check_id.filter(|_| self.check_attached(request.root_id).is_ok()) else {
            record_coverage("checkpoint: check cancelled");
            return Ok(Err(CheckpointDefect::Changed.into()));
        };
        let (mut page, mut remaining_count) = (CheckpointPage { check_id, ..Default::default() }, PAGE_ENTRY_COUNT);
        for range @ &EntryRange { directory_id, ref hashes } in &request.ranges {
            if remaining_count == 0 {
                page.remaining_ranges.push(range.clone());
                continue;
            }
            let directory = self.get_directory(directory_id)?;
            if *range == EntryRange::new(directory_id) && directory.size > PAGE_ENTRY_COUNT as u64 {
                page.remaining_ranges.extend(self.split_directory(directory_id, directory.size));
                continue;
            }
            let [first_key, last_key] =
                [hashes.start(), hashes.end()].map(|hash| RowKind::Bucket.get_key(directory_id.0, *hash));
            let buckets = self.rows.scan::<Vec<Entry>>(first_key..=last_key, remaining_count)?;
            if let Some((key, _)) = buckets.get(remaining_count - 1).filter(|(key, _)| *key < last_key) {
                page.remaining_ranges.push(EntryRange { directory_id, hashes: key.2 + 1..=*hashes.end() });
            }
            remaining_count -= buckets.len().max(1);
            page.totals.last_save = page.totals.last_save.max(self.checkpoint_checks.last_saves.get(directory_id));
            for Entry { name, inode_id, .. } in buckets.into_iter().flat_map(|(_, entries)| entries) {
                let inode = self.read_inode(inode_id)?;
                if let Some(defect) = self.find_defect(request, &directory, inode_id, &inode)? {
                    let path =
                        self.build_relative_path(request.root_id, EntryName { parent_id: directory_id, name })?;
                    return Ok(Err(CheckpointRefusal { path, defect }));
                } else if inode.is_directory() {
                    page.remaining_ranges.push(EntryRange::new(inode_id));
                } else if inode.get_data().is_ok() {
                    let name_count = u64::from(inode.link_count);
                    page.totals.add_totals(FileTotals {
                        file_count: 1,
                        byte_count: inode.size / name_count,
                        byte_fraction: (inode.size % name_count * FileTotals::FRACTIONS_PER_BYTE).div_ceil(name_count),
                        period: Some((estimate_creation_time(&inode), inode.change_time)),
                        last_save: None,
                    });
                }
            }
        }
        Ok(Ok(page))
    }

    fn split_directory(&self, directory_id: InodeId, entry_count: u64) -> impl Iterator<Item = EntryRange> {
        let max_hash = self.get_max_name_hash();
        let length = max_hash.div_ceil(entry_count.div_ceil(PAGE_ENTRY_COUNT as u64).min(MAX_DIRECTORY_RANGE_COUNT));
        let starts = (1..=max_hash).step_by(length as usize);
        starts.map(move |start| EntryRange { directory_id, hashes: start..=start + length - 1 })
    }

    /// Returns why `inode`, which is an entry of `parent`, cannot be a part of the checkpoint.
    fn find_defect(
        &self,
        request: &ScanCheckpoint,
        parent: &Inode,
        inode_id: InodeId,
        inode: &Inode,
    ) -> StateResult<Option<CheckpointDefect>> {
        let user = request.user.as_ref();
        // The owner of both could change their modes.
        let protection = match is_owner(user, inode) && is_owner(user, parent) {
            true => inode.is_immutable.then_some(Protection::Immutable),
            false => find_protection(user, parent, inode)
                .filter(|protection| *protection != Protection::UnreadableDirectory || !is_owner(user, inode)),
        };
        // A restore before feature version 5 has set only `has_excess_bytes` for the writes that followed its backup.
        let has_lost_write = inode.get_data().is_ok_and(|data| data.has_lost_write || data.has_excess_bytes);
        Ok(Some(match protection {
            _ if inode.seal.is_some() => CheckpointDefect::Nested,
            Some(protection) => CheckpointDefect::Protected(protection),
            None if inode.is_directory() => return Ok(None),
            None if has_lost_write && is_safeguard_enabled(Safeguard::LostWriteRecord) => CheckpointDefect::LostWrite,
            None if self.is_being_written(inode_id) => CheckpointDefect::OpenForWriting,
            None if !inode.parents.is_complete(inode.link_count) => CheckpointDefect::UnrecordedName,
            None if inode.link_count > 1 && self.has_outside_name(inode, request.root_id)? => {
                CheckpointDefect::OutsideLink
            }
            None => return Ok(None),
        }))
    }

    fn has_outside_name(&self, file: &Inode, root_id: InodeId) -> StateResult<bool> {
        for parent_id in file.parents.iter_ids() {
            if !self.is_in_checked_tree(parent_id, root_id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
