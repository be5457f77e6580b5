//! Purge policies, and the removal of unused files. See `journal/design/purge.md`.
//!
//! Invariant: the commit that removes a file has itself found it unused. A listing only proposes names.

use std::ops::Range;
use std::time::Duration;

use epochfs_protocol::metadata::{
    EntryName, InodeId, ListUnusedFiles, MAX_NAME_BYTES, MAX_OWNER_RULE_COUNT, MAX_PURGE_ENTRY_COUNT,
    MAX_PURGE_NAME_BYTES, MIN_PURGE_PERIOD, MetadataError, Name, PurgeBatch, PurgePolicy, PurgeRule, Timestamp,
    UnusedFile, UnusedPage, User,
};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::FeatureVersion;
use serde::{Deserialize, Serialize};

use super::inode::{Body, Inode};
use super::keys::RowKind;
use super::tree_scan::{find_protection, get_directory_entry, may_list};
use super::{State, StateResult, require};

/// Entries that one page examines. The state is locked for about a millisecond.
const SCAN_ENTRY_COUNT: usize = 512;
/// The limit that all rules share before feature version 5.
const MAX_V4_ROOT_COUNT: u64 = 100_000;
pub(super) const OWNER_RULE_LIMIT: u64 = if cfg!(test) { 8 } else { MAX_OWNER_RULE_COUNT };

/// It is a stored format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PurgeTotals {
    /// Number of directories that have a rule with a period.
    root_count: u64,
    pub log_positions: Range<u64>,
    /// The sum of the weights of the log's records.
    pub log_weight: u64,
}

/// Refuses an oversized batch, and otherwise returns an upper bound of the encoded size of its names.
pub fn check_batch_limits(batch: &PurgeBatch) -> Result<usize, MetadataError> {
    let name_bytes: usize = batch.names.iter().map(Vec::len).sum();
    if batch.names.len() > MAX_PURGE_ENTRY_COUNT || name_bytes > MAX_PURGE_NAME_BYTES {
        let message =
            format!("a purge batch has at most {MAX_PURGE_ENTRY_COUNT} names of {MAX_PURGE_NAME_BYTES} bytes");
        return Err(MetadataError::Invalid(message));
    }
    Ok(name_bytes + 2 * batch.names.len())
}

fn iter_rules(policy: &PurgePolicy) -> impl Iterator<Item = (Option<u32>, PurgeRule)> {
    policy.rule.map(|rule| (None, rule)).into_iter().chain(policy.owner_rule.map(|(id, rule)| (Some(id), rule)))
}

fn has_period(policy: &PurgePolicy) -> bool {
    iter_rules(policy).any(|(_, rule)| rule.period.is_some())
}

/// A moment on the wall clock, and in the service's elapsed time. A period has passed only if it has in both.
#[derive(Clone, Copy)]
struct Moment {
    time: Timestamp,
    elapsed_time: Duration,
}

/// A directory whose files are examined.
struct Examination<'a> {
    directory: Inode,
    policy: PurgePolicy,
    user: Option<&'a User>,
    now: Moment,
    /// Is false in the commands of feature version 4, which no leader proposes any more.
    has_elapsed_time: bool,
}

impl Examination<'_> {
    /// Returns whether a file with `last_use` is due. Without `user_id`, any owner's file counts.
    fn is_due(&self, user_id: Option<u32>, last_use: Moment) -> bool {
        let Self { policy, now, .. } = self;
        let is_applicable = |owner_id: Option<u32>| owner_id.zip(user_id).is_none_or(|(owner, user)| owner == user);
        iter_rules(policy).filter(|(owner_id, _)| is_applicable(*owner_id)).any(|(_, rule)| {
            let age = now.time.0.saturating_sub(last_use.time.max(rule.start_time).max(policy.arrival_time).0);
            let start_time = last_use.elapsed_time.max(rule.start_elapsed_time).max(policy.arrival_elapsed_time);
            rule.period.is_some_and(|period| {
                u128::try_from(age).is_ok_and(|age| age >= period.as_nanos())
                    && (!self.has_elapsed_time || now.elapsed_time.saturating_sub(start_time) >= period)
            })
        })
    }
}

