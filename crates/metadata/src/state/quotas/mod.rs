//! The quotas of trees, and their counters. See `journal/design/quotas.md`.
//!
//! Invariant: the usage of an account is the sum over the stored inodes that name it. Each write and removal of an inode's
//! row changes it by the difference, so it cannot drift, and a restore rebuilds it from the inodes.

mod assignment;
mod credits;
mod estimates;
mod links;
mod moves;
mod reports;
mod reservations;

use std::collections::{BTreeMap, BTreeSet};

use epochfs_protocol::metadata::{InodeId, MetadataError, QuotaAccount, QuotaChanges, QuotaLimit};
use epochfs_raft::StateError;
use epochfs_types::{FeatureVersion, SessionId};
use serde::{Deserialize, Serialize};

use self::credits::SessionCredits;
pub use self::credits::{CreditDemand, CreditGroup};
pub use self::estimates::{Estimate, MeasurementTarget};
pub(super) use self::moves::Displaced;
pub use self::reservations::plan_reservation;
use super::inode::{Body, Inode};
use super::keys::RowKind;
use super::{Failure, State, StateResult, Topic, require};
use crate::rows::Rows;

const MAX_QUOTA_COUNT: usize = 100_000;
/// It bounds the length of a quota's row, and of its record in a backup.
const MAX_USER_LIMIT_COUNT: usize = 4096;
/// A reservation covers one file for each part of this size.
const RESERVED_BYTES_PER_FILE: u64 = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Limits {
    bytes: Option<u64>,
    files: Option<u64>,
}

/// It is a stored format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Quota {
    /// The enclosing quota.
    parent_id: Option<InodeId>,
    tree_limits: Limits,
    user_limits: BTreeMap<u32, Limits>,
    reserved_bytes: u64,
}

/// Bytes and inodes, or a change of them. It is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Usage {
    /// The sizes of sparse files can add up to more than 64 bits.
    bytes: i128,
    files: i64,
}

/// What counts against the limits of a [`Scope`], or a change of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Totals {
    usage: Usage,
    credit_bytes: i128,
    credit_count: i64,
    recalled_count: i64,
}

/// A quota, with one user or with all.
type Scope = (InodeId, Option<u32>);

impl Usage {
    fn add_usage(&mut self, other: Self, sign: i8) {
        self.bytes += other.bytes * i128::from(sign);
        self.files += other.files * i64::from(sign);
    }
}

impl Totals {
    fn add_totals(&mut self, other: Self, sign: i8) {
        self.usage.add_usage(other.usage, sign);
        self.credit_bytes += other.credit_bytes * i128::from(sign);
        self.credit_count += other.credit_count * i64::from(sign);
        self.recalled_count += other.recalled_count * i64::from(sign);
    }
}

impl From<Usage> for Totals {
    fn from(usage: Usage) -> Self {
        Self { usage, ..Self::default() }
    }
}

impl Limits {
    /// Returns whether `used` may grow by `added`. What does not grow may be above its limit.
    fn permits_growth(self, used: Usage, added: Usage) -> bool {
        (added.bytes <= 0 || self.bytes.is_none_or(|limit| used.bytes + added.bytes <= limit.into()))
            && (added.files <= 0 || self.files.is_none_or(|limit| i128::from(used.files + added.files) <= limit.into()))
    }
}

/// Returns what `inode` counts for.
fn measure_inode(inode: &Inode) -> Usage {
    let bytes = match &inode.body {
        Body::Regular(data) => data.allocation.add_to_allocated_bytes(data.allocated_bytes, inode.size),
        _ => 0,
    };
    Usage { bytes: bytes.into(), files: 1 }
}

fn get_account(inode: &Inode) -> Option<QuotaAccount> {
    Some(QuotaAccount { quota_id: inode.quota_id?, user_id: inode.permissions.user_id })
}

#[derive(Debug, Default)]
pub struct Quotas {
    /// By the IDs of their directories.
    quotas: BTreeMap<InodeId, Quota>,
    /// An account can outlast its quota. It then counts nowhere.
    accounts: BTreeMap<QuotaAccount, Usage>,
    credits: BTreeMap<SessionId, SessionCredits>,
    /// The sums over `accounts` and `credits`, with those of nested quotas.
    totals: BTreeMap<Scope, Totals>,
    /// The cookie after which the entries of each directory may have another quota.
    recounts: BTreeMap<InodeId, u64>,
    /// What the current command has changed. The rows are written once, at its end.
    changed_accounts: BTreeSet<QuotaAccount>,
    changed_sessions: BTreeSet<SessionId>,
    /// The recounts that the current command has started.
    new_recount_ids: Vec<InodeId>,
    /// A failed read of the current command.
    error: Option<StateError>,
}

