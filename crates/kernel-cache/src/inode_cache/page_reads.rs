//! Holds page reads until the lease and the kernel's size permit their replies.

use std::ops::Range;

use epochfs_instrumentation::record_coverage;
use rangemap::RangeSet;

use super::InodeCache;
use crate::kernel_size::SizeNeeds;
use crate::page_drop::overlaps;
use crate::{Action, CallerId, Permit, Refusal, RequestId};

#[derive(Debug)]
pub(super) struct PageRead {
    id: RequestId,
    range: Range<u64>,
    arrival_index: u64,
    is_admitted: bool,
    /// Whether its reply can have been sent.
    is_fetched: bool,
}

impl PageRead {
    /// Returns whether it is held, overlaps `range`, and has arrived before the request with `arrival_index`.
    pub fn precedes(&self, arrival_index: u64, range: &Range<u64>) -> bool {
        !self.is_admitted && self.arrival_index < arrival_index && overlaps(&self.range, range)
    }
}

enum Decision {
    Hold,
    Refuse,
    /// The pages are outdated if they must be dropped as soon as the kernel has finished a change.
    Serve {
        size_limit: u64,
        is_outdated: bool,
    },
}

impl InodeCache {
    pub(super) fn add_read(&mut self, id: RequestId, range: Range<u64>, caller: Option<CallerId>) {
        let range = self.align_range(range);
        if let Some(caller) = caller {
            self.kernel_size.record_return(caller, true, self.file_size);
        }
        // The kernel reads a page only if it has none, and after the writes of the former one.
        self.cached_pages.remove(range.clone());
        self.page_drop.iter_mut().for_each(|page_drop| page_drop.exclude_read(&range));
        self.reads.push(PageRead {
            id,
            range,
            arrival_index: self.arrival_count,
            is_admitted: false,
            is_fetched: false,
        });
    }

    pub(super) fn finish_read(&mut self, id: RequestId) {
        if self.reads.extract_if(.., |read| read.id == id).any(|read| read.is_admitted)
            && let Some(lease) = &mut self.lease
        {
            lease.start_turn(&mut self.outbox);
        }
    }

    pub(super) fn record_fetch(&mut self, id: RequestId) {
        self.reads.iter_mut().for_each(|read| read.is_fetched |= read.id == id);
    }

    /// Returns whether the kernel can have data in a page of `range`.
    pub(super) fn has_fetched_pages(&self, range: Range<u64>) -> bool {
        self.cached_pages.overlapping(&range).any(|pages| {
            let (start, end) = (pages.start.max(range.start), pages.end);
            !self.reads.iter().any(|read| !read.is_fetched && read.range.start <= start && end <= read.range.end)
        })
    }

    pub(super) fn refuse_held_reads(&mut self) {
        for read in self.reads.extract_if(.., |read| !read.is_admitted) {
            self.outbox.actions.push(Action::Refuse(read.id, Refusal::LeaseUnavailable));
        }
    }

    pub(super) fn is_serving_reads(&self, range: &Range<u64>) -> bool {
        self.reads.iter().any(|read| read.is_admitted && overlaps(&read.range, range))
    }

    /// Returns whether reads wait for another mount, so that a kernel call that waits for their pages would too.
    pub(super) fn has_reads_without_lease(&self) -> bool {
        self.lease.is_none() && !self.reads.is_empty()
    }

    pub(super) fn list_held_pages(&self) -> RangeSet<u64> {
        self.reads.iter().filter(|read| !read.is_admitted).map(|read| read.range.clone()).collect()
    }

    pub(super) fn advance_reads(&mut self, needs: &mut SizeNeeds) -> bool {
        let mut has_progress = false;
        for mut read in std::mem::take(&mut self.reads) {
            match if read.is_admitted { Decision::Hold } else { self.decide_read(&read.range, needs) } {
                Decision::Hold => {}
                Decision::Refuse => {
                    self.outbox.actions.push(Action::Refuse(read.id, Refusal::KernelUnreachable));
                    has_progress = true;
                    continue;
                }
                Decision::Serve { size_limit, is_outdated } => {
                    let lease = self.lease.as_mut().expect("a read is served only under a lease");
                    lease.data_end_offset = lease.data_end_offset.max(size_limit.min(read.range.end));
                    lease.has_outdated_pages |= is_outdated;
                    self.cached_pages.insert(read.range.clone());
                    // The kernel can take the end of a short read for its size.
                    let end_offset = size_limit.max(read.range.start);
                    if end_offset < read.range.end.min(self.kernel_size.get_min_size()) {
                        self.kernel_size.record_possible_size(end_offset);
                    }
                    self.outbox.actions.push(Action::Admit(read.id, Permit::ReadPages { size_limit }));
                    (read.is_admitted, has_progress) = (true, true);
                }
            }
            self.reads.push(read);
        }
        has_progress
    }

    fn decide_read(&self, range: &Range<u64>, needs: &mut SizeNeeds) -> Decision {
        let (kernel_size, file_size) = (&self.kernel_size, self.file_size);
        let Some(lease) =
            self.lease.as_ref().filter(|lease| lease.kind == self.get_required_lease() || self.has_pages())
        else {
            return Decision::Hold;
        };
        if lease.is_dropping || self.is_closed_by_change(range) {
            return Decision::Hold;
        }
        if !kernel_size.is_adopted() {
            needs.adoption = true;
            return Decision::Hold;
        }
        // A short reply is padded with zeros, which the size of a fence would turn into data.
        if kernel_size.is_fenced() && range.end >= file_size.min(kernel_size.get_min_size()) {
            let is_blocked = kernel_size.is_discard_stalled() || kernel_size.punch.is_some();
            needs.completion |= !kernel_size.is_fence_required();
            return if is_blocked && kernel_size.is_fence_overdue() { Decision::Refuse } else { Decision::Hold };
        }
        let punch = kernel_size.punch.as_ref().filter(|punch| overlaps(&punch.range, range));
        let may_be_cleared = punch.is_some_and(|punch| !punch.is_leased);
        let needs_raise =
            kernel_size.get_min_size() < file_size.min(lease.initial_size.max(range.end.saturating_add(1)));
        let needs_lowering = range.end > file_size && kernel_size.get_max_size() > file_size;
        if !needs_raise && !needs_lowering {
            return Decision::Serve { size_limit: file_size, is_outdated: may_be_cleared };
        }
        // The kernel may wait for this read before it accepts another size. Its reader then sees the kernel's.
        if kernel_size.is_discard_stalled() || (punch.is_some() && kernel_size.is_lowering_contended) {
            record_coverage("kernel cache: read served at an outdated size");
            return Decision::Serve { size_limit: file_size.min(kernel_size.get_min_size()), is_outdated: true };
        }
        if self.is_kernel_unreachable {
            return Decision::Refuse;
        }
        needs.raise |= needs_raise && self.may_raise_size();
        needs.lowering |= needs_lowering && self.may_lower_size();
        needs.completion = true;
        Decision::Hold
    }
}
