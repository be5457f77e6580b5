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
use crate::replica::{Replica, UpdatePart, split_update};
use crate::state::{Liveness, MapState, Operation, StateUpdate};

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

/// Applies each entry in its own transaction after a restart, and returns whether the last one changed the state.
fn store_entries(database: &Database, entries: &[UpdatePart]) -> bool {
    entries.iter().fold(false, |_, entry| {
        let (replica, transaction) = (Replica::default(), database.begin_write().unwrap());
        replica.load(&database.begin_read().unwrap()).unwrap();
        let response = replica.apply(entry.clone()).unwrap();
        replica.take_changes()(&transaction).unwrap();
        transaction.commit().unwrap();
        response
    })
}

fn create_database(entries: &[UpdatePart]) -> Database {
    let database = Database::create(tempfile::NamedTempFile::new().unwrap()).unwrap();
    assert!(store_entries(&database, entries));
    database
}

fn load_state(database: &Database) -> MapState {
    let replica = Replica::default();
    replica.load(&database.begin_read().unwrap()).unwrap();
    replica.get_view().state.clone()
}

fn store_sample(database: &Database) -> (Vec<UpdatePart>, Vec<u8>) {
    let sample = build_sample();
    store_entries(database, &sample.log);
    (sample.log, encode_backup(&sample.state))
}

#[test]
fn stored_formats_are_readable() {
    let FormatFixtures { database, commands, backup } = FormatFixtures::load(FIXTURE_DIRECTORY, store_sample).unwrap();
    assert_is_sample(load_state(&database));
    assert_is_sample(decode_backup(&backup).unwrap());
    assert_is_sample(load_state(&create_database(&commands)));
}

#[test]
fn tables_equal_the_state_in_memory() {
    let sample = build_sample();
    assert_eq!(load_state(&create_database(&sample.log)), sample.state);
}

/// Returns the entries of a leader whose planner would rotate the targets of all groups by `rotation`.
fn plan_with_other_planner(base: &MapState, rotation: usize) -> (MapState, Vec<UpdatePart>) {
    let mut result = MapState { update_count: base.update_count + 1, ..base.clone() };
    result
        .group_records
        .iter_mut()
        .flat_map(|record| &mut record.target)
        .for_each(|target| target.rotate_left(rotation));
    let entries = split_update(&StateUpdate::compute(base, result.clone()), rotation as u64, 200);
    (result, entries)
}

#[test]
fn member_adopts_the_plan_of_a_leader_with_another_planner() {
    let sample = build_sample();
    let (database, (expected_state, entries)) =
        (create_database(&sample.log), plan_with_other_planner(&sample.state, 1));
    assert!(store_entries(&database, &entries));
    assert_eq!(load_state(&database), expected_state);
}

#[test]
fn unfinished_and_outdated_updates_have_no_effect() {
    let sample = build_sample();
    let database = create_database(&sample.log);
    let [(_, old_entries), (expected_state, new_entries)] =
        [1, 2].map(|rotation| plan_with_other_planner(&sample.state, rotation));
    let (last_old_entry, first_old_entries) = old_entries.split_last().unwrap();
    assert!(!store_entries(&database, first_old_entries));
    assert_eq!(load_state(&database), sample.state);
    assert!(store_entries(&database, &new_entries));
    assert!(!store_entries(&database, std::slice::from_ref(last_old_entry)));
    assert!(!store_entries(&database, &old_entries));
    assert_eq!(load_state(&database), expected_state);
}
