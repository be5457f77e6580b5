//! Restarts of all members of a group, after which some are missing or have old or empty disks.

use epochfs_map::ServerState;
use epochfs_protocol::admin::{ContinuationReport, ContinueWithoutServers, Health, ServerChange};
use epochfs_protocol::disks::RecordDirectories;
use epochfs_protocol::map::{RegisterServer, ReportCorruptTail};
use epochfs_protocol::skipped_members::ReportSkippedCopies;
use epochfs_types::{GroupIndex, Incarnation};

use super::{CAPACITY_BYTES, Cluster, get_name};
use crate::state::{Liveness, Operation, Outcome};

/// Returns a cluster with one group, and its members, which are down.
fn create_stopped_cluster() -> (Cluster, [u32; 3]) {
    let mut cluster = Cluster::new(6, 1);
    let members = cluster.list_member_ids()[0];
    cluster.set_liveness(&members, Liveness::Down);
    (cluster, members)
}

impl Cluster {
    fn start_server_after_shutdown(&mut self, index: u32) {
        let request = self.create_registration(index);
        self.register(RegisterServer { has_stopped_cleanly: true, ..request }).unwrap();
    }

    pub fn start_server_on_empty_disk(&mut self, index: u32) {
        let (store_id, request) = (100 + u64::from(index), self.create_registration(index));
        self.register(RegisterServer { store_id, stored_incarnation: Incarnation(0), ..request }).unwrap();
    }

    fn continue_without(&mut self, indexes: &[u32]) -> ContinuationReport {
        self.request_continuation(indexes, false)
    }

    fn start_server_on_copy(&mut self, index: u32) {
        let request = self.create_registration(index);
        self.register(RegisterServer { is_copy: true, ..request }).unwrap();
    }

    fn request_continuation(&mut self, indexes: &[u32], accepts_stale_data: bool) -> ContinuationReport {
        let request = ContinueWithoutServers {
            names: indexes.iter().copied().map(get_name).collect(),
            accepts_stale_data,
            skips_awaited_logs: true,
        };
        let Outcome::Continued(result) = self.apply(Operation::ContinueWithoutServers(request)) else {
            panic!("wrong outcome")
        };
        result.unwrap()
    }

    fn find_continuation_remedy(&self) -> Option<String> {
        let mut remedies = self.get_status().diagnoses.into_iter().map(|diagnosis| diagnosis.remedy);
        remedies.find(|remedy| remedy.contains("continue-without"))
    }
}

#[test]
fn crashed_members_wait_for_each_other() {
    let (mut cluster, members) = create_stopped_cluster();
    for index in members {
        assert_eq!((cluster.list_candidate_ids(), cluster.get_status().health), (None, Health::Unavailable));
        cluster.start_server(index);
    }
    assert_eq!((cluster.list_candidate_ids(), cluster.find_continuation_remedy()), (Some(members.into()), None));
}

#[test]
fn intact_member_needs_no_operator_after_two_return_with_empty_or_old_disks() {
    let starts: [fn(&mut Cluster, u32); 2] = [Cluster::start_server_on_empty_disk, Cluster::start_server_on_old_disk];
    for (start_first, start_second) in starts.into_iter().flat_map(|start| starts.map(|other| (start, other))) {
        let (mut cluster, [first, second, third]) = create_stopped_cluster();
        start_first(&mut cluster, first);
        start_second(&mut cluster, second);
        assert_eq!(cluster.list_candidate_ids(), None);
        cluster.start_server(third);
        assert_eq!(cluster.list_candidate_ids(), Some(vec![third]));
    }
}

#[test]
fn member_that_stopped_cleanly_coordinates_alone_also_after_further_restarts() {
    let (mut cluster, [first, ..]) = create_stopped_cluster();
    for _ in 0..2 {
        cluster.start_server_after_shutdown(first);
        assert_eq!(cluster.list_candidate_ids(), Some(vec![first]));
    }
    cluster.start_server(first);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first]));
}

#[test]
fn clean_shutdown_proves_nothing_about_an_earlier_crash() {
    let (mut cluster, [first, ..]) = create_stopped_cluster();
    cluster.start_server(first);
    cluster.start_server_after_shutdown(first);
    assert_eq!(cluster.list_candidate_ids(), None);
}

