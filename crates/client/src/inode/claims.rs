//! The claims that this session has on one file. It uses no clock and no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use epochfs_protocol::claims::Grantor;
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use rangemap::RangeSet;

/// From this number of separate claims on, they are forgotten. Their grantors still have them.
const MAX_KNOWN_CLAIM_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Claims {
    /// Empty until the leader has named them.
    grantors: Vec<Grantor>,
    /// The bytes that only this session may write.
    ranges: RangeSet<u64>,
    /// Number of times that all claims were dropped.
    drop_count: u64,
    /// By the end of a region: the number of its recalls since then.
    recall_counts: BTreeMap<u64, u64>,
    /// The ends of the regions of the recalls that are not answered yet.
    unanswered_recalls: Vec<u64>,
}

/// The state at the start of a request. A grant is void if a recall may have overtaken it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ClaimTicket {
    drop_count: u64,
    region_end_offset: u64,
    recall_count: u64,
}

impl Claims {
    /// Returns the end of the claimed bytes from `offset` on.
    pub fn get_claimed_end_offset(&self, offset: u64) -> u64 {
        self.ranges.get(&offset).map_or(offset, |range| range.end)
    }

    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        self.get_claimed_end_offset(range.start) >= range.end
    }

    pub fn count_grantors(&self) -> usize {
        self.grantors.len()
    }

    pub fn find_grantor(&self, region_index: u64) -> Option<Grantor> {
        Some(self.grantors[region_index.checked_rem(self.grantors.len() as u64)? as usize])
    }

    pub fn has_unanswered_recall(&self, region_end_offset: u64) -> bool {
        self.unanswered_recalls.contains(&region_end_offset)
    }

    pub fn create_ticket(&self, region_end_offset: u64) -> ClaimTicket {
        let recall_count = self.recall_counts.get(&region_end_offset).copied().unwrap_or(0);
        ClaimTicket { drop_count: self.drop_count, region_end_offset, recall_count }
    }

    fn is_current(&self, ticket: ClaimTicket) -> bool {
        ticket == self.create_ticket(ticket.region_end_offset) || !is_safeguard_enabled(Safeguard::ClaimTicket)
    }

    pub fn adopt_grantors(&mut self, ticket: ClaimTicket, grantors: Vec<Grantor>) {
        if self.is_current(ticket) && self.grantors != grantors {
            self.drop_all();
            self.grantors = grantors;
        }
    }

    /// With `may_forget`, no guard relies on a known claim.
    pub fn add_ranges(&mut self, ticket: ClaimTicket, ranges: impl Iterator<Item = Range<u64>>, may_forget: bool) {
        if self.is_current(ticket) {
            if may_forget && self.ranges.len() >= MAX_KNOWN_CLAIM_COUNT {
                self.ranges.clear();
            }
            self.ranges.extend(ranges.filter(|range| !range.is_empty()));
        }
    }

    /// Drops the claims in `range`, which ends with its region. The lease lock must be held exclusively.
    pub fn begin_recall(&mut self, range: Range<u64>) {
        *self.recall_counts.entry(range.end).or_default() += 1;
        self.unanswered_recalls.push(range.end);
        self.ranges.remove(range);
    }

    pub fn finish_recall(&mut self, region_end_offset: u64) {
        let index = self.unanswered_recalls.iter().position(|end_offset| *end_offset == region_end_offset);
        self.unanswered_recalls.swap_remove(index.expect("begin_recall has added the region"));
    }

    /// The lease lock must be held exclusively, and no write under the claims may be unsaved.
    pub fn drop_all(&mut self) {
        let unanswered_recalls = std::mem::take(&mut self.unanswered_recalls);
        *self = Self { drop_count: self.drop_count + 1, unanswered_recalls, ..Self::default() };
    }
}
