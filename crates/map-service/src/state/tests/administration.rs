//! Adds, drains, removals and their refusals.

use epochfs_map::ServerState;
use epochfs_protocol::admin::ServerChange::{Add, CancelDrain, Configure, Drain, Remove, RemoveLost};
use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_protocol::map::EndSessions;
use epochfs_types::SessionId;

use super::{Cluster, get_name};
use crate::state::{Liveness, Operation};
use crate::status::check_stop;

#[test]
fn add_and_drain_take_two_epochs_and_keep_three_copies() {
    let mut cluster = Cluster::new(6, 64);
    let epoch = cluster.state.map.epoch;
    let report = cluster.add_servers(6..8, 0..1).unwrap();
    assert_eq!(report.moved_replica_count, 54);
    cluster.activate_proposals();
    let status = cluster.get_status();
    assert_eq!((status.health, status.migration.is_complete), (Health::Ok, false));
    assert_eq!((status.servers[0].member_group_count, status.servers[0].former_group_count), (0, 32));
    assert_eq!(cluster.get_server(0).state, ServerState::Draining);
    cluster.complete_backfill();
    assert_eq!(cluster.get_server(0).state, ServerState::Drained);
    assert_eq!(cluster.state.map.epoch.0, epoch.0 + 2);
    assert!(cluster.get_status().migration.is_complete);
}

#[test]
fn group_whose_members_all_drain_moves_in_two_steps() {
    let mut cluster = Cluster::new(3, 1);
    cluster.add_servers(3..6, 0..3).unwrap();
    cluster.activate_proposals();
    assert_eq!(cluster.list_member_ids()[0].iter().filter(|id| **id < 3).count(), 1);
    assert!(cluster.state.map.groups[0].proposal.is_none());
    cluster.finish_migration();
    assert!((0..3).all(|index| cluster.get_server(index).state == ServerState::Drained));
}

#[test]
fn second_of_two_racing_drains_is_refused() {
    let mut cluster = Cluster::new(4, 8);
    cluster.change_server(0, Drain).unwrap();
    let refusal = cluster.change_server(1, Drain).unwrap_err();
    assert!(refusal.0.starts_with("cannot drain storage-1: remaining_server_count is 2"), "{refusal}");
}

#[test]
fn drain_is_refused_for_failures_domains_and_capacity() {
    let mut cluster = Cluster::new(4, 8);
    cluster.set_liveness(&[3], Liveness::Down);
    assert!(cluster.change_server(0, Drain).unwrap_err().0.contains("remaining_server_count is 2"));

    let mut cluster = Cluster::new(4, 8);
    cluster.change_server(3, Configure { weight: None, failure_domain: Some(get_name(2)) }).unwrap();
    assert!(cluster.change_server(0, Drain).unwrap_err().0.contains("in 2 failure domains"));

    let mut cluster = Cluster::new(4, 8);
    (0..4).for_each(|index| cluster.report_usage(index, 750 << 20));
    assert!(cluster.change_server(0, Drain).unwrap_err().0.contains("would store 1000.0 MiB"));
    (0..4).for_each(|index| cluster.report_usage(index, 600 << 20));
    assert_eq!(cluster.change_server(0, Drain).unwrap().move_bytes, 600 << 20);
}

#[test]
fn drain_is_blocked_by_a_later_failure_and_writes_continue() {
    let mut cluster = Cluster::new(4, 8);
    cluster.change_server(0, Drain).unwrap();
    cluster.activate_proposals();
    cluster.set_liveness(&[1], Liveness::Down);
    cluster.finish_migration();
    let status = cluster.get_status();
    assert_eq!((cluster.get_server(0).state, status.groups.unwritable), (ServerState::Draining, 0));
    assert!(status.diagnoses.iter().any(|diagnosis| diagnosis.kind == DiagnosisKind::DrainBlocked));
    cluster.start_server(1);
    cluster.finish_migration();
    assert_eq!(cluster.get_server(0).state, ServerState::Drained);
}

#[test]
fn cancelled_drain_returns_the_same_groups() {
    let mut cluster = Cluster::new(6, 64);
    let list_sorted_members =
        |cluster: &Cluster| Vec::from_iter(cluster.list_member_ids().into_iter().map(std::collections::BTreeSet::from));
    let expected_members = list_sorted_members(&cluster);
    cluster.change_server(2, Drain).unwrap();
    cluster.activate_proposals();
    cluster.change_server(2, CancelDrain).unwrap();
    cluster.activate_proposals();
    assert_eq!(list_sorted_members(&cluster), expected_members);
}

#[test]
fn repeated_changes_do_nothing_and_invalid_ones_are_refused() {
    let mut cluster = Cluster::new(5, 8);
    for change in [Drain, CancelDrain, Configure { weight: Some(50), failure_domain: None }, Drain] {
        assert!(cluster.change_server(0, change.clone()).unwrap().is_changed);
        assert!(!cluster.change_server(0, change).unwrap().is_changed);
    }
    for (index, change) in
        [(0, Remove), (0, RemoveLost), (9, Add), (1, Configure { weight: Some(0), failure_domain: None })]
    {
        cluster.change_server(index, change).unwrap_err();
    }
    cluster.change_servers(vec![(get_name(1), Drain), (get_name(1), Add)]).unwrap_err();
    cluster.finish_migration();
    assert!(cluster.change_server(0, Remove).unwrap().is_changed);
    assert!(!cluster.change_server(0, Remove).unwrap().is_changed);
}

#[test]
fn only_evictions_increment_the_epoch() {
    let mut cluster = Cluster::new(3, 1);
    let epoch = cluster.state.map.epoch;
    cluster.apply(Operation::EndSessions(EndSessions { closed: vec![SessionId(1)], evicted: vec![] }));
    assert_eq!(cluster.state.map.epoch, epoch);
    for _ in 0..2 {
        cluster.apply(Operation::EndSessions(EndSessions { closed: vec![], evicted: vec![SessionId(2)] }));
        assert_eq!(cluster.state.map.epoch.0, epoch.0 + 1);
    }
    assert_eq!([1, 2, 3].map(|id| cluster.state.map.has_session_ended(SessionId(id))), [true, true, false]);
}

#[test]
fn ok_to_stop_counts_unfinished_recovery() {
    let may_stop = |cluster: &Cluster, indexes: &[u32]| {
        check_stop(
            &cluster.state,
            &Vec::from_iter(indexes.iter().copied().map(get_name)),
            &[],
            &cluster.create_coded_summary(),
        )
        .is_ok()
    };
    let mut cluster = Cluster::new(6, 64);
    assert_eq!(
        [may_stop(&cluster, &[0]), may_stop(&cluster, &[0, 1]), may_stop(&cluster, &[0, 1, 2])],
        [true, true, false]
    );
    cluster.set_liveness(&[0], Liveness::Down);
    cluster.activate_proposals();
    assert_eq!([may_stop(&cluster, &[0]), may_stop(&cluster, &[1])], [true, false]);
    cluster.start_server(0);
    assert!(!may_stop(&cluster, &[1]));
    cluster.finish_migration();
    assert!(may_stop(&cluster, &[1]));
    assert!(!may_stop(&Cluster::new(3, 4), &[0]));
}