/// Returns the user whose rule of `policy` has a period.
fn get_rule_owner(policy: Option<&PurgePolicy>) -> Option<u32> {
    policy?.owner_rule.filter(|(_, rule)| rule.period.is_some()).map(|(user_id, _)| user_id)
}

impl State {
    pub(super) fn has_purge_roots(&self) -> bool {
        self.header.purge.root_count > 0
    }

    fn get_owner_rule_count(&self, user_id: u32) -> StateResult<u64> {
        Ok(self.rows.get(RowKind::PurgeRuleCount.get_key(user_id.into(), 0))?.unwrap_or(0))
    }

    fn add_owner_rule_count(&mut self, user_id: Option<u32>, difference: i64) -> StateResult<()> {
        if let Some(user_id) = user_id.filter(|_| self.get_feature_version() >= FeatureVersion::V5) {
            let key = RowKind::PurgeRuleCount.get_key(user_id.into(), 0);
            match self.get_owner_rule_count(user_id)?.saturating_add_signed(difference) {
                0 => self.rows.remove(key),
                count => self.rows.put(key, &count),
            }
        }
        Ok(())
    }

    /// Call it when the policy of `directory_id` changes.
    pub(super) fn index_purge_root(
        &mut self,
        directory_id: InodeId,
        old_policy: Option<&PurgePolicy>,
        new_policy: Option<&PurgePolicy>,
    ) -> StateResult<()> {
        let (key, totals) = (RowKind::PurgeRoot.get_key(directory_id.0, 0), &mut self.header.purge);
        match (old_policy.is_some_and(has_period), new_policy.is_some_and(has_period)) {
            (false, true) => _ = (totals.root_count += 1, self.rows.put(key, &())),
            (true, false) => _ = (totals.root_count -= 1, self.rows.remove(key)),
            _ => {}
        }
        self.add_owner_rule_count(get_rule_owner(old_policy), -1)?;
        self.add_owner_rule_count(get_rule_owner(new_policy), 1)
    }

    /// A backup lacks the reads that followed it, so each period starts again. Its elapsed times are another service's.
    pub(super) fn restore_purge_policy(&mut self, inode_id: InodeId, inode: &mut Inode) -> StateResult<()> {
        inode.used_until = Duration::ZERO;
        if let Some(policy) = &mut inode.purge_policy {
            let rules = policy.rule.iter_mut().chain(policy.owner_rule.iter_mut().map(|(_, rule)| rule));
            rules.for_each(|rule| rule.start_elapsed_time = Duration::ZERO);
            self.restart_periods(inode);
        }
        self.index_purge_root(inode_id, None, inode.purge_policy.as_deref())
    }

    /// Makes no age below `directory` count from before the current command.
    pub(super) fn restart_periods(&self, directory: &mut Inode) {
        let policy = directory.purge_policy.get_or_insert_default();
        (policy.arrival_time, policy.arrival_elapsed_time) = (self.now, self.header.elapsed_time);
    }

    /// Returns whether a directory with `old_policy` may get a rule of `owner_id` with a period.
    fn has_rule_capacity(&self, old_policy: &PurgePolicy, owner_id: Option<u32>) -> StateResult<bool> {
        if self.get_feature_version() < FeatureVersion::V5 {
            return Ok(has_period(old_policy) || self.header.purge.root_count < MAX_V4_ROOT_COUNT);
        }
        let new_owner_id = owner_id.filter(|id| get_rule_owner(Some(old_policy)) != Some(*id));
        new_owner_id.map_or(Ok(true), |id| Ok(self.get_owner_rule_count(id)? < OWNER_RULE_LIMIT))
    }

