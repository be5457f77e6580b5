//! The pages of an external cache that can have stores which the library has not got yet. They count as data.
//!
//! The cache writes them before it drops its guard, so a store is always in these ranges or in the inode's writes.

use std::ops::Range;
use std::sync::Arc;

use epochfs_protocol::metadata::SizeCommit;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::{Inode, State};
use crate::LeaseGuard;

#[derive(Default)]
pub(crate) struct WritablePages(Mutex<(RangeSet<u64>, u64)>);

impl WritablePages {
    pub fn add_range(&self, range: Range<u64>) {
        if !range.is_empty() {
            let (ranges, byte_count) = &mut *self.0.lock();
            *byte_count += ranges.gaps(&range).map(|gap| gap.end - gap.start).sum::<u64>();
            ranges.insert(range);
        }
    }
}

impl State {
    pub(super) fn count_writable_page_bytes(&self) -> u64 {
        self.writable_pages.upgrade().map_or(0, |pages| pages.0.lock().1)
    }
}

impl Inode {
    /// Makes `guard` track the pages of [`LeaseGuard::record_pages`].
    pub fn track_writable_pages(&self, mut guard: LeaseGuard) -> LeaseGuard {
        let mut state = self.state.lock();
        let pages = state.writable_pages.upgrade().unwrap_or_default();
        state.writable_pages = Arc::downgrade(&pages);
        guard.writable_pages = Some(pages);
        guard
    }

    /// Returns the first run of writable pages that ends after `offset`.
    pub(super) fn find_writable_pages(&self, offset: u64) -> Option<Range<u64>> {
        let pages = self.state.lock().writable_pages.upgrade()?;
        pages.0.lock().0.overlapping(offset..u64::MAX).next().cloned()
    }

    /// Returns the uncommitted changes for another client's query. It counts the writable pages as written.
    pub fn build_size_report(&self) -> Option<SizeCommit> {
        let (state, epoch) = (self.state.lock(), self.session.resources.storage.get_epoch());
        let (commit, page_bytes) = (state.size.build_commit(epoch), state.count_writable_page_bytes());
        let commit = commit.or_else(|| state.size.build_empty_commit(epoch).filter(|_| page_bytes > 0))?;
        Some(SizeCommit { written_bytes: commit.written_bytes.saturating_add(page_bytes), ..commit })
    }
}
