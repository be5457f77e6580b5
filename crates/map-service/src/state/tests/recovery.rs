//! Failures, restarts, and old, empty and lost disks.

use epochfs_protocol::admin::Health;
use epochfs_protocol::admin::ServerChange::{Drain, RemoveAwaited, RemoveLastCopies, RemoveLost};
use epochfs_protocol::map::{RegisterServer, ReportCorruptTail};
use epochfs_types::{GroupIndex, Incarnation, ServerId};

use super::{Cluster, get_name};
use crate::state::{Liveness, Operation};
use crate::status::list_damaged_groups;

#[test]
fn failed_server_is_replaced_by_all_others_and_gets_its_groups_back() {
    let mut cluster = Cluster::new(10, 300);
    let expected_members = cluster.list_member_ids();
    cluster.set_liveness(&[4], Liveness::Down);
    cluster.activate_proposals();
    let status = cluster.get_status();
    assert_eq!((status.health, status.groups.degraded), (Health::Degraded, 90));
    let others = status.servers.iter().filter(|entry| entry.server_id != ServerId(4));
    assert!(others.into_iter().all(|entry| entry.incomplete_group_count.abs_diff(10) <= 1));
    cluster.start_server(4);
    cluster.activate_proposals();
    assert_eq!(cluster.list_member_ids(), expected_members);
    assert_eq!(cluster.get_status().health, Health::Ok);
}

#[test]
fn group_that_had_a_proposal_needs_an_activation_even_with_the_same_members() {
    let mut cluster = Cluster::new(3, 1);
    let members = cluster.list_member_ids()[0];
    cluster.set_liveness(&[members[2]], Liveness::Down);
    assert_eq!(cluster.state.map.groups[0].proposal.as_ref().unwrap().members, None);
    assert_eq!(
        (cluster.list_candidate_ids(), cluster.get_status().health),
        (Some(vec![members[0]]), Health::Unavailable)
    );
    cluster.set_liveness(&[members[2]], Liveness::Healthy);
    let proposal = cluster.state.map.groups[0].proposal.as_ref().unwrap();
    assert_eq!(proposal.members, Some(members.map(|index| cluster.get_member(index))));
}

#[test]
fn outdated_activations_and_completions_are_ignored() {
    let mut cluster = Cluster::new(5, 1);
    let [primary, _, third] = cluster.list_member_ids()[0];
    let completions = cluster.list_completions();
    cluster.set_liveness(&[third], Liveness::Down);
    let activations = vec![cluster.create_activation(GroupIndex(0)).unwrap()];
    cluster.start_server(primary);
    for _ in 0..2 {
        let expected_state = cluster.state.clone();
        cluster.apply(Operation::ReportProgress { activations: activations.clone(), completions: completions.clone() });
        assert_eq!(cluster.state, expected_state);
        cluster.activate_proposals();
    }
}

#[test]
fn former_member_is_kept_while_a_complete_member_is_down() {
    let mut cluster = Cluster::new(4, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.change_server(first, Drain).unwrap();
    cluster.activate_proposals();
    cluster.set_liveness(&[second, third], Liveness::Down);
    cluster.complete_backfill();
    assert_eq!(cluster.state.map.groups[0].configuration.as_ref().unwrap().is_complete, [true; 3]);
    assert_eq!(cluster.state.map.groups[0].former_members[0].server_id, ServerId(first));
}

#[test]
fn restarted_members_coordinate_only_all_together() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.start_server(first);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![second]));
    cluster.set_liveness(&[second, third], Liveness::Down);
    assert_eq!((cluster.list_candidate_ids(), cluster.get_status().groups.unreadable), (None, 1));
    cluster.start_server(third);
    assert_eq!(cluster.list_candidate_ids(), None);
    cluster.start_server(second);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first, second, third]));
}

#[test]
fn old_disk_does_not_count_among_the_two_candidates() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.set_liveness(&[first, second, third], Liveness::Down);
    cluster.start_server_on_old_disk(first);
    cluster.start_server(first);
    cluster.start_server(second);
    assert_eq!(cluster.list_candidate_ids(), None);
    cluster.start_server(third);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![second, third]));
}

#[test]
fn disk_is_old_only_if_it_lacks_a_reported_incarnation() {
    let mut cluster = Cluster::new(3, 1);
    for expected_incarnation in [0, 4] {
        let request = cluster.create_registration(0);
        let stored_incarnation = Incarnation(request.stored_incarnation.0 - 1);
        cluster.register(RegisterServer { stored_incarnation, ..request }).unwrap();
        assert_eq!(cluster.state.server_records[&ServerId(0)].old_disk_incarnation.0, expected_incarnation);
        cluster.start_server(0);
        cluster.report_usage(0, 0);
    }
}

