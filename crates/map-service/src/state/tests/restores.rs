//! What a restored state assumes about the time after its backup.

use epochfs_map::ExistingFiles;
use epochfs_protocol::admin::DiscardLostData;
use epochfs_protocol::disks::RecordDirectories;
use epochfs_protocol::namespace::{NamespaceIdentity, RecordNamespaceQuorums};

use super::*;
use crate::state::Restoration;

/// Returns the cluster that results from restoring `backup` and the map of `lost` into `empty`.
fn restore_cluster(mut empty: Cluster, backup: MapState, lost: &Cluster) -> Cluster {
    let restoration = Restoration::new(backup, lost.state.map.clone(), &Default::default());
    assert!(matches!(empty.apply(Operation::Restore(Box::new(restoration))), Outcome::Restored(Ok(_))));
    Cluster { next_start_id: 1000, ..empty }
}

#[test]
fn former_member_does_not_count_for_versions_after_its_departure() {
    let mut cluster = Cluster::new(3, 1);
    cluster.add_servers(3..4, 0..1).unwrap();
    cluster.activate_proposals();
    cluster.add_servers(4..5, 3..4).unwrap();
    cluster.activate_proposals();
    let restored = restore_cluster(Cluster::default(), cluster.state.clone(), &cluster);
    let restored_sets = restored.state.list_holder_sets(GroupIndex(0));
    for holders in cluster.state.list_holder_sets(GroupIndex(0)) {
        assert!(restored_sets.iter().any(|set| set.is_subset(&holders)), "{restored_sets:?} overstates {holders:?}");
    }
    assert!(restored.state.list_groups_with_lost_data().is_empty());
}

#[test]
fn discard_ends_with_the_last_range_without_a_holder_also_after_a_restore() {
    for is_restored in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        // Each step replaces one of the first members, so only the oldest range is on them alone.
        let base_versions = [0, 1, 2].map(|index| {
            cluster.add_servers(index + 3..index + 4, index..index + 1).unwrap();
            cluster.activate_proposals();
            cluster.state.map.groups[0].configuration.as_ref().unwrap().base_version
        });
        cluster.set_liveness(&[0, 1, 2], Liveness::Down);
        cluster
            .change_servers((0..3).map(|index| (get_name(index), ServerChange::RemoveLastCopies)).collect())
            .unwrap();
        if is_restored {
            cluster = restore_cluster(Cluster::default(), MapState::default(), &cluster);
        }
        for expected_count in [1, 0] {
            let files = ExistingFiles { last_data_id: Default::default(), generations: Default::default() };
            let outcome = cluster.apply(Operation::DiscardLostData(DiscardLostData {
                erases_suspected_copies: false,
                epoch: cluster.state.map.epoch,
                files,
                damaged_extents: Vec::new(),
            }));
            assert!(
                matches!(outcome, Outcome::LostDataDiscarded(Some(count)) if count == expected_count),
                "{outcome:?}"
            );
            assert_eq!(cluster.state.map.groups[0].data_loss.as_ref().unwrap().last_version, base_versions[0]);
            cluster.activate_proposals();
        }
    }
}

#[test]
fn old_disk_stays_untrusted_although_the_backup_predates_it() {
    let mut cluster = Cluster::new(3, 1);
    let (backup, member) = (cluster.state.clone(), cluster.get_member(0));
    cluster.start_server_on_old_disk(0);
    assert!(!restore_cluster(Cluster::default(), backup, &cluster).state.has_trusted_disk(member));
}

#[test]
fn disk_that_predates_a_configuration_is_old_after_a_restore() {
    let mut cluster = Cluster::new(3, 1);
    let (backup, old_request) = (cluster.state.clone(), cluster.create_registration(0));
    let member = cluster.start_server(0);
    cluster.finish_migration();
    let mut restored = restore_cluster(Cluster::default(), backup, &cluster);
    restored.register(RegisterServer { predecessor: Some(member), ..old_request }).unwrap();
    assert!(!restored.state.has_trusted_disk(member));
}

#[test]
fn new_store_that_registered_with_the_empty_service_replaces_its_predecessor() {
    let (lost, mut empty) = (Cluster::new(4, 4), Cluster::format_without_coding(64));
    let request = RegisterServer { store_id: 77, ..empty.create_registration(3) };
    let stored_incarnation = empty.register(request).unwrap().incarnation;
    let mut restored = restore_cluster(empty, lost.state.clone(), &lost);
    let request = RegisterServer { store_id: 77, stored_incarnation, ..restored.create_registration(3) };
    let server_id = restored.register(request).unwrap().server_id;
    restored.finish_migration();
    assert_eq!(restored.state.find_server(&get_name(3)), Some(server_id));
    assert!(restored.state.is_in_service(server_id) && restored.get_status().migration.is_complete);
}

#[test]
fn replaced_servers_count_until_the_metadata_service_has_a_later_map() {
    let mut cluster = Cluster::new(6, 1);
    let (old_epoch, [first, second, _]) = (cluster.state.map.epoch, cluster.list_member_ids()[0]);
    cluster.set_liveness(&[first, second], Liveness::Down);
    cluster.activate_proposals();
    let identity =
        NamespaceIdentity { namespace_id: 7, last_session_id: epochfs_types::SessionId(1), is_unused: false };
    let results = [old_epoch, cluster.state.map.epoch].map(|epoch| {
        let request = RecordNamespaceQuorums { identity, member_addresses: [].into(), epoch };
        let is_recorded = cluster.state.record_namespace_quorums(request);
        let quorums = cluster.state.create_namespace_quorums();
        (is_recorded, quorums.server_ids.len(), quorums.has_fenced_majority(1), quorums.has_fenced_majority(2))
    });
    assert_eq!(results, [(false, 5, true, false), (true, 3, true, false)]);
}

#[test]
fn new_store_is_refused_if_the_backup_lacks_an_added_directory() {
    let mut cluster = Cluster::new(4, 8);
    let list_mount_points = |names: &[&str]| names.iter().map(|name| (name.to_string(), "/".to_owned())).collect();
    let backups = [(1, &["/a"][..]), (2, &["/a", "/b"])].map(|(sequence, names)| {
        let (member, mount_points) = (cluster.get_member(0), list_mount_points(names));
        let request = RecordDirectories { member, sequence, mount_points, capacity_bytes: CAPACITY_BYTES };
        cluster.apply(Operation::RecordDirectories(request));
        cluster.state.clone()
    });
    let results = backups.map(|backup| {
        let restored = restore_cluster(Cluster::default(), backup, &cluster);
        [(99, &["/a"][..]), (99, &["/a", "/b"]), (0, &["/b"])].map(|(store_id, names)| {
            let (mount_points, request) = (list_mount_points(names), cluster.create_registration(0));
            restored.state.check_unrecorded_directories(&RegisterServer { store_id, mount_points, ..request }).is_ok()
        })
    });
    assert_eq!(results, [[false, true, true], [true; 3]]);
}
