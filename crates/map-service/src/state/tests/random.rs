//! Seeded sequences of commands, checked against the invariants of the map.

use std::collections::BTreeSet;

use epochfs_map::{ClusterMap, Group, ServerState};
use epochfs_protocol::admin::{Health, ServerChange};
use epochfs_protocol::map::EndSessions;
use epochfs_types::{ServerId, SessionId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Cluster;
use crate::state::{Liveness, Operation};

const SERVER_COUNT: u32 = 7;

/// Applies one command. Reports are queued in `delayed`, and are delivered late, out of order and repeatedly.
fn apply_random_command(cluster: &mut Cluster, random: &mut StdRng, delayed: &mut Vec<Operation>) {
    let index = random.random_range(0..SERVER_COUNT);
    match random.random_range(0..12) {
        0 => cluster
            .set_liveness(&[index], *[Liveness::Down, Liveness::Slow, Liveness::Partitioned].choose(random).unwrap()),
        1 => cluster.set_liveness(&[index], Liveness::Healthy),
        2 => _ = cluster.start_server(index),
        3 => _ = cluster.change_server(index, ServerChange::Drain),
        4 => _ = cluster.change_server(index, ServerChange::Add),
        5..8 => {
            let groups = cluster.state.map.iter_groups();
            let mut activations = Vec::from_iter(groups.filter_map(|(group, _)| cluster.create_activation(group)));
            let mut completions = cluster.list_completions();
            activations.retain(|_| random.random_bool(0.8));
            completions.retain(|_| random.random_bool(0.3));
            delayed.push(Operation::ReportProgress { activations, completions });
            delayed.drain(..delayed.len().saturating_sub(2));
        }
        _ => _ = delayed.choose(random).map(|operation| cluster.apply(operation.clone())),
    }
}

fn list_holders(group: &Group) -> BTreeSet<ServerId> {
    let members = group.configuration.iter().flat_map(|active| active.members).map(|member| member.server_id);
    members.chain(group.former_members.iter().map(|former| former.server_id)).collect()
}

fn check_transition(old: &ClusterMap, cluster: &Cluster) {
    let new = &cluster.state.map;
    let mut follower = old.clone();
    follower.apply_delta(new.compute_delta(old.revision));
    assert_eq!(&follower, new, "a change is missing from the delta");
    for (old_group, group) in old.groups.iter().zip(&new.groups) {
        let (old_active, active) = (old_group.configuration.as_ref().unwrap(), group.configuration.as_ref().unwrap());
        let is_activated = active.epoch != old_active.epoch;
        assert!(!is_activated || (active.epoch == new.epoch && new.epoch > old.epoch));
        assert!(is_activated || old_group.proposal.is_none() || group.proposal.is_some(), "a seal was dropped");
        assert_eq!(list_holders(group).len(), 3 + group.former_members.len());
        if !list_holders(old_group).is_subset(&list_holders(group)) {
            assert_eq!((active.is_complete, &group.proposal), ([true; 3], &None), "an early release");
            assert!(
                active.members.iter().all(|member| cluster.state.get_live_member(member.server_id) == Some(*member))
            );
        }
        assert!(list_holders(group).iter().all(|id| new.servers[id].state != ServerState::Drained));
        if let Some(proposal) = &group.proposal {
            let candidates = &proposal.coordinator_candidates;
            assert!(candidates.iter().all(|member| active.find_member(member.server_id).is_some()));
            assert!(candidates.len() == 3 || active.members.contains(&candidates[0]), "a restarted member is left out");
        }
    }
}

#[test]
fn random_commands_keep_the_invariants_and_converge() {
    for seed in 0..200 {
        println!("seed {seed}");
        let (mut cluster, mut random, mut delayed) =
            (Cluster::new(SERVER_COUNT, 6), StdRng::seed_from_u64(seed), vec![]);
        for _ in 0..300 {
            let old_map = cluster.state.map.clone();
            apply_random_command(&mut cluster, &mut random, &mut delayed);
            check_transition(&old_map, &cluster);
        }
        cluster.set_liveness(&Vec::from_iter(0..SERVER_COUNT), Liveness::Healthy);
        cluster.finish_migration();
        let status = cluster.get_status();
        assert_eq!((status.health, status.migration.is_complete), (Health::Ok, true));
        assert!(status.servers.iter().all(|entry| entry.server.state != ServerState::Draining));
        assert!(status.servers.iter().all(|entry| entry.member_group_count == entry.target_group_count));
    }
}

#[test]
fn state_stays_bounded_over_100_000_epochs() {
    let (mut cluster, mut random, mut delayed) = (Cluster::new(SERVER_COUNT, 6), StdRng::seed_from_u64(1), vec![]);
    for session_id in 0.. {
        apply_random_command(&mut cluster, &mut random, &mut delayed);
        let evicted = Vec::from_iter(random.random_bool(0.2).then_some(SessionId(session_id)));
        cluster.apply(Operation::EndSessions(EndSessions { closed: vec![SessionId(session_id)], evicted }));
        if cluster.state.map.epoch.0 > 100_000 {
            break;
        }
    }
    let state_bytes = postcard::to_vec(&cluster.state).unwrap().len();
    assert!(state_bytes < 16 * 1024, "the state has {state_bytes} bytes");
}
