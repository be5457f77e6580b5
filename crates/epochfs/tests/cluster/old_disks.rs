//! Storage servers that are missing after a restart, or that return with old or empty disks or directories.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::*;

/// Starts a cluster in which `storage-0` to `storage-2` are the members of every group.
fn start_three_servers(options: &[&str]) -> TestCluster {
    TestCluster::start_with_options(3, 2, &[&["--groups", "4"], options].concat())
}

/// Saves random bytes at the start of a file through the first mount, and returns them.
fn overwrite_file(cluster: &TestCluster, length: u64) -> Vec<u8> {
    let (path, data) = (cluster.get_mount_point(0).join("file"), generate_random_bytes(length));
    let mut file = fs::File::options().create(true).truncate(false).write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, &data).unwrap();
    file.sync_all().unwrap();
    data
}

fn check_file(cluster: &TestCluster, expected_data: &[u8]) {
    assert_file_equals(&cluster.get_mount_point(1).join("file"), expected_data);
}

fn verify_copies(cluster: &TestCluster) {
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
}

/// A directory, and a copy of it.
struct Backup {
    directory: PathBuf,
    copy: PathBuf,
}

impl Backup {
    /// Copies `subdirectory` of the server `name` while that is paused.
    fn create(cluster: &TestCluster, name: &str, subdirectory: impl AsRef<Path>) -> Self {
        let directory = cluster.get_node(name).directory.join(subdirectory);
        let copy = cluster.get_directory().join(format!("{name}.old"));
        cluster.pause_node(name);
        expect_success(Command::new("cp").arg("-a").arg(&directory).arg(&copy));
        cluster.send_signal(name, Signal::CONT);
        Self { directory, copy }
    }

    fn restore_directory(self) {
        fs::remove_dir_all(&self.directory).unwrap();
        fs::rename(self.copy, self.directory).unwrap();
    }
}

/// Overwrites a file, crashes all servers, and restarts two with disks from before. Returns the old and the new data.
fn restart_two_servers_on_old_disks(cluster: &TestCluster) -> [Vec<u8>; 2] {
    let old_data = overwrite_file(cluster, MIB);
    let backups = ["storage-0", "storage-1"].map(|name| Backup::create(cluster, name, ""));
    let new_data = overwrite_file(cluster, MIB);
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|name| cluster.kill_node(name));
    backups.into_iter().for_each(Backup::restore_directory);
    cluster.run_local("start", &["storage-0", "storage-1"]);
    [old_data, new_data]
}

/// Waits until `status` offers to continue without `storage-2`, and returns the arguments of that command.
fn wait_for_continuation_command(cluster: &TestCluster) -> Vec<String> {
    let mut command = None;
    wait_until("the status names the missing member", || {
        let status = cluster.run_command(&["status"]);
        let is_command = |text: &&str| *text == "epochfs server continue-without storage-2 --accept-loss-if-restored";
        command = status.split('`').find(is_command).map(str::to_owned);
        command.is_some()
    });
    command.unwrap().split_whitespace().skip(1).map(str::to_owned).collect()
}

#[test]
fn two_old_disks_wait_for_the_third_member() {
    let cluster = start_three_servers(&[]);
    let [_, new_data] = restart_two_servers_on_old_disks(&cluster);
    wait_for_continuation_command(&cluster);
    assert_eq!(cluster.get_status()["health"], "unavailable");
    let status = cluster.run_command(&["status"]);
    assert!(!status.contains("remove --lost"), "{status}");
    cluster.run_local("start", &["storage-2"]);
    check_file(&cluster, &new_data);
    verify_copies(&cluster);
}

#[test]
fn copies_are_equal_after_a_continuation_from_old_disks_and_the_return_of_the_third_member() {
    let cluster = start_three_servers(&[]);
    cluster.run_command(&["migration", "set", "--repair-delay", "1h"]);
    cluster.run_local("add-server", &[]);
    cluster.run_command(&["server", "drain", "storage-3", "--wait"]);
    let [old_data, _] = restart_two_servers_on_old_disks(&cluster);
    cluster.run_command(&["server", "add", "storage-3"]);
    let arguments = wait_for_continuation_command(&cluster);
    let mut arguments = Vec::from_iter(arguments.iter().map(String::as_str));
    assert_contains(&cluster.run_refused(&arguments), "may lack saved writes");
    arguments.push("--accept-stale-data");
    assert_contains(&cluster.run_command(&arguments), "saved writes");
    assert_contains(&cluster.run_command(&arguments), "Nothing to change");
    check_file(&cluster, &old_data);
    wait_until("every group has new members", || cluster.get_status()["groups"]["changing"] == 0);
    cluster.run_local("start", &["storage-2"]);
    wait_until("the status names the kept writes", || cluster.run_command(&["status"]).contains("are kept there"));
    assert_eq!(cluster.get_status()["health"], "degraded");
    let damaged_files = cluster.run_command(&["locate", "--damaged"]);
    assert_contains(&damaged_files, "/file");
    assert_contains(&damaged_files, "newer on storage-2");
    cluster.run_command(&["discard-lost-data"]);
    wait_until("the health is ok", || cluster.get_status()["health"] == "ok");
    verify_copies(&cluster);
    assert_eq!(cluster.get_server_status("storage-2")["state"], "active");
}

