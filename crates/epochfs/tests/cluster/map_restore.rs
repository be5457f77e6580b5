//! The restore of a lost map service.

use std::fs;

use crate::support::{TestCluster, assert_contains};

const MEMBER_NAMES: [&str; 5] = ["map-0", "map-1", "map-2", "map-3", "map-4"];

#[test]
fn old_backup_restores_the_current_map_and_loses_no_data() {
    let cluster = TestCluster::start(4, 2);
    let backup_path = cluster.get_directory().join("map.backup");
    let backup = backup_path.to_str().unwrap();
    let write_file = |name: &str| fs::write(cluster.get_mount_point(0).join(name), name.repeat(1 << 21)).unwrap();
    write_file("older");
    cluster.run_command(&["backup", "map", backup]);
    assert_contains(&cluster.run_refused(&["restore", "map", backup]), "the map service is not empty");

    cluster.run_local("add-server", &[]);
    cluster.run_command(&["server", "drain", "storage-0", "--wait"]);
    cluster.destroy_node("storage-0");
    write_file("newer");
    let lost_epoch = cluster.run_json(&["status"])["epoch"].as_u64().unwrap();
    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    cluster.kill_node("storage-4");
    cluster.run_local("start", &MEMBER_NAMES);
    for _ in 0..2 {
        assert!(cluster.run_json(&["restore", "map", backup])["epoch"].as_u64().unwrap() > lost_epoch);
    }

    cluster.run_local("start", &["storage-4"]);
    write_file("newest");
    cluster.run_command(&["migration", "wait"]);
    cluster.run_command(&["verify"]);
    for name in ["older", "newer", "newest"] {
        assert!(
            fs::read_to_string(cluster.get_mount_point(1).join(name)).unwrap() == name.repeat(1 << 21),
            "{name} differs"
        );
    }
}

#[test]
fn restore_is_refused_when_three_servers_may_have_a_newer_map() {
    let cluster = TestCluster::start(4, 0);
    let backup_path = cluster.get_directory().join("map.backup");
    cluster.run_command(&["backup", "map", backup_path.to_str().unwrap()]);
    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|name| cluster.kill_node(name));
    cluster.run_local("start", &MEMBER_NAMES);
    assert_contains(
        &cluster.run_refused(&["restore", "map", backup_path.to_str().unwrap()]),
        "3 servers do not answer",
    );
}

#[test]
fn map_is_restored_without_a_backup_into_a_service_with_more_groups() {
    let cluster = TestCluster::start_with_options(3, 1, &["--groups", "4"]);
    fs::write(cluster.get_mount_point(0).join("file"), "saved").unwrap();
    MEMBER_NAMES.iter().for_each(|name| cluster.destroy_node(name));
    cluster.kill_node("storage-2");
    for name in MEMBER_NAMES {
        let path = cluster.get_directory().join(format!("{name}.toml"));
        let text = fs::read_to_string(&path).unwrap();
        assert_contains(&text, "group_count = 4");
        fs::write(path, text.replace("group_count = 4", "group_count = 100")).unwrap();
    }
    cluster.run_local("start", &MEMBER_NAMES);
    assert_contains(&cluster.run_refused(&["restore", "map"]), "1 servers do not answer (storage-2)");
    cluster.run_command(&["restore", "map", "--accept-stale-data"]);

    cluster.run_local("down", &[]);
    let nodes = cluster.list_nodes();
    cluster.run_local("start", &Vec::from_iter(nodes.iter().map(|node| node.name.as_str())));
    assert_eq!(cluster.get_status()["groups"]["total"], 4);
    assert_eq!(fs::read_to_string(cluster.get_mount_point(0).join("file")).unwrap(), "saved");
}
