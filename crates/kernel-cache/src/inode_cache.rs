//! The state of one kernel inode, and the events that change it.
//!
//! Each event only updates the state. The steps in the submodules then run until none can proceed.

mod changes;
mod idle_state;
mod lease;
mod page_reads;
mod replies;
#[cfg(test)]
mod tests;

use std::ops::{Range, RangeInclusive};

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled};
use rangemap::RangeSet;

use self::changes::{Change, Stage};
pub use self::idle_state::IdleState;
use self::lease::HeldLease;
use self::page_reads::PageRead;
use self::replies::Waiter;
use crate::kernel_size::{KernelSize, SizeNeeds};
use crate::outbox::Outbox;
use crate::page_drop::PageDrop;
use crate::{Action, CallerId, Event, PageLease, Request, RequestId};

const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// The properties in which kernels differ.
#[derive(Clone, Copy, Debug)]
pub struct KernelProperties {
    /// The size of a page.
    pub page_size_bytes: u64,
    /// Whether the `WRITE` of a page can arrive after the invalidation of that page has returned.
    pub has_late_page_writes: bool,
}

/// The state machine of one regular file, from the kernel's first lookup until it forgets the inode.
#[derive(Debug)]
pub struct InodeCache {
    kernel: KernelProperties,
    outbox: Outbox,
    file_size: u64,
    kernel_size: KernelSize,
    /// Whether the kernel call of the current event has failed, so that the requests that need it must give up.
    is_kernel_unreachable: bool,
    open_count: usize,
    writable_count: usize,
    demand: Option<PageLease>,
    lease: Option<HeldLease>,
    /// The pages that the kernel can have. It is empty without a lease.
    cached_pages: RangeSet<u64>,
    page_drop: Option<PageDrop>,
    /// Numbers the reads and changes in the order of their arrival.
    arrival_count: u64,
    reads: Vec<PageRead>,
    changes: Vec<Change>,
    waiters: Vec<Waiter>,
}

impl InodeCache {
    /// Returns the state of an inode whose first entry reply has `size`.
    pub fn new(kernel: KernelProperties, size: u64) -> Self {
        Self {
            kernel,
            outbox: Outbox::default(),
            file_size: size,
            kernel_size: KernelSize::new(size),
            is_kernel_unreachable: false,
            open_count: 0,
            writable_count: 0,
            demand: None,
            lease: None,
            cached_pages: RangeSet::new(),
            page_drop: None,
            arrival_count: 0,
            reads: Vec::new(),
            changes: Vec::new(),
            waiters: Vec::new(),
        }
    }

    /// Returns the lease that is held. A `WRITE` of pages without [`PageLease::Exclusive`] must fail.
    pub fn get_lease(&self) -> Option<PageLease> {
        self.lease.as_ref().map(|lease| lease.kind)
    }

    /// Returns whether the kernel can have pages.
    pub fn has_pages(&self) -> bool {
        !self.cached_pages.is_empty()
    }

    /// Returns whether a read has locked pages.
    pub fn has_page_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    /// Returns the sizes that the kernel can have once the answered writes have returned.
    pub fn get_kernel_sizes(&self) -> RangeInclusive<u64> {
        self.kernel_size.get_expected_sizes()
    }

    /// Returns whether the kernel can have had `size` since the last [`Event::InodeLocked`].
    pub fn may_have_had_size(&self, size: u64) -> bool {
        self.kernel_size.history.contains(size)
    }

    /// Returns whether [`Self::may_have_had_size`] holds for several sizes.
    pub fn has_former_sizes(&self) -> bool {
        self.kernel_size.history.has_several_sizes()
    }

    /// Returns whether the file has a descriptor or a mapping.
    pub fn is_open(&self) -> bool {
        self.open_count > 0
    }

    /// Returns whether the kernel may not have applied the reply to a `SETATTR`, `LINK`, `CREATE` or hole punch.
    pub fn has_unconfirmed_reply(&self) -> bool {
        self.kernel_size.has_unconfirmed_reply()
    }

    /// Returns whether the kernel can have [`crate::FENCE_SIZE_BYTES`].
    pub fn is_fenced(&self) -> bool {
        self.kernel_size.is_fenced()
    }

    /// Returns the offset from which the page guard must drop the pages before it raises the size. The higher size would
    /// turn the padding of the last page into data, and cannot be lowered while the kernel waits to discard a page.
    pub fn find_tail_offset(&self) -> Option<u64> {
        let offset = self.file_size.min(self.kernel_size.get_min_size());
        let is_discarding = self.kernel_size.find_discard_offset().is_some() || self.kernel_size.punch.is_some();
        (is_discarding || self.has_fetched_pages(offset..u64::MAX)).then_some(offset)
    }

