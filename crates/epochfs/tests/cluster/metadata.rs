//! The metadata service's leader changes, backups and benchmark, with real processes and mounts.

use std::fs;
use std::os::unix::fs::FileExt;

use crate::support::{TestCluster, assert_contains, wait_until};

const MEMBER_NAMES: [&str; 5] = ["metadata-0", "metadata-1", "metadata-2", "metadata-3", "metadata-4"];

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
fn backup_restores_a_lost_namespace_and_keeps_newer_data() {
    let cluster = TestCluster::start(3, 1);
    let (root, backup_path) = (cluster.get_mount_point(0), cluster.get_directory().join("namespace.backup"));
    let backup = backup_path.to_str().unwrap();
    fs::create_dir(root.join("run")).unwrap();
    fs::write(root.join("run/kept"), "forecast").unwrap();
    fs::write(root.join("run/shrunk"), "analysis").unwrap();
    cluster.run_command(&["backup", "namespace", backup]);
    fs::write(root.join("run/newer"), vec![1; 1 << 20]).unwrap();
    fs::File::options().write(true).open(root.join("run/shrunk")).unwrap().set_len(2).unwrap();
    assert_contains(&cluster.run_refused(&["restore", "namespace", backup]), "the namespace is not empty");

    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    cluster.run_local("start", &MEMBER_NAMES);
    let damaged_path = cluster.get_directory().join("damaged.backup");
    fs::write(&damaged_path, fs::read(&backup_path).unwrap().split_last().unwrap().1).unwrap();
    assert_contains(&cluster.run_refused(&["restore", "namespace", damaged_path.to_str().unwrap()]), "incomplete");
    for _ in 0..2 {
        assert_eq!(cluster.run_json(&["restore", "namespace", backup])["inode_count"], 4);
    }

    wait_until("the mount has a new session", || fs::File::open(root.join("run/kept")).is_ok());
    assert_eq!(fs::read_to_string(root.join("run/kept")).unwrap(), "forecast");
    assert!(!root.join("run/newer").exists());
    fs::File::options().write(true).open(root.join("run/shrunk")).unwrap().write_all_at(b"ALYSIS", 2).unwrap();
    assert_eq!(fs::read_to_string(root.join("run/shrunk")).unwrap(), "anALYSIS");
    assert!(get_stored_bytes(&cluster) >= 1 << 20);
    cluster.run_command(&["restore", "release-data"]);
    wait_until("the newer file's data is deleted", || get_stored_bytes(&cluster) < 1 << 20);
    assert_eq!(fs::read_to_string(root.join("run/kept")).unwrap(), "forecast");
}