#[test]
fn last_member_coordinates_after_the_others_are_declared_lost() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.set_liveness(&[first, second, third], Liveness::Down);
    cluster.start_server(third);
    assert_eq!(
        list_damaged_groups(&cluster.state)[0].down_server_names,
        [first.min(second), first.max(second)].map(get_name)
    );
    cluster.change_server(first, RemoveAwaited).unwrap();
    assert_eq!(cluster.list_candidate_ids(), None);
    assert_eq!(cluster.change_server(second, RemoveAwaited).unwrap().damaged_group_count, 0);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![third]));
    cluster.finish_migration();
    assert_eq!((cluster.get_status().health, cluster.state.map.servers.len()), (Health::Ok, 4));

    let request = RegisterServer { stored_incarnation: Incarnation(1), ..cluster.create_registration(first) };
    assert!(cluster.register(request).unwrap_err().contains("declared lost"));
}

/// Returns a cluster whose group has a corrupt tail on its first member. The second has failed, and the third is down.
fn create_cluster_with_corrupt_tail() -> (Cluster, [u32; 3]) {
    let mut cluster = Cluster::new(6, 1);
    let members = cluster.list_member_ids()[0];
    cluster.set_liveness(&members[1..], Liveness::Down);
    let proposal_revision = cluster.state.map.groups[0].proposal.as_ref().unwrap().revision;
    let coordinator = cluster.get_member(members[0]);
    cluster.apply(Operation::ReportCorruptTail(ReportCorruptTail {
        coordinator,
        group: GroupIndex(0),
        proposal_revision,
    }));
    (cluster, members)
}

#[test]
fn corrupt_tail_counts_as_one_of_the_two_failures() {
    let (mut cluster, [first, second, third]) = create_cluster_with_corrupt_tail();
    cluster.start_server(third);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first]));
    cluster.change_server(second, RemoveLost).unwrap();
    assert_eq!(cluster.list_candidate_ids(), Some(vec![third]));
    cluster.activate_proposals();
    assert_eq!(cluster.state.group_records[0].corrupt_tail_holder, None);
}

#[test]
fn old_disk_does_not_replace_a_corrupt_tail() {
    let (mut cluster, [first, second, third]) = create_cluster_with_corrupt_tail();
    cluster.start_server_on_old_disk(third);
    cluster.change_server(second, RemoveLost).unwrap();
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first]));
}

#[test]
fn loss_of_the_former_members_with_the_only_copies_is_reported() {
    let mut cluster = Cluster::new(6, 1);
    let members = cluster.list_member_ids()[0];
    for index in members {
        cluster.set_liveness(&[index], Liveness::Down);
        cluster.activate_proposals();
    }
    assert_eq!(cluster.state.map.groups[0].former_members.len(), 3);
    assert_eq!(list_damaged_groups(&cluster.state)[0].down_server_names.len(), 3);
    let report = cluster.change_servers(members.map(|index| (get_name(index), RemoveLastCopies)).into()).unwrap();
    assert_eq!((report.damaged_group_count, list_damaged_groups(&cluster.state)[0].down_server_names.len()), (1, 0));
}

#[test]
fn empty_disk_takes_over_the_groups_of_its_name() {
    let mut cluster = Cluster::new(3, 4);
    let request = RegisterServer { store_id: 77, stored_incarnation: Incarnation(0), ..cluster.create_registration(1) };
    let member = cluster.register(request.clone()).unwrap();
    assert_eq!((member.server_id, cluster.register(request)), (ServerId(3), Ok(member)));
    cluster.activate_proposals();
    assert_eq!((cluster.get_server(1).name.as_str(), cluster.get_status().health), ("storage-1~1", Health::Degraded));
    cluster.complete_backfill();
    let names = Vec::from_iter(cluster.state.map.servers.values().map(|server| server.name.clone()));
    assert_eq!((names, cluster.get_status().health), ([0, 2, 1].map(get_name).into(), Health::Ok));
}

#[test]
fn second_running_server_with_a_name_is_refused() {
    let mut cluster = Cluster::new(3, 1);
    let request = RegisterServer { name: get_name(0), ..cluster.create_registration(5) };
    assert!(cluster.register(request).unwrap_err().contains("storage-0 is running at storage-0:7000"));
}

#[test]
fn delayed_registration_of_an_ended_process_is_ignored() {
    let mut cluster = Cluster::new(3, 1);
    let delayed_request = cluster.create_registration(0);
    let member = cluster.start_server(0);
    assert!(cluster.register(delayed_request).unwrap_err().contains("WrongPredecessor"));
    assert_eq!(cluster.get_member(0), member);
}
