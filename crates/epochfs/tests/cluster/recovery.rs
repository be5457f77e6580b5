//! Repair, catch-up after a restart, corrupt copies, and pools with fewer than three servers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use crate::support::*;

/// Saves a new file of random bytes through the first mount, and returns its contents.
fn save_file(cluster: &TestCluster, name: &str, length: u64) -> Vec<u8> {
    let (path, data) = (cluster.get_mount_point(0).join(name), generate_random_bytes(length));
    let file = File::create_new(path).unwrap();
    file.write_all_at(&data, 0).unwrap();
    file.sync_all().unwrap();
    data
}

/// Inverts the stored copy of `data[offset]` in a server's data directory.
fn corrupt_stored_byte(directory: &Path, data: &[u8], offset: usize) {
    let pattern = &data[offset..offset + 16];
    let find_pattern = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.unwrap().path();
        let position = fs::read(&path).ok()?.windows(pattern.len()).position(|window| window == pattern)?;
        Some((path, position))
    };
    let (path, position) = fs::read_dir(directory).unwrap().find_map(find_pattern).expect("the byte is not stored");
    File::options().write(true).open(path).unwrap().write_all_at(&[!pattern[0]], position as u64).unwrap();
}

#[test]
fn write_that_was_saved_while_one_server_was_down_survives_two_more_losses() {
    let cluster = TestCluster::start(4, 2);
    cluster.destroy_node("storage-0");
    let data = save_file(&cluster, "file", 32 * MIB);
    cluster.destroy_node("storage-1");
    cluster.destroy_node("storage-2");
    assert_file_equals(&cluster.get_mount_point(1).join("file"), &data);
}

#[test]
fn pool_continues_after_the_loss_of_data_that_was_not_copied_yet() {
    let cluster = TestCluster::start_with_options(6, 2, &["--groups", "16"]);
    cluster.run_command(&["server", "drain", "storage-3,storage-4,storage-5", "--wait"]);
    let (data, old_names) = (save_file(&cluster, "old", MIB / 2), ["storage-0", "storage-1", "storage-2"]);
    // No setting delays the repair of a last copy, but a block without a valid copy prevents it.
    old_names.iter().for_each(|name| corrupt_stored_byte(&cluster.get_node(name).directory, &data, 100));
    cluster.run_command(&["server", "add", "storage-3,storage-4,storage-5"]);
    for name in old_names {
        cluster.destroy_node(name);
        wait_until("the server is replaced", || {
            cluster.get_server_status(name)["is_up"] == false && cluster.get_status()["groups"]["changing"] == 0
        });
    }
    cluster.run_command(&["server", "remove", "--lost", "--accept-data-loss", "storage-0,storage-1,storage-2"]);
    assert!(cluster.run_json(&["discard-lost-data"])["group_count"].as_u64() > Some(0));
    cluster.run_command(&["migration", "wait"]);

    let [old_path, new_path] = ["old", "new"].map(|name| cluster.get_mount_point(1).join(name));
    assert_eq!(fs::read(&old_path).map(|data| data.len()).unwrap_err().raw_os_error(), Some(libc::EIO));
    fs::remove_file(old_path).unwrap();
    let stripe_count = cluster.get_status()["groups"]["total"].as_u64().unwrap();
    let file = File::create_new(&new_path).unwrap();
    file.set_len(stripe_count * 4 * MIB).unwrap();
    // The new file has a hole in every group.
    for index in 0..stripe_count {
        let mut buffer = [1];
        file.read_exact_at(&mut buffer, index * 4 * MIB).unwrap();
        assert_eq!(buffer, [0]);
    }
    drop(file);
    cluster.run_command(&["verify"]);
}

