//! The capacity of unequal servers, and the weights that use it.

use epochfs_map::{Candidate, compute_pool_bytes, compute_replica_quotas, limit_weights};
use epochfs_types::ServerId;
use proptest::prelude::*;

const DOMAINS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const GROUP_COUNT: u32 = 1200;

fn create_candidates(servers: impl IntoIterator<Item = (usize, u32)>) -> Vec<Candidate<'static>> {
    let create_candidate = |((domain, weight), index): ((usize, u32), u32)| Candidate {
        server_id: ServerId(index),
        weight,
        failure_domain: DOMAINS[domain],
    };
    servers.into_iter().zip(0..).map(create_candidate).collect()
}

#[test]
fn failure_domain_contributes_at_most_one_copy() {
    let candidates = create_candidates([0, 0, 1, 2].map(|domain| (domain, 100)));
    assert_eq!(compute_pool_bytes(&candidates, &[100, 100, 300, 300]), 200);
    assert_eq!(compute_pool_bytes(&candidates[..3], &[100; 3]), 0);
    let candidates = create_candidates((0..4).map(|domain| (domain, 100)));
    assert_eq!(compute_pool_bytes(&candidates, &[300; 4]), 400);
    assert_eq!(compute_pool_bytes(&candidates, &[9000, 300, 300, 300]), 450);
}

#[test]
fn only_a_server_without_the_space_gets_a_lower_share() {
    let candidates = create_candidates((0..6).map(|domain| (domain, 100)));
    let get_quotas = |data_bytes| {
        let limited = limit_weights(&candidates, &[100, 1000, 1000, 1000, 1000, 4000], data_bytes);
        compute_replica_quotas(&limited, GROUP_COUNT).unwrap()
    };
    assert_eq!(get_quotas(199), [600; 6]);
    assert_eq!(get_quotas(400), [300, 660, 660, 660, 660, 660]);
}

proptest! {
    #[test]
    fn any_amount_up_to_the_pool_size_fits(
        servers in prop::collection::vec(((0..6usize, 1..400u32), 0..1_000_000_000u64), 3..20),
        percentage in 1..=100u64,
    ) {
        let (servers, usable_bytes): (Vec<_>, Vec<_>) = servers.into_iter().unzip();
        let candidates = create_candidates(servers);
        let data_bytes = compute_pool_bytes(&candidates, &usable_bytes) * percentage / 100;
        let quotas = compute_replica_quotas(&limit_weights(&candidates, &usable_bytes, data_bytes), GROUP_COUNT);
        for (quota, bytes) in quotas.into_iter().flatten().zip(usable_bytes) {
            // The weight and the quota are both rounded.
            prop_assert!((quota as f64 - 1.01) * data_bytes as f64 / f64::from(GROUP_COUNT) <= bytes as f64);
        }
    }
}
