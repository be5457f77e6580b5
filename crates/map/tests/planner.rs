//! Properties of the planner.

use std::collections::{BTreeMap, BTreeSet};

use epochfs_map::{Candidate, GroupPlacement, plan_placement};
use epochfs_types::ServerId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const GROUP_COUNT: u32 = 16_384;

/// Each server's weight and failure domain.
type Pool = BTreeMap<u32, (u32, String)>;

fn create_pool(server_ids: std::ops::Range<u32>, domain_count: u32) -> Pool {
    server_ids.map(|id| (id, (100, format!("rack-{}", id % domain_count)))).collect()
}

fn plan_pool(current: &[GroupPlacement], pool: &Pool, group_count: u32) -> Option<Vec<GroupPlacement>> {
    let candidates = pool.iter().map(|(id, (weight, failure_domain))| Candidate {
        server_id: ServerId(*id),
        weight: *weight,
        failure_domain,
    });
    plan_placement(current, &candidates.collect::<Vec<_>>(), group_count)
}

fn count_servers<'a>(server_ids: impl IntoIterator<Item = &'a ServerId>) -> BTreeMap<u32, usize> {
    let mut counts = BTreeMap::new();
    server_ids.into_iter().for_each(|server_id| *counts.entry(server_id.0).or_default() += 1);
    counts
}

/// Returns each server's expected fraction of the groups, by limiting one overweight domain at a time.
fn compute_expected_shares(pool: &Pool) -> BTreeMap<u32, f64> {
    let mut shares: BTreeMap<u32, f64> = pool.iter().map(|(id, (weight, _))| (*id, f64::from(*weight))).collect();
    let mut open_domains: BTreeSet<_> = pool.values().map(|(_, domain)| domain).collect();
    for copy_count in [3.0, 2.0, 1.0] {
        let open_ids: Vec<_> = pool.keys().filter(|id| open_domains.contains(&pool[id].1)).collect();
        let total: f64 = open_ids.iter().map(|id| shares[id]).sum();
        open_ids.iter().for_each(|id| *shares.get_mut(id).unwrap() *= copy_count / total);
        let list_ids = |domain: &String| pool.keys().filter(|id| pool[id].1 == *domain).collect::<Vec<_>>();
        let totals = open_domains.iter().map(|domain| (*domain, list_ids(domain).iter().map(|id| shares[id]).sum()));
        let Some((domain, total)) = totals.into_iter().find(|(_, total): &(_, f64)| *total > 1.0) else { break };
        list_ids(domain).iter().for_each(|id| *shares.get_mut(id).unwrap() /= total);
        open_domains.remove(domain);
    }
    shares
}

fn check_balance(groups: &[GroupPlacement], pool: &Pool) {
    for members in groups {
        let domains: BTreeSet<_> = members.iter().map(|server_id| &pool[&server_id.0].1).collect();
        assert_eq!(domains.len(), 3, "members {members:?} share a failure domain");
    }
    let replica_counts = count_servers(groups.as_flattened());
    let primary_counts = count_servers(groups.iter().map(|members| &members[0]));
    for (id, share) in compute_expected_shares(pool) {
        for (counts, expected) in [(&replica_counts, share), (&primary_counts, share / 3.0)] {
            let (actual, expected) = (counts.get(&id).copied().unwrap_or(0), expected * groups.len() as f64);
            assert!((actual as f64 - expected).abs() <= 1.0, "server {id}: count {actual}, expected {expected}");
        }
    }
}

fn count_moves(before: &[GroupPlacement], after: &[GroupPlacement]) -> usize {
    before.iter().zip(after).map(|(old, new)| new.iter().filter(|id| !old.contains(id)).count()).sum()
}

/// Returns the sum of the servers' gains, which is a lower bound of the moves.
fn count_gains(before: &[GroupPlacement], after: &[GroupPlacement]) -> usize {
    let old_counts = count_servers(before.as_flattened());
    let get_gain = |(id, count): (u32, usize)| count.saturating_sub(old_counts.get(&id).copied().unwrap_or(0));
    count_servers(after.as_flattened()).into_iter().map(get_gain).sum()
}