fn wait_for_proposals(cluster: &TestCluster) {
    wait_until("no group is changing its members", || cluster.get_status()["groups"]["changing"] == 0);
}

#[test]
fn data_that_two_old_disks_may_lack_is_listed_and_fails_after_the_loss_of_the_third_member() {
    let cluster = start_three_servers(&[]);
    cluster.run_local("add-server", &[]);
    cluster.run_command(&["server", "drain", "storage-3", "--wait"]);
    restart_two_servers_on_old_disks(&cluster);
    cluster.run_command(&["server", "add", "storage-3"]);
    wait_for_continuation_command(&cluster);
    cluster.run_refused(&["server", "remove", "--lost", "storage-2"]);
    cluster.run_command(&["server", "remove", "--lost", "--accept-data-loss", "storage-2"]);
    cluster.run_command(&["discard-lost-data", "--erase-suspected-copies"]);
    cluster.run_command(&["migration", "wait"]);
    assert_contains(&cluster.run_command(&["locate", "--damaged"]), "/file");
    let error = fs::read(cluster.get_mount_point(1).join("file")).map(|data| data.len()).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::EIO));
}

/// Saves a file, and makes `storage-2` its only complete member, beside `storage-3` and `storage-4`. Returns the data.
fn add_incomplete_members(cluster: &TestCluster) -> Vec<u8> {
    for _ in 0..3 {
        cluster.run_local("add-server", &[]);
    }
    cluster.run_command(&["server", "drain", "storage-3", "storage-4", "storage-5", "--wait"]);
    let old_data = overwrite_file(cluster, MIB);
    verify_copies(cluster);
    cluster.run_command(&["migration", "pause"]);
    // A separate addition could replace `storage-2` in a group.
    cluster.run_command(&["server", "add", "storage-3", "storage-4", "--drain", "storage-0", "storage-1"]);
    wait_for_proposals(cluster);
    // A save in every group makes the new members sync its configuration, which their copies must have.
    fs::write(cluster.get_mount_point(0).join("other"), generate_random_bytes(16 * MIB)).unwrap();
    old_data
}

fn signal_map_members(cluster: &TestCluster, signal: Signal) {
    let members = cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("map-"));
    members.for_each(|node| cluster.send_signal(&node.name, signal));
}

/// Kills `storage-0` to `storage-4`. Stopping all first prevents a configuration change between the crashes.
fn crash_five_servers(cluster: &TestCluster) {
    let names = [0, 1, 2, 3, 4].map(|index| format!("storage-{index}"));
    names.iter().for_each(|name| cluster.send_signal(name, Signal::STOP));
    names.iter().for_each(|name| cluster.kill_node(name));
}

/// Overwrites a file of which only `storage-2` is a complete member, kills all servers, and gives the other two members
/// their disks from before. Returns the old and the new data.
fn crash_with_incomplete_members(cluster: &TestCluster) -> [Vec<u8>; 2] {
    let old_data = add_incomplete_members(cluster);
    // The map service would replace a server that is paused for a slow copy, or that crashes first.
    signal_map_members(cluster, Signal::STOP);
    let backups = ["storage-3", "storage-4"].map(|name| Backup::create(cluster, name, ""));
    // The second overwrite tells every member that the first is durable, so that `storage-2` reclaims `old_data`.
    overwrite_file(cluster, MIB);
    let new_data = overwrite_file(cluster, MIB);
    crash_five_servers(cluster);
    backups.into_iter().for_each(Backup::restore_directory);
    signal_map_members(cluster, Signal::CONT);
    [old_data, new_data]
}

/// Continues without `storage-2`, the only complete member, from two old disks.
///
/// The former members `storage-0` and `storage-1` have the old data, and are down. Returns the old and the new data.
fn continue_from_incomplete_members() -> (TestCluster, [Vec<u8>; 2]) {
    let cluster = start_three_servers(&[]);
    let data = crash_with_incomplete_members(&cluster);
    cluster.run_local("start", &["storage-3", "storage-4"]);
    wait_for_continuation_command(&cluster);
    cluster.run_command(&["server", "add", "storage-5"]);
    cluster.run_command(&["server", "continue-without", "storage-2", "--accept-stale-data"]);
    wait_for_proposals(&cluster);
    (cluster, data)
}

