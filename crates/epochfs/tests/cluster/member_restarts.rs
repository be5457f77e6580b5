//! Restarts of both services, with old directories and missing members.

use std::fs;
use std::process::Command;

use crate::support::*;

fn list_members(indexes: &[usize]) -> Vec<String> {
    indexes.iter().flat_map(|index| [format!("map-{index}"), format!("metadata-{index}")]).collect()
}

fn stop_members(cluster: &TestCluster, indexes: &[usize], signal: Signal) {
    let names = list_members(indexes);
    names.iter().for_each(|name| cluster.send_signal(name, signal));
    wait_until("the members have ended", || names.iter().all(|name| cluster.get_node(name).pid.is_none()));
}

fn start_members(cluster: &TestCluster, indexes: &[usize]) {
    cluster.run_local("start", &Vec::from_iter(list_members(indexes).iter().map(String::as_str)));
}

/// Waits until both services wait for their member 4, and returns the commands that `status` suggests.
fn wait_for_suggested_commands(cluster: &TestCluster) -> Vec<String> {
    let mut diagnoses = Vec::new();
    wait_until("the status names both members", || {
        let status = cluster.get_status();
        assert_eq!(status["health"], "unavailable");
        diagnoses.clone_from(status["diagnoses"].as_array().unwrap());
        let names = diagnoses.iter().flat_map(|diagnosis| diagnosis["server_names"].as_array().unwrap());
        names.eq(["map-4", "metadata-4"])
    });
    let remedies = diagnoses.iter().map(|diagnosis| diagnosis["remedy"].as_str().unwrap());
    remedies.map(|remedy| remedy.split('`').nth(1).unwrap().to_owned()).collect()
}

#[test]
fn copies_from_a_clean_shutdown_wait_for_the_current_member() {
    let cluster = TestCluster::start(3, 2);
    let directories = Vec::from_iter(list_members(&[0, 1]).iter().map(|name| cluster.get_node(name).directory));
    stop_members(&cluster, &[0, 1, 2, 3, 4], Signal::TERM);
    for directory in &directories {
        expect_success(Command::new("cp").arg("-a").arg(directory).arg(directory.with_extension("old")));
    }
    start_members(&cluster, &[0, 1, 4]);
    fs::write(cluster.get_mount_point(0).join("file"), b"saved").unwrap();
    cluster.run_local("add-server", &[]);
    let epoch = cluster.get_status()["epoch"].as_u64().unwrap();

    stop_members(&cluster, &[0, 1, 4], Signal::TERM);
    for directory in &directories {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(directory.with_extension("old"), directory).unwrap();
    }
    start_members(&cluster, &[0, 1, 2, 3]);
    wait_for_suggested_commands(&cluster);
    start_members(&cluster, &[4]);
    cluster.run_command(&["member", "list"]);
    assert!(cluster.get_status()["epoch"].as_u64().unwrap() >= epoch);
    assert_file_equals(&cluster.get_mount_point(1).join("file"), b"saved");
}

#[test]
fn suggested_command_continues_without_a_member_that_rejoins_later() {
    let cluster = TestCluster::start(3, 2);
    fs::write(cluster.get_mount_point(0).join("file"), b"saved").unwrap();
    stop_members(&cluster, &[0, 1, 2, 3, 4], Signal::KILL);
    start_members(&cluster, &[0, 1, 2, 3]);
    let commands = wait_for_suggested_commands(&cluster);
    assert_contains(&cluster.run_command(&["status"]), "saved files can vanish");
    assert_contains(&cluster.run_refused(&["member", "continue-without", "map", "map-9"]), "has no member map-9");
    assert_contains(&cluster.run_refused(&["member", "continue-without", "map", "map-3"]), "waits for map-4");
    let refusal = cluster.run_refused(&["member", "continue-without", "map", "map-4"]);
    assert_contains(&refusal, "--accept-loss-if-restored");
    for command in commands.iter().chain(&commands) {
        cluster.run_command(&Vec::from_iter(command.split(' ').skip(1)));
    }
    assert_file_equals(&cluster.get_mount_point(1).join("file"), b"saved");
    start_members(&cluster, &[4]);
    wait_until("the members have rejoined", || cluster.get_status()["health"] == "ok");
}
