//! The refusal, preview and control of drains.

use std::process::Stdio;

use crate::support::*;
use crate::workload::Checkpoint;

#[test]
fn drain_below_three_copies_is_refused_and_changes_nothing() {
    // With the capacity of a mostly occupied file system, the first space reports can start an epoch that moves groups.
    let cluster = TestCluster::start_with_options(4, 0, &["--capacity", "1GiB"]);
    let epoch = cluster.get_status()["epoch"].clone();
    assert_contains(
        &cluster.run_refused(&["server", "drain", "storage-0", "storage-1"]),
        "remaining_server_count is 2",
    );
    assert_contains(&cluster.run_refused(&["server", "drain", "storage-0", "storage-9"]), "storage-9");
    assert_eq!(cluster.get_status()["epoch"], epoch);
    assert_eq!(cluster.get_server_status("storage-0")["state"], "active");

    cluster.kill_node("storage-3");
    wait_until("the server is down", || cluster.get_server_status("storage-3")["is_up"] == false);
    assert_contains(&cluster.run_refused(&["server", "drain", "storage-0"]), "storage-0");
}

#[test]
fn exactly_one_of_two_racing_drains_is_accepted() {
    let cluster = TestCluster::start(4, 0);
    let checkpoint = Checkpoint::new(0, 16 * MIB).write(&cluster);
    let names = ["storage-0", "storage-1"];
    for _ in 0..5 {
        let drains = names.map(|name| {
            cluster
                .create_command(&["server", "drain", name])
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap()
        });
        let outputs = drains.map(|drain| drain.wait_with_output().unwrap());
        let accepted_index = outputs.iter().position(|output| output.status.success()).unwrap();
        assert_contains(&String::from_utf8_lossy(&outputs[1 - accepted_index].stderr), "remaining_server_count is 2");
        assert_eq!(cluster.get_server_status(names[1 - accepted_index])["state"], "active");
        cluster.run_command(&["server", "cancel-drain", names[accepted_index]]);
    }
    checkpoint.verify(&cluster);
}

#[test]
fn dry_run_predicts_the_moved_bytes_and_changes_nothing() {
    let cluster = TestCluster::start(4, 0);
    cluster.run_command(&["coding", "off"]);
    Checkpoint::new(1, 256 * MIB).write(&cluster);
    assert_eq!(cluster.run_local("add-server", &["--standby"]), "storage-4\n");
    wait_until("the servers have reported their usage", || crate::space::sum_stored_bytes(&cluster) == 3 * 256 * MIB);
    let (epoch, stored_bytes) =
        (cluster.get_status()["epoch"].clone(), cluster.get_server_status("storage-0")["stored_bytes"].clone());

    let preview = cluster.run_json(&["server", "add", "storage-4", "--drain", "storage-0", "--dry-run"]);
    assert_eq!(cluster.get_status()["epoch"], epoch);
    assert_eq!(cluster.get_server_status("storage-4")["state"], "standby");

    cluster.run_command(&["server", "add", "storage-4", "--drain", "storage-0", "--wait"]);
    wait_until("the new server has reported the data", || {
        cluster.get_server_status("storage-4")["stored_bytes"] == stored_bytes
    });
    let ratio = preview["move_bytes"].as_f64().unwrap() / stored_bytes.as_f64().unwrap();
    assert!((0.8..1.25).contains(&ratio), "{preview} predicts {stored_bytes} bytes badly");
    assert_eq!(cluster.run_json(&["server", "add", "storage-4", "--drain", "storage-0"])["is_changed"], false);
    for _ in 0..2 {
        cluster.run_command(&["server", "remove", "storage-0"]);
    }
    assert_eq!(cluster.get_status()["servers"].as_array().unwrap().len(), 4);
}