#[test]
fn skipped_member_restores_the_saved_data_after_a_continuation_from_incomplete_members() {
    let (cluster, [_, new_data]) = continue_from_incomplete_members();
    cluster.run_local("start", &["storage-2"]);
    wait_until("every group is available", || cluster.get_status()["health"] != "unavailable");
    check_file(&cluster, &new_data);
}

#[test]
fn continuation_from_incomplete_members_accepts_writes_once_the_skipped_member_is_lost() {
    let (cluster, [old_data, _]) = continue_from_incomplete_members();
    assert_eq!(cluster.get_status()["health"], "unavailable");
    assert_contains(&cluster.run_command(&["status"]), "wait for storage-2: no other member has a complete copy");
    cluster.run_local("start", &["storage-0", "storage-1"]);
    check_file(&cluster, &old_data);
    cluster.run_command(&["server", "remove", "--lost", "--accept-data-loss", "storage-2"]);
    check_file(&cluster, &old_data);
    check_file(&cluster, &overwrite_file(&cluster, MIB));
}

/// The map service runs, and gives the groups of a paused member back to the draining servers before the overwrite.
#[test]
fn old_disks_of_incomplete_members_wait_for_the_servers_that_replaced_one() {
    let cluster = start_three_servers(&[]);
    add_incomplete_members(&cluster);
    signal_map_members(&cluster, Signal::STOP);
    let backups = ["storage-3", "storage-4"].map(|name| Backup::create(&cluster, name, ""));
    cluster.pause_node("storage-4");
    signal_map_members(&cluster, Signal::CONT);
    overwrite_file(&cluster, 16 * MIB);
    let new_data = overwrite_file(&cluster, 16 * MIB);
    crash_five_servers(&cluster);
    backups.into_iter().for_each(Backup::restore_directory);
    cluster.run_local("start", &["storage-3", "storage-4"]);
    wait_until("the status names storage-2 and a draining server", || {
        let prefix = "epochfs server continue-without storage-";
        let is_command = |text: &str| text.strip_prefix(prefix).is_some_and(|names| names.contains(" storage-2"));
        cluster.run_command(&["status"]).split('`').any(is_command)
    });
    assert_eq!(cluster.get_status()["health"], "unavailable");
    let refusal = cluster.run_refused(&[
        "server",
        "continue-without",
        "storage-0,storage-1,storage-2",
        "--accept-loss-if-restored",
    ]);
    assert_contains(&refusal, "may lack saved writes");
    cluster.run_local("start", &["storage-0", "storage-1", "storage-2"]);
    check_file(&cluster, &new_data);
    cluster.run_command(&["migration", "resume"]);
    verify_copies(&cluster);
}

#[test]
fn two_empty_disks_after_a_crash_of_all_servers_need_no_operator() {
    let cluster = start_three_servers(&[]);
    let data = overwrite_file(&cluster, 8 * MIB);
    cluster.kill_node("storage-2");
    ["storage-0", "storage-1"].iter().for_each(|name| cluster.destroy_node(name));
    cluster.run_local("start", &["storage-0", "storage-1", "storage-2"]);
    check_file(&cluster, &data);
    verify_copies(&cluster);
}

#[test]
fn two_missing_servers_after_a_clean_shutdown_need_no_operator() {
    let cluster = TestCluster::start_with_options(5, 2, &["--groups", "16"]);
    let data = overwrite_file(&cluster, 16 * MIB);
    cluster.run_local("down", &[]);
    let nodes = cluster.list_nodes();
    let names = nodes.iter().map(|node| node.name.as_str()).filter(|name| !["storage-0", "storage-1"].contains(name));
    cluster.run_local("start", &Vec::from_iter(names));
    wait_until("every group is available", || cluster.get_status()["health"] == "degraded");
    check_file(&cluster, &data);
    check_file(&cluster, &overwrite_file(&cluster, 16 * MIB));
}

#[test]
fn server_with_one_old_directory_is_complete_only_after_its_repair() {
    let cluster = start_three_servers(&["--directories", "2"]);
    overwrite_file(&cluster, 4 * MIB);
    let backup = Backup::create(&cluster, "storage-0", "1");
    let data = overwrite_file(&cluster, 16 * MIB);
    cluster.kill_node("storage-0");
    backup.restore_directory();
    cluster.run_local("start", &["storage-0"]);
    cluster.run_command(&["migration", "wait"]);
    ["storage-1", "storage-2"].iter().for_each(|name| cluster.destroy_node(name));
    check_file(&cluster, &data);
}