    pub(super) fn set_purge_rule(
        &mut self,
        directory_id: InodeId,
        owner_id: Option<u32>,
        period: Option<Duration>,
    ) -> StateResult<()> {
        let mut directory = self.get_directory(directory_id)?;
        self.check_owner(directory_id, owner_id)?;
        if period.is_some_and(|period| period < MIN_PURGE_PERIOD) {
            return Err(MetadataError::Invalid(format!("period {period:?} is below {MIN_PURGE_PERIOD:?}")).into());
        }
        let old_policy = directory.purge_policy.as_deref().copied().unwrap_or_default();
        if iter_rules(&old_policy).any(|(id, rule)| (id, rule.period) == (owner_id, period)) {
            return Ok(());
        }
        require(period.is_none() || self.has_rule_capacity(&old_policy, owner_id)?, MetadataError::NoSpace)?;
        let rule = PurgeRule { period, start_time: self.now, start_elapsed_time: self.header.elapsed_time };
        let policy = match owner_id {
            Some(owner_id) => PurgePolicy { owner_rule: Some((owner_id, rule)), ..old_policy },
            None => PurgePolicy { rule: Some(rule), ..old_policy },
        };
        self.index_purge_root(directory_id, Some(&old_policy), Some(&policy))?;
        directory.purge_policy = Some(Box::new(policy));
        self.put_inode(directory_id, &directory);
        Ok(())
    }

    /// Returns the nearest rules from `directory_id` upward.
    pub fn get_purge_policy(&self, directory_id: InodeId) -> StateResult<PurgePolicy> {
        let (mut policy, mut next_id) = (PurgePolicy::default(), Some(directory_id));
        while let Some(id) = next_id {
            let directory = self.get_directory(id)?;
            let own_policy = directory.purge_policy.as_deref().copied().unwrap_or_default();
            policy = PurgePolicy {
                rule: policy.rule.or(own_policy.rule),
                owner_rule: policy.owner_rule.or(own_policy.owner_rule),
                arrival_time: policy.arrival_time.max(own_policy.arrival_time),
                arrival_elapsed_time: policy.arrival_elapsed_time.max(own_policy.arrival_elapsed_time),
            };
            next_id = Some(get_directory_entry(&directory)?.parent_id).filter(|_| id != InodeId::ROOT);
        }
        Ok(policy)
    }

    /// Starts the periods of a `directory` again if its move could shorten them. A move of a file sets its change time.
    pub(super) fn record_arrival(
        &self,
        directory: &mut Inode,
        old_parent_id: InodeId,
        new_parent_id: InodeId,
    ) -> StateResult<()> {
        if self.has_purge_roots()
            && old_parent_id != new_parent_id
            && self.get_purge_policy(old_parent_id)? != self.get_purge_policy(new_parent_id)?
        {
            self.restart_periods(directory);
        }
        Ok(())
    }

    /// Returns the first directory after `previous_id` that has a rule with a period, and whether none above it has one.
    pub fn find_next_purge_root(&self, previous_id: InodeId) -> StateResult<Option<(InodeId, bool)>> {
        let rows = self.rows.scan::<()>(RowKind::PurgeRoot.get_keys_from(previous_id.0 + 1, 0), 1)?;
        let Some(root_id) = rows.first().map(|(key, ())| InodeId(key.1)) else { return Ok(None) };
        let mut id = root_id;
        while id != InodeId::ROOT
            && let Some(Inode { body: Body::Directory { parent_id, .. }, .. }) = self.find_inode(id)?
        {
            if self.rows.get::<()>(RowKind::PurgeRoot.get_key(parent_id.0, 0))?.is_some() {
                return Ok(Some((root_id, false)));
            }
            id = parent_id;
        }
        Ok(Some((root_id, true)))
    }

