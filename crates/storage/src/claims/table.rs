//! The claims of one file in the regions of one grantor. It uses no clock and no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochfs_protocol::claims::{ClaimOutcome, ClaimRecall, HighestClaims, RequestClaim};
use epochfs_types::SessionId;
use rangemap::RangeMap;

/// Upper limit of [`HighestClaims::end_offsets`].
const MAX_HIGHEST_CLAIM_COUNT: usize = 16;

#[derive(Default)]
pub struct ClaimTable {
    /// Adjacent claims of one session are merged.
    claims: RangeMap<u64, SessionId>,
    /// By the end of the region and the holder. The holder has been granted no byte of a recall since its creation.
    recalls: BTreeMap<(u64, SessionId), Vec<ClaimRecall>>,
    last_recall_id: u64,
    highest_claims: HighestClaims,
}

impl ClaimTable {
    pub fn count_entries(&self) -> usize {
        self.claims.len() + self.recalls.len()
    }

    /// Returns `None` if the session is being asked to give up required bytes, unless `may_cancel_recalls`.
    ///
    /// A holder learns of the end of a recall before the session that waits for it, so it would always win the range again.
    pub fn decide_claim(
        &mut self,
        session_id: SessionId,
        request: &RequestClaim,
        may_cancel_recalls: bool,
    ) -> Option<ClaimOutcome> {
        let RequestClaim { required_range, optional_ranges, region_end_offset, finished_recall_ids, .. } = request;
        self.finish_recalls(*region_end_offset, finished_recall_ids);
        let own_key = (*region_end_offset, session_id);
        if !required_range.is_empty() {
            let is_cancelled = |recall: &ClaimRecall| recall.range.start < required_range.end;
            if !may_cancel_recalls && self.recalls.get(&own_key).into_iter().flatten().any(is_cancelled) {
                return None;
            }
            let holder_ids = self.claims.overlapping(required_range).map(|(_, holder_id)| *holder_id);
            let holder_ids = BTreeSet::from_iter(holder_ids.filter(|holder_id| *holder_id != session_id));
            if !holder_ids.is_empty() {
                let range = required_range.start..*region_end_offset;
                let recalls = holder_ids.into_iter().map(|holder_id| self.start_recall(holder_id, range.clone()));
                return Some(ClaimOutcome::Blocked(recalls.collect()));
            }
            if let Some(recalls) = self.recalls.get_mut(&own_key) {
                recalls.retain(|recall| !is_cancelled(recall));
                if recalls.is_empty() {
                    self.recalls.remove(&own_key);
                }
            }
            self.insert_claim(required_range.clone(), session_id);
        }

        let recall_offsets = self.recalls.get(&own_key).into_iter().flatten().map(|recall| recall.range.start);
        let mut end_offset = recall_offsets.fold(*region_end_offset, u64::min);
        for range in optional_ranges {
            let foreign_claim = self.claims.overlapping(range).find(|(_, holder_id)| **holder_id != session_id);
            end_offset = foreign_claim.map_or(end_offset, |(claim, _)| end_offset.min(claim.start.max(range.start)));
            if end_offset <= range.start {
                break;
            }
            self.insert_claim(range.start..range.end.min(end_offset), session_id);
        }
        Some(ClaimOutcome::Granted(end_offset))
    }

    /// Omits the sessions whose claims all end at or below `min_end_offset`.
    pub fn list_highest_claims(&self, min_end_offset: u64) -> HighestClaims {
        let mut claims = self.highest_claims.clone();
        claims.end_offsets.retain(|(end_offset, _)| *end_offset > min_end_offset);
        claims
    }

    fn insert_claim(&mut self, range: Range<u64>, session_id: SessionId) {
        let HighestClaims { end_offsets, other_end_offset } = &mut self.highest_claims;
        let index = end_offsets.iter().position(|(_, holder_id)| *holder_id == session_id);
        let end_offset = index.map_or(0, |index| end_offsets.remove(index).0).max(range.end);
        end_offsets.insert(end_offsets.partition_point(|(offset, _)| *offset > end_offset), (end_offset, session_id));
        if end_offsets.len() > MAX_HIGHEST_CLAIM_COUNT {
            *other_end_offset = end_offsets.pop().map_or(0, |(offset, _)| offset).max(*other_end_offset);
        }
        self.claims.insert(range, session_id);
    }

    /// Returns a recall that covers `range`.
    fn start_recall(&mut self, holder_id: SessionId, range: Range<u64>) -> ClaimRecall {
        let recalls = self.recalls.entry((range.end, holder_id)).or_default();
        recalls.iter().find(|recall| recall.range.start <= range.start).cloned().unwrap_or_else(|| {
            self.last_recall_id += 1;
            let recall = ClaimRecall { id: self.last_recall_id, holder_id, range };
            recalls.push(recall.clone());
            recall
        })
    }

