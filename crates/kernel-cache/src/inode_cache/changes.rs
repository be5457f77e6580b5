//! Orders direct changes and truncations with the kernel's pages.
//!
//! Without a lease there are no pages, so a change starts at once, and the client library gets the lease that it needs.

use std::ops::Range;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};

use super::{InodeCache, WHOLE_FILE};
use crate::kernel_size::{ReplyKind, SizeNeeds};
use crate::page_drop::overlaps;
use crate::{Action, CallerId, ChangeKind, PageLease, Permit, RequestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Waiting,
    /// The reads of its range are held, and the pages are being dropped.
    Preparing,
    Running,
    /// A truncation that has taken effect, and waits for the confirmations of other mounts.
    Announcing,
    /// A truncation that waits for the plan of its reply. The file had `size` at its end.
    Applied {
        size: u64,
    },
}

#[derive(Debug)]
pub(super) struct Change {
    pub id: RequestId,
    /// `None` for a truncation.
    kind: Option<ChangeKind>,
    range: Range<u64>,
    caller: Option<CallerId>,
    arrival_index: u64,
    pub stage: Stage,
    /// The pages whose reads are held. It is empty in the stage `Waiting`.
    pub closed_range: Range<u64>,
    /// Whether it runs under the lease that is held, so that it cannot wait for another mount's.
    pub is_leased: bool,
    is_expired: bool,
}

impl Change {
    pub fn is_truncation(&self) -> bool {
        self.kind.is_none()
    }

    /// Returns whether the kernel ignores the size in attribute replies until this request has its reply.
    pub fn locks_size(&self) -> bool {
        matches!(self.kind, None | Some(ChangeKind::Allocation | ChangeKind::HolePunch))
    }

    pub fn is_running_without_lease(&self) -> bool {
        self.stage == Stage::Running && !self.is_leased
    }

    /// Returns the range of the pages that the change outdates.
    fn find_outdated_range(&self, file_size: u64) -> Range<u64> {
        match self.kind {
            None | Some(ChangeKind::ModificationTime) => WHOLE_FILE,
            Some(ChangeKind::Append) => self.range.start.min(file_size)..u64::MAX,
            Some(_) => self.range.start.min(file_size)..self.range.end,
        }
    }
}

impl InodeCache {
    pub(super) fn add_change(
        &mut self,
        id: RequestId,
        kind: Option<ChangeKind>,
        range: Range<u64>,
        caller: Option<CallerId>,
    ) {
        let is_write = matches!(kind, Some(ChangeKind::Write | ChangeKind::Append));
        self.kernel_size.record_locked_request(is_write.then_some(caller), self.file_size);
        self.changes.push(Change {
            id,
            kind,
            range,
            caller,
            arrival_index: self.arrival_count,
            stage: Stage::Waiting,
            closed_range: 0..0,
            is_leased: false,
            is_expired: false,
        });
    }

    pub(super) fn expire_change(&mut self, id: RequestId) {
        self.changes.iter_mut().filter(|change| change.id == id).for_each(|change| change.is_expired = true);
    }

    pub(super) fn finish_change(&mut self, id: RequestId, end_offset: u64, is_delivered: bool) {
        let Some(change) = self.changes.extract_if(.., |change| change.id == id).next() else { return };
        // If the raise of a `Request::Growth` has failed, some kernels clear the pages from their former size on.
        let former_size = self.kernel_size.get_min_size();
        let is_growth = change.locks_size() && end_offset > former_size;
        self.kernel_size.record_write(change.caller, end_offset, is_delivered);
        if is_growth || change.kind == Some(ChangeKind::HolePunch) {
            let start_offset = if is_growth { change.range.start.min(former_size) } else { change.range.start };
            let range = self.align_range(start_offset..change.range.end);
            self.kernel_size.record_punch(change.caller, range, change.is_leased);
        }
    }

    pub(super) fn record_truncation(&mut self, id: RequestId, stage: Stage) {
        for change in self.changes.iter_mut().filter(|change| change.id == id) {
            (change.stage, change.closed_range) = (stage, 0..0);
        }
    }

    /// Returns whether a truncation keeps the kernel from writing dirty pages, so that none can be dropped.
    pub(super) fn has_blocking_truncation(&self) -> bool {
        self.get_lease() == Some(PageLease::Exclusive)
            && self.changes.iter().any(|change| change.is_truncation() && self.may_prepare_change(change))
    }

