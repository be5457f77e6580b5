//! The commands with which an operator finds out what is wrong.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::*;

fn list_strings(array: &Value) -> BTreeSet<String> {
    array.as_array().unwrap().iter().map(|name| name.as_str().unwrap().to_owned()).collect()
}

#[test]
fn locate_names_the_servers_whose_loss_damages_a_file() {
    let cluster = TestCluster::start(6, 1);
    let paths: Vec<_> = (0..40).map(|index| cluster.get_mount_point(0).join(format!("file {index}"))).collect();
    let data = generate_random_bytes(1000);
    paths.iter().for_each(|path| std::fs::write(path, &data).unwrap());
    let list_servers = |path: &std::path::PathBuf| {
        // A path in a mount needs no configuration file.
        let location: Value =
            serde_json::from_str(&expect_success(create_command(&["locate", "--json"]).arg(path))).unwrap();
        assert_eq!([&location["size_bytes"], &location["stripe_count"]], [1000, 1]);
        list_strings(&location["stripes"][0]["servers"])
    };
    let servers: Vec<_> = paths.iter().map(list_servers).collect();
    assert_eq!(list_strings(&cluster.run_json(&["locate", "/file 0"])["stripes"][0]["servers"]), servers[0]);
    assert_contains(&cluster.run_refused(&["locate", "/missing"]), "cannot find /missing");
    assert_contains(&cluster.run_refused(&["locate", "/"]), "not a regular file");
    assert_eq!(cluster.run_json(&["locate", "--damaged"]), Value::Array(Vec::new()));

    servers[0].iter().for_each(|name| cluster.send_signal(name, Signal::KILL));
    wait_until("the servers are down", || {
        servers[0].iter().all(|name| cluster.get_server_status(name)["is_up"] == false)
    });
    assert_eq!(cluster.get_status()["health"], "unavailable");
    assert_contains(&cluster.run_refused(&["verify"]), "do not have three equal, valid copies");
    let expected: BTreeSet<_> =
        (0..paths.len()).filter(|index| servers[*index] == servers[0]).map(|index| format!("/file {index}")).collect();
    let list_damaged_paths = |is_lost: bool| {
        let files = cluster.run_json(&["locate", "--damaged"]);
        let files = files.as_array().unwrap().iter().filter(|file| file["is_lost"] == is_lost);
        list_strings(&files.map(|file| file["path"].clone()).collect())
    };
    assert_eq!(list_damaged_paths(false), expected);

    let names = Vec::from_iter(servers[0].iter().cloned()).join(",");
    assert_contains(&cluster.run_refused(&["server", "remove", "--lost", &names]), "--accept-data-loss");
    let dry_run =
        cluster.create_command(&["server", "remove", "--lost", &names, "--dry-run", "--json"]).output().unwrap();
    let report: Value = serde_json::from_slice(&dry_run.stdout).unwrap();
    assert!(!dry_run.status.success() && report["damaged_group_count"].as_u64() > Some(0), "{dry_run:?}");
    assert_eq!(list_damaged_paths(false), expected);
    cluster.run_command(&["server", "remove", "--lost", "--accept-data-loss", &names]);
    assert_eq!(list_damaged_paths(true), expected);
    for (path, _) in paths.iter().zip(&servers).filter(|(_, names)| **names != servers[0]) {
        assert_file_equals(path, &data);
    }

    assert!(cluster.run_json(&["discard-lost-data"])["group_count"].as_u64() > Some(0));
    cluster.run_command(&["migration", "wait"]);
    assert_eq!(cluster.run_json(&["discard-lost-data"])["group_count"], 0);
    assert_eq!(list_damaged_paths(true), expected);
    for (path, names) in paths.iter().zip(&servers) {
        let expected_result = if *names == servers[0] { Err(Some(libc::EIO)) } else { Ok(data.clone()) };
        assert_eq!(std::fs::read(path).map_err(|error| error.raw_os_error()), expected_result);
        std::fs::write(path, &data).unwrap();
        assert_file_equals(path, &data);
    }
    assert_eq!((list_damaged_paths(true), &cluster.get_status()["health"]), (BTreeSet::new(), &"ok".into()));
}

#[test]
fn client_list_and_status_show_which_client_writes() {
    let cluster = TestCluster::start_with_options(3, 2, &[]);
    wait_until("only mount-1 has a write rate", || {
        std::fs::write(cluster.get_mount_point(1).join("file"), [1; 65_536]).unwrap();
        let (clients, status) = (cluster.run_json(&["client", "list"]), cluster.run_json(&["status"]));
        let writers = clients.as_array().unwrap().iter().filter(|client| client["written_bytes_per_second"] != 0);
        writers.map(|client| &client["name"]).eq(["mount-1"])
            && status["busiest_clients"].as_array().unwrap().iter().map(|client| &client["name"]).eq(["mount-1"])
    });
    wait_until("no client is busy", || cluster.run_json(&["status"])["busiest_clients"][0].is_null());
}