    /// Removes the claims of those `recall_ids` that are not cancelled.
    fn finish_recalls(&mut self, region_end_offset: u64, recall_ids: &[u64]) {
        if recall_ids.is_empty() {
            return;
        }
        let (recall_ids, mut start_offsets) = (BTreeSet::from_iter(recall_ids), BTreeMap::new());
        let keys = (region_end_offset, SessionId(0))..=(region_end_offset, SessionId(u64::MAX));
        let finish_recalls = |(_, holder_id): &(u64, SessionId), recalls: &mut Vec<ClaimRecall>| {
            let finished_recalls = recalls.iter().filter(|recall| recall_ids.contains(&recall.id));
            if let Some(start_offset) = finished_recalls.map(|recall| recall.range.start).min() {
                start_offsets.insert(*holder_id, start_offset);
                recalls.retain(|recall| recall.range.start < start_offset);
            }
            recalls.is_empty()
        };
        self.recalls.extract_if(keys, finish_recalls).for_each(drop);
        let Some(start_offset) = start_offsets.values().copied().min() else { return };
        let find_recalled_part = |(claim, holder_id): (&Range<u64>, &SessionId)| {
            let part = claim.start.max(*start_offsets.get(holder_id)?)..claim.end.min(region_end_offset);
            (!part.is_empty()).then_some(part)
        };
        let parts =
            Vec::from_iter(self.claims.overlapping(start_offset..region_end_offset).filter_map(find_recalled_part));
        parts.into_iter().for_each(|part| self.claims.remove(part));
    }
}

#[cfg(test)]
mod tests {
    use epochfs_protocol::storage::Fence;
    use epochfs_types::{Epoch, ServerId};

    use super::*;

    const REGION_END_OFFSET: u64 = 1000;

    fn build_request(
        required_range: Range<u64>,
        optional_bounds: &[(u64, u64)],
        recalls: &[ClaimRecall],
    ) -> RequestClaim {
        RequestClaim {
            fence: Fence { epoch: Epoch(0), server_id: ServerId(1), session_id: None },
            table_id: 0,
            required_range,
            optional_ranges: optional_bounds.iter().map(|(start, end)| *start..*end).collect(),
            region_end_offset: REGION_END_OFFSET,
            finished_recall_ids: recalls.iter().map(|recall| recall.id).collect(),
        }
    }

    fn claim_range(
        table: &mut ClaimTable,
        session: u64,
        range: Range<u64>,
        recalls: &[ClaimRecall],
    ) -> Vec<ClaimRecall> {
        match table.decide_claim(SessionId(session), &build_request(range, &[], recalls), true) {
            Some(ClaimOutcome::Blocked(recalls)) => recalls,
            _ => Vec::new(),
        }
    }

    fn list_claims(table: &ClaimTable) -> Vec<(Range<u64>, u64)> {
        table.claims.iter().map(|(range, session_id)| (range.clone(), session_id.0)).collect()
    }

    #[test]
    fn optional_ranges_end_at_the_first_claim_of_another_session() {
        let mut table = ClaimTable::default();
        claim_range(&mut table, 1, 45..50, &[]);
        let request = build_request(0..10, &[(10, 20), (40, 60), (70, 80)], &[]);
        assert_eq!(table.decide_claim(SessionId(2), &request, false), Some(ClaimOutcome::Granted(45)));
        assert_eq!(list_claims(&table), [(0..20, 2), (40..45, 2), (45..50, 1)]);
    }

    #[test]
    fn finished_recall_removes_only_the_later_claims_of_its_holder() {
        let mut table = ClaimTable::default();
        for (session, range) in [(1, 0..100), (3, 100..200), (1, 200..300)] {
            claim_range(&mut table, session, range, &[]);
        }
        let recalls = claim_range(&mut table, 2, 50..60, &[]);
        assert_eq!(recalls, [ClaimRecall { id: 1, holder_id: SessionId(1), range: 50..REGION_END_OFFSET }]);
        assert_eq!(claim_range(&mut table, 2, 50..60, &recalls), []);
        assert_eq!(list_claims(&table), [(0..50, 1), (50..60, 2), (100..200, 3)]);
        assert_eq!(table.count_entries(), 3);
    }

    #[test]
    fn highest_claims_bound_every_claim_that_was_granted() {
        let mut table = ClaimTable::default();
        let session_count = MAX_HIGHEST_CLAIM_COUNT as u64 + 2;
        for session in (1..=session_count).rev() {
            claim_range(&mut table, session, session * 10..session * 10 + 5, &[]);
        }
        claim_range(&mut table, session_count, 0..1, &[]);
        let recalls = claim_range(&mut table, 1, 180..181, &[]);
        assert_eq!(claim_range(&mut table, 1, 180..181, &recalls), []);
        let end_offsets = vec![(185, SessionId(session_count)), (181, SessionId(1))];
        assert_eq!(table.list_highest_claims(175), HighestClaims { end_offsets, other_end_offset: 35 });
    }

    #[test]
    fn holder_waits_for_the_end_of_a_recall_or_cancels_it() {
        let mut table = ClaimTable::default();
        claim_range(&mut table, 1, 0..100, &[]);
        let recalls = claim_range(&mut table, 2, 50..60, &[]);
        let outcomes = [0..10, 500..510]
            .map(|range| table.decide_claim(SessionId(1), &build_request(range, &[(600, 700)], &[]), false));
        assert_eq!(outcomes, [Some(ClaimOutcome::Granted(50)), None]);

        assert_eq!(claim_range(&mut table, 1, 55..56, &[]), []);
        let new_recalls = claim_range(&mut table, 2, 50..60, &recalls);
        assert!(new_recalls.len() == 1 && new_recalls != recalls, "new_recalls is {new_recalls:?}");
        assert_eq!(list_claims(&table), [(0..100, 1)]);
    }
}
