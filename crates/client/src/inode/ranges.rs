//! The requests and recalls of [claims](epochfs_protocol::claims) under a `Range` lease.
//!
//! No function that asks for a claim may run under the lease lock, because it can wait for a client that waits for this one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochfs_protocol::claims::{
    ClaimOutcome, ClaimRecall, GetGrantors, Grantor, MAX_OPTIONAL_RANGE_COUNT, RecallClaims, RequestClaim,
    get_region_bytes,
};
use epochfs_protocol::metadata::Lease;
use epochfs_protocol::storage::Fence;
use epochfs_runtime::{Safeguard, is_safeguard_enabled, record_coverage, start_detached_task};
use epochfs_types::MAX_FILE_SIZE_BYTES;
use futures::future::{join, join_all, try_join_all};
use rangemap::RangeSet;

use super::Inode;
use super::claims::ClaimTicket;
use crate::Error;
use crate::session::run_to_completion;

/// Upper limit of the regions in which one write causes claims.
const MAX_REGION_COUNT: usize = 16;
/// Upper limit of the bytes of one coming write that are claimed before it starts.
const MAX_AHEAD_BYTES: u64 = 16 << 20;

/// Ranges by the end of their region.
type RegionRanges = BTreeMap<u64, Vec<Range<u64>>>;

impl Inode {
    /// Returns the region that contains `offset`.
    pub(super) fn get_region(&self, offset: u64) -> Range<u64> {
        let region_bytes = get_region_bytes(self.get_layout());
        let start_offset = offset - offset % region_bytes;
        start_offset..start_offset + region_bytes
    }

    /// Divides ascending `ranges` among their regions, as far as the limits allow.
    fn split_into_regions(&self, ranges: impl IntoIterator<Item = Range<u64>>, max_count: usize) -> RegionRanges {
        let (region_bytes, mut regions) = (get_region_bytes(self.get_layout()), RegionRanges::new());
        for mut range in ranges.into_iter().take(MAX_OPTIONAL_RANGE_COUNT) {
            while !range.is_empty() {
                let region_end_offset = (range.start + 1).next_multiple_of(region_bytes);
                if regions.len() == max_count && !regions.contains_key(&region_end_offset) {
                    return regions;
                }
                regions.entry(region_end_offset).or_default().push(range.start..range.end.min(region_end_offset));
                range.start = region_end_offset;
            }
        }
        regions
    }

    /// Tries to claim `range` up to the end of its first region. Returns `false` if the `Range` lease must end instead.
    ///
    /// It also claims the rest of `range` and the later `predicted_ranges`, as far as no other session has them.
    pub(super) async fn claim_range(
        &self,
        range: Range<u64>,
        predicted_ranges: Vec<Range<u64>>,
    ) -> Result<bool, Error> {
        if !self.has_lease_demands() {
            return Ok(false);
        }
        let region_end_offset = self.get_region(range.start).end;
        self.wait_for_recall_answers(region_end_offset).await;
        let Some(grantor) = self.find_grantor(region_end_offset) else { return self.fetch_grantors(None).await };
        let required_range = range.start..range.end.min(region_end_offset);
        // The prediction can follow another task's write.
        let later_ranges = predicted_ranges.into_iter().filter(|predicted| predicted.start >= range.end);
        let other_ranges = std::iter::once(required_range.end..range.end).chain(later_ranges);
        let mut regions = self.split_into_regions(other_ranges, MAX_REGION_COUNT);
        let optional_ranges = regions.remove(&region_end_offset).unwrap_or_default();
        let request = self.build_claim_request(grantor.0, region_end_offset, required_range, optional_ranges);
        let claims = join(self.claim_required_range(grantor, request), self.claim_optional_ranges(regions));
        self.session.run_until_ended(claims).await?.0
    }

    async fn wait_for_recall_answers(&self, region_end_offset: u64) {
        while let answer = self.recall_answered.notified()
            && self.state.lock().claims.has_unanswered_recall(region_end_offset)
        {
            answer.await;
        }
    }