fn count_overlapping_neighbors(groups: &[GroupPlacement]) -> usize {
    groups.windows(2).filter(|pair| pair[0].iter().any(|id| pair[1].contains(id))).count()
}

#[test]
fn fewer_than_three_failure_domains_have_no_plan() {
    assert_eq!(plan_pool(&[], &create_pool(0..9, 2), 64), None);
    assert_eq!(plan_pool(&[], &Pool::new(), 64), None);
}

#[test]
fn random_changes_keep_domains_distinct_and_counts_proportional() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let group_count = [1, 2, 7, 64, 500][random.random_range(0..5)];
        let domain_count = random.random_range(3..12);
        let (mut pool, mut groups) = (Pool::new(), Vec::new());
        for _ in 0..12 {
            for _ in 0..random.random_range(1..6) {
                let id = random.random_range(0..30);
                let weight = [1, 100, 100, 100, 250, 10_000][random.random_range(0..6)];
                match random.random_range(0..4) {
                    0 => pool.remove(&id),
                    _ => pool.insert(id, (weight, random.random_range(0..domain_count).to_string())),
                };
            }
            let Some(planned) = plan_pool(&groups, &pool, group_count) else { continue };
            println!("seed {seed}");
            check_balance(&planned, &pool);
            assert_eq!(
                plan_pool(&planned, &pool, group_count).as_ref(),
                Some(&planned),
                "a second plan changed groups"
            );
            groups = planned;
        }
    }
}

#[test]
fn additions_and_drains_move_the_minimum() {
    let changes = [(0..3, 0..6), (0..6, 1..8), (0..6, 1..6), (0..15, 1..16), (0..300, 0..320), (0..300, 20..300)];
    for (old_ids, new_ids) in changes.into_iter().chain([(0..1000, 60..1070)]) {
        for domain_count in [3, u32::MAX] {
            let before = plan_pool(&[], &create_pool(old_ids.clone(), domain_count), GROUP_COUNT).unwrap();
            let pool = create_pool(new_ids.clone(), domain_count);
            let after = plan_pool(&before, &pool, GROUP_COUNT).unwrap();
            check_balance(&after, &pool);
            let (move_count, gain_count) = (count_moves(&before, &after), count_gains(&before, &after));
            assert_eq!(move_count, gain_count, "{old_ids:?} to {new_ids:?} in {domain_count} domains");
        }
    }
}

#[test]
fn weekly_replacements_move_data_directly_and_keep_neighbors_apart() {
    let mut groups = plan_pool(&[], &create_pool(0..300, 20), GROUP_COUNT).unwrap();
    for first_id in (20..=300).step_by(20) {
        let planned = plan_pool(&groups, &create_pool(first_id..first_id + 300, 20), GROUP_COUNT).unwrap();
        let drained_count = groups.as_flattened().iter().filter(|id| id.0 < first_id).count();
        assert_eq!(count_moves(&groups, &planned), drained_count);
        assert_eq!(count_overlapping_neighbors(&planned), 0);
        groups = planned;
    }
}

#[test]
fn each_server_has_many_partners() {
    for (server_count, min_partner_count) in [(6, 5), (16, 15), (300, 170)] {
        let groups = plan_pool(&[], &create_pool(0..server_count, u32::MAX), GROUP_COUNT).unwrap();
        for id in 0..server_count {
            let partners = count_servers(groups.iter().filter(|members| members.contains(&ServerId(id))).flatten());
            assert!(partners.len() > min_partner_count, "server {id} of {server_count}: {partners:?}");
        }
    }
}

#[test]
fn every_run_of_groups_is_balanced_in_a_small_pool() {
    let groups = plan_pool(&[], &create_pool(0..6, u32::MAX), GROUP_COUNT).unwrap();
    for window in groups[..groups.len() - 64].chunks_exact(64) {
        assert!(count_servers(window.as_flattened()).values().all(|count| count.abs_diff(32) <= 1));
    }
    let repeated_primary_count = groups.windows(2).filter(|pair| pair[0][0] == pair[1][0]).count();
    assert!(repeated_primary_count < 10, "{repeated_primary_count} consecutive groups have the same primary");
}
