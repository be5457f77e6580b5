//! Which credentials the removal of a server revokes.

use epochfs_map::ClusterMap;
use epochfs_types::{CredentialId, FeatureVersion, Revision};

use super::*;
use crate::state::CredentialOperation;

impl Cluster {
    fn assign_credential(&mut self, index: u32, id: u64) {
        let operation = CredentialOperation::AssignToServer(self.get_member(index), CredentialId(id));
        self.apply(Operation::ChangeCredentials(operation));
    }

    fn remove_lost_server(&mut self, index: u32) {
        self.set_liveness(&[index], Liveness::Down);
        self.change_servers(vec![(self.get_server(index).name.clone(), ServerChange::RemoveLost)]).unwrap();
        self.finish_migration();
    }

    fn list_revoked_ids(&self) -> Vec<u64> {
        self.state.map.credentials.iter_revoked_ids().map(|id| id.0).collect()
    }
}

#[test]
fn removal_revokes_all_credentials_of_a_server_for_servers_and_clients() {
    let mut cluster = Cluster::new(5, 16);
    [(0, 10), (0, 11), (1, 12)].into_iter().for_each(|(index, id)| cluster.assign_credential(index, id));
    let mut follower = ClusterMap::default();
    follower.apply_delta(cluster.state.map.compute_delta(Revision(0)));
    cluster.remove_lost_server(0);
    assert_eq!(cluster.list_revoked_ids(), [10, 11]);

    let map = &cluster.state.map;
    assert_eq!(map.compute_routing_delta(follower.epoch).revoked_node_ids, [10, 11].map(CredentialId));
    assert_eq!(map.compute_routing_delta(map.epoch).revoked_node_ids, []);
    follower.apply_delta(map.compute_delta(follower.revision));
    assert_eq!(follower.credentials, map.credentials);
}

#[test]
fn shared_credential_is_revoked_with_its_last_server() {
    let mut cluster = Cluster::new(5, 16);
    (0..2).for_each(|index| cluster.assign_credential(index, 10));
    cluster.remove_lost_server(0);
    assert!(cluster.list_revoked_ids().is_empty());
    cluster.set_liveness(&[1], Liveness::Down);
    cluster.change_server(1, ServerChange::RemoveLastCopies).unwrap();
    assert_eq!(cluster.list_revoked_ids(), [10]);
}

#[test]
fn removal_of_a_replaced_disk_keeps_the_credential() {
    for is_successor_assigned in [false, true] {
        let mut cluster = Cluster::new(5, 16);
        cluster.assign_credential(0, 10);
        let request =
            RegisterServer { store_id: 77, stored_incarnation: Incarnation(0), ..cluster.create_registration(0) };
        let successor = cluster.register(request).unwrap();
        if is_successor_assigned {
            cluster.assign_credential(successor.server_id.0, 10);
        }
        cluster.remove_lost_server(0);
        assert!(cluster.list_revoked_ids().is_empty());
    }
}

#[test]
fn state_of_the_first_release_is_raised_with_its_first_change() {
    let mut cluster = Cluster::new(5, 16);
    cluster.state.map.feature_version = FeatureVersion::V1;
    cluster.assign_credential(0, 10);
    assert_eq!(cluster.state.map.feature_version, FeatureVersion::OLDEST_RUNNING);
    assert!(!cluster.state.needs_credential_assignment(cluster.get_member(0), CredentialId(10)));
}
