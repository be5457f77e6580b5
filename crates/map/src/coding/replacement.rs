//! Selects the server that takes over a write's fragment from a holder that has ceased to be eligible.

use std::collections::BTreeMap;

use epochfs_types::ServerId;

use super::{HolderPlacement, STRIPE_INCREMENT};

/// One in this many moved fragments goes to any server, because the added ones start later than the others.
const EVEN_SHARE_DIVISOR: f64 = 5.0;

impl HolderPlacement {
    /// Returns each server's ID, domain index and fraction of the total weight.
    fn iter_shares(&self) -> impl Iterator<Item = (ServerId, u32, f64)> {
        let total_weight = self.intervals.last().map_or(1, |last| last.end) as f64;
        let starts = std::iter::once(0).chain(self.intervals.iter().map(|interval| interval.end));
        (self.intervals.iter().zip(starts)).map(move |(interval, start)| {
            (interval.server_id, interval.domain_index, (interval.end - start) as f64 / total_weight)
        })
    }

    /// Returns an eligible server for an ineligible one of `holders`, outside the failure domains of the others.
    ///
    /// The writes in flight follow `previous`, so the moved fragments go to the servers whose share has grown since.
    /// These are the added servers of a replacement, and all servers after a drain or a failure.
    ///
    /// Consecutive values of `sequence` spread the results more evenly than random ones.
    pub fn select_replacement(&self, previous: &Self, holders: &[ServerId], sequence: u64) -> Option<ServerId> {
        let previous_shares =
            BTreeMap::from_iter(previous.iter_shares().map(|(server_id, _, share)| (server_id, share)));
        let get_gain = |server_id, share: f64| (share - previous_shares.get(&server_id).unwrap_or(&0.0)).max(0.0);
        let total_gain: f64 = self.iter_shares().map(|(server_id, _, share)| get_gain(server_id, share)).sum();
        let even_gain = total_gain.max(f64::EPSILON) / (EVEN_SHARE_DIVISOR - 1.0);
        let used_shares = self.iter_shares().filter(|(server_id, ..)| holders.contains(server_id));
        let used_domains = Vec::from_iter(used_shares.map(|(_, domain_index, _)| domain_index));
        let mut total_weight = 0.0;
        let candidates = self.iter_shares().filter(|(_, domain_index, _)| !used_domains.contains(domain_index));
        let candidates = Vec::from_iter(candidates.map(|(server_id, _, share)| {
            total_weight += get_gain(server_id, share) + even_gain * share;
            (server_id, total_weight)
        }));
        let point = sequence.wrapping_mul(STRIPE_INCREMENT) as f64 / u64::MAX as f64 * total_weight;
        candidates.iter().find(|(_, end)| point <= *end).map(|(server_id, _)| *server_id)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use epochfs_types::DataId;

    use super::*;
    use crate::Layout;

    const LAYOUT: Layout = Layout { data_id: DataId(7), stripe_size_bytes: 1 << 16 };
    const STRIPE_COUNT: u64 = 6000;

    fn create_placement(server_indexes: Range<u32>, domain_count: u32) -> HolderPlacement {
        let names = Vec::from_iter((0..domain_count).map(|index| format!("{index:03}")));
        HolderPlacement::new(server_indexes.map(|index| (ServerId(index), &*names[(index % domain_count) as usize], 1)))
            .0
    }

    /// Moves the fragments of the servers that `current` lacks, and returns the highest load as a multiple of the mean.
    fn compute_peak_load(previous: &HolderPlacement, current: &HolderPlacement, domain_count: u32) -> f64 {
        let (mut counts, mut sequence) = (BTreeMap::<ServerId, u32>::new(), 0..);
        for offset in (0..STRIPE_COUNT).map(|stripe| stripe << 16) {
            let mut holders = previous.select_holders(&LAYOUT, offset).unwrap();
            for index in 0..holders.len() {
                if !current.is_eligible(holders[index]) {
                    holders[index] = current.select_replacement(previous, &holders, sequence.next().unwrap()).unwrap();
                }
            }
            assert!(holders.iter().all(|holder| current.is_eligible(*holder)));
            assert_eq!(BTreeSet::from_iter(holders.iter().map(|holder| holder.0 % domain_count)).len(), holders.len());
            holders.into_iter().for_each(|holder| *counts.entry(holder).or_default() += 1);
        }
        f64::from(*counts.values().max().unwrap()) * current.intervals.len() as f64 / (10 * STRIPE_COUNT) as f64
    }

    #[test]
    fn moved_fragments_keep_the_domains_distinct_and_the_loads_even() {
        for (server_indexes, domain_count) in [(4..64, 100), (4..60, 100), (4..61, 100), (4..64, 15), (4..60, 15)] {
            let (previous, current) =
                (create_placement(0..60, domain_count), create_placement(server_indexes.clone(), domain_count));
            let peak_load = compute_peak_load(&previous, &current, domain_count);
            assert!(peak_load < 1.1, "peak_load is {peak_load} on {server_indexes:?} in {domain_count} domains");
        }
    }

    #[test]
    fn pool_without_an_unused_domain_has_no_replacement() {
        let (previous, current) = (create_placement(0..10, 10), create_placement(1..10, 10));
        let holders = previous.select_holders(&LAYOUT, 0).unwrap();
        assert_eq!(current.select_replacement(&previous, &holders, 0), None);
    }
}