impl Quotas {
    /// Returns `quota_id` and the quotas that enclose it.
    fn iter_chain(&self, quota_id: Option<InodeId>) -> impl Iterator<Item = (InodeId, &Quota)> {
        let find_quota = |id: Option<InodeId>| Some((id?, self.quotas.get(&id?)?));
        std::iter::successors(find_quota(quota_id), move |(_, quota)| find_quota(quota.parent_id))
    }

    /// Returns whether `outer_id` is `inner_id`, or encloses it.
    fn encloses_quota(&self, outer_id: InodeId, inner_id: Option<InodeId>) -> bool {
        self.iter_chain(inner_id).any(|(id, _)| id == outer_id)
    }

    /// Returns each scope that includes `account`, with its limits for a growth by `added`.
    ///
    /// Other trees can exhaust the limits of an enclosing tree, so those do not apply if a reservation covers `added`.
    fn iter_scopes(&self, account: QuotaAccount, added: Usage) -> impl Iterator<Item = (Scope, Limits)> {
        let (mut covers_bytes, mut covers_files) = (false, false);
        self.iter_chain(Some(account.quota_id)).flat_map(move |(id, quota)| {
            let Limits { bytes, files } = quota.tree_limits;
            let tree_limits = Limits { bytes: bytes.filter(|_| !covers_bytes), files: files.filter(|_| !covers_files) };
            if quota.reserved_bytes > 0
                && let unused_bytes @ 1.. = self.get_unused_bytes(id, quota.reserved_bytes)
            {
                let files = Some(quota.reserved_bytes.div_ceil(RESERVED_BYTES_PER_FILE));
                covers_bytes |= added.bytes <= unused_bytes.into();
                covers_files |= Limits { bytes: None, files }.permits_growth(self.get_totals((id, None)).usage, added);
            }
            let user_limits = quota.user_limits.get(&account.user_id).copied().unwrap_or_default();
            [((id, None), tree_limits), ((id, Some(account.user_id)), user_limits)]
        })
    }

    fn get_totals(&self, scope: Scope) -> Totals {
        self.totals.get(&scope).copied().unwrap_or_default()
    }

    /// Adds `change` to each scope that includes `account`. With a `sign` of -1, it subtracts it.
    fn add_to_scopes(&mut self, account: QuotaAccount, change: Totals, sign: i8) {
        let mut next_id = Some(account.quota_id);
        while let Some((id, quota)) = next_id.and_then(|id| Some((id, self.quotas.get(&id)?))) {
            for user_id in [None, Some(account.user_id)] {
                let totals = self.totals.entry((id, user_id)).or_default();
                totals.add_totals(change, sign);
                if *totals == Totals::default() {
                    self.totals.remove(&(id, user_id));
                }
            }
            next_id = quota.parent_id;
        }
    }

    fn add_inode(&mut self, inode: &Inode, sign: i8) {
        let Some(account) = get_account(inode).filter(|_| !inode.is_uncharged) else { return };
        let usage = measure_inode(inode);
        self.accounts.entry(account).or_default().add_usage(usage, sign);
        self.changed_accounts.insert(account);
        self.add_to_scopes(account, usage.into(), sign);
    }

    fn rebuild_totals(&mut self) {
        self.totals.clear();
        let usages = self.accounts.iter().map(|(account, usage)| (*account, Totals::from(*usage)));
        let changes = Vec::from_iter(usages.chain(self.credits.values().flat_map(SessionCredits::iter_totals)));
        changes.into_iter().for_each(|(account, change)| self.add_to_scopes(account, change, 1));
    }

    /// Adds the credits that name `quota_id` to the totals of that new quota. A session can name any account.
    fn add_earlier_credits(&mut self, quota_id: InodeId) {
        let credits = self.credits.values().flat_map(SessionCredits::iter_totals);
        let changes = Vec::from_iter(credits.filter(|(account, _)| account.quota_id == quota_id));
        changes.into_iter().for_each(|(account, change)| self.add_to_scopes(account, change, 1));
    }

    fn list_user_totals(&self, quota_id: InodeId) -> Vec<(u32, Totals)> {
        let totals = self.totals.range((quota_id, Some(0))..=(quota_id, Some(u32::MAX)));
        totals.filter_map(|((_, user_id), totals)| Some(((*user_id)?, *totals))).collect()
    }
}

/// What a backup has of one directory. It is a stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryQuota {
    quota: Option<Quota>,
    recount_cookie: Option<u64>,
}

