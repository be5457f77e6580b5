//! What the status, `ok-to-stop` and `remove --lost` conclude about the copies.

use epochfs_protocol::admin::ServerChange::{
    CancelDrain, Configure, Drain, RemoveAwaited, RemoveLastCopies, RemoveLost,
};
use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_protocol::map::RegisterServer;
use epochfs_types::{GroupIndex, Incarnation, ServerId};

use super::{Cluster, get_name};
use crate::state::{Liveness, Operation};
use crate::status::{check_stop, list_damaged_groups};

impl Cluster {
    /// Activates the proposal of group 0, which has had no write in its active configuration.
    fn activate_idle_group(&mut self) {
        let mut request = self.create_activation(GroupIndex(0)).unwrap();
        request.activations[0].base_version = self.state.map.groups[0].configuration.as_ref().unwrap().base_version;
        self.apply(Operation::ReportProgress { activations: vec![request], completions: Vec::new() });
    }

    pub(super) fn may_stop(&self, indexes: &[u32]) -> bool {
        check_stop(
            &self.state,
            &Vec::from_iter(indexes.iter().copied().map(get_name)),
            &[],
            &self.create_coded_summary(),
        )
        .is_ok()
    }

    pub(super) fn has_diagnosis(&self, kind: DiagnosisKind) -> bool {
        self.get_status().diagnoses.iter().any(|diagnosis| diagnosis.kind == kind)
    }
}

/// Returns a cluster in which the servers `2 * i` and `2 * i + 1` share a rack.
fn create_cluster_with_racks(rack_count: u32) -> Cluster {
    let mut cluster = Cluster::new(2 * rack_count, 32);
    let create_change =
        |index| (get_name(index), Configure { weight: None, failure_domain: Some(format!("rack-{}", index / 2)) });
    cluster.change_servers((0..2 * rack_count).map(create_change).collect()).unwrap();
    assert!(cluster.has_diagnosis(DiagnosisKind::DomainShared));
    cluster.finish_migration();
    assert_eq!(cluster.get_status().health, Health::Ok);
    cluster
}

#[test]
fn empty_substitutes_of_an_idle_group_are_not_copies() {
    for has_later_writes in [false, true] {
        let mut cluster = Cluster::new(6, 1);
        let members = cluster.list_member_ids()[0];
        cluster.start_server(members[0]);
        cluster.finish_migration();
        cluster.set_liveness(&members[..1], Liveness::Down);
        cluster.activate_idle_group();
        assert_eq!((cluster.get_status().health, cluster.may_stop(&members[1..])), (Health::Degraded, false));

        cluster.set_liveness(&members[1..], Liveness::Down);
        if has_later_writes {
            cluster.activate_proposals()
        } else {
            cluster.activate_idle_group()
        }
        assert_eq!(cluster.get_status().health, Health::Unavailable);
        assert_eq!(list_damaged_groups(&cluster.state)[0].down_server_names.len(), 3);
    }
}

#[test]
fn restarted_member_is_not_a_copy_if_the_activation_finds_it_incomplete() {
    let mut cluster = Cluster::new(3, 1);
    cluster.start_server(cluster.list_member_ids()[0][2]);
    assert_eq!(cluster.get_status().health, Health::Degraded);
    let mut request = cluster.create_activation(GroupIndex(0)).unwrap();
    request.activations[0].is_complete[2] = false;
    cluster.apply(Operation::ReportProgress { activations: vec![request], completions: Vec::new() });
    assert_eq!(cluster.get_status().health, Health::Degraded);
    cluster.complete_backfill();
    assert_eq!(cluster.get_status().health, Health::Ok);
}