#[test]
fn clean_shutdown_proves_nothing_about_a_copy_from_before_it() {
    let (mut cluster, [first, ..]) = create_stopped_cluster();
    let stored_incarnation = cluster.get_member(first).incarnation;
    cluster.start_server_after_shutdown(first);
    let request = RegisterServer { stored_incarnation, ..cluster.create_registration(first) };
    cluster.register(request).unwrap();
    assert_eq!(cluster.list_candidate_ids(), None);
}

#[test]
fn operator_continues_without_missing_members_which_keep_their_copies() {
    let (mut cluster, [first, second, third]) = create_stopped_cluster();
    cluster.start_server(first);
    let expected_command = format!("continue-without {} {}", get_name(second.min(third)), get_name(second.max(third)));
    assert!(cluster.find_continuation_remedy().unwrap().contains(&expected_command));
    assert_eq!((cluster.continue_without(&[second]).waiting_group_count, cluster.list_candidate_ids()), (1, None));
    assert_eq!(cluster.continue_without(&[second, third]).continued_group_count, 1);
    assert_eq!((cluster.list_candidate_ids(), cluster.find_continuation_remedy()), (Some(vec![first]), None));

    let expected_state = cluster.state.clone();
    assert_eq!(cluster.continue_without(&[second, third]), ContinuationReport::default());
    assert_eq!(cluster.state, expected_state);
    cluster.activate_proposals();
    assert_eq!(cluster.get_status().health, Health::Degraded);
    assert_eq!(
        (cluster.get_server(third).state, cluster.state.map.groups[0].former_members.len()),
        (ServerState::Active, 2)
    );
}

#[test]
fn continuation_does_not_cover_a_later_crash() {
    let (mut cluster, [first, second, third]) = create_stopped_cluster();
    cluster.start_server(first);
    cluster.start_server(second);
    cluster.continue_without(&[third]);
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first, second]));
    cluster.start_server(second);
    assert_eq!(cluster.list_candidate_ids(), None);
}

#[test]
fn known_old_disks_are_reported_before_and_after_a_continuation() {
    let (mut cluster, [first, second, third]) = create_stopped_cluster();
    cluster.start_server_on_old_disk(first);
    cluster.start_server_on_old_disk(second);
    assert!(cluster.find_continuation_remedy().unwrap().contains("known to have old disks"));
    assert_eq!(cluster.continue_without(&[third]).old_disk_group_count, 1);
}

#[test]
fn status_offers_a_continuation_if_all_members_have_old_disks() {
    let (mut cluster, members) = create_stopped_cluster();
    members.into_iter().for_each(|index| cluster.start_server_on_old_disk(index));
    let remedy = cluster.find_continuation_remedy();
    assert!(remedy.as_ref().is_some_and(|remedy| remedy.contains("--accept-stale-data")), "{remedy:?}");
    assert_eq!(cluster.request_continuation(&members, true).continued_group_count, 1);
}

#[test]
fn old_disks_and_copies_coordinate_only_if_the_operator_accepts_stale_data() {
    for start_server in [Cluster::start_server_on_old_disk, Cluster::start_server_on_copy] {
        let (mut cluster, [first, second, third]) = create_stopped_cluster();
        start_server(&mut cluster, first);
        start_server(&mut cluster, second);
        assert_eq!((cluster.continue_without(&[third]).continued_group_count, cluster.list_candidate_ids()), (0, None));
        assert!(cluster.change_server(third, ServerChange::RemoveLost).is_err());
        cluster.change_server(third, ServerChange::RemoveLastCopies).unwrap();
        assert_eq!(
            (cluster.list_candidate_ids(), cluster.state.list_groups_with_lost_data()),
            (None, vec![GroupIndex(0)])
        );
        assert_eq!(cluster.request_continuation(&[third], true).continued_group_count, 1);
        assert_eq!(cluster.list_candidate_ids(), Some(vec![first, second]));
    }
}

#[test]
fn three_copies_compare_their_logs() {
    let (mut cluster, members) = create_stopped_cluster();
    members.into_iter().for_each(|index| cluster.start_server_on_copy(index));
    assert_eq!(
        (cluster.list_candidate_ids(), cluster.state.list_groups_with_lost_data()),
        (Some(members.into()), vec![])
    );
}

