//! The number of replicas that each server holds.

use std::cmp::Reverse;

use epochfs_types::REPLICA_COUNT;

use super::{Candidate, compute_domain_indexes};

/// Returns the number of replicas that each candidate would hold, or `None` with fewer than three failure domains.
pub fn compute_replica_quotas(candidates: &[Candidate], group_count: u32) -> Option<Vec<usize>> {
    round_shares(candidates, group_count, &vec![0; candidates.len()])
}

/// Rounds each candidate's share up or down. Those whose `current_counts` exceed their share are rounded up first.
pub fn round_shares(candidates: &[Candidate], group_count: u32, current_counts: &[usize]) -> Option<Vec<usize>> {
    let domains = compute_domain_indexes(candidates);
    let shares = compute_shares(candidates, &domains, group_count)?;
    let mut quotas: Vec<_> = shares.iter().map(|(numerator, denominator)| (numerator / denominator) as usize).collect();
    let mut domain_totals = vec![0; candidates.len()];
    domains.iter().zip(&quotas).for_each(|(domain, quota)| domain_totals[*domain] += quota);

    let get_fraction = |index: usize| ((shares[index].0 % shares[index].1) << 64) / shares[index].1;
    let mut order: Vec<_> = (0..candidates.len()).filter(|index| get_fraction(*index) > 0).collect();
    order.sort_by_key(|index| (current_counts[*index] <= quotas[*index], Reverse(get_fraction(*index))));
    let mut unassigned_count = group_count as usize * REPLICA_COUNT - quotas.iter().sum::<usize>();
    for index in order {
        if unassigned_count > 0 && domain_totals[domains[index]] < group_count as usize {
            quotas[index] += 1;
            domain_totals[domains[index]] += 1;
            unassigned_count -= 1;
        }
    }
    Some(quotas)
}

/// Returns each candidate's replica count as a fraction. It is proportional to weight, except that a failure domain
/// holds at most one replica of each group.
fn compute_shares(candidates: &[Candidate], domains: &[usize], group_count: u32) -> Option<Vec<(u128, u128)>> {
    let mut domain_weights = vec![0; domains.iter().max()? + 1];
    domains
        .iter()
        .zip(candidates)
        .for_each(|(domain, candidate)| domain_weights[*domain] += u128::from(candidate.weight));
    let mut heaviest_first = domain_weights.clone();
    heaviest_first.sort_by_key(|weight| Reverse(*weight));
    heaviest_first.get(REPLICA_COUNT - 1).filter(|weight| **weight > 0)?;

    // The domains that are not limited share `copy_count` copies of every group.
    let (mut copy_count, mut shared_weight) = (REPLICA_COUNT as u128, domain_weights.iter().sum::<u128>());
    for weight in heaviest_first {
        if weight * copy_count > shared_weight {
            (copy_count, shared_weight) = (copy_count - 1, shared_weight - weight);
        }
    }
    let get_share = |(domain, candidate): (&usize, &Candidate)| {
        let one_copy = u128::from(group_count) * u128::from(candidate.weight);
        if domain_weights[*domain] * copy_count > shared_weight {
            (one_copy, domain_weights[*domain])
        } else {
            (one_copy * copy_count, shared_weight)
        }
    };
    Some(domains.iter().zip(candidates).map(get_share).collect())
}