#[test]
fn server_is_declared_lost_only_while_its_data_has_a_copy_on_a_server_that_is_up() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.set_liveness(&[first, second, third], Liveness::Down);
    let refusal = cluster.change_server(first, RemoveLost).unwrap_err().0;
    assert!(refusal.contains(&get_name(third)) && refusal.contains("--accept-data-loss"), "{refusal}");
    assert_eq!(cluster.change_server(first, RemoveLastCopies).unwrap().damaged_group_count, 1);
    assert!(!cluster.change_server(first, RemoveLost).unwrap().is_changed);
    cluster.start_server(third);
    assert_eq!(cluster.change_server(second, RemoveAwaited).unwrap().damaged_group_count, 0);
}

#[test]
fn copies_in_one_rack_are_reported_until_they_have_moved_apart() {
    let mut cluster = create_cluster_with_racks(3);
    cluster.set_liveness(&[0, 1], Liveness::Down);
    cluster.finish_migration();
    let status = cluster.get_status();
    assert_eq!((status.health, status.groups.degraded), (Health::Degraded, 0));
    assert_eq!(status.diagnoses[0].kind, DiagnosisKind::DomainShared);
    cluster.set_liveness(&[0, 1], Liveness::Healthy);
    cluster.activate_proposals();
    assert!(cluster.has_diagnosis(DiagnosisKind::DomainShared));
    cluster.finish_migration();
    assert_eq!(cluster.get_status().health, Health::Ok);
}

#[test]
fn ok_to_stop_approves_a_stop_during_a_migration_of_data_with_three_copies() {
    let mut cluster = create_cluster_with_racks(4);
    cluster.set_liveness(&[0], Liveness::Down);
    cluster.finish_migration();
    cluster.start_server(0);
    cluster.activate_proposals();
    assert_eq!(cluster.get_status().health, Health::Ok);
    assert_eq!([cluster.may_stop(&[1]), cluster.may_stop(&[2])], [true, true]);
    cluster.set_liveness(&[1], Liveness::Down);
    assert!(!cluster.may_stop(&[2]), "the first stop has left data with two copies");
}

#[test]
fn ok_to_stop_refuses_a_needed_server_that_is_silent_or_marked_down() {
    let mut cluster = Cluster::new(3, 1);
    check_stop(&cluster.state, &[get_name(0)], &[ServerId(0)], &cluster.create_coded_summary()).unwrap_err();
    cluster.set_liveness(&[0], Liveness::Down);
    assert!(!cluster.may_stop(&[0]));
}

#[test]
fn corrupt_copy_does_not_count() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    cluster.state.server_records.get_mut(&ServerId(first)).unwrap().statistics.corrupt_extent_count = 1;
    assert_eq!(cluster.get_status().health, Health::Degraded);
    assert_eq!([cluster.may_stop(&[first]), cluster.may_stop(&[second, third])], [true, false]);
    cluster.set_liveness(&[second, third], Liveness::Down);
    cluster.change_server(second, RemoveLost).unwrap_err();
}

#[test]
fn remedy_for_replaced_disks_with_the_last_copy_is_to_keep_them() {
    let mut cluster = Cluster::new(3, 1);
    for index in 0..3 {
        let (store_id, stored_incarnation) = (u64::from(70 + index), Incarnation(0));
        let request = RegisterServer { store_id, stored_incarnation, ..cluster.create_registration(index) };
        cluster.register(request).unwrap();
    }
    let status = cluster.get_status();
    assert_eq!((status.health, status.diagnoses[0].kind), (Health::Unavailable, DiagnosisKind::DataUnreadable));
    let diagnosis = status.diagnoses.iter().find(|diagnosis| diagnosis.kind == DiagnosisKind::ServerDown).unwrap();
    assert!(diagnosis.remedy.starts_with("Keep the replaced disks"), "{diagnosis:?}");
}

#[test]
fn report_does_not_count_a_copy_that_its_server_already_has() {
    let mut cluster = Cluster::new(6, 64);
    assert_eq!(cluster.change_server(2, Drain).unwrap().moved_replica_count, 32);
    cluster.activate_proposals();
    assert_eq!(cluster.change_server(2, CancelDrain).unwrap().moved_replica_count, 0);
}
