//! Checkpoints through mounts while servers are added and drained.

use std::io::Write;
use std::process::{Command, Stdio};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::support::*;
use crate::workload::{write_all_patterns, write_during_change};

const PAUSE_DURATION: Duration = Duration::from_secs(30);

#[test]
fn checkpoints_are_intact_after_two_adds_and_a_drain() {
    let cluster = TestCluster::start(6, 4);
    let mut checkpoints = write_all_patterns(&cluster, 0, 64 * MIB);
    checkpoints.extend(write_during_change(&cluster, 32 * MIB, || {
        assert_eq!(cluster.run_local("add-server", &["--count", "2"]), "storage-6\nstorage-7\n");
        cluster.run_command(&["server", "drain", "storage-0", "--wait"]);
        cluster.destroy_node("storage-0");
    }));
    checkpoints.iter().for_each(|checkpoint| checkpoint.verify(&cluster));

    cluster.run_command(&["migration", "wait"]);
    assert_eq!(cluster.run_json(&["verify"])["verified_bytes"], 3 * (64 + 32) * MIB);
    let status = cluster.get_status();
    assert_eq!(status["health"], "ok");
    assert_eq!(status["migration"]["remaining_bytes"], 0);
    assert_eq!(status["migration"]["eta_seconds"], 0);
    assert!(status["migration"]["moved_bytes"].as_u64().unwrap() > 0);
    assert_eq!(cluster.get_server_status("storage-0")["state"], "drained");
    assert!(cluster.get_server_status("storage-7")["stored_bytes"].as_u64().unwrap() > 0);
}

/// Writes half of `data` to `file-INDEX` through mount `index`, and stops that mount. The thread writes the rest.
fn pause_mount_in_mid_file(cluster: &TestCluster, index: usize, data: &[u8], should_sync: bool) -> JoinHandle<bool> {
    let (before_pause, after_pause) = data.split_at(48 * MIB as usize + 12_345);
    // Another process has the file open: every child of this one would close the descriptor, and wait for the mount.
    let path = cluster.get_mount_point(index).join(format!("file-{index}"));
    let output = format!("of={}", path.display());
    let mut writer =
        Command::new("dd").args([&output, "bs=1M", "conv=fsync", "status=none"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut input = writer.stdin.take().unwrap();
    input.write_all(before_pause).unwrap();
    if should_sync {
        wait_until("the first half is written", || path.metadata().unwrap().len() == before_pause.len() as u64);
        expect_success(Command::new("sync").arg(&path));
    }
    cluster.send_signal(&format!("mount-{index}"), Signal::STOP);
    let after_pause = after_pause.to_vec();
    std::thread::spawn(move || {
        let result = input.write_all(&after_pause);
        drop(input);
        writer.wait().unwrap().success() && result.is_ok()
    })
}

#[test]
fn paused_mount_is_refused_and_retries_without_an_error() {
    let cluster = TestCluster::start(3, 3);
    let data = generate_random_bytes(96 * MIB);
    // Mount 0 has writes in flight. They are overdue when it resumes, so it may fetch the new map before a server
    // refuses it. Mount 1 has none, so it can learn the map only from a refusal.
    let writers = [(1, true), (0, false)]
        .map(|(index, should_sync)| pause_mount_in_mid_file(&cluster, index, &data, should_sync));
    let (pause_start, first_epoch) = (Instant::now(), cluster.get_status()["epoch"].as_u64().unwrap());

    cluster.run_local("add-server", &["--count", "3"]);
    let old_names = ["storage-0", "storage-1", "storage-2"];
    for name in old_names {
        cluster.run_command(&["server", "drain", name, "--wait"]);
    }
    std::thread::sleep(PAUSE_DURATION.saturating_sub(pause_start.elapsed()));
    let status = cluster.get_status();
    assert!(status["epoch"].as_u64().unwrap() >= first_epoch + 3);
    let diagnoses = status["diagnoses"].to_string();
    assert_contains(&diagnoses, "2 of 3 clients are paused");
    assert!(diagnoses.contains("mount-0") || diagnoses.contains("mount-1"), "no paused mount is named in {diagnoses}");
    assert!(!writers.iter().any(JoinHandle::is_finished));

    ["mount-0", "mount-1"].iter().for_each(|name| cluster.send_signal(name, Signal::CONT));
    assert_eq!(writers.map(|writer| writer.join().unwrap()), [true, true]);
    wait_until("a server has refused the old epoch", || cluster.get_status()["stale_request_count"] != 0);
    old_names.iter().for_each(|name| cluster.destroy_node(name));
    for name in ["file-0", "file-1"] {
        assert_file_equals(&cluster.get_mount_point(2).join(name), &data);
    }
}

#[test]
fn slabs_are_intact_with_both_placements_of_ranks() {
    let cluster = TestCluster::start(6, 3);
    let mount_points = cluster.list_mount_points();
    for placement in ["consecutive", "round-robin"] {
        let mut arguments = vec!["bench", "checkpoint", "--pattern", "slabs", "--ranks", "7", "--size", "9MiB"];
        arguments.extend(["--placement", placement]);
        arguments.extend(mount_points.iter().map(|path| path.to_str().unwrap()));
        let report = cluster.run_json(&arguments);
        assert_eq!(report["verify"]["bytes"], 63 * MIB);
        assert_eq!(report["wrong_bytes"], 0);
    }
}

#[test]
fn demo_reports_its_figures_and_cleans_up_without_fuse() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&["demo", "--library", "--size", "32MiB", "--json", "--directory"]);
    let report: serde_json::Value = serde_json::from_str(&expect_success(command.arg(directory.path()))).unwrap();
    assert_eq!(report["wrong_bytes"], 0);
    assert!(report["verified_bytes"].as_u64().unwrap() >= 7 * 32 * MIB);
    assert!(report["epochs_passed"].as_u64().unwrap() >= 3);
    assert!(report["migrated_bytes"].as_u64().unwrap() > 0);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}