#[test]
fn evicting_a_paused_client_releases_its_file() {
    let cluster = TestCluster::start_with_options(3, 2, &["--session-timeout", "1h"]);
    let output = format!("of={}", cluster.get_mount_point(0).join("file").display());
    let mut command = Command::new("dd");
    let mut writer = command
        .args([&output, "bs=1", "conv=fsync", "status=none"])
        .stdin(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let find_client = |name: &str| {
        cluster.run_json(&["client", "list"]).as_array().unwrap().iter().find(|client| client["name"] == name).cloned()
    };
    wait_until("the file is open", || find_client("mount-0").unwrap()["open_file_count"] == 1);
    cluster.send_signal("mount-0", Signal::STOP);

    let path = cluster.get_mount_point(1).join("file");
    let second_writer = std::thread::spawn({
        let path = path.clone();
        move || std::fs::write(path, "second")
    });
    wait_until("the status names the client", || cluster.run_command(&["status"]).contains("mount-0 (session"));
    assert!(!second_writer.is_finished());
    assert_contains(&cluster.run_refused(&["client", "evict", "mount-9"]), "no client is named");
    let session_id = cluster.run_json(&["client", "evict", "mount-0"])[0]["session_id"].to_string();
    cluster.run_command(&["client", "evict", &session_id]);
    second_writer.join().unwrap().unwrap();
    assert_eq!(find_client("mount-0"), None);

    cluster.send_signal("mount-0", Signal::CONT);
    writer.stdin.take().unwrap().write_all(b"x").unwrap();
    assert!(!writer.wait().unwrap().success(), "the evicted client's write must fail");
    assert_file_equals(&path, b"second");
}

#[test]
fn status_reports_services_that_lack_members() {
    let cluster = TestCluster::start(3, 0);
    cluster.kill_node("map-4");
    wait_until("the status names the member", || cluster.run_command(&["status"]).contains("cannot reach map-4"));
    assert_eq!(cluster.get_status()["health"], "degraded");

    ["metadata-0", "metadata-1", "metadata-2"].iter().for_each(|name| cluster.kill_node(name));
    let status = cluster.get_status();
    assert_eq!([&status["health"], &status["diagnoses"][0]["kind"]], ["unavailable", "metadata_unavailable"]);

    ["map-0", "map-1"].iter().for_each(|name| cluster.kill_node(name));
    let output = cluster.run_command(&["status", "--request-timeout", "1s"]);
    assert_contains(&output, "health:    unavailable");
    assert_contains(&output, "do not answer: map-0, map-1, map-4");
    let status = cluster.run_json(&["status", "--request-timeout", "1s"]);
    for pointer in ["/epoch", "/migration/remaining_bytes", "/migration/moved_bytes", "/migration/eta_seconds"] {
        assert_eq!(status.pointer(pointer), Some(&Value::Null), "{pointer}");
    }
    assert_eq!(status["servers"], Value::Array(Vec::new()));
    ["map-2", "map-3"].iter().for_each(|name| cluster.kill_node(name));
    assert_contains(&cluster.run_refused(&["status", "--request-timeout", "1s"]), "no leader of the map service");
    cluster.run_local("up", &[]);
    wait_until("the cluster has recovered", || cluster.get_status()["health"] == "ok");
}

#[test]
fn suggested_commands_work_as_printed() {
    let cluster = TestCluster::start(3, 0);
    cluster.run_local("add-server", &["--standby"]);
    let create_with_option = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.arg("--config").arg(cluster.get_directory().join("admin.toml"));
        command
    };
    let run_suggestion = |text: String| {
        let script = format!(r#"epochfs() {{ "$0" "$@"; }}; {}"#, text.split('`').nth(1).unwrap());
        expect_success(Command::new("sh").args(["-c", &script, EXECUTABLE]).env_remove("EPOCHFS_CONFIG"));
        cluster.get_server_status("storage-3")
    };
    assert_eq!(run_suggestion(expect_success(&mut create_with_option(&["status"])))["state"], "active");
    let server = run_suggestion(expect_failure(&mut create_with_option(&["server", "remove", "storage-3"])));
    assert_eq!((&server["drain_percent"], &server["is_removable"]), (&100.into(), &true.into()));
}

#[test]
fn benchmark_fails_on_a_wrong_byte() {
    let directory = tempfile::tempdir().unwrap();
    let create_benchmark = |phase| {
        let mut command = create_command(&[
            "bench",
            "checkpoint",
            "--ranks",
            "2",
            "--size",
            "100KiB",
            "--seed",
            "5",
            "--phase",
            phase,
        ]);
        command.arg(directory.path());
        command
    };
    expect_success(&mut create_benchmark("write,verify"));
    let path = directory.path().join("checkpoint-5/file-per-process-1");
    let mut data = std::fs::read(&path).unwrap();
    data[70_000] ^= 1;
    data.truncate(data.len() - 2);
    std::fs::write(&path, data).unwrap();
    assert_contains(&expect_failure(&mut create_benchmark("verify,delete")), "3 bytes of checkpoint-5 are wrong");
    assert!(path.exists());
}

#[test]
fn evicted_client_does_not_read_from_its_cache() {
    let cluster = TestCluster::start_with_options(3, 2, &["--session-timeout", "1h"]);
    let [path, other_path] = [0, 1].map(|index| cluster.get_mount_point(index).join("file"));
    std::fs::write(&other_path, "old").unwrap();
    for is_paused in [false, true] {
        let script = r#"exec 3<"$0" 4<"$0"; cat <&3; read -r; cat <&4"#;
        let mut command = Command::new("bash");
        command.args(["-c", script]).arg(&path).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut reader = ChildGuard(command.spawn().unwrap());
        let mut output = reader.0.stdout.take().unwrap();
        output.read_exact(&mut [0; 3]).unwrap();
        if is_paused {
            cluster.send_signal("mount-0", Signal::STOP);
        }
        cluster.run_command(&["client", "evict", "mount-0"]);
        std::fs::write(&other_path, "new").unwrap();
        drop(reader.0.stdin.take());
        cluster.send_signal("mount-0", Signal::CONT);
        assert_eq!(std::io::read_to_string(output).unwrap(), "");
        assert!(!reader.0.wait().unwrap().success());
        assert_file_equals(&path, b"new");
    }
}