    /// Starts to claim ascending `ranges` of `writer_count` writers, as far as no other session has them.
    pub(super) fn start_optional_claims(self: &Arc<Self>, ranges: Vec<Range<u64>>, writer_count: usize) {
        if !ranges.is_empty() {
            let (inode, regions) =
                (self.clone(), self.split_into_regions(ranges, MAX_REGION_COUNT + 2 * (writer_count - 1)));
            start_detached_task(async move { inode.claim_optional_ranges(regions).await });
        }
    }

    /// Returns whether the claims cover `range`, or `None` without a `Range` lease.
    pub fn is_claimed(&self, range: &Range<u64>) -> Option<bool> {
        let state = self.state.lock();
        (state.lease == Lease::Range).then(|| state.claims.contains_range(range))
    }

    /// Starts to claim the `ranges` of coming writes.
    pub fn claim_ahead(self: &Arc<Self>, ranges: Vec<Range<u64>>) {
        let writer_count = ranges.len();
        let limit_range = |range: Range<u64>| {
            range.start..range.end.min(range.start.saturating_add(MAX_AHEAD_BYTES)).min(MAX_FILE_SIZE_BYTES)
        };
        let ranges = ranges.into_iter().map(limit_range).filter(|range| !range.is_empty());
        let missing_ranges = RangeSet::from_iter(ranges.filter(|range| self.is_claimed(range) == Some(false)));
        self.start_optional_claims(missing_ranges.into_iter().collect(), writer_count);
    }

    fn find_grantor(&self, region_end_offset: u64) -> Option<(Grantor, ClaimTicket)> {
        let state = self.state.lock();
        let region_index = (region_end_offset - 1) / get_region_bytes(state.size.bounds.contents.layout);
        Some((state.claims.find_grantor(region_index)?, state.claims.create_ticket(region_end_offset)))
    }

    fn build_claim_request(
        &self,
        Grantor { server_id, table_id }: Grantor,
        region_end_offset: u64,
        required_range: Range<u64>,
        optional_ranges: Vec<Range<u64>>,
    ) -> RequestClaim {
        let fence =
            Fence { epoch: self.session.resources.storage.get_epoch(), server_id, session_id: Some(self.session.id) };
        let finished_recall_ids = Vec::new();
        RequestClaim { fence, table_id, required_range, optional_ranges, region_end_offset, finished_recall_ids }
    }

    async fn claim_optional_ranges(&self, regions: RegionRanges) {
        let claim_region = async |(region_end_offset, ranges)| {
            let (grantor, ticket) = self.find_grantor(region_end_offset)?;
            Some(self.send_claim(ticket, &self.build_claim_request(grantor, region_end_offset, 0..0, ranges)).await)
        };
        join_all(regions.into_iter().map(claim_region)).await;
    }

    async fn claim_required_range(
        &self,
        (grantor, mut ticket): (Grantor, ClaimTicket),
        mut request: RequestClaim,
    ) -> Result<bool, Error> {
        loop {
            let recalls = match self.send_claim(ticket, &request).await {
                ClaimOutcome::Granted(_) => return Ok(true),
                ClaimOutcome::TableMissing => return Box::pin(self.fetch_grantors(Some(grantor))).await,
                ClaimOutcome::Blocked(recalls) => recalls,
            };
            request.finished_recall_ids = recalls.iter().map(|recall| recall.id).collect();
            if try_join_all(recalls.into_iter().map(|recall| self.send_recall(recall))).await?.contains(&false) {
                return Ok(false);
            }
            // A holder's request waits at the grantor until its own recall has ended, which voids its ticket. With that
            // ticket, two sessions would take the range from each other forever, and discard each grant.
            if is_safeguard_enabled(Safeguard::ClaimTicketRenewal) {
                self.wait_for_recall_answers(request.region_end_offset).await;
                match self.find_grantor(request.region_end_offset) {
                    Some((current_grantor, new_ticket)) if current_grantor == grantor => ticket = new_ticket,
                    _ => return Ok(true),
                }
            }
        }
    }

