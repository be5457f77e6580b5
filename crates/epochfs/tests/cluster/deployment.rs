//! `init`, `serve` and `mount`, as on many machines, and their messages for mistakes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

/// A directory that `epochfs init` fills, with every node on one loopback host.
struct Deployment {
    host: String,
    directory: TempDir,
}

impl Deployment {
    fn new() -> Self {
        let deployment = Self { host: generate_loopback_host(), directory: tempfile::tempdir().unwrap() };
        let hosts = [deployment.host.as_str(); 3].join(",");
        deployment.run_init(&["--map", &hosts, "--storage", &hosts, "--groups", "256"]);
        deployment
    }

    fn run_init(&self, arguments: &[&str]) -> String {
        let mut command = create_command(&["init", "files", "--data-directory", "data"]);
        expect_success(command.args(arguments).current_dir(self.directory.path()))
    }

    fn get_config_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!("files/{name}.toml"))
    }

    fn create_command(&self, config_name: &str, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.arg("--config").arg(self.get_config_path(config_name));
        command
    }

    fn start_node(&self, name: &str) -> ChildGuard {
        let role = name.split('-').next().unwrap();
        ChildGuard(self.create_command(name, &["serve", role]).stderr(Stdio::null()).spawn().unwrap())
    }

    fn run_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&expect_success(self.create_command("admin", arguments).arg("--json"))).unwrap()
    }

    fn add_servers(&self, names: &str) {
        let mut command = self.create_command("admin", &["server", "add", names]);
        wait_until("the servers have registered", || command.output().unwrap().status.success());
        self.run_json(&["migration", "wait"]);
    }

    fn run_benchmark(&self, phase: &str) {
        expect_success(
            &mut self
                .create_command("client", &["bench", "checkpoint", "--size", "1MiB", "--seed", "1", "--phase", phase]),
        );
    }

    /// Returns the error of `serve storage` with a copy of `storage-0.toml` in which `old` is replaced.
    fn serve_with_edit(&self, old: &str, new: &str) -> String {
        let text = fs::read_to_string(self.get_config_path("storage-0")).unwrap();
        assert_contains(&text, old);
        fs::write(self.get_config_path("edited"), text.replacen(old, new, 1)).unwrap();
        expect_failure(&mut self.create_command("edited", &["serve", "storage"]))
    }
}

#[test]
fn initialized_cluster_runs_grows_and_replaces_members() {
    let deployment = Deployment::new();
    for entry in fs::read_dir(deployment.directory.path().join("files")).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let mut replaced_nodes = Vec::from(["map-0", "metadata-0", "storage-0"].map(|name| deployment.start_node(name)));
    let _nodes = ["map-1", "map-2", "metadata-1", "metadata-2", "storage-1", "storage-2"]
        .map(|name| deployment.start_node(name));
    let directory = deployment.directory.path().join("files");
    wait_until("the map service waits for its creation", || {
        let output = deployment.create_command("admin", &["status", "--json"]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|status| status["epoch"] == 0)
    });
    let error = expect_failure(&mut deployment.create_command("admin", &["server", "add", "storage-0"]));
    assert_contains(&error, "cluster create DIRECTORY");
    let error = expect_failure(&mut deployment.create_command("admin", &["cluster", "create", "/"]));
    assert_contains(&error, "has no authority.pem");
    for expected_is_new in [true, false] {
        assert_eq!(deployment.run_json(&["cluster", "create", directory.to_str().unwrap()])["is_new"], expected_is_new);
    }
    deployment.add_servers("storage-0,storage-1,storage-2");
    deployment.run_benchmark("write");

    let [map, metadata, storage] = [7110, 7210, 7310].map(|port| format!("{}:{port}", deployment.host));
    let arguments = ["--map", &map, "--metadata", &metadata, "--storage", &storage];
    assert_contains(&deployment.run_init(&arguments), "epochfs server add storage-3");
    assert_contains(&deployment.run_init(&arguments), "Every file already exists");
    let _new_nodes = ["map-3", "metadata-3", "storage-3"].map(|name| deployment.start_node(name));
    deployment.add_servers("storage-3");
    deployment.run_json(&["server", "drain", "storage-0", "--wait"]);
    for (service, address) in [("map", &map), ("metadata", &metadata), ("map", &map)] {
        deployment.run_json(&["member", "add", service, address, "--replace", &format!("{service}-0")]);
    }
    replaced_nodes.clear();

    let members = deployment.run_json(&["member", "list"]);
    let names: Vec<_> = members.as_array().unwrap().iter().map(|member| &member["name"]).collect();
    assert_eq!(names, ["map-1", "map-2", "map-3", "metadata-1", "metadata-2", "metadata-3"]);
    deployment.run_benchmark("verify");
}

