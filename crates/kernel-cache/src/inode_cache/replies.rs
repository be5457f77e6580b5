//! The requests that only wait: for the kernel's size, or for the end of a lease.

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};

use super::InodeCache;
use crate::kernel_size::{ReplyKind, SizeNeeds};
use crate::{Action, CallerId, PageLease, Permit, Refusal, ReplyPlan, Request, RequestId};

#[derive(Debug)]
pub(super) struct Waiter {
    pub id: RequestId,
    request: Request,
    caller: Option<CallerId>,
    /// The file's size at the arrival. Later growth does not delay the request.
    initial_size: u64,
    is_expired: bool,
}

impl InodeCache {
    pub(super) fn add_waiter(&mut self, id: RequestId, request: Request, caller: Option<CallerId>) {
        match request {
            Request::Open { is_writable } => {
                // A drop that has started without a writable descriptor has no null reads, so it starts again.
                self.page_drop.take_if(|_| is_writable && self.writable_count == 0);
                self.open_count += 1;
                self.writable_count += usize::from(is_writable);
            }
            Request::Close { is_writable } => {
                self.open_count -= 1;
                self.writable_count -= usize::from(is_writable);
            }
            Request::Attributes { is_seek: true, .. } | Request::ForcedReply { holds_inode_lock: true } => {
                self.kernel_size.record_locked_request(None, self.file_size);
            }
            _ => {}
        }
        if let Some(caller) = caller.filter(|_| matches!(request, Request::Open { .. } | Request::Attributes { .. })) {
            self.kernel_size.record_return(caller, false, self.file_size);
        }
        self.waiters.push(Waiter { id, request, caller, initial_size: self.file_size, is_expired: false });
    }

    pub(super) fn expire_waiter(&mut self, id: RequestId) {
        self.waiters.iter_mut().filter(|waiter| waiter.id == id).for_each(|waiter| waiter.is_expired = true);
    }

    pub(super) fn has_truncation_notice(&self) -> bool {
        self.waiters.iter().any(|waiter| waiter.request == Request::TruncationNotice)
    }

    pub(super) fn may_raise_size(&self) -> bool {
        self.lease.as_ref().is_none_or(|lease| !lease.has_outdated_pages)
    }

    /// After it has adopted a lower size, the kernel waits for the held reads beyond it, and the size cannot rise.
    pub(super) fn may_lower_size(&self) -> bool {
        !self.has_reads_without_lease()
            && self.lease.as_ref().is_none_or(|lease| !lease.is_dropping)
            && !self.changes.iter().any(|change| change.locks_size())
            && !self.kernel_size.is_fence_required()
            // The removal of a fence gives the kernel the file's size, which can exceed its former one.
            && (!self.is_fenced() || self.may_raise_size())
    }

    pub(super) fn advance_waiters(&mut self, needs: &mut SizeNeeds) -> bool {
        let mut waiters = std::mem::take(&mut self.waiters);
        let waiter_count = waiters.len();
        waiters.retain(|waiter| {
            let Some(result) = self.decide_waiter(waiter, needs) else { return true };
            self.outbox.actions.push(match result {
                Ok(permit) => Action::Admit(waiter.id, permit),
                Err(refusal) => Action::Refuse(waiter.id, refusal),
            });
            false
        });
        self.waiters = waiters;
        self.waiters.len() < waiter_count
    }

    /// Returns `None` if `waiter` must wait.
    fn decide_waiter(&mut self, waiter: &Waiter, needs: &mut SizeNeeds) -> Option<Result<Permit, Refusal>> {
        let is_lease_ending = self.lease.as_ref().is_some_and(|lease| lease.is_ending);
        let awaits_fence_removal = self.is_fenced() && !self.kernel_size.is_fence_overdue();
        let may_proceed = match waiter.request {
            Request::FenceRemoval => !awaits_fence_removal,
            // An append would take its offset from the fence.
            Request::Open { is_writable: true } if awaits_fence_removal => false,
            Request::Attributes { is_seek: true, .. } if self.is_fenced() => false,
            // The kernel would adopt the reply's size.
            Request::ForcedReply { .. } if self.kernel_size.is_fence_required() => false,
            Request::Attributes { .. } if self.kernel_size.is_fence_required() && !waiter.is_expired => false,
            Request::TruncationNotice => !is_lease_ending || self.kernel_size.needs_barrier(),
            Request::LeaseEnd => !is_lease_ending,
            // The library's close waits for the lease, if it needs the closed descriptor.
            Request::Close { .. } => {
                self.get_lease().is_none_or(|lease| self.open_count > 0 && lease == self.get_required_lease())
            }
            Request::Open { is_writable } => {
                !(is_writable && self.get_lease() == Some(PageLease::Read)) && self.is_raised(waiter, needs)
            }
            Request::Growth(size) => !self.waits_for_raise(size, needs),
            Request::SizeUpdate => self.is_discard_blocked() || self.is_size_current(waiter, needs),
            Request::OwnAttributes => {
                let may_lower = self.may_lower_size();
                let plan = self.kernel_size.plan_own_reply(self.file_size, may_lower, &mut self.outbox);
                return Some(Ok(Permit::Reply(plan)));
            }
            Request::Attributes { size, is_seek: true } => return self.decide_seek(waiter, size, needs),
            Request::Attributes { size, .. } => {
                return self.plan_attributes(waiter, size, needs).map(|plan| Ok(Permit::Reply(plan)));
            }
            Request::ForcedReply { holds_inode_lock } => {
                return self.plan_forced_reply(waiter, holds_inode_lock, needs).map(|plan| Ok(Permit::Reply(plan)));
            }
            Request::PageRead(_) | Request::Change(..) | Request::Truncation => unreachable!("it is no waiter"),
        };
        may_proceed.then_some(Ok(Permit::Proceed))
    }