    pub(super) fn advance_changes(&mut self, needs: &mut SizeNeeds) -> bool {
        for index in 0..self.changes.len() {
            let change = &self.changes[index];
            match change.stage {
                Stage::Waiting if self.may_prepare_change(change) && !self.waits_for_size(change, needs) => {
                    let range = self.align_range(change.find_outdated_range(self.file_size));
                    let change = &mut self.changes[index];
                    (change.stage, change.closed_range) = (Stage::Preparing, range);
                }
                Stage::Preparing if self.is_change_prepared(change) => {
                    let is_leased = self.get_lease() == Some(PageLease::Exclusive);
                    let change = &mut self.changes[index];
                    (change.stage, change.is_leased) = (Stage::Running, is_leased);
                    self.outbox.actions.push(Action::Admit(change.id, Permit::Proceed));
                }
                // The kernel waits for the held reads after the reply, and the size cannot rise until then.
                // Cached pages have no data beyond the kernel's size, and it must clear the stores to their padding.
                Stage::Applied { size }
                    if (self.has_pages() || !self.waits_for_raise(size.min(self.file_size), needs))
                        && !self.kernel_size.is_raising()
                        && !self.kernel_size.is_fence_required()
                        && !self.has_reads_without_lease() =>
                {
                    let Change { id, caller, .. } = self.changes.remove(index);
                    let (size, kind) =
                        (self.file_size.min(size.max(self.kernel_size.get_min_size())), ReplyKind::Truncation);
                    let plan = self.kernel_size.plan_forced_reply(size, kind, (caller, true), &mut self.outbox);
                    self.lease.iter_mut().for_each(|lease| lease.data_end_offset = lease.data_end_offset.min(size));
                    self.outbox.actions.push(Action::Admit(id, Permit::Reply(plan)));
                }
                _ => continue,
            }
            return true;
        }
        false
    }

    fn may_prepare_change(&self, change: &Change) -> bool {
        let Some(lease) = &self.lease else { return true };
        if lease.kind == PageLease::Read {
            // Only a truncation by path needs the end of this lease, which has no dirty pages.
            return !change.is_truncation();
        }
        if change.stage != Stage::Waiting {
            return true;
        }
        if lease.is_watch {
            return change.is_truncation() && self.has_pages();
        }
        if change.is_truncation() {
            if lease.is_ending {
                record_coverage("kernel cache: truncation during a recall");
            }
            return !lease.is_ending || is_safeguard_enabled(Safeguard::TruncationDuringRecall);
        }
        // An earlier read goes first, unless it can need a lower size, which the kernel would ignore.
        let range = self.align_range(change.find_outdated_range(self.file_size));
        let follows_read = || self.reads.iter().any(|read| read.precedes(change.arrival_index, &range));
        if change.locks_size() { !lease.holds_changes() } else { !lease.holds_changes() && !follows_read() }
    }

    /// Returns whether the kernel can still discard the pages beyond a lower size, so that the file must not grow.
    fn waits_for_size(&self, change: &Change, needs: &mut SizeNeeds) -> bool {
        // Each write makes the kernel ignore the running attribute requests.
        let disturbs_lowering = self.kernel_size.is_lowering_contended && !change.locks_size();
        // The lowering can wait for a dirty page, and so for a truncation.
        if change.is_expired || (self.kernel_size.is_complete() && !disturbs_lowering) {
            return false;
        }
        needs.completion = true;
        true
    }

    fn is_change_prepared(&self, change: &Change) -> bool {
        !self.is_serving_reads(&change.closed_range) && !self.needs_page_drop(change)
    }

    pub(super) fn needs_page_drop(&self, change: &Change) -> bool {
        change.stage == Stage::Preparing
            && !change.is_truncation()
            && self.get_lease() == Some(PageLease::Exclusive)
            && !change.closed_range.is_empty()
            && self.cached_pages.overlaps(&change.closed_range)
            && is_safeguard_enabled(Safeguard::DropBeforeChange)
    }

    /// Returns whether a change holds the reads of `range`.
    pub(super) fn is_closed_by_change(&self, range: &Range<u64>) -> bool {
        self.changes.iter().any(|change| change.is_running_without_lease() || overlaps(&change.closed_range, range))
    }
}
