//! Issuing and revoking credentials.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use epochfs_config::Config;
use epochfs_protocol::storage::GetRouting;
use epochfs_transport::TransportError;
use serde_json::Value;

use crate::support::*;

fn get_config_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_directory().join(format!("{name}.toml"))
}

fn load_config(cluster: &TestCluster, name: &str) -> Config {
    Config::load(&get_config_path(cluster, name)).unwrap()
}

/// Returns the states of the credentials with `name`, the valid ones first.
fn list_states(cluster: &TestCluster, name: &str) -> Vec<Value> {
    let rows = cluster.run_json(&["credential", "list"]);
    rows.as_array().unwrap().iter().filter(|row| row["name"] == name).map(|row| row["state"].clone()).collect()
}

/// Returns whether the node at `address` refuses the credential of `config` as revoked.
#[tokio::main(flavor = "current_thread")]
async fn is_refused(config: &Config, address: &str) -> bool {
    let channel = config.create_endpoint().unwrap().get_channel(address, 0);
    let request = GetRouting { known_epoch: Default::default(), wait_milliseconds: 0 };
    channel.call(&request, WAIT_TIMEOUT).await.err() == Some(TransportError::Revoked)
}

fn wait_until_refused_by_all_nodes(cluster: &TestCluster, config: &Config) {
    wait_until("every running node refuses the credential", || {
        let nodes = cluster.list_nodes().into_iter().filter(|node| node.pid.is_some());
        nodes.filter_map(|node| node.address).all(|address| is_refused(config, &address))
    });
}

#[test]
fn removed_server_needs_a_new_credential_and_one_with_new_disks_does_not() {
    let cluster = TestCluster::start(5, 1);
    let (path, data) = (cluster.get_mount_point(0).join("file"), generate_random_bytes(32 * MIB));
    fs::write(&path, &data).unwrap();
    cluster.destroy_node("storage-1");
    cluster.run_local("start", &["storage-1"]);
    cluster.run_command(&["migration", "wait"]);
    assert_eq!(list_states(&cluster, "storage-1"), ["valid"]);

    // The operator's machine need not have the server's file.
    let other_directory = tempfile::tempdir().unwrap();
    let admin_path = other_directory.path().join("admin.toml");
    fs::copy(get_config_path(&cluster, "admin"), &admin_path).unwrap();
    cluster.run_command(&["server", "drain", "storage-0", "--wait"]);
    cluster.run_command(&["server", "remove", "storage-0", "--dry-run"]);
    assert_eq!(list_states(&cluster, "storage-0"), ["valid"]);
    expect_success(create_command(&["server", "remove", "storage-0", "map-0", "--config"]).arg(admin_path));
    assert_eq!(list_states(&cluster, "map-0"), ["valid"]);
    let removed_config = load_config(&cluster, "storage-0");
    wait_until("the removed server has exited", || cluster.get_node("storage-0").pid.is_none());
    wait_until_refused_by_all_nodes(&cluster, &removed_config);
    fs::remove_dir_all(cluster.get_node("storage-0").directory).unwrap();
    let mut start_command = create_command(&["local", "start"]);
    assert_contains(&expect_failure(start_command.arg(cluster.get_directory()).arg("storage-0")), "is revoked");

    cluster.run_command(&["credential", "issue", "storage-0"]);
    expect_success(&mut start_command);
    assert_eq!(list_states(&cluster, "storage-0"), ["valid", "revoked"]);
    wait_until_refused_by_all_nodes(&cluster, &removed_config);
    assert_file_equals(&path, &data);
}

#[test]
fn revoked_mount_cannot_write_to_its_open_file() {
    let cluster = TestCluster::start_with_options(3, 1, &["--session-timeout", "5s"]);
    let mut file = File::create(cluster.get_mount_point(0).join("file")).unwrap();
    file.write_all(b"before").and_then(|()| file.sync_all()).unwrap();
    cluster.run_command(&["credential", "revoke", "client"]);
    wait_until_refused_by_all_nodes(&cluster, &load_config(&cluster, "client"));
    assert!(file.write_all(b"after").and_then(|()| file.sync_all()).is_err());
    assert!(fs::create_dir(cluster.get_mount_point(0).join("directory")).is_err());

    cluster.run_command(&["credential", "issue", "client"]);
    cluster.run_local("up", &["--mounts", "2"]);
    assert_file_equals(&cluster.get_mount_point(1).join("file"), b"before");
}