    async fn send_claim(&self, ticket: ClaimTicket, request: &RequestClaim) -> ClaimOutcome {
        let grantor_count = self.state.lock().claims.count_grantors();
        let outcome = self.session.resources.storage.request_claim(request, grantor_count).await;
        if let ClaimOutcome::Granted(end_offset) = outcome {
            record_coverage("claims: granted");
            let ranges = [&request.required_range].into_iter().chain(&request.optional_ranges);
            let granted_ranges = ranges.map(|range| range.start..range.end.min(end_offset));
            self.state.lock().claims.add_ranges(ticket, granted_ranges, self.guards.is_closed());
        }
        outcome
    }

    /// Returns `false` if the `Range` lease must end.
    async fn send_recall(&self, recall: ClaimRecall) -> Result<bool, Error> {
        let (session_id, (contents, _)) = (self.session.id, self.get_known_size());
        let request = RecallClaims { session_id, inode_id: self.id, contents, recall };
        let Some(minimum_epoch) = self.session.call_metadata(&request).await? else { return Ok(false) };
        self.session.resources.storage.get_routing(minimum_epoch).await;
        Ok(true)
    }

    /// Returns `false` if the `Range` lease must end.
    async fn fetch_grantors(&self, failed_grantor: Option<Grantor>) -> Result<bool, Error> {
        let ticket = self.state.lock().claims.create_ticket(0);
        let (session_id, (contents, _)) = (self.session.id, self.get_known_size());
        let request = GetGrantors { session_id, inode_id: self.id, contents, failed_grantor };
        let Some(set) = self.session.call_metadata(&request).await? else { return Ok(false) };
        self.session.resources.storage.get_routing(set.minimum_epoch).await;
        let mut state = self.state.lock();
        if state.lease == Lease::Range {
            state.claims.adopt_grantors(ticket, set.grantors);
        }
        Ok(true)
    }

    /// Answers a recall of the claims in `range`. It sends no write unless one lies there.
    pub async fn release_claimed_range(self: &Arc<Self>, range: Range<u64>) {
        let has_writes = {
            let _guard_recall = if self.get_lease() == Lease::Range { Some(self.recall_guards().await) } else { None };
            let _lease_guard = self.lease_lock.write().await;
            let state = &mut *self.state.lock();
            state.claims.begin_recall(range.clone());
            let overlay = state.buffer.begin_read(range.clone()).map_err(|index| state.buffer.finish_read(index));
            overlay.err().is_none_or(|overlay| overlay.get_byte_count() > 0)
        };
        if has_writes && is_safeguard_enabled(Safeguard::ClaimRecall) {
            record_coverage("claims: saved for a recall");
            self.save_writes().await;
        }
        self.state.lock().claims.finish_recall(range.end);
        self.recall_answered.notify_waiters();
    }

    /// Answers a recall of all claims.
    pub async fn release_claims(self: &Arc<Self>) {
        // The notification can be late, and the guards of another lease protect no claim.
        let _guard_recall = if self.get_lease() == Lease::Range { Some(self.recall_guards().await) } else { None };
        let _lease_guard = self.lease_lock.write().await;
        self.save_writes().await;
        self.state.lock().claims.drop_all();
    }

    /// Returns the `Range` leases of the handles, which makes all clients return theirs, and waits until they have.
    pub(super) async fn end_range_lease(self: &Arc<Self>) -> Result<(), Error> {
        record_coverage("ranges: lease ended");
        let inode = self.clone();
        run_to_completion(async move {
            let grants = inode.state.lock().list_range_grants();
            let returns = grants.into_iter().map(|(handle_id, granted_by)| inode.return_lease(handle_id, granted_by));
            try_join_all(returns).await?;
            inode.apply_grant().await;
            inode.session.check_active()
        })
        .await
    }
}