    /// Applies `event`, and returns the actions that the driver must start, in their order.
    pub fn handle_event(&mut self, event: Event) -> Vec<Action> {
        if event == Event::SizeLearned(self.file_size) {
            return Vec::new();
        }
        self.apply_event(event);
        let needs = loop {
            let mut needs = SizeNeeds::default();
            let has_progress = self.advance_changes(&mut needs)
                | self.advance_reads(&mut needs)
                | self.advance_lease(&mut needs)
                | self.advance_page_drop()
                | self.advance_waiters(&mut needs);
            needs.fence_query = self.is_open() || !self.waiters.is_empty();
            needs.fence_removal = needs.fence_query && self.is_fenced() && self.may_lower_size();
            // The changes that have made way for a lowering continue once no request needs it.
            if !has_progress
                && (needs.lowering
                    || needs.fence_removal
                    || !std::mem::take(&mut self.kernel_size.is_lowering_contended))
            {
                break needs;
            }
        };
        self.update_demand();
        self.kernel_size.start_calls(needs, self.file_size, &mut self.outbox);
        self.is_kernel_unreachable = false;
        std::mem::take(&mut self.outbox.actions)
    }

    fn apply_event(&mut self, event: Event) {
        match event {
            Event::Requested { id, request, caller } => self.add_request(id, request, caller),
            Event::Expired(id) => {
                self.expire_waiter(id);
                self.expire_change(id);
            }
            Event::ChangeApplied { id, end_offset, is_delivered } => self.finish_change(id, end_offset, is_delivered),
            Event::AnnouncementStarted(id) => self.record_truncation(id, Stage::Announcing),
            Event::TruncationApplied(id) => self.record_truncation(id, Stage::Applied { size: self.file_size }),
            Event::Finished(id) => {
                self.finish_read(id);
                self.changes.retain(|change| change.id != id);
                self.waiters.retain(|waiter| waiter.id != id);
            }
            Event::InodeLocked => {
                self.kernel_size.record_locked_request(None, self.file_size);
                let sizes = self.get_kernel_sizes();
                self.kernel_size.history.restrict_to(sizes);
            }
            Event::CallerSeen(caller) => self.kernel_size.record_return(caller, false, self.file_size),
            Event::SizeLearned(size) => self.learn_size(size),
            Event::LeaseGranted | Event::WatchGranted => {
                let is_watch = event == Event::WatchGranted;
                self.lease = self.demand.take().map(|kind| HeldLease::new(kind, is_watch, self.file_size));
            }
            Event::LeaseRefused => {
                self.demand = None;
                self.refuse_held_reads();
            }
            Event::LeaseRecalled => self.lease.iter_mut().for_each(|lease| lease.is_ending = true),
            Event::FenceStarted if is_safeguard_enabled(Safeguard::SizeFence) => self.kernel_size.start_fence(),
            Event::FenceStarted => {}
            Event::FenceEnded => self.kernel_size.end_fence(),
            Event::PagesFetched(id) => self.record_fetch(id),
            Event::CallFinished(id, result) => {
                self.page_drop.iter_mut().for_each(|page_drop| page_drop.finish_call(id));
                self.is_kernel_unreachable =
                    !self.kernel_size.finish_call(id, result, self.file_size, &mut self.outbox);
            }
            Event::TimerExpired(id) => {
                self.page_drop.iter_mut().for_each(|page_drop| page_drop.handle_timer(id));
                self.lease.iter_mut().for_each(|lease| lease.handle_timer(id));
                self.kernel_size.handle_timer(id);
            }
        }
    }

    fn learn_size(&mut self, size: u64) {
        // Another mount has extended the file, so a watched page can have zeros instead of its bytes.
        let is_outdated = size > self.file_size && self.has_pages();
        self.lease.iter_mut().for_each(|lease| lease.has_outdated_pages |= lease.is_watch && is_outdated);
        self.file_size = size;
    }

    fn add_request(&mut self, id: RequestId, request: Request, caller: Option<CallerId>) {
        self.arrival_count += 1;
        match request {
            Request::PageRead(range) => self.add_read(id, range, caller),
            Request::Change(kind, range) => self.add_change(id, Some(kind), range, caller),
            Request::Truncation => self.add_change(id, None, WHOLE_FILE, caller),
            request => self.add_waiter(id, request, caller),
        }
    }

    /// Extends `range` to whole pages.
    fn align_range(&self, range: Range<u64>) -> Range<u64> {
        let page_size_bytes = self.kernel.page_size_bytes;
        range.start - range.start % page_size_bytes
            ..range.end.checked_next_multiple_of(page_size_bytes).unwrap_or(u64::MAX)
    }
}