    fn begin_examination<'a>(
        &self,
        directory_id: InodeId,
        user: Option<&'a User>,
        now: Moment,
    ) -> StateResult<Examination<'a>> {
        self.check_not_restoring()?;
        let directory = self.get_directory(directory_id)?;
        require(user.is_none_or(|user| may_list(user, &directory)), MetadataError::AccessDenied)?;
        let has_elapsed_time =
            self.get_feature_version() >= FeatureVersion::V5 && is_safeguard_enabled(Safeguard::ElapsedTimeAge);
        Ok(Examination { directory, policy: self.get_purge_policy(directory_id)?, user, now, has_elapsed_time })
    }

    /// Returns the entry `name` of the examined directory if a purge may remove it.
    fn examine_file(
        &self,
        examination: &Examination,
        name: Name,
        inode_id: InodeId,
        inode: &Inode,
    ) -> StateResult<Option<UnusedFile>> {
        let Examination { directory, user, .. } = examination;
        let (user_id, last_use_time) =
            (inode.permissions.user_id, inode.access_time.max(inode.modification_time).max(inode.change_time));
        let last_use = Moment { time: last_use_time, elapsed_time: self.get_use_bound(inode, directory)? };
        let is_unused = inode.get_data().is_ok()
            && examination.is_due(Some(user_id), last_use)
            && !self.is_in_use(inode_id)
            && find_protection(*user, directory, inode).is_none()
            && !self.is_sealed(inode_id, inode)?;
        Ok(is_unused.then_some(UnusedFile { name, inode_id, user_id, size: inode.size, last_use_time }))
    }

    pub fn list_unused_files(
        &self,
        request: &ListUnusedFiles,
        time: Timestamp,
        elapsed_time: Duration,
    ) -> StateResult<UnusedPage> {
        let now = Moment { time, elapsed_time };
        let directory_id = request.directory_id;
        let examination = self.begin_examination(directory_id, request.user.as_ref(), now)?;
        let may_have_due_files =
            examination.is_due(None, Moment { time: Timestamp(i64::MIN), elapsed_time: Duration::ZERO });
        let mut page = UnusedPage { log_position: self.header.purge.log_positions.end, ..UnusedPage::default() };
        if !may_have_due_files && examination.directory.link_count == 2 {
            return Ok(page);
        }
        let entries = self.scan_entries(directory_id, request.after_cookie, directory_id, SCAN_ENTRY_COUNT)?;
        page.next_cookie = entries.get(SCAN_ENTRY_COUNT - 1).map(|scanned| scanned.cookie);
        let mut name_bytes = 0;
        for scanned in entries.into_iter().filter(|scanned| may_have_due_files || !scanned.entry.is_file) {
            let (name, inode_id) = (scanned.entry.name, scanned.entry.inode_id);
            let (inode, name_length) = (self.read_inode(inode_id)?, name.len());
            if inode.is_directory() && inode.size > 0 && inode.seal.is_none() {
                page.subdirectories.push((name, inode_id));
            } else if let Some(file) = self.examine_file(&examination, name, inode_id, &inode)? {
                page.files.push(file);
            } else {
                continue;
            }
            name_bytes += name_length;
            if page.files.len() + page.subdirectories.len() == MAX_PURGE_ENTRY_COUNT
                || name_bytes + MAX_NAME_BYTES > MAX_PURGE_NAME_BYTES
            {
                page.next_cookie = Some(scanned.cookie);
                break;
            }
        }
        Ok(page)
    }

    pub(super) fn purge_files(&mut self, batch: &PurgeBatch) -> StateResult<()> {
        let (directory_id, now) =
            (batch.directory_id, Moment { time: self.now, elapsed_time: self.header.elapsed_time });
        let records_uses = self.is_recording_uses();
        let (examination, mut files) = (self.begin_examination(directory_id, batch.user.as_ref(), now)?, Vec::new());
        for name in batch.names.iter().collect::<std::collections::BTreeSet<_>>() {
            if let Some(inode_id) = self.get_bucket(directory_id, name)?.get_target() {
                let inode = self.read_inode(inode_id)?;
                let is_leased = |id| records_uses && self.may_have_unrecorded_uses(id);
                if !inode.parents.iter_ids().chain([directory_id]).any(is_leased) {
                    files.extend(self.examine_file(&examination, name.clone(), inode_id, &inode)?);
                }
            }
        }
        if files.is_empty() {
            return Ok(());
        }
        record_coverage("purge: files removed");
        for file in &files {
            self.remove_entry(&EntryName { parent_id: directory_id, name: file.name.clone() }, false, None)?;
        }
        self.append_purge_record(directory_id, files)
    }
}
