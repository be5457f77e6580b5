//! The planner, which assigns three servers to every group.
//!
//! In order of priority, a plan puts a group's members in distinct failure domains, gives each server its share of
//! replicas and primaries to within one, moves the fewest replicas, and gives consecutive groups different servers.

mod assignment;
mod capacity;
mod primaries;
mod quotas;
mod replicas;

use std::collections::BTreeMap;

use epochfs_types::{REPLICA_COUNT, ServerId};

pub use capacity::{compute_pool_bytes, limit_weights};
pub use quotas::{compute_replica_quotas, round_shares};

/// The servers of one group, primary first.
pub type GroupPlacement = [ServerId; REPLICA_COUNT];

/// A server that may hold groups.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    /// The server. It appears once in a list of candidates.
    pub server_id: ServerId,
    /// Its positive share of the groups, relative to the other candidates' weights.
    pub weight: u32,
    /// Its failure domain.
    pub failure_domain: &'a str,
}

/// Returns the placement of `group_count` groups on `candidates` that is closest to `current`.
///
/// `current` is empty for the first plan. Returns `None` if the candidates are in fewer than three failure domains.
pub fn plan_placement(
    current: &[GroupPlacement],
    candidates: &[Candidate],
    group_count: u32,
) -> Option<Vec<GroupPlacement>> {
    let indexes: BTreeMap<ServerId, usize> = candidates.iter().map(|candidate| candidate.server_id).zip(0..).collect();
    let mut holders: Vec<_> = current.as_flattened().iter().map(|server_id| indexes.get(server_id).copied()).collect();
    holders.resize(group_count as usize * REPLICA_COUNT, None);

    let domains = compute_domain_indexes(candidates);
    replicas::vacate_duplicate_domains(&mut holders, &domains);
    let mut assignment = assignment::Assignment::new(holders, candidates.len());
    let quotas = round_shares(candidates, group_count, &assignment.get_counts())?;
    replicas::assign_replicas(&mut assignment, &domains, &quotas);

    let groups = primaries::order_members(&assignment, &quotas);
    Some(groups.into_iter().map(|members| members.map(|index| candidates[index].server_id)).collect())
}

/// Returns each candidate's failure domain as an index below the number of domains.
fn compute_domain_indexes(candidates: &[Candidate]) -> Vec<usize> {
    let mut indexes = BTreeMap::new();
    let get_index = |candidate: &Candidate<'_>| {
        let next_index = indexes.len();
        *indexes.entry(candidate.failure_domain.to_owned()).or_insert(next_index)
    };
    candidates.iter().map(get_index).collect()
}
