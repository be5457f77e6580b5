//! The benchmark of the forecast cycle, at a small size.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::support::{TestCluster, expect_success};

#[test]
fn cycle_replaces_a_server_and_verifies_every_checkpoint() {
    let cluster = TestCluster::start(5, 0);
    cluster.run_command(&["server", "drain", "storage-4", "--wait"]);
    let arguments = "bench cycle --clients 4 --size 16MiB --fill 2 --interval 1s --rounds 1 --quiet-intervals 1";
    let report = cluster.run_json(&arguments.split(' ').collect::<Vec<_>>());
    let checkpoint_count = 2 + report["intervals"].as_array().unwrap().len() as u64;
    assert_eq!(report["wrong_bytes"], 0);
    assert!(report["verified_bytes"].as_u64().unwrap() >= checkpoint_count * (16 << 20), "{report}");
    assert!(report["events"][0]["moved_bytes"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(cluster.get_server_status("storage-4")["state"], "active");
}

#[test]
fn cycle_runs_a_list_of_events_in_order_and_reaches_nodes_through_a_program() {
    let cluster = TestCluster::start(4, 0);
    let [program_path, log_path] = ["control", "log"].map(|name| cluster.get_directory().join(name));
    // A descriptor for writing that another test's child inherits would make the program's start fail with `ETXTBSY`.
    let script = r#"printf '#!/bin/sh\necho "$@" >> %s\n' "$2" > "$1" && chmod +x "$1""#;
    expect_success(Command::new("sh").args(["-c", script, "sh"]).args([&program_path, &log_path]));
    let (program, events) =
        (program_path.to_str().unwrap(), ["slow-server", "drain-server-asking-map-service", "command"]);
    let (event_list, event_command) = (events.join(","), format!("{program} command"));
    let options = "bench cycle --clients 2 --size 1MiB --fill 1 --interval 200ms --rounds 1 --quiet-intervals 1";
    let mut arguments = Vec::from_iter(options.split(' '));
    arguments.extend(["--event", &event_list, "--event-server", "storage-1"]);
    arguments.extend(["--node-program", program, "--event-command", &event_command]);
    let report = cluster.run_json(&arguments);

    assert_eq!(fs::read_to_string(log_path).unwrap(), "throttle storage-1\nunthrottle storage-1\ncommand\n");
    let records = report["events"].as_array().unwrap();
    assert_eq!(Vec::from_iter(records.iter().map(|record| record["event"].as_str().unwrap())), events);
    assert!(records[1]["epoch_count"].as_u64() > Some(0), "{report}");
    // A client asks any member, so the leader's count can be 0.
    let has_asked = |interval: &Value| interval["map_service_client_count"].as_u64() > Some(0);
    assert!(report["intervals"].as_array().unwrap().iter().any(has_asked), "{report}");
    let is_drained = |index: &usize| cluster.get_server_status(&format!("storage-{index}"))["state"] == "drained";
    assert!(matches!(Vec::from_iter((0..4).filter(is_drained))[..], [0 | 2 | 3]), "{}", cluster.get_status());
    assert_eq!((&report["wrong_bytes"], &report["quiet"]["checkpoint_seconds"]["count"]), (&0.into(), &3.into()));
}

#[test]
fn cycle_without_checkpoints_only_reads_and_ends_at_the_minimum_interval() {
    let cluster = TestCluster::start(3, 0);
    let arguments = "bench cycle --clients 2 --size 4MiB --fill 1 --no-checkpoints --event none --rounds 2 \
                     --quiet-intervals 1 --interval 1h --min-interval 300ms";
    let report = cluster.run_json(&Vec::from_iter(arguments.split(' ')));
    assert_eq!(report["intervals"].as_array().unwrap().len(), 2);
    assert!(report["quiet"]["checkpoint_seconds"].is_null(), "{report}");
    assert!(report["quiet"]["read_latency_seconds"]["count"].as_u64() > Some(0), "{report}");
    assert_eq!(report["wrong_bytes"], 0);
}

#[test]
fn cycle_runs_many_ranks_per_client_and_deletes_an_older_checkpoint_meanwhile() {
    let cluster = TestCluster::start(3, 2);
    let mount_points = [0, 1].map(|index| cluster.get_directory().join(format!("mount-{index}")));
    let mount_options = mount_points.iter().flat_map(|path| ["--mount", path.to_str().unwrap()]);
    let options = "bench cycle --ranks-per-client 8 --size 4MiB --fill 0 --event none --interval 0 --rounds 1 --quiet-intervals 3";
    for client_options in [vec!["--clients", "2"], mount_options.collect()] {
        let report = cluster.run_json(&Vec::from_iter(options.split(' ').chain(client_options)));
        // Each checkpoint is verified after it is written, and the last two again at the end.
        assert_eq!((&report["wrong_bytes"], &report["verified_bytes"]), (&0.into(), &(5 * (4 << 20)).into()));
        for index in 0..3 {
            let interval = &report["intervals"][index];
            assert_eq!(interval["rank_seconds"]["count"], 16, "{interval}");
            assert_eq!(interval["client_seconds"]["count"], 2, "{interval}");
            assert_eq!(interval["rank_seconds"]["max"], interval["checkpoint_seconds"], "{interval}");
            assert_eq!(interval["deletion_seconds"].is_number(), index == 2, "{interval}");
        }
        assert_eq!(fs::read_dir(&mount_points[0]).unwrap().count(), 0);
    }
}
