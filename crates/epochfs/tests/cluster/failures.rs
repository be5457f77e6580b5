//! Saved data survives crashes, and applications see no error.

use crate::support::*;
use crate::workload::{write_all_patterns, write_during_change};

#[test]
fn two_killed_servers_lose_nothing_and_writes_continue() {
    let cluster = TestCluster::start(6, 2);
    let mut checkpoints = write_all_patterns(&cluster, 0, 32 * MIB);
    checkpoints.extend(write_during_change(&cluster, 16 * MIB, || {
        cluster.kill_node("storage-1");
        cluster.kill_node("storage-4");
        wait_until("the status shows the failure", || cluster.get_status()["health"] == "degraded");
    }));
    checkpoints.extend(write_all_patterns(&cluster, 3, 16 * MIB));
    checkpoints.iter().for_each(|checkpoint| checkpoint.verify(&cluster));

    cluster.run_local("start", &["storage-1", "storage-4"]);
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
    assert_eq!(cluster.get_status()["health"], "ok");
}

#[test]
fn saved_data_survives_a_crash_of_every_process() {
    let cluster = TestCluster::start(6, 2);
    let mut checkpoints = Vec::new();
    for first_seed in [0, 3] {
        checkpoints.extend(write_all_patterns(&cluster, first_seed, 32 * MIB));
        let epoch = cluster.get_status()["epoch"].as_u64().unwrap();
        // The mounts stay in the mount table, as they do after a crash.
        cluster.list_nodes().iter().for_each(|node| cluster.send_signal(&node.name, Signal::KILL));
        assert_eq!(cluster.run_local("up", &[]).lines().count(), 2);
        assert!(cluster.get_status()["epoch"].as_u64().unwrap() > epoch);
        checkpoints.iter().for_each(|checkpoint| checkpoint.verify(&cluster));
    }
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
}

#[test]
fn down_stops_everything_and_keeps_the_data() {
    let cluster = TestCluster::start(5, 1);
    let (path, data) = (cluster.get_mount_point(0).join("file"), generate_random_bytes(5 * MIB + 1));
    std::fs::write(&path, &data).unwrap();
    cluster.run_command(&["server", "drain", "storage-0", "storage-1", "--wait"]);
    cluster.run_command(&["server", "remove", "storage-0"]);
    cluster.destroy_node("storage-1");
    for _ in 0..2 {
        cluster.run_local("down", &[]);
    }
    assert!(cluster.list_nodes().iter().all(|node| node.pid.is_none()));
    assert_eq!(std::fs::read_dir(cluster.get_mount_point(0)).unwrap().count(), 0);
    // A server in service starts even without its directory; those that have left do not.
    std::fs::remove_dir_all(cluster.get_node("storage-2").directory).unwrap();
    cluster.run_local("up", &[]);
    assert_file_equals(&path, &data);
    let stopped_nodes = cluster.list_nodes().into_iter().filter(|node| node.pid.is_none());
    assert_eq!(stopped_nodes.map(|node| node.name).collect::<Vec<_>>(), ["storage-0", "storage-1"]);
}

#[test]
fn rolling_restart_gated_on_ok_to_stop_gives_no_error() {
    let cluster = TestCluster::start(4, 2);
    let mut checkpoints = write_all_patterns(&cluster, 0, 16 * MIB);
    assert_contains(&cluster.run_refused(&["server", "ok-to-stop", "storage-0", "storage-1"]), "storage-1");
    checkpoints.extend(write_during_change(&cluster, 8 * MIB, || {
        for (name, other_name) in
            [0, 1, 2, 3].map(|index| (format!("storage-{index}"), format!("storage-{}", (index + 1) % 4)))
        {
            wait_until("the server may stop", || {
                cluster.create_command(&["server", "ok-to-stop", &name]).output().unwrap().status.success()
            });
            cluster.kill_node(&name);
            // The map does not show the server as down yet.
            cluster.run_refused(&["server", "ok-to-stop", &other_name]);
            cluster.run_local("start", &[&name]);
        }
    }));
    checkpoints.iter().for_each(|checkpoint| checkpoint.verify(&cluster));
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
}

#[test]
fn rack_can_fail_without_loss() {
    let cluster = TestCluster::start(6, 2);
    let checkpoints = write_all_patterns(&cluster, 0, 32 * MIB);
    for (rack, names) in
        [("b", "storage-3"), ("c", "storage-4"), ("d", "storage-5"), ("a", "storage-0,storage-1,storage-2")]
    {
        cluster.run_command(&["server", "set", names, "--rack", rack]);
    }
    cluster.run_command(&["migration", "wait"]);
    for name in ["storage-0", "storage-1", "storage-2"] {
        cluster.destroy_node(name);
    }
    checkpoints.iter().for_each(|checkpoint| checkpoint.verify(&cluster));
    cluster.run_command(&["server", "remove", "--lost", "storage-0", "storage-1", "storage-2"]);
    cluster.run_command(&["migration", "wait"]);
    assert_eq!(cluster.run_json(&["verify"])["verified_bytes"], 3 * 32 * MIB);
}

#[test]
fn ok_to_stop_counts_a_server_that_has_just_stopped() {
    let cluster = TestCluster::start(4, 0);
    cluster.run_command(&["server", "ok-to-stop", "storage-1"]);
    cluster.send_signal("storage-0", Signal::STOP);
    assert_contains(&cluster.run_refused(&["server", "ok-to-stop", "storage-1"]), "cannot stop storage-1");
}
