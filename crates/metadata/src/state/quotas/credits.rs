//! The credits that sessions spend on writes before their commits.
//!
//! Invariant: unless its limits were lowered, the usage and the credits of a scope add up to at most its limit, apart from
//! what nested reservations cover. A write is refused only if the committed usage leaves no room for it, so credits never
//! cause an early `EDQUOT`.

use std::collections::BTreeMap;
use std::ops::Range;

use epochfs_protocol::metadata::{CreditRequest, InodeId, MetadataError, Notification, Operation, QuotaAccount};
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage};
use epochfs_types::{FeatureVersion, SessionId};
use serde::{Deserialize, Serialize};

use super::{Scope, Totals, Usage, get_account};
use crate::state::inode::Inode;
use crate::state::{Event, State, StateResult};

/// It is a stored format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionCredits {
    /// What the session may still write, and what it has written without a commit.
    bytes: BTreeMap<QuotaAccount, u64>,
    is_recalled: bool,
}

impl SessionCredits {
    pub(super) fn iter_totals(&self) -> impl Iterator<Item = (QuotaAccount, Totals)> {
        self.bytes.iter().map(|(account, bytes)| {
            let (credit_bytes, recalled_count) = ((*bytes).into(), self.is_recalled.into());
            (*account, Totals { credit_bytes, credit_count: 1, recalled_count, ..Totals::default() })
        })
    }
}

/// Credits for whose release a request can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CreditGroup {
    /// Those of all sessions under a quota, for the files of one user or of all.
    Scope(InodeId, Option<u32>),
    /// Those of one session.
    Session(SessionId, QuotaAccount),
}

/// How a request for credit or for an allocation relates to the present credits.
#[derive(Clone, Debug)]
pub struct CreditDemand {
    pub account: QuotaAccount,
    pub inode_id: InodeId,
    pub range: Range<u64>,
    /// The groups to which it adds credit, and whose limits apply to it. An allocation has none.
    pub joined_groups: Vec<CreditGroup>,
    /// The groups whose credits it recalls.
    pub awaited_groups: Vec<CreditGroup>,
}

/// Whether some bytes fit into an account.
enum Room {
    /// They do, and the account's fair share is this large.
    Available(u64),
    /// The credits in these scopes must be released first.
    Held(Vec<Scope>),
    Exceeded,
}

impl State {
    fn edit_credits(&mut self, session_id: SessionId, edit: impl FnOnce(&mut SessionCredits)) {
        let quotas = &mut self.quotas;
        let mut credits = quotas.credits.remove(&session_id).unwrap_or_default();
        credits.iter_totals().for_each(|(account, totals)| quotas.add_to_scopes(account, totals, -1));
        edit(&mut credits);
        credits.bytes.retain(|_, bytes| *bytes > 0);
        credits.iter_totals().for_each(|(account, totals)| quotas.add_to_scopes(account, totals, 1));
        quotas.credits.extend((credits.is_recalled || !credits.bytes.is_empty()).then_some((session_id, credits)));
        quotas.changed_sessions.insert(session_id);
    }

    fn has_credit(&self, session_id: SessionId, account: QuotaAccount) -> bool {
        self.quotas.credits.get(&session_id).is_some_and(|credits| credits.bytes.contains_key(&account))
    }

    /// The servers must not take the writes beyond a reservation for reserved ones, so its end needs a commit like a limit.
    fn find_reservation_end(&self, scope: Scope) -> Option<i128> {
        let end_bytes = i128::from(self.quotas.quotas[&scope.0].reserved_bytes);
        (scope.1.is_none() && self.quotas.get_totals(scope).usage.bytes < end_bytes).then_some(end_bytes)
    }