#[test]
fn two_servers_serve_reads_and_hold_writes_until_a_third_returns() {
    let cluster = TestCluster::start(3, 2);
    let old_data = save_file(&cluster, "old", 8 * MIB);
    cluster.kill_node("storage-0");
    // The writer is a process: every child of this one would inherit its descriptor, and wait when it closes that.
    let (source_path, new_data) = (cluster.get_directory().join("source"), generate_random_bytes(8 * MIB));
    fs::write(&source_path, &new_data).unwrap();
    let mut writer =
        ChildGuard(Command::new("cp").arg(source_path).arg(cluster.get_mount_point(0).join("new")).spawn().unwrap());
    assert_file_equals(&cluster.get_mount_point(1).join("old"), &old_data);
    wait_until("the status is unavailable", || cluster.get_status()["health"] == "unavailable");
    assert_eq!(writer.0.try_wait().unwrap(), None, "a write was saved with two copies");
    cluster.run_local("start", &["storage-0"]);
    assert!(writer.0.wait().unwrap().success());
    assert_file_equals(&cluster.get_mount_point(1).join("new"), &new_data);
}

#[test]
fn restarted_server_fetches_only_what_it_missed() {
    let cluster = TestCluster::start(4, 1);
    cluster.run_command(&["migration", "set", "--repair-delay", "1h"]);
    save_file(&cluster, "old", 128 * MIB);
    cluster.kill_node("storage-0");
    save_file(&cluster, "new", 16 * MIB);
    cluster.run_local("start", &["storage-0"]);
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
    let moved_bytes = cluster.get_status()["migration"]["moved_bytes"].as_u64().unwrap();
    assert!((1..=16 * MIB).contains(&moved_bytes), "moved_bytes is {moved_bytes}");
}

#[test]
fn extent_with_a_corrupt_block_in_every_copy_is_read_and_repaired() {
    let cluster = TestCluster::start(3, 2);
    let data = save_file(&cluster, "file", MIB / 2);
    for index in 0..3 {
        corrupt_stored_byte(&cluster.get_node(&format!("storage-{index}")).directory, &data, 100 + index * 65_536);
    }
    assert_file_equals(&cluster.get_mount_point(1).join("file"), &data);
    cluster.run_command(&["verify"]);
    let count_repairs =
        |index| cluster.get_server_status(&format!("storage-{index}"))["repaired_extent_count"].as_u64();
    wait_until("every server has reported a repair", || (0..3).all(|index| count_repairs(index) >= Some(1)));
}

#[test]
fn block_that_is_corrupt_in_every_copy_gives_an_error_and_fails_verify() {
    let cluster = TestCluster::start(3, 2);
    let data = save_file(&cluster, "file", MIB / 2);
    for index in 0..3 {
        corrupt_stored_byte(&cluster.get_node(&format!("storage-{index}")).directory, &data, 100);
    }
    let error = fs::read(cluster.get_mount_point(1).join("file")).map(|data| data.len()).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
    cluster.run_refused(&["verify"]);
    let has_diagnosis = || cluster.run_command(&["status"]).contains("Corrupt extents");
    wait_until("the status names the corrupt copies", has_diagnosis);
    fs::remove_file(cluster.get_mount_point(0).join("file")).unwrap();
    wait_until("the deletion has ended the diagnosis", || !has_diagnosis());
}

#[test]
fn block_that_is_corrupt_on_every_server_is_reported_until_it_is_overwritten() {
    let cluster = TestCluster::start(3, 2);
    let data = save_file(&cluster, "corrupt", MIB / 2);
    save_file(&cluster, "intact", MIB / 2);
    for name in ["storage-0", "storage-1", "storage-2"] {
        corrupt_stored_byte(&cluster.get_node(name).directory, &data, 100);
    }
    cluster.run_refused(&["verify"]);
    wait_until("the block is reported", || cluster.get_status()["health"] == "unavailable");
    let files = cluster.run_json(&["locate", "--damaged"]);
    assert_eq!(Vec::from_iter(files.as_array().unwrap().iter().map(|file| &file["path"])), ["/corrupt"]);

    let path = cluster.get_mount_point(1).join("corrupt");
    File::options().write(true).open(&path).unwrap().write_all_at(&data, 0).unwrap();
    wait_until("the report is withdrawn", || cluster.get_status()["health"] == "ok");
    assert_file_equals(&path, &data);
}
