//! Copies that are unreachable or lack payloads count neither as redundancy nor as a loss.

use std::collections::BTreeSet;
use std::time::Duration;

use epochfs_protocol::admin::ServerChange::{Drain, RemoveLost};
use epochfs_protocol::admin::{DiagnosisKind, Health};
use epochfs_protocol::map::{ReportComplete, ReportUnrepairableData, ServerStatistics, StoreStall, UnrepairableData};
use epochfs_types::{GroupIndex, ServerId};

use super::{Cluster, get_name};
use crate::state::{Liveness, MapState, Operation};
use crate::status::{check_silent_servers, check_stalls, check_stop, list_corrupt_data, list_damaged_groups};

const GROUP: GroupIndex = GroupIndex(0);

impl Cluster {
    /// Reports that the members `indexes` have no gaps in group 0.
    fn report_coverage(&mut self, indexes: &[u32], is_complete: bool) {
        let entries = vec![(GROUP, self.state.map.groups[0].configuration.as_ref().unwrap().epoch)];
        let (groups, partial_groups) = if is_complete { (entries, Vec::new()) } else { (Vec::new(), entries) };
        let create_report = |index: &u32| ReportComplete {
            member: self.get_member(*index),
            groups: groups.clone(),
            partial_groups: partial_groups.clone(),
        };
        let completions = indexes.iter().map(create_report).collect();
        self.apply(Operation::ReportProgress { activations: Vec::new(), completions });
    }

    pub(super) fn get_statistics(&mut self, index: u32) -> &mut ServerStatistics {
        &mut self.state.server_records.get_mut(&ServerId(index)).unwrap().statistics
    }

    fn report_unrepairable_group(&mut self, index: u32, sequence: u64, confirming_indexes: &[u32]) {
        self.apply(Operation::ReportUnrepairableData(ReportUnrepairableData {
            member: self.get_member(index),
            sequence,
            entries: vec![UnrepairableData { group: GROUP, data_id: None }],
            confirming_members: Some(confirming_indexes.iter().map(|index| self.get_member(*index)).collect()),
        }));
    }

    fn assert_degraded_without_loss(&self) {
        let status = self.get_status();
        assert_eq!((status.health, status.groups.degraded, status.groups.unreadable), (Health::Degraded, 1, 0));
        assert_eq!(self.state.list_groups_with_lost_data(), []);
    }
}

#[test]
fn members_that_lack_payloads_stay_holders() {
    let mut cluster = Cluster::new(3, 1);
    for index in 0..3 {
        cluster.start_server(index);
    }
    let mut request = cluster.create_activation(GROUP).unwrap();
    (request.activations[0].is_complete, request.activations[0].is_partial) = ([false; 3], [true; 3]);
    cluster.apply(Operation::ReportProgress { activations: vec![request], completions: Vec::new() });
    cluster.assert_degraded_without_loss();
    cluster.report_coverage(&[0, 1, 2], true);
    assert_eq!(cluster.get_status().health, Health::Ok);

    cluster.report_coverage(&[0, 1, 2], false);
    cluster.assert_degraded_without_loss();
    let revision = cluster.state.map.revision;
    cluster.report_coverage(&[0, 1, 2], false);
    assert_eq!(cluster.state.map.revision, revision);
}

#[test]
fn report_of_a_partial_copy_corrects_an_empty_holder_set() {
    let mut cluster = Cluster::new(3, 1);
    cluster.start_server(0);
    let mut request = cluster.create_activation(GROUP).unwrap();
    request.activations[0].is_complete = [false; 3];
    cluster.apply(Operation::ReportProgress { activations: vec![request], completions: Vec::new() });
    assert_eq!(cluster.state.list_groups_with_lost_data(), [GROUP]);
    cluster.report_coverage(&[1], false);
    cluster.assert_degraded_without_loss();
}

#[test]
fn long_history_without_backfill_is_not_lost() {
    let mut cluster = Cluster::new(100, 1);
    for _ in 0..30 {
        let [first, second, third] = cluster.list_member_ids()[0];
        for index in [first, second, third] {
            cluster.change_server(index, Drain).unwrap();
            cluster.set_liveness(&[index], Liveness::Stalled);
            cluster.activate_proposals();
        }
    }
    assert!(cluster.state.map.groups[0].past_ranges.len() > 32);
    assert_eq!(cluster.state.list_groups_with_lost_data(), []);
}

#[test]
fn drain_waits_for_a_member_that_lacks_payloads() {
    let mut cluster = Cluster::new(4, 1);
    let [drained, first, second] = cluster.list_member_ids()[0];
    cluster.change_server(drained, Drain).unwrap();
    cluster.activate_proposals();
    cluster.report_coverage(&[first], false);
    let others = BTreeSet::from_iter(cluster.list_member_ids()[0].into_iter().filter(|index| *index != first));
    assert!(others.contains(&second));
    cluster.report_coverage(&Vec::from_iter(others), true);
    assert!(cluster.get_server(drained).is_in_service());
    cluster.report_coverage(&[first], true);
    assert!(!cluster.get_server(drained).is_in_service());
}

