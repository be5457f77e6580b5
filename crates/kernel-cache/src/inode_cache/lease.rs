//! Demands the lease for held reads, and releases it after the pages are dropped.

use std::ops::Range;
use std::time::Duration;

use epochfs_instrumentation::record_coverage;

use super::changes::{Change, Stage};
use super::{InodeCache, WHOLE_FILE};
use crate::kernel_size::SizeNeeds;
use crate::outbox::Outbox;
use crate::page_drop::{PageDrop, PageSets};
use crate::{Action, PageLease, TimerId};

/// Time for which the first pages of a lease stay, so that their faulting thread can use them before a recall.
const TURN_TIME: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    /// No read has been answered.
    Unused,
    Running(TimerId),
    Ended,
}

#[derive(Debug)]
pub(super) struct HeldLease {
    pub kind: PageLease,
    /// Whether other mounts' saves wait for its release. A change can wait for theirs, so only a truncation runs under it.
    pub is_watch: bool,
    /// The file's size at the grant.
    pub initial_size: u64,
    /// No cached page has data beyond this offset.
    pub data_end_offset: u64,
    /// Whether a page may lack data of the file, so that the kernel's size must not rise.
    pub has_outdated_pages: bool,
    /// Whether it is to be released.
    pub is_ending: bool,
    /// Whether all reads are held, and all pages are being dropped.
    pub is_dropping: bool,
    turn: Turn,
}

impl HeldLease {
    pub fn new(kind: PageLease, is_watch: bool, initial_size: u64) -> Self {
        Self {
            kind,
            is_watch,
            initial_size,
            data_end_offset: 0,
            has_outdated_pages: false,
            is_ending: false,
            is_dropping: false,
            turn: Turn::Unused,
        }
    }

    pub fn start_turn(&mut self, outbox: &mut Outbox) {
        if self.turn == Turn::Unused {
            self.turn = Turn::Running(outbox.start_timer(TURN_TIME));
        }
    }

    pub fn handle_timer(&mut self, id: TimerId) {
        if self.turn == Turn::Running(id) {
            self.turn = Turn::Ended;
        }
    }

    /// Returns whether new direct changes wait for the release.
    pub fn holds_changes(&self) -> bool {
        self.is_ending && self.turn != Turn::Unused
    }
}

impl InodeCache {
    pub(super) fn get_required_lease(&self) -> PageLease {
        if self.writable_count > 0 { PageLease::Exclusive } else { PageLease::Read }
    }

    /// Returns whether a page can be dirty, or its write can be on its way. Each write precedes its file's release.
    pub fn may_have_dirty_pages(&self) -> bool {
        self.writable_count > 0 && self.get_lease() == Some(PageLease::Exclusive)
    }

    pub(super) fn update_demand(&mut self) {
        let required_lease = self.has_reads_without_lease().then(|| self.get_required_lease());
        if self.demand.take_if(|lease| Some(*lease) != required_lease).is_some() {
            self.outbox.actions.push(Action::WithdrawDemand);
        }
        if let Some(lease) = required_lease.filter(|_| self.demand.is_none())
            && !self.changes.iter().any(|change| change.is_running_without_lease())
        {
            self.demand = Some(lease);
            self.outbox.actions.push(Action::DemandLease(lease));
        }
    }

    /// Returns whether the lease no longer covers the pages, although no other client waits for it.
    fn is_lease_unsuitable(&self, lease: &HeldLease) -> bool {
        let has_truncation = self.changes.iter().any(|change| change.is_truncation());
        let awaits_truncation =
            self.changes.iter().any(|change| change.is_truncation() && change.stage <= Stage::Running);
        // The first reads of a watch cannot precede a change for which the kernel ignores lower sizes.
        let is_watch_blocking = |change: &Change| {
            change.stage == Stage::Waiting && change.locks_size() && !(change.is_truncation() && self.has_pages())
        };
        self.open_count == 0
            || (lease.is_watch && self.changes.iter().any(is_watch_blocking))
            || lease.kind != self.get_required_lease()
            || (lease.kind == PageLease::Read && awaits_truncation)
            // A lost write or a failed truncation has cut the file.
            || (lease.data_end_offset > self.file_size && !has_truncation)
    }

    pub(super) fn advance_lease(&mut self, needs: &mut SizeNeeds) -> bool {
        let Some(lease) = &self.lease else { return false };
        let is_unsuitable = self.is_lease_unsuitable(lease);
        // The barrier needs the inode lock, so it starts before another call can take that and wait for a mount.
        needs.punch_completion = self.kernel_size.punch.is_some();
        let is_awaited = lease.is_watch
            && (self.changes.iter().any(|change| change.stage == Stage::Waiting) || self.has_truncation_notice());
        if !lease.is_ending && !is_unsuitable && !lease.has_outdated_pages && !is_awaited {
            return false;
        }
        let has_unleased_change = self.changes.iter().any(|change| change.is_running_without_lease());
        let has_turn = !is_unsuitable
            && !has_unleased_change
            && match lease.turn {
                Turn::Unused => !self.reads.is_empty(),
                Turn::Running(_) => true,
                Turn::Ended => false,
            };
        if !has_turn && !self.has_pages() && !self.is_serving_reads(&WHOLE_FILE) {
            self.release_lease();
            return true;
        }
        let is_changing = self.has_blocking_truncation()
            || self.changes.iter().any(|change| change.stage != Stage::Waiting && lease.kind == PageLease::Exclusive);
        let is_discarding = self.kernel_size.find_discard_offset().is_some();
        needs.completion |= is_discarding;
        let is_dropping = !has_turn && !is_changing && !is_discarding && self.kernel_size.punch.is_none();
        let lease = self.lease.as_mut().expect("the lease was present above");
        let has_progress = (lease.is_ending, lease.is_dropping) != (true, is_dropping);
        (lease.is_ending, lease.is_dropping) = (true, is_dropping);
        has_progress
    }

    fn release_lease(&mut self) {
        record_coverage("kernel cache: lease released");
        (self.lease, self.page_drop) = (None, None);
        self.changes.iter_mut().for_each(|change| change.is_leased = false);
        self.kernel_size.punch.iter_mut().for_each(|punch| punch.is_leased = false);
        self.outbox.actions.push(Action::ReleaseLease);
    }

    /// Returns the range whose pages are to be dropped now.
    fn find_drop_range(&self) -> Option<Range<u64>> {
        if self.lease.as_ref()?.is_dropping {
            return Some(WHOLE_FILE).filter(|_| self.has_pages());
        }
        self.changes.iter().find(|change| self.needs_page_drop(change)).map(|change| change.closed_range.clone())
    }

    pub(super) fn advance_page_drop(&mut self) -> bool {
        let range = self.find_drop_range().filter(|range| !self.is_serving_reads(range));
        self.page_drop.take_if(|page_drop| Some(&page_drop.range) != range.as_ref());
        let Some(range) = range else { return false };
        let needs_null_reads = self.kernel.has_late_page_writes && self.may_have_dirty_pages();
        let held_pages = self.list_held_pages();
        let page_drop = self.page_drop.get_or_insert_with(|| PageDrop::new(range.clone(), needs_null_reads));
        if !page_drop.advance(PageSets { cached: &self.cached_pages, held: &held_pages }, &mut self.outbox) {
            return false;
        }
        self.cached_pages.remove(range);
        self.page_drop = None;
        true
    }
}