#[test]
fn commands_are_idempotent_and_refuse_mistakes() {
    let cluster = TestCluster::start(3, 0);
    let path = get_config_path(&cluster, "alice");
    let path = path.to_str().unwrap();
    for is_changed in [true, false] {
        assert_eq!(
            cluster.run_json(&["credential", "issue", "alice", "--role", "administrator"])["is_changed"],
            is_changed
        );
    }
    cluster.run_command(&["status", "--config", path]);
    let empty_directory = tempfile::tempdir().unwrap();
    let empty_path = empty_directory.path().to_str().unwrap();
    wait_until("the map has the credentials of 13 nodes and 2 operators", || {
        cluster.run_json(&["credential", "list", "--directory", empty_path]).as_array().unwrap().len() == 15
    });
    for (arguments, expected) in [
        (&["issue", "alice", "--role", "client"][..], "choose another name"),
        (&["issue", "bob"], "pass --role"),
        (&["issue", "../bob", "--role", "client"], "invalid name"),
        (&["issue", "bob", "--role", "client", "--directory", empty_path], "has no authority.pem"),
        (&["revoke", "bob"], "no credential has the name or ID"),
        (&["revoke", "admin"], "you would lose access"),
        (&["revoke", "storage-0"], "stop it first"),
        (&["revoke", "metadata-0"], "stop it first"),
        (&["revoke", "alice", "--config", get_config_path(&cluster, "client").to_str().unwrap()], "not authorized"),
    ] {
        assert_contains(&cluster.run_refused(&[&["credential"], arguments].concat()), expected);
    }
    assert!(!cluster.run_command(&["credential", "list"]).contains("revoked"));

    for is_changed in [true, false] {
        assert_eq!(cluster.run_json(&["credential", "revoke", "--file", path])["is_changed"], is_changed);
    }
    wait_until_refused_by_all_nodes(&cluster, &load_config(&cluster, "alice"));
    assert_contains(&cluster.run_refused(&["migration", "pause", "--config", path]), "is revoked");
    cluster.run_command(&["credential", "revoke", "metadata-0", "--force"]);
    wait_until("the revoked member has exited", || cluster.get_node("metadata-0").pid.is_none());
}

#[test]
fn revocations_survive_the_loss_of_the_map_service() {
    let cluster = TestCluster::start(3, 0);
    let backup_path = cluster.get_directory().join("map.backup");
    let names = ["before-backup", "after-backup", "after-restore"];
    names.iter().for_each(|name| _ = cluster.run_command(&["credential", "issue", name, "--role", "client"]));
    cluster.run_command(&["credential", "revoke", "before-backup"]);
    cluster.run_command(&["backup", "map", backup_path.to_str().unwrap()]);
    cluster.run_command(&["credential", "revoke", "after-backup"]);
    let (revoked_config, member) = (load_config(&cluster, "after-backup"), cluster.get_node("metadata-0"));
    wait_until_refused_by_all_nodes(&cluster, &revoked_config);
    wait_until("the member has saved both IDs", || {
        fs::read_to_string(member.directory.join("revoked-credentials")).is_ok_and(|text| text.lines().count() == 2)
    });

    let map_names = ["map-0", "map-1", "map-2", "map-3", "map-4"];
    map_names.iter().for_each(|name| cluster.destroy_node(name));
    cluster.kill_node("metadata-0");
    cluster.run_local("start", &["metadata-0"]);
    assert!(is_refused(&revoked_config, &member.address.unwrap()));

    cluster.run_local("start", &map_names);
    assert_contains(&cluster.run_refused(&["credential", "revoke", "after-restore"]), "the map service is empty");
    cluster.run_command(&["restore", "map", backup_path.to_str().unwrap()]);
    assert_eq!(list_states(&cluster, "after-restore"), ["valid"]);
    cluster.run_command(&["credential", "revoke", "after-restore"]);
    for name in names {
        assert_eq!(list_states(&cluster, name), ["revoked"]);
        wait_until_refused_by_all_nodes(&cluster, &load_config(&cluster, name));
    }
}
