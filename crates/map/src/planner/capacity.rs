//! The file data that servers of unequal sizes can hold, and the weights with which it fits.

use epochfs_types::REPLICA_COUNT;

use super::{Candidate, compute_domain_indexes};

/// The limited weight of a server that holds a copy of every group.
const WEIGHT_SCALE: f64 = 1_000_000.0;

/// Returns the bytes of file data of which `candidates`, each with its `usable_bytes`, can hold three copies in
/// distinct failure domains.
pub fn compute_pool_bytes(candidates: &[Candidate], usable_bytes: &[u64]) -> u64 {
    let mut domain_bytes = vec![0; candidates.len()];
    for (domain, bytes) in compute_domain_indexes(candidates).into_iter().zip(usable_bytes) {
        domain_bytes[domain] += u128::from(*bytes);
    }
    domain_bytes.sort_unstable_by(|first, second| second.cmp(first));
    // Each of the `count` largest domains holds at most one copy, so the others hold the remaining copies.
    let get_limit = |count| domain_bytes.iter().skip(count).sum::<u128>() / (REPLICA_COUNT - count) as u128;
    (0..REPLICA_COUNT).map(get_limit).min().map_or(0, |bytes| bytes.try_into().unwrap_or(u64::MAX))
}

/// Returns `candidates` with weights under which each one's share of `data_bytes` fits in its `usable_bytes`.
///
/// Servers that have the space keep the ratios of their weights, and if all have it, no weight changes. More data than
/// [`compute_pool_bytes`] counts as that amount.
pub fn limit_weights<'a>(candidates: &[Candidate<'a>], usable_bytes: &[u64], data_bytes: u64) -> Vec<Candidate<'a>> {
    let data_bytes = data_bytes.min(compute_pool_bytes(candidates, usable_bytes));
    if data_bytes == 0 {
        return candidates.to_vec();
    }
    let weights: Vec<_> = candidates.iter().map(|candidate| f64::from(candidate.weight)).collect();
    let space_limits: Vec<_> = usable_bytes.iter().map(|bytes| *bytes as f64 / data_bytes as f64).collect();
    let mut domains = vec![Vec::new(); candidates.len()];
    compute_domain_indexes(candidates).into_iter().enumerate().for_each(|(index, domain)| domains[domain].push(index));

    let mut shares = space_limits.clone();
    domains.into_iter().for_each(|indexes| distribute_copies(&mut shares, &weights, indexes, 1.0));
    distribute_copies(&mut shares, &weights, (0..candidates.len()).collect(), REPLICA_COUNT as f64);
    if shares.iter().zip(space_limits).all(|(share, limit)| *share < limit) {
        return candidates.to_vec();
    }
    let limited_weights = shares.into_iter().map(|share| ((share * WEIGHT_SCALE).round() as u32).max(1));
    candidates.iter().zip(limited_weights).map(|(candidate, weight)| Candidate { weight, ..*candidate }).collect()
}

/// Lowers the `shares` at `indexes` until their sum is at most `copy_count`. The lowered ones follow `weights`.
fn distribute_copies(shares: &mut [f64], weights: &[f64], mut indexes: Vec<usize>, mut copy_count: f64) {
    indexes
        .sort_by(|first, second| (shares[*first] / weights[*first]).total_cmp(&(shares[*second] / weights[*second])));
    let mut remaining_weight: f64 = indexes.iter().map(|index| weights[*index]).sum();
    for index in indexes {
        shares[index] = shares[index].min(copy_count * weights[index] / remaining_weight);
        copy_count -= shares[index];
        remaining_weight -= weights[index];
    }
}
