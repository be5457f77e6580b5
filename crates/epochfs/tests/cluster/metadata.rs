//! The metadata service's leader changes, backups and benchmark, with real processes and mounts.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use rustix::fs::FallocateFlags;
use serde_json::json;

use crate::support::{TestCluster, assert_contains, wait_until};

const MEMBER_NAMES: [&str; 5] = ["metadata-0", "metadata-1", "metadata-2", "metadata-3", "metadata-4"];
const STORAGE_NAMES: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

fn get_stored_bytes(cluster: &TestCluster) -> u64 {
    cluster.get_server_status("storage-0")["stored_bytes"].as_u64().unwrap()
}

#[test]
fn exclusive_creates_and_unlinks_apply_once_while_every_member_restarts() {
    let cluster = TestCluster::start(3, 0);
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            for name in MEMBER_NAMES {
                cluster.kill_node(name);
                cluster.run_local("start", &[name]);
            }
        });
        loop {
            // A repeated create or unlink fails, and a lost one fails the next phase.
            let report = cluster.run_json(&["bench", "metadata", "--clients", "4", "--ranks", "64", "--files", "5000"]);
            assert_eq!(report["phases"].as_array().unwrap().len(), 5);
            if restarts.is_finished() {
                break;
            }
        }
    });
}

#[test]
fn member_without_polling_takes_part_in_commits() {
    let cluster = TestCluster::start(3, 1);
    let path = cluster.get_directory().join("metadata-0.toml");
    let config = fs::read_to_string(&path).unwrap();
    assert_contains(&config, "# busy_poll = false");
    fs::write(&path, config.replace("# busy_poll", "busy_poll")).unwrap();
    cluster.kill_node("metadata-0");
    cluster.run_local("start", &["metadata-0"]);
    // No majority is left without that member.
    wait_until("all members are up", || cluster.get_status()["diagnoses"] == json!([]));
    MEMBER_NAMES[3..].iter().for_each(|name| cluster.kill_node(name));
    fs::write(cluster.get_mount_point(0).join("file"), "forecast").unwrap();
    assert_eq!(fs::read_to_string(cluster.get_mount_point(0).join("file")).unwrap(), "forecast");
}

#[test]
fn backup_restores_a_lost_namespace_and_keeps_newer_data() {
    let cluster = TestCluster::start(3, 1);
    let (root, backup_path) = (cluster.get_mount_point(0), cluster.get_directory().join("namespace.backup"));
    let backup = backup_path.to_str().unwrap();
    fs::create_dir(root.join("run")).unwrap();
    fs::write(root.join("run/kept"), "forecast").unwrap();
    fs::write(root.join("run/shrunk"), "analysis").unwrap();
    fs::File::create(root.join("run/hole")).unwrap().set_len(1 << 20).unwrap();
    fs::write(root.join("run/deleted"), vec![2; 1 << 20]).unwrap();
    fs::hard_link(root.join("run/deleted"), root.join("deleted-link")).unwrap();
    fs::write(root.join("run/emptied"), vec![3; 1 << 20]).unwrap();
    cluster.run_command(&["backup", "namespace", backup]);
    wait_until("the server reports the data", || get_stored_bytes(&cluster) >= 2 << 20);
    fs::remove_file(root.join("run/deleted")).unwrap();
    fs::remove_file(root.join("deleted-link")).unwrap();
    fs::write(root.join("run/emptied"), "").unwrap();
    wait_until("the two files' data is deleted", || get_stored_bytes(&cluster) < 1 << 20);
    fs::write(root.join("run/newer"), vec![1; 1 << 20]).unwrap();
    fs::File::options().write(true).open(root.join("run/shrunk")).unwrap().set_len(2).unwrap();
    assert_contains(&cluster.run_refused(&["restore", "namespace", backup]), "the namespace is not empty");

    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    cluster.run_local("start", &MEMBER_NAMES);
    let damaged_path = cluster.get_directory().join("damaged.backup");
    fs::write(&damaged_path, fs::read(&backup_path).unwrap().split_last().unwrap().1).unwrap();
    assert_contains(&cluster.run_refused(&["restore", "namespace", damaged_path.to_str().unwrap()]), "incomplete");
    STORAGE_NAMES.iter().for_each(|name| cluster.kill_node(name));
    assert_contains(&cluster.run_refused(&["restore", "namespace", backup]), "deleted files cannot be identified");
    cluster.run_local("start", &STORAGE_NAMES);
    wait_until("only the restore is missing", || {
        cluster.get_status()["diagnoses"]
            .as_array()
            .unwrap()
            .iter()
            .map(|row| &row["kind"])
            .eq([&json!("restore_awaited")])
    });
    let missing_data = json!({
        "omitted_paths": ["/deleted-link", "/run/deleted", "/run/emptied"],
        "shortened_sizes": { "/run/shrunk": 2 },
        "quarantine_paths": {},
    });
    let result = cluster.run_json(&["restore", "namespace", backup]);
    assert_eq!(result, json!({ "inode_count": 5, "missing_data": missing_data }));
    assert_eq!(cluster.run_json(&["restore", "namespace", backup])["inode_count"], 5);

    wait_until("the mount has a new session", || fs::File::open(root.join("run/kept")).is_ok());
    assert_eq!(fs::read_to_string(root.join("run/kept")).unwrap(), "forecast");
    for path in ["run/newer", "run/deleted", "deleted-link", "run/emptied"] {
        assert_eq!(fs::read(root.join(path)).unwrap_err().kind(), ErrorKind::NotFound, "{path}");
    }
    assert_eq!(fs::read(root.join("run/hole")).unwrap(), vec![0; 1 << 20]);
    assert_eq!(fs::read_to_string(root.join("run/shrunk")).unwrap(), "an");
    fs::File::options().write(true).open(root.join("run/shrunk")).unwrap().write_all_at(b"ALYSIS", 2).unwrap();
    assert_eq!(fs::read_to_string(root.join("run/shrunk")).unwrap(), "anALYSIS");
    assert!(get_stored_bytes(&cluster) >= 1 << 20);
    cluster.run_command(&["restore", "release-data"]);
    wait_until("the newer file's data is deleted", || get_stored_bytes(&cluster) < 1 << 20);
    assert_eq!(fs::read_to_string(root.join("run/kept")).unwrap(), "forecast");
}