#[test]
fn dry_run_predicts_the_moved_bytes_of_a_coded_checkpoint() {
    let cluster = TestCluster::start(4, 0);
    Checkpoint::new(1, 256 * MIB).write(&cluster);
    cluster.run_local("add-server", &["--standby"]);
    wait_until("the servers have reported their usage", || crate::space::sum_stored_bytes(&cluster) == 3 * 256 * MIB);
    // Each member reserves a copy of a coded extent. The fragments would also count those of abandoned writes.
    wait_until("the primaries have reported the coded data", || {
        let status = cluster.get_status();
        let servers = status["servers"].as_array().unwrap().iter();
        let reserved_bytes: u64 = servers.map(|server| server["coding"]["reserved_bytes"].as_u64().unwrap()).sum();
        reserved_bytes == 3 * status["coding"]["coded_bytes"].as_u64().unwrap()
    });
    let preview = cluster.run_json(&["server", "add", "storage-4", "--drain", "storage-0", "--dry-run"]);
    cluster.run_command(&["server", "add", "storage-4", "--drain", "storage-0", "--wait"]);
    let get_moved_bytes = || cluster.get_status()["migration"]["moved_bytes"].as_f64().unwrap();
    let get_ratio = || preview["move_bytes"].as_f64().unwrap() / get_moved_bytes();
    wait_until("the servers have reported the predicted bytes", || get_ratio() < 1.25);
    assert!(get_ratio() >= 0.8, "{preview} predicts {} bytes badly", get_moved_bytes());
}

#[test]
fn pause_and_drain_survive_a_restart_and_a_cancelled_wait_fails() {
    let cluster = TestCluster::start(5, 0);
    let checkpoint = Checkpoint::new(0, 128 * MIB).write(&cluster);
    cluster.run_command(&["migration", "pause"]);
    cluster.run_command(&["migration", "set", "--deadline", "2H", "--max-rate", "1 GiB/s"]);
    cluster.run_command(&["server", "drain", "storage-0"]);
    cluster.run_local("down", &[]);
    cluster.run_local("up", &[]);

    let migration = &cluster.get_status()["migration"];
    assert_eq!([&migration["deadline_seconds"], &migration["max_bytes_per_second"]], [7200, 1 << 30]);
    assert_contains(&cluster.run_command(&["status"]), "epochfs migration resume");
    assert_contains(
        &cluster.run_refused(&["server", "drain", "storage-0", "--wait", "--timeout", "2s"]),
        "still draining",
    );

    let mut command = cluster.create_command(&["server", "drain", "storage-0", "--wait"]);
    let mut waiter = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(waiter.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    cluster.run_command(&["server", "cancel-drain", "storage-0"]);
    let output = waiter.wait_with_output().unwrap();
    assert!(!output.status.success());
    assert_contains(&String::from_utf8_lossy(&output.stderr), "do not destroy its disks");

    cluster.run_command(&["migration", "resume"]);
    cluster.run_command(&["server", "drain", "storage-0", "--wait"]);
    cluster.destroy_node("storage-0");
    checkpoint.verify(&cluster);
}

#[test]
fn weight_sets_the_share_of_the_groups() {
    let cluster = TestCluster::start_with_options(6, 0, &["--groups", "700"]);
    cluster.run_command(&["server", "set", "storage-0", "--weight", "200"]);
    cluster.run_command(&["migration", "wait"]);
    let group_counts =
        ["storage-0", "storage-1"].map(|name| cluster.get_server_status(name)["member_group_count"].as_u64().unwrap());
    assert!(group_counts[0].abs_diff(600) <= 1 && group_counts[1].abs_diff(300) <= 1, "{group_counts:?}");
}

#[test]
fn drain_waits_for_the_disk_that_a_server_had_before_its_restart() {
    let cluster = TestCluster::start(4, 0);
    let checkpoint = Checkpoint::new(0, 16 * MIB).write(&cluster);
    cluster.run_command(&["migration", "pause"]);
    cluster.run_command(&["server", "drain", "storage-0"]);
    // With two usable servers, no copy can be restored.
    cluster.kill_node("storage-1");
    cluster.destroy_node("storage-0");
    cluster.run_local("start", &["storage-0"]);
    wait_until("the empty disk has registered", || cluster.get_server_status("storage-0")["state"] == "standby");
    cluster.run_refused(&["server", "drain", "storage-0", "--wait", "--timeout", "1s"]);
    assert_eq!(cluster.get_server_status("storage-0")["state"], "drained");
    cluster.run_local("start", &["storage-1"]);
    cluster.run_command(&["migration", "resume"]);
    cluster.run_command(&["server", "drain", "storage-0", "--wait"]);
    checkpoint.verify(&cluster);
}