pub fn load_directory_quota(
    rows: &Rows,
    inode_id: InodeId,
    inode: &Inode,
) -> Result<Option<DirectoryQuota>, StateError> {
    if !inode.is_directory() {
        return Ok(None);
    }
    let quota = rows.get(RowKind::Quota.get_key(inode_id.0, 0))?;
    let recount_cookie = rows.get(RowKind::QuotaRecount.get_key(inode_id.0, 0))?;
    Ok((quota.is_some() || recount_cookie.is_some()).then_some(DirectoryQuota { quota, recount_cookie }))
}

impl State {
    pub(super) fn load_quotas(&mut self) -> Result<(), StateError> {
        fn load_rows<K: Ord, V: serde::de::DeserializeOwned>(
            rows: &Rows,
            kind: RowKind,
            convert_key: fn(u64, u64) -> K,
        ) -> Result<BTreeMap<K, V>, StateError> {
            let rows = rows.scan(kind.get_keys_from(0, 0), usize::MAX)?;
            Ok(rows.into_iter().map(|(key, value)| (convert_key(key.1, key.2), value)).collect())
        }
        self.quotas = Quotas {
            quotas: load_rows(&self.rows, RowKind::Quota, |id, _| InodeId(id))?,
            accounts: load_rows(&self.rows, RowKind::QuotaUsage, |id, user_id| QuotaAccount {
                quota_id: InodeId(id),
                user_id: user_id as u32,
            })?,
            credits: load_rows(&self.rows, RowKind::QuotaCredits, |id, _| SessionId(id))?,
            recounts: load_rows(&self.rows, RowKind::QuotaRecount, |id, _| InodeId(id))?,
            ..Quotas::default()
        };
        self.quotas.rebuild_totals();
        Ok(())
    }

    /// Call it at the end of each command.
    pub(super) fn finish_quota_changes(&mut self) -> Result<(), StateError> {
        self.advance_new_recounts()?;
        for account in std::mem::take(&mut self.quotas.changed_accounts) {
            let key = RowKind::QuotaUsage.get_key(account.quota_id.0, account.user_id.into());
            match self.quotas.accounts[&account] {
                Usage { files: 0, .. } => _ = (self.quotas.accounts.remove(&account), self.rows.remove(key)),
                usage => self.rows.put(key, &usage),
            }
        }
        for session_id in std::mem::take(&mut self.quotas.changed_sessions) {
            let key = RowKind::QuotaCredits.get_key(session_id.0, 0);
            match self.quotas.credits.get(&session_id) {
                Some(credits) => self.rows.put(key, credits),
                None => self.rows.remove(key),
            }
        }
        self.quotas.error.take().map_or(Ok(()), Err)
    }

    pub fn has_quotas(&self) -> bool {
        !self.quotas.quotas.is_empty()
    }

    /// Call it when the row of `inode` is written.
    pub(super) fn charge_inode(&mut self, inode: &Inode) {
        self.quotas.add_inode(inode, 1);
    }

    /// Call it before the row of `inode_id` is replaced or removed.
    pub(super) fn uncharge_stored_inode(&mut self, inode_id: InodeId) {
        match self.find_inode(inode_id) {
            Ok(Some(inode)) => self.quotas.add_inode(&inode, -1),
            Err(Failure::Storage(error)) => self.quotas.error = Some(error),
            Ok(None) | Err(Failure::Refused(_)) => {}
        }
    }

    /// Call it before `inode` is deleted.
    pub(super) fn uncharge_deleted_inode(&mut self, inode_id: InodeId, inode: &Inode) -> StateResult<()> {
        if inode.quota_id.is_some() {
            self.uncharge_stored_inode(inode_id);
        }
        if inode.is_directory() && self.quotas.quotas.contains_key(&inode_id) {
            self.remove_quota(inode_id)
        } else {
            Ok(())
        }
    }

    /// Returns whether `inode` is deleted and closed, and so stays only for a retention lease. It then counts nowhere.
    pub(super) fn should_uncharge_inode(&self, inode_id: InodeId, inode: &Inode) -> bool {
        inode.link_count == 0
            && inode.quota_id.is_some()
            && !self.open_files.contains_key(&inode_id)
            && self.get_feature_version() >= FeatureVersion::V5
    }

    /// Call it when a file without a name gets its first handle, or loses its last one.
    pub(super) fn update_inode_charge(&mut self, inode_id: InodeId, inode: &Inode) {
        let is_uncharged = self.should_uncharge_inode(inode_id, inode);
        if is_uncharged != inode.is_uncharged {
            self.put_inode(inode_id, &Inode { is_uncharged, ..inode.clone() });
        }
    }

