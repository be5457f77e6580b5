//! The quorums of a running service and of its restore intersect.

use std::collections::BTreeSet;
use std::time::SystemTime;

use epochfs_map::quorums::{compute_majority_count, excludes_majority, is_restore_quorum, list_missing_witnesses};
use epochfs_map::{ClusterMap, Configuration, Group, Member, Server, ServerState};
use epochfs_types::{Epoch, Incarnation, Revision, ServerId, Version};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Returns a map with one group, whose members are the first three servers. The first one is active.
fn generate_map(random: &mut StdRng) -> ClusterMap {
    use ServerState::{Active, Drained, Draining, Lost, Standby};
    let create_server = |index: u32| {
        let states = [Active, Active, Active, Draining, Standby, Drained, Lost];
        let server = Server {
            store_id: index.into(),
            name: format!("storage-{index}"),
            address: String::new(),
            failure_domain: String::new(),
            weight: 1,
            capacity_bytes: 1,
            state: if index == 0 { Active } else { *states.choose(random).unwrap() },
            incarnation: Incarnation(1),
            down_since: random.random_bool(0.3).then_some(SystemTime::UNIX_EPOCH),
            exclusion: None,
            old_disk_incarnation: Incarnation(0),
            copied_disk_incarnation: Incarnation(0),
            confirmed_incarnation: Incarnation(0),
            was_active_at_loss: false,
            directory_checksum: 0,
            maintenance: None,
        };
        (ServerId(index), server)
    };
    let configuration = Configuration {
        epoch: Epoch(1),
        proposal_revision: Revision(1),
        base_version: Version::ZERO,
        members: [0, 1, 2].map(|index| Member { server_id: ServerId(index), incarnation: Incarnation(1) }),
        is_complete: [true; 3],
    };
    let groups = vec![Group { configuration: Some(configuration), ..Group::default() }];
    ClusterMap { servers: (0..7).map(create_server).collect(), groups, ..ClusterMap::default() }
}

#[test]
fn every_restore_of_the_map_asks_a_server_that_has_a_confirmed_change() {
    let create_subset = |mask: u32| BTreeSet::from_iter((0..7).filter(|index| mask >> index & 1 == 1).map(ServerId));
    let subsets = Vec::from_iter((0..1 << 7).map(create_subset));
    let mut random = StdRng::seed_from_u64(1);
    for map in (0..200).map(|_| generate_map(&mut random)) {
        let change_quorums = Vec::from_iter(subsets.iter().filter(|ids| is_restore_quorum(&map, ids)));
        let permits_restore =
            |ids: &&BTreeSet<_>| list_missing_witnesses(&map, false, |id, _| ids.contains(&id)).is_empty();
        let restore_quorums = Vec::from_iter(subsets.iter().filter(permits_restore));
        assert!(!change_quorums.is_empty() && !restore_quorums.is_empty(), "{map:?} has no quorum");
        for informed_ids in change_quorums {
            for asked_ids in &restore_quorums {
                assert!(!informed_ids.is_disjoint(asked_ids), "{informed_ids:?} and {asked_ids:?} in {map:?}");
            }
        }
    }
}

#[test]
fn unfenced_servers_cannot_confirm_a_replaced_namespace() {
    for min_server_count in 1..40 {
        let max_unfenced_count = (0..40).filter(|&count| excludes_majority(count, min_server_count)).max().unwrap();
        assert_eq!(max_unfenced_count, min_server_count / 2);
        for server_count in min_server_count..40 {
            assert!(max_unfenced_count < compute_majority_count(server_count));
        }
    }
}
