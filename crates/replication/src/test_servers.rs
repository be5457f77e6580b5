//! The server table of the tests of coded writes.

use std::collections::BTreeMap;

use epochfs_map::{Server, ServerState};
use epochfs_types::{Incarnation, ServerId};

/// Returns `server_count` active servers, each in its own failure domain.
pub fn create_servers(server_count: u32) -> BTreeMap<ServerId, Server> {
    let create_server = |index: u32| Server {
        store_id: 0,
        name: String::new(),
        address: String::new(),
        failure_domain: index.to_string(),
        weight: 1,
        capacity_bytes: 1,
        state: ServerState::Active,
        incarnation: Incarnation(1),
        down_since: None,
        old_disk_incarnation: Default::default(),
        copied_disk_incarnation: Default::default(),
        confirmed_incarnation: Default::default(),
        maintenance: None,
        was_active_at_loss: false,
        directory_checksum: 0,
        exclusion: None,
    };
    BTreeMap::from_iter((0..server_count).map(|index| (ServerId(index), create_server(index))))
}