#[test]
fn copy_of_an_unreachable_server_is_unknown() {
    for liveness in [Liveness::Stalled, Liveness::Partitioned] {
        let mut cluster = Cluster::new(6, 1);
        cluster.start_server(cluster.list_member_ids()[0][0]);
        cluster.finish_migration();
        let [first, second, third] = cluster.list_member_ids()[0];
        cluster.set_liveness(&[first], liveness);
        cluster.activate_proposals();
        cluster.assert_degraded_without_loss();
        assert_eq!([cluster.may_stop(&[first]), cluster.may_stop(&[second, third])], [true, false]);
        cluster.set_liveness(&[second, third], Liveness::Down);
        assert!(list_damaged_groups(&cluster.state)[0].down_server_names.contains(&get_name(first)));
        assert!(cluster.change_server(second, RemoveLost).unwrap_err().0.contains(&get_name(first)));
    }
}

fn create_stalls(index: u32, seconds: u64) -> [(ServerId, StoreStall); 1] {
    [(ServerId(index), StoreStall { duration: Duration::from_secs(seconds), cause: String::new() })]
}

#[test]
fn removal_waits_for_a_stalled_holder() {
    let mut cluster = Cluster::new(6, 1);
    let [first, second, third] = cluster.list_member_ids()[0];
    let other = (0..6).find(|index| ![first, second, third].contains(index)).unwrap();
    cluster.set_liveness(&[second, third], Liveness::Down);
    cluster.activate_proposals();
    let (names, coded) = ([get_name(second), get_name(third)], cluster.create_coded_summary());
    let changes = names.clone().map(|name| (name, RemoveLost));
    let check_removal = |state: &MapState| state.check_last_copies(&changes, &coded).map(drop);
    check_stalls(&cluster.state, &create_stalls(other, 60), &names, check_removal).unwrap();
    check_silent_servers(&cluster.state, &[ServerId(other)], &names, check_removal).unwrap();
    assert!(
        check_silent_servers(&cluster.state, &[ServerId(first)], &names, check_removal).unwrap_err().is_transient()
    );
    for (liveness, seconds) in [(Liveness::Healthy, 2), (Liveness::Healthy, 60), (Liveness::Stalled, 2)] {
        cluster.set_liveness(&[first], liveness);
        let refusal = check_stalls(&cluster.state, &create_stalls(first, seconds), &names, check_removal).unwrap_err();
        assert_eq!(refusal.is_transient(), seconds == 2, "{refusal}");
        assert!(refusal.0.contains(&get_name(first)) && !refusal.0.contains("--accept-data-loss"), "{refusal}");
    }
}

#[test]
fn only_the_stalled_server_may_stop() {
    let cluster = Cluster::new(6, 1);
    let ([first, second, _], coded) = (cluster.list_member_ids()[0], cluster.create_coded_summary());
    for (index, is_approved) in [(first, true), (second, false)] {
        let names = [get_name(index)];
        let check_request = |state: &MapState| check_stop(state, &names, &[], &coded);
        check_request(&cluster.state).unwrap();
        assert_eq!(check_stalls(&cluster.state, &create_stalls(first, 60), &names, check_request).is_ok(), is_approved);
    }
}

#[test]
fn drain_that_needs_a_hung_server_is_refused_or_reported() {
    let mut cluster = Cluster::new(4, 4);
    cluster.set_liveness(&[0], Liveness::Stalled);
    cluster.change_server(1, Drain).unwrap_err();
    cluster.set_liveness(&[0], Liveness::Healthy);
    cluster.change_server(1, Drain).unwrap();
    cluster.set_liveness(&[0], Liveness::Stalled);
    cluster.finish_migration();
    assert!(cluster.has_diagnosis(DiagnosisKind::DrainBlocked) && !cluster.get_status().migration.is_complete);
}

#[test]
fn only_the_server_with_a_failed_disk_may_stop() {
    for is_group_reported in [false, true] {
        let mut cluster = Cluster::new(6, 1);
        let [first, second, third] = cluster.list_member_ids()[0];
        match is_group_reported {
            true => cluster.report_coverage(&[first], false),
            false => cluster.get_statistics(first).failed_disk_bytes = 1,
        }
        assert_eq!([cluster.may_stop(&[first]), cluster.may_stop(&[second])], [true, false]);
        cluster.set_liveness(&[second, third], Liveness::Down);
        cluster.change_server(second, RemoveLost).unwrap_err();
    }
}

#[test]
fn unrepairable_data_is_lost_only_if_every_holder_has_confirmed_it() {
    let mut cluster = Cluster::new(3, 1);
    let list_needed_names = |cluster: &Cluster| {
        Vec::from_iter(list_corrupt_data(&cluster.state).into_iter().map(|row| row.down_server_names))
    };
    cluster.set_liveness(&[2], Liveness::Down);
    cluster.report_unrepairable_group(0, 1, &[1]);
    assert_eq!(list_needed_names(&cluster), [[get_name(2)]]);
    cluster.start_server(2);
    cluster.finish_migration();
    assert_eq!((list_needed_names(&cluster).len(), cluster.get_status().health), (0, Health::Degraded));

    cluster.report_unrepairable_group(0, 2, &[1, 2]);
    cluster.get_statistics(1).failed_disk_bytes = 1;
    assert_eq!(list_needed_names(&cluster), [[get_name(1)]]);
    *cluster.get_statistics(1) = ServerStatistics { retired_disk_bytes: 1, ..ServerStatistics::default() };
    assert_eq!(list_needed_names(&cluster), [Vec::<String>::new()]);
}