fn punch_hole(file: &fs::File, offset: u64, length: u64) {
    rustix::fs::fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length).unwrap();
}

#[test]
fn restore_returns_no_zeros_for_discarded_data_and_keeps_older_holes() {
    const SIZE: u64 = 5 << 20;
    let cluster = TestCluster::start(3, 1);
    let (root, backup_path) = (cluster.get_mount_point(0), cluster.get_directory().join("namespace.backup"));
    let contents = Vec::from_iter((0..SIZE).map(|offset| (offset % 251 + 1) as u8));
    let open_file = |name| fs::File::options().write(true).open(root.join(name)).unwrap();
    for name in ["old-hole", "regrown", "rewritten", "punched", "punched-end", "appended", "replaced"] {
        fs::write(root.join(name), &contents).unwrap();
    }
    fs::hard_link(root.join("punched"), root.join("punched-link")).unwrap();
    punch_hole(&open_file("old-hole"), 100, 50);
    cluster.run_command(&["backup", "namespace", backup_path.to_str().unwrap()]);

    open_file("regrown").set_len(1000).unwrap();
    open_file("regrown").set_len(SIZE).unwrap();
    open_file("rewritten").set_len(1000).unwrap();
    open_file("rewritten").write_all_at(&contents[1000..], 1000).unwrap();
    punch_hole(&open_file("punched"), 100, 50);
    punch_hole(&open_file("punched-end"), SIZE - 50, 50);
    open_file("appended").write_all_at(b"newer", SIZE).unwrap();
    fs::write(root.join("replacement"), "newer").unwrap();
    wait_until("the server reports the data", || get_stored_bytes(&cluster) >= 6 * SIZE - 1000);
    fs::rename(root.join("replacement"), root.join("replaced")).unwrap();
    wait_until("the replaced data is deleted", || get_stored_bytes(&cluster) < 6 * SIZE - 1000);
    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    cluster.run_local("start", &MEMBER_NAMES);
    let report = &cluster.run_json(&["restore", "namespace", backup_path.to_str().unwrap()])["missing_data"];

    wait_until("the mount has a new session", || fs::File::open(root.join("old-hole")).is_ok());
    let read_file = |name: &str| fs::read(root.join(name.trim_start_matches('/')));
    let punched_contents = [&contents[..100], &[0; 50], &contents[150..]].concat();
    assert!(read_file("old-hole").unwrap() == punched_contents);
    for (name, size) in [("regrown", 1000), ("rewritten", SIZE), ("punched-end", SIZE - 50), ("appended", SIZE)] {
        assert!(read_file(name).unwrap() == contents[..size as usize], "{name}");
    }
    for name in ["punched", "punched-link", "replaced"] {
        assert_eq!(read_file(name).unwrap_err().kind(), ErrorKind::NotFound, "{name}");
    }
    let quarantine_path = report["quarantine_paths"]["/punched"].as_str().unwrap();
    assert!(read_file(quarantine_path).unwrap() == punched_contents);
    let expected_report = json!({
        "omitted_paths": ["/replaced"],
        "shortened_sizes": { "/regrown": 1000, "/punched-end": SIZE - 50 },
        "quarantine_paths": { "/punched": quarantine_path, "/punched-link": quarantine_path },
    });
    assert_eq!(*report, expected_report);
    open_file("appended").set_len(SIZE + 5).unwrap();
    assert_eq!(read_file("appended").unwrap()[SIZE as usize..], [0; 5]);
}