    fn find_room(&self, account: QuotaAccount, needed_bytes: u64) -> Room {
        let (needed_bytes, mut share_bytes, mut held_scopes) =
            (i128::from(needed_bytes), i128::from(u64::MAX), Vec::new());
        for (scope, limits) in self.iter_limits(account, Usage { bytes: needed_bytes, files: 0 }) {
            let Totals { usage, credit_bytes, credit_count, .. } = self.quotas.get_totals(scope);
            let limit_bytes = limits.bytes.map(i128::from);
            if limit_bytes.is_some_and(|limit| usage.bytes + needed_bytes > limit) {
                return Room::Exceeded;
            }
            let reservation_end = self.find_reservation_end(scope);
            let Some(end_bytes) = limit_bytes.into_iter().chain(reservation_end).min() else { continue };
            let credit_bytes = if is_safeguard_enabled(Safeguard::HeldQuotaCredit) { credit_bytes } else { 0 };
            let free_bytes = end_bytes - usage.bytes - credit_bytes;
            let is_held = |end_bytes: i128, credit_bytes| {
                end_bytes - usage.bytes - credit_bytes < needed_bytes && credit_bytes > 0
            };
            // No request defers the writers within a nested reservation, so a wait for their credits might not end.
            let sum_limited_bytes = || match scope.1.is_none() && self.get_feature_version() >= FeatureVersion::V5 {
                true => credit_bytes - self.quotas.sum_reserved_credits(scope.0, account.quota_id),
                false => credit_bytes,
            };
            if reservation_end.is_some_and(|end| is_held(end, credit_bytes))
                || limit_bytes.is_some_and(|end| is_held(end, credit_bytes) && is_held(end, sum_limited_bytes()))
            {
                held_scopes.push(scope);
            }
            share_bytes = share_bytes.min(free_bytes.max(0) / i128::from(credit_count + 2));
        }
        if held_scopes.is_empty() { Room::Available(share_bytes as u64) } else { Room::Held(held_scopes) }
    }

    /// Returns the share of `room`, or the refusal after starting the recalls that can change it.
    fn claim_room(&mut self, session_id: SessionId, account: QuotaAccount, room: Room) -> StateResult<u64> {
        match room {
            Room::Available(share_bytes) => return Ok(share_bytes),
            Room::Held(scopes) => scopes.into_iter().for_each(|scope| self.recall_credits(scope)),
            // After the session's commit, its write may turn out to be an overwrite.
            Room::Exceeded if self.has_credit(session_id, account) => self.recall_session_credits(session_id),
            Room::Exceeded => return Err(MetadataError::QuotaExceeded.into()),
        }
        record_coverage("quota: waited for credits");
        Err(MetadataError::LeaseHeld.into())
    }

    /// Returns whether the write of `request` replaces data of a file without holes, or fills its allocated space.
    fn is_overwrite(&self, request: &CreditRequest) -> StateResult<bool> {
        let file = self.get_inode(request.inode_id)?;
        let data = file.get_data()?;
        let is_stored = request.range.end <= file.size && data.allocated_bytes >= file.size;
        let is_allocated =
            data.piece_count > 0 && self.find_allocation(data.contents.layout.data_id, &request.range)?.is_some();
        Ok(!request.is_append && (is_stored || is_allocated))
    }

    fn list_awaited_groups(&self, session_id: SessionId, account: QuotaAccount, needed_bytes: u64) -> Vec<CreditGroup> {
        match self.find_room(account, needed_bytes) {
            Room::Held(scopes) => scopes.into_iter().map(|(id, user_id)| CreditGroup::Scope(id, user_id)).collect(),
            Room::Exceeded if self.has_credit(session_id, account) => vec![CreditGroup::Session(session_id, account)],
            Room::Exceeded | Room::Available(_) => Vec::new(),
        }
    }

    /// Returns `None` unless `operation` needs room under a quota.
    pub fn find_credit_demand(
        &self,
        session_id: SessionId,
        operation: &Operation,
    ) -> StateResult<Option<CreditDemand>> {
        match operation {
            Operation::AcquireQuotaCredit(request) => {
                let (account, inode_id, range) = (request.account, request.inode_id, request.range.clone());
                // A limit that a reservation lifts does not order the request.
                let scopes = self
                    .iter_limits(account, Usage { bytes: (range.end - range.start).into(), files: 0 })
                    .filter(|(scope, limits)| limits.bytes.is_some() || self.find_reservation_end(*scope).is_some());
                let groups = scopes.map(|((id, user_id), _)| CreditGroup::Scope(id, user_id));
                let joined_groups = groups.chain([CreditGroup::Session(session_id, account)]).collect();
                let mut awaited_groups = self.list_awaited_groups(session_id, account, range.end - range.start);
                if !awaited_groups.is_empty() && self.is_overwrite(request)? {
                    awaited_groups.clear();
                }
                Ok(Some(CreditDemand { account, inode_id, range, joined_groups, awaited_groups }))
            }
            Operation::Allocate(request) if self.has_quotas() => {
                let (inode_id, range) = (request.inode_id, request.range.clone());
                let Some(account) = get_account(&self.get_inode(inode_id)?) else { return Ok(None) };
                let plan = self.plan_allocation(request)?;
                let awaited_groups = match plan.sum_unwritten_bytes() - plan.replaced_bytes {
                    0 => Vec::new(),
                    added_bytes => self.list_awaited_groups(session_id, account, added_bytes),
                };
                Ok(Some(CreditDemand { account, inode_id, range, joined_groups: Vec::new(), awaited_groups }))
            }
            _ => Ok(None),
        }
    }

