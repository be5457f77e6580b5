//! The stored formats.

use epochfs_map::ServerState;
use epochfs_protocol::admin::{Health, ServerChange, SetMigration};
use epochfs_protocol::map::EndSessions;
use epochfs_raft::StateMachine;
use epochfs_raft::fixtures::FormatFixtures;
use epochfs_types::SessionId;
use redb::{Database, ReadableDatabase};

use super::Cluster;
use crate::backup::{decode_backup, encode_backup};
use crate::replica::Replica;
use crate::state::{Command, Liveness, MapState, Operation};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/format-1");

/// Returns a cluster with former members, proposals, a failed server and an ended session.
fn build_sample() -> Cluster {
    let mut cluster = Cluster::new(5, 40);
    cluster.change_server(0, ServerChange::Drain).unwrap();
    cluster.activate_proposals();
    cluster.set_liveness(&[1], Liveness::Down);
    cluster.apply(Operation::EndSessions(EndSessions { closed: vec![], evicted: vec![SessionId(7)] }));
    cluster.apply(Operation::SetMigration(SetMigration { is_paused: Some(true), ..SetMigration::default() }));
    cluster
}

fn assert_is_sample(state: MapState) {
    assert!(state.map.migration.is_paused && state.map.has_session_ended(SessionId(7)));
    let mut cluster = Cluster { state, ..Cluster::default() };
    let status = cluster.get_status();
    assert_eq!((status.epoch.0, status.health, status.groups.changing), (7, Health::Degraded, 30));
    assert_eq!(status.servers[0].former_group_count, 24);
    cluster.finish_migration();
    assert_eq!(cluster.get_server(0).state, ServerState::Drained);
}

/// Applies each command in its own transaction, so that only the changed rows are stored.
fn store_commands(database: &Database, commands: &[Command]) {
    let replica = Replica::default();
    for command in commands {
        let transaction = database.begin_write().unwrap();
        replica.apply(&transaction, vec![command.clone()]).unwrap();
        transaction.commit().unwrap();
    }
}

fn load_state(database: &Database) -> MapState {
    let replica = Replica::default();
    replica.load(&database.begin_read().unwrap()).unwrap();
    replica.get_view().state.clone()
}

fn store_sample(database: &Database) -> (Vec<Command>, Vec<u8>) {
    let sample = build_sample();
    store_commands(database, &sample.commands);
    (sample.commands, encode_backup(&sample.state))
}

#[test]
fn stored_formats_are_readable() {
    let FormatFixtures { database, commands, backup } = FormatFixtures::load(FIXTURE_DIRECTORY, store_sample).unwrap();
    assert_is_sample(load_state(&database));
    assert_is_sample(decode_backup(&backup).unwrap());

    let mut state = MapState::default();
    commands.into_iter().for_each(|command| _ = state.apply_command(command));
    assert_is_sample(state);
}

#[test]
fn tables_equal_the_state_in_memory() {
    let (sample, file) = (build_sample(), tempfile::NamedTempFile::new().unwrap());
    let database = Database::create(&file).unwrap();
    store_commands(&database, &sample.commands);
    assert_eq!(load_state(&database), sample.state);
}
