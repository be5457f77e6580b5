//! Writes and drops the cached pages of a range, around the pages that held reads have locked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochfs_instrumentation::{Safeguard, is_safeguard_enabled, record_coverage};
use rangemap::RangeSet;

use crate::outbox::Outbox;
use crate::{CallId, KernelCall, TimerId};

/// The kernel shortens a read to under 2 GiB.
const MAX_NULL_READ_BYTES: u64 = 1 << 30;
/// Time after which a null read is repeated, because it may wait for the inode lock. It doubles each time.
const FIRST_NULL_READ_TIMEOUT: Duration = Duration::from_millis(10);

pub fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start.max(right.start) < left.end.min(right.end)
}

/// The pages that the kernel can have, and those that it has locked for held reads.
#[derive(Clone, Copy)]
pub struct PageSets<'a> {
    pub cached: &'a RangeSet<u64>,
    pub held: &'a RangeSet<u64>,
}

impl PageSets<'_> {
    /// Returns few ranges of at most `max_bytes` that cover the cached pages of `range`, and no locked page between them.
    fn list_parts(self, range: &Range<u64>, max_bytes: u64) -> Vec<Range<u64>> {
        let mut parts: Vec<Range<u64>> = Vec::new();
        for cached in self.cached.overlapping(range) {
            let (mut start, end) = (cached.start.max(range.start), cached.end.min(range.end));
            while start < end {
                let piece = start..end.min(start.saturating_add(max_bytes));
                start = piece.end;
                match parts.last_mut() {
                    Some(last) if piece.end - last.start <= max_bytes && !self.is_locked(last.end..piece.start) => {
                        last.end = piece.end;
                    }
                    _ => parts.push(piece),
                }
            }
        }
        parts
    }

    fn is_locked(self, gap: Range<u64>) -> bool {
        !gap.is_empty() && self.held.overlaps(&gap) && is_safeguard_enabled(Safeguard::HeldReadExclusion)
    }
}

#[derive(Debug)]
pub struct PageDrop {
    pub range: Range<u64>,
    /// The ranges of the calls that have not finished, and are not abandoned.
    calls: BTreeMap<CallId, Range<u64>>,
    /// The ranges whose calls are to be started.
    unstarted_ranges: Vec<Range<u64>>,
    needs_null_reads: bool,
    /// The timer of the running null reads, and its duration.
    null_read_timer: Option<(TimerId, Duration)>,
    has_timer_expired: bool,
}

impl PageDrop {
    pub fn new(range: Range<u64>, needs_null_reads: bool) -> Self {
        Self {
            unstarted_ranges: Vec::from_iter(Some(range.clone())),
            range,
            calls: BTreeMap::new(),
            needs_null_reads: needs_null_reads && is_safeguard_enabled(Safeguard::NullRead),
            null_read_timer: None,
            has_timer_expired: false,
        }
    }

    /// Abandons the calls that can wait for the new held read of `range`. They end after it, and do no harm.
    pub fn exclude_read(&mut self, range: &Range<u64>) {
        if is_safeguard_enabled(Safeguard::HeldReadExclusion) {
            for (_, part) in self.calls.extract_if(.., |_, part| overlaps(part, range)) {
                record_coverage("kernel cache: call abandoned for a held read");
                self.unstarted_ranges.push(part);
            }
        }
    }

    pub fn finish_call(&mut self, id: CallId) {
        self.calls.remove(&id);
    }

    pub fn handle_timer(&mut self, id: TimerId) {
        if self.null_read_timer.is_some_and(|(timer_id, _)| timer_id == id) {
            record_coverage("kernel cache: null read repeated");
            self.unstarted_ranges.extend(std::mem::take(&mut self.calls).into_values());
            self.has_timer_expired = true;
        }
    }

    /// Starts the calls that are due, and returns whether the pages are dropped. No read of `range` may be being served.
    pub fn advance(&mut self, pages: PageSets, outbox: &mut Outbox) -> bool {
        self.start_calls(pages, outbox);
        if self.calls.is_empty() && std::mem::take(&mut self.needs_null_reads) {
            self.null_read_timer = Some((outbox.start_timer(FIRST_NULL_READ_TIMEOUT), FIRST_NULL_READ_TIMEOUT));
            self.unstarted_ranges.push(self.range.clone());
            self.start_calls(pages, outbox);
        }
        if std::mem::take(&mut self.has_timer_expired)
            && let Some((_, timeout)) = self.null_read_timer
        {
            self.null_read_timer = Some((outbox.start_timer(timeout * 2), timeout * 2));
        }
        self.calls.is_empty()
    }

    fn start_calls(&mut self, pages: PageSets, outbox: &mut Outbox) {
        let (build_call, max_bytes): (fn(_) -> _, _) = match self.null_read_timer {
            Some(_) => (KernelCall::NullRead, MAX_NULL_READ_BYTES),
            None => (KernelCall::Invalidate, u64::MAX),
        };
        for range in std::mem::take(&mut self.unstarted_ranges) {
            for part in pages.list_parts(&range, max_bytes) {
                self.calls.insert(outbox.start_call(build_call(part.clone()), None), part);
            }
        }
    }
}