#[test]
fn third_member_coordinates_after_two_corrupt_tails() {
    let (mut cluster, members) = create_stopped_cluster();
    members.into_iter().for_each(|index| _ = cluster.start_server(index));
    for position in 0..2 {
        let proposal_revision = cluster.state.map.groups[0].proposal.as_ref().unwrap().revision;
        let (coordinator, group) = (cluster.get_member(members[position]), GroupIndex(0));
        cluster.apply(Operation::ReportCorruptTail(ReportCorruptTail { coordinator, group, proposal_revision }));
        assert_eq!(cluster.list_candidate_ids(), Some(members[position + 1..].to_vec()));
    }
}

#[test]
fn awaited_member_is_declared_lost_only_with_consent() {
    let (mut cluster, [first, second, third]) = create_stopped_cluster();
    cluster.start_server(first);
    cluster.start_server(second);
    assert!(cluster.find_continuation_remedy().unwrap().contains("--accept-loss-if-restored"));
    assert!(
        cluster.change_server(third, ServerChange::RemoveLost).unwrap_err().0.contains("--accept-loss-if-restored")
    );
    cluster.change_server(third, ServerChange::RemoveAwaited).unwrap();
    assert_eq!(cluster.list_candidate_ids(), Some(vec![first, second]));
}

#[test]
fn skipped_member_rejoins_only_if_its_copy_has_not_diverged() {
    for is_diverged in [false, true] {
        let (mut cluster, [first, second, third]) = create_stopped_cluster();
        cluster.start_server(first);
        cluster.start_server(second);
        cluster.continue_without(&[third]);
        cluster.activate_proposals();
        cluster.start_server(third);
        cluster.activate_proposals();
        assert!(!cluster.list_member_ids()[0].contains(&third));
        let report =
            ReportSkippedCopies { member: cluster.get_member(third), groups: vec![(GroupIndex(0), is_diverged)] };
        cluster.apply(Operation::ReportSkippedCopies(report));
        cluster.activate_proposals();
        assert_eq!(cluster.list_member_ids()[0].contains(&third), !is_diverged);
        cluster.set_liveness(&[third], Liveness::Down);
        assert_eq!(cluster.change_server(third, ServerChange::RemoveLost).is_err(), is_diverged);
    }
}

#[test]
fn status_offers_a_continuation_from_a_copy_beside_two_replaced_disks() {
    let (mut cluster, [first, second, third]) = create_stopped_cluster();
    cluster.start_server_on_copy(first);
    cluster.start_server_on_empty_disk(second);
    cluster.start_server_on_empty_disk(third);
    let remedy = cluster.find_continuation_remedy().unwrap();
    assert!(remedy.contains(&format!("continue-without {} --accept-stale-data", get_name(first))), "{remedy}");
}

#[test]
fn new_or_old_store_must_have_examined_the_recorded_directories() {
    let mut cluster = Cluster::new(4, 8);
    let list_mount_points = |names: &[&str]| names.iter().map(|name| (name.to_string(), "/".to_owned())).collect();
    let (member, capacity_bytes) = (cluster.get_member(0), 2 * CAPACITY_BYTES);
    // The second request is a delayed one.
    for (sequence, names) in [(2, &["/a", "/b"][..]), (1, &["/a"])] {
        let (mount_points, capacity_bytes) = (list_mount_points(names), sequence * CAPACITY_BYTES);
        let request = RecordDirectories { member, sequence, mount_points, capacity_bytes };
        cluster.apply(Operation::RecordDirectories(request));
    }
    assert_eq!(cluster.get_server(0).capacity_bytes, capacity_bytes);
    cluster.report_usage(0, 1);

    for store_id in [0, 99] {
        let mut register_store = |names: &[&str]| {
            let (mount_points, request) = (list_mount_points(names), cluster.create_registration(0));
            cluster.register(RegisterServer {
                store_id,
                stored_incarnation: Incarnation(0),
                log_position: 0,
                mount_points,
                ..request
            })
        };
        let message = register_store(&["/a"]).unwrap_err();
        assert!(message.contains("has not examined /b"), "{message}");
        register_store(&["/a", "/b"]).unwrap();
    }
}