    pub(in crate::state) fn acquire_credit(
        &mut self,
        session_id: SessionId,
        request: &CreditRequest,
    ) -> StateResult<u64> {
        self.check_writer(request.inode_id, session_id)?;
        let (account, needed_bytes) = (request.account, request.range.end - request.range.start);
        let share_bytes = match self.find_room(account, needed_bytes) {
            Room::Held(_) | Room::Exceeded if self.is_overwrite(request)? => 0,
            room => self.claim_room(session_id, account, room)?,
        };
        let granted_bytes = share_bytes.min(request.preferred_bytes).max(needed_bytes);
        self.edit_credits(session_id, |credits| {
            let bytes = credits.bytes.entry(account).or_default();
            *bytes = bytes.saturating_add(granted_bytes);
        });
        Ok(granted_bytes)
    }

    /// Refuses the allocation of `added_bytes` like the credit for a write of that length.
    pub(in crate::state) fn check_allocation_quota(
        &mut self,
        session_id: SessionId,
        inode_id: InodeId,
        added_bytes: u64,
    ) -> StateResult<()> {
        if !self.has_quotas() || added_bytes == 0 {
            return Ok(());
        }
        let Some(account) = get_account(&self.get_inode(inode_id)?) else { return Ok(()) };
        self.claim_room(session_id, account, self.find_room(account, added_bytes)).map(drop)
    }

    /// Call it when `session_id` commits `written_bytes` of `file`, which then count as usage.
    pub(in crate::state) fn settle_credit(&mut self, session_id: SessionId, file: &Inode, written_bytes: u64) {
        if let Some(account) = get_account(file).filter(|account| self.has_credit(session_id, *account)) {
            self.edit_credits(session_id, |credits| {
                credits.bytes.entry(account).and_modify(|bytes| *bytes = bytes.saturating_sub(written_bytes));
            });
        }
    }

    pub(in crate::state) fn release_credits(&mut self, session_id: SessionId) {
        if self.quotas.credits.contains_key(&session_id) {
            self.edit_credits(session_id, |credits| *credits = SessionCredits::default());
        }
    }

    fn recall_session_credits(&mut self, session_id: SessionId) {
        if !self.quotas.credits.get(&session_id).is_some_and(|credits| credits.is_recalled) {
            self.edit_credits(session_id, |credits| credits.is_recalled = true);
            self.events.push(Event::Notify(session_id, Notification::RecallQuotaCredits));
        }
    }

    pub(super) fn recall_credits(&mut self, scope: Scope) {
        let (quotas, totals) = (&self.quotas, self.quotas.get_totals(scope));
        if totals.recalled_count < totals.credit_count {
            let is_in_scope = |account: &QuotaAccount| {
                quotas.iter_scopes(*account, Usage::default()).any(|(other, _)| other == scope)
            };
            let holders = quotas
                .credits
                .iter()
                .filter(|(_, credits)| !credits.is_recalled && credits.bytes.keys().any(is_in_scope));
            Vec::from_iter(holders.map(|(id, _)| *id)).into_iter().for_each(|id| self.recall_session_credits(id));
        }
    }

    /// Makes the writers of `inode_id` learn its new quota.
    pub(super) fn recall_writers_credits(&mut self, inode_id: InodeId) {
        let holders = self.open_files.get(&inode_id).into_iter().flat_map(|file| file.holders.values());
        let writer_ids = Vec::from_iter(holders.filter(|holder| holder.has_writer()).map(|holder| holder.session_id));
        writer_ids.into_iter().for_each(|id| self.recall_session_credits(id));
    }

    pub(in crate::state) fn iter_credit_recalls(&self) -> impl Iterator<Item = (SessionId, Notification)> {
        let recalled_credits = self.quotas.credits.iter().filter(|(_, credits)| credits.is_recalled);
        recalled_credits.map(|(session_id, _)| (*session_id, Notification::RecallQuotaCredits))
    }
}