#[test]
fn configuration_mistakes_get_messages_that_name_the_cause() {
    let deployment = Deployment::new();
    let file_path = deployment.get_config_path("admin").display().to_string();
    let data_path = deployment.directory.path().join("data/storage-0").display().to_string();
    let cases = [
        ("# capacity = ", "capacty = ", "unknown field `capacty`"),
        ("# capacity = \"10 TiB\"", "capacity = \"10 bananas\"", "10 bananas"),
        ("# capacity = \"10 TiB\"", "capacity = 10", "storage.capacity is 10 B"),
        ("# worker_threads = 8", "worker_threads = 0", "process.worker_threads is 0"),
        (":7300\"", "\"", "has no port"),
        (&data_path, &file_path, "cannot use node.directories"),
        ("role = \"storage\"", "role = \"map\"", "not in cluster.map_addresses"),
        ("BEGIN PRIVATE KEY", "", "invalid [credentials] table"),
    ];
    for (old, new, expected) in cases {
        assert_contains(&deployment.serve_with_edit(old, new), expected);
    }
    assert_contains(
        &expect_failure(&mut deployment.create_command("map-0", &["serve", "storage"])),
        "run `epochfs serve map`",
    );
    assert_contains(&expect_failure(&mut deployment.create_command("missing", &["status"])), "missing.toml");
    assert_contains(
        &expect_failure(&mut deployment.create_command("client", &["mount", "/missing/directory"])),
        "/missing/directory",
    );

    let _listener = std::net::TcpListener::bind((deployment.host.as_str(), 7300)).unwrap();
    let message = expect_failure(&mut deployment.create_command("storage-0", &["serve", "storage"]));
    assert_contains(&message, "stop the process that uses the port");
}

#[test]
fn node_refuses_the_directory_of_another_node() {
    let cluster = TestCluster::start(3, 0);
    let start_with_directory = |name: &str, other_name: &str| {
        let text = fs::read_to_string(cluster.get_directory().join(format!("{name}.toml"))).unwrap();
        let path = cluster.get_directory().join("edited.conf");
        fs::write(&path, text.replace(&format!("data/{name}"), &format!("data/{other_name}"))).unwrap();
        expect_failure(create_command(&["serve", name.split('-').next().unwrap(), "--config"]).arg(path))
    };
    ["storage-0", "map-0", "metadata-0"].iter().for_each(|name| cluster.kill_node(name));
    assert_contains(&start_with_directory("storage-0", "storage-1"), "another process is using it");
    assert_contains(&start_with_directory("storage-0", "map-0"), "data/map-0");
    assert_contains(&start_with_directory("map-0", "storage-0"), "data/storage-0");
    assert_contains(&start_with_directory("map-0", "metadata-0"), "data/metadata-0");
    cluster.run_local("up", &[]);
    wait_until("the cluster has recovered", || cluster.get_status()["health"] == "ok");
}

/// Removes a mount when it is dropped, which also ends the mount's process.
struct MountGuard(PathBuf);

impl Drop for MountGuard {
    fn drop(&mut self) {
        let _ = epochfs_local::detach_mount(&self.0);
    }
}

#[test]
fn mount_helper_returns_when_the_mount_is_usable() {
    let cluster = TestCluster::start(3, 1);
    fs::write(cluster.get_mount_point(0).join("file"), "contents").unwrap();
    let (helper_path, mount) =
        (cluster.get_directory().join("mount.epochfs"), MountGuard(cluster.get_directory().join("read only")));
    std::os::unix::fs::symlink(EXECUTABLE, &helper_path).unwrap();
    fs::create_dir(&mount.0).unwrap();
    for _ in 0..2 {
        let mut command = Command::new(&helper_path);
        expect_success(command.arg(cluster.get_directory().join("client.toml")).arg(&mount.0).args([
            "-o",
            "ro,noexec,_netdev,name=helper",
            "-s",
        ]));
    }
    assert_file_equals(&mount.0.join("file"), b"contents");
    assert_eq!(fs::write(mount.0.join("file"), "").unwrap_err().kind(), std::io::ErrorKind::ReadOnlyFilesystem);
    assert_eq!(cluster.run_command(&["client", "list"]).matches("helper").count(), 1);
    assert!(rustix::fs::statvfs(&mount.0).unwrap().f_flag.contains(rustix::fs::StatVfsMountFlags::NOEXEC));
    drop(mount);
    wait_until("the session has ended", || !cluster.run_command(&["client", "list"]).contains("helper"));
}