    /// Returns whether the kernel may be discarding pages, and waiting for a read that waits for another mount.
    fn is_discard_blocked(&self) -> bool {
        let is_blocked = self.has_reads_without_lease() && self.kernel_size.is_discard_stalled();
        if is_blocked {
            record_coverage("kernel cache: size change blocked by a held read");
        }
        is_blocked
    }

    fn must_give_up(&self, waiter: &Waiter) -> bool {
        waiter.is_expired || self.is_kernel_unreachable
    }

    /// Returns whether a reply that extends the file to `size` must wait, because the kernel would clear pages after it.
    pub(super) fn waits_for_raise(&self, size: u64, needs: &mut SizeNeeds) -> bool {
        let must_raise = self.kernel_size.get_min_size() < size
            && !self.is_kernel_unreachable
            && is_safeguard_enabled(Safeguard::RaiseBeforeGrowth);
        needs.min_size = needs.min_size.max(if must_raise { size } else { 0 });
        must_raise
    }

    fn is_raised(&self, waiter: &Waiter, needs: &mut SizeNeeds) -> bool {
        let is_raised = self.kernel_size.get_min_size() >= waiter.initial_size.min(self.file_size);
        if is_raised || self.must_give_up(waiter) {
            return true;
        }
        needs.raise |= self.may_raise_size();
        false
    }

    /// Returns whether the kernel's size is raised, and is lowered unless that must wait for a lease or a change.
    fn is_size_current(&self, waiter: &Waiter, needs: &mut SizeNeeds) -> bool {
        let is_too_high = self.kernel_size.get_max_size() > self.file_size || self.is_fenced();
        // The lease is released, or the read is served, without another mount.
        let must_lower = is_too_high && self.may_lower_size() && !self.must_give_up(waiter);
        (needs.lowering, needs.adoption) = (needs.lowering | must_lower, needs.adoption | must_lower);
        self.is_raised(waiter, needs) && !must_lower
    }

    fn decide_seek(&mut self, waiter: &Waiter, size: u64, needs: &mut SizeNeeds) -> Option<Result<Permit, Refusal>> {
        let is_too_high = self.kernel_size.get_max_size() > self.file_size;
        if self.is_kernel_unreachable && self.kernel_size.get_min_size() > self.file_size {
            return Some(Err(Refusal::KernelUnreachable));
        }
        let is_current = self.is_size_current(waiter, needs) && (!is_too_high || self.is_kernel_unreachable);
        is_current.then(|| Ok(Permit::Reply(self.build_attribute_plan(size))))
    }

    fn plan_attributes(&mut self, waiter: &Waiter, size: u64, needs: &mut SizeNeeds) -> Option<ReplyPlan> {
        if !is_safeguard_enabled(Safeguard::UnchangedKernelSize) {
            return Some(ReplyPlan { size, stamp: None, is_discarded: false });
        }
        let is_current = self.open_count == 0 || self.is_size_current(waiter, needs);
        // The kernel adopts the mode and owner only from a reply that it does not discard.
        let is_complete = self.kernel_size.is_complete() || self.is_discard_blocked() || self.must_give_up(waiter);
        needs.completion |= !is_complete;
        (is_current && is_complete).then(|| self.build_attribute_plan(size))
    }

    fn build_attribute_plan(&mut self, size: u64) -> ReplyPlan {
        let kernel_size = &mut self.kernel_size;
        let is_settled = kernel_size.is_complete() && !kernel_size.is_raising();
        let has_no_pages = self.lease.is_none() && self.reads.is_empty();
        let may_change_size = has_no_pages && (self.open_count == 0 || self.is_kernel_unreachable);
        let is_unchanged = kernel_size.find_exact_size() == Some(size);
        let is_adoptable = is_settled && (is_unchanged || may_change_size);
        if is_adoptable && !is_unchanged {
            kernel_size.record_possible_size(size);
        }
        ReplyPlan { size, stamp: None, is_discarded: !is_adoptable }
    }

    fn plan_forced_reply(
        &mut self,
        waiter: &Waiter,
        holds_inode_lock: bool,
        needs: &mut SizeNeeds,
    ) -> Option<ReplyPlan> {
        let (kernel_size, file_size) = (&self.kernel_size, self.file_size);
        let exact_size = kernel_size.find_exact_size().filter(|_| holds_inode_lock || kernel_size.is_complete());
        let size = match exact_size {
            _ if !is_safeguard_enabled(Safeguard::UnchangedKernelSize) => file_size,
            Some(size) => size,
            // A store that follows the reply would be undone.
            None if kernel_size.is_raising() => return None,
            None if self.must_give_up(waiter) => {
                file_size.clamp(kernel_size.get_min_size(), kernel_size.get_max_size())
            }
            None => {
                needs.raise |= kernel_size.get_max_size() <= file_size && self.may_raise_size();
                needs.lowering |= kernel_size.get_max_size() > file_size;
                (needs.adoption, needs.completion) = (true, true);
                return None;
            }
        };
        let caller = (waiter.caller, holds_inode_lock);
        Some(self.kernel_size.plan_forced_reply(size, ReplyKind::Resize, caller, &mut self.outbox))
    }
}