    /// Like [`Quotas::iter_scopes`]. Before feature version 5, one unused byte of a reservation covers any growth.
    fn iter_limits(&self, account: QuotaAccount, added: Usage) -> impl Iterator<Item = (Scope, Limits)> {
        let added = if self.get_feature_version() >= FeatureVersion::V5 { added } else { Usage::default() };
        self.quotas.iter_scopes(account, added)
    }

    /// Refuses a new inode of `user_id` beyond a limit of `quota_id`.
    pub(super) fn check_new_inode(&self, quota_id: Option<InodeId>, user_id: u32) -> StateResult<()> {
        let Some(quota_id) = quota_id.filter(|_| !self.is_restoring()) else { return Ok(()) };
        let (quotas, added) = (&self.quotas, Usage { bytes: 0, files: 1 });
        let mut scopes = self.iter_limits(QuotaAccount { quota_id, user_id }, added);
        let fits = scopes.all(|(scope, limits)| {
            limits.files.is_none() || limits.permits_growth(quotas.get_totals(scope).usage, added)
        });
        require(fits, MetadataError::QuotaExceeded)
    }

    fn put_quota(&mut self, directory_id: InodeId, quota: Quota) {
        self.rows.put(RowKind::Quota.get_key(directory_id.0, 0), &quota);
        self.quotas.quotas.insert(directory_id, quota);
    }

    pub(super) fn set_quota(
        &mut self,
        directory_id: InodeId,
        changes: QuotaChanges,
        has_space: bool,
    ) -> StateResult<()> {
        self.get_directory(directory_id)?;
        let old_quota = self.quotas.quotas.get(&directory_id).cloned();
        let is_new = old_quota.is_none();
        let mut quota = match old_quota {
            Some(quota) => quota,
            None => Quota { parent_id: self.find_enclosing_quota(directory_id)?, ..Quota::default() },
        };
        let limits = changes.user_id.map_or(&mut quota.tree_limits, |id| quota.user_limits.entry(id).or_default());
        let convert_limit = |limit| if let QuotaLimit::AtMost(value) = limit { Some(value) } else { None };
        (limits.bytes, limits.files) =
            (changes.bytes.map_or(limits.bytes, convert_limit), changes.files.map_or(limits.files, convert_limit));
        quota.user_limits.retain(|_, limits| *limits != Limits::default());
        if quota.user_limits.len() > MAX_USER_LIMIT_COUNT || (is_new && self.quotas.quotas.len() >= MAX_QUOTA_COUNT) {
            let message = format!(
                "at most {MAX_QUOTA_COUNT} directories can have a quota, each with {MAX_USER_LIMIT_COUNT} users"
            );
            return Err(MetadataError::Invalid(message).into());
        }
        let reserved_bytes = changes.reserved_bytes.unwrap_or(quota.reserved_bytes);
        require(reserved_bytes <= quota.reserved_bytes || has_space, MetadataError::NoSpace)?;
        let parent_id = quota.parent_id;
        self.put_quota(directory_id, Quota { reserved_bytes, ..quota });
        if is_new {
            self.quotas.add_earlier_credits(directory_id);
            self.update_nested_quotas(parent_id, directory_id)?;
            self.start_recount(directory_id);
        }
        self.recall_credits((directory_id, changes.user_id.filter(|_| changes.reserved_bytes.is_none())));
        Ok(())
    }

    pub(super) fn restore_quota(
        &mut self,
        directory_id: InodeId,
        DirectoryQuota { quota, recount_cookie }: DirectoryQuota,
    ) {
        quota.into_iter().for_each(|quota| self.put_quota(directory_id, quota));
        self.put_recount(directory_id, recount_cookie);
    }

    /// The empty namespace can have a quota that the backup lacks. If the backup has one, its record ends this recount.
    pub(super) fn start_quota_restore(&mut self) {
        if self.quotas.quotas.contains_key(&InodeId::ROOT) && self.get_feature_version() >= FeatureVersion::V5 {
            self.put_recount(InodeId::ROOT, Some(0));
        }
    }

    /// An inode can precede its quota in a backup.
    pub(super) fn finish_quota_restore(&mut self) {
        self.quotas.rebuild_totals();
        if self.quotas.quotas.contains_key(&InodeId::ROOT) && self.get_feature_version() < FeatureVersion::V5 {
            self.start_recount(InodeId::ROOT);
        }
        if self.has_recounts() {
            self.emit_change(Topic::QuotaRecounts);
        }
    }
}
