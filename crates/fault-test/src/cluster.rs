//! A cluster of real processes, each on its own host of a [`Network`], set up with the commands that operators use.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::network::{Network, run_command};

/// Longest time for anything that must happen once the faults have stopped.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);
const SERVICE_MEMBER_COUNT: usize = 5;

/// Calls `attempt` until it succeeds, and returns its last error after [`PROGRESS_TIMEOUT`].
pub fn retry_until_success<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)),
            result => return result.with_context(|| format!("no progress within {PROGRESS_TIMEOUT:?}")),
        }
    }
}

/// A child process that is killed when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Node {
    role: &'static str,
    host: usize,
    process: Option<Process>,
}

pub struct Cluster {
    binary: PathBuf,
    directory: PathBuf,
    nodes: BTreeMap<String, Node>,
    next_indexes: BTreeMap<&'static str, usize>,
    pub network: Network,
}

impl Cluster {
    /// Starts both services and `server_count` storage servers in `directory`, and returns when the cluster is healthy.
    pub fn start(binary: &Path, directory: &Path, server_count: usize) -> Result<Self> {
        let (binary, directory) =
            (binary.canonicalize().context("cannot find the epochfs binary")?, directory.to_owned());
        let mut cluster = Self {
            binary,
            directory,
            nodes: BTreeMap::new(),
            next_indexes: BTreeMap::new(),
            network: Network::create()?,
        };
        let roles = [("map", SERVICE_MEMBER_COUNT), ("metadata", SERVICE_MEMBER_COUNT), ("storage", server_count)];
        cluster.create_nodes(&roles)?;
        cluster.run_admin_with(&["cluster".as_ref(), "create".as_ref(), cluster.directory.join("config").as_ref()])?;
        let server_names = cluster.list_nodes("storage").join(" ");
        retry_until_success(|| cluster.run_admin(&format!("server add {server_names}")))?;
        cluster.wait_until_healthy()?;
        Ok(cluster)
    }

    fn create_node(&mut self, role: &'static str) -> Result<String> {
        let index = self.next_indexes.entry(role).or_default();
        let name = format!("{role}-{index}");
        *index += 1;
        self.nodes.insert(name.clone(), Node { role, host: self.network.add_host()?, process: None });
        Ok(name)
    }

    /// Configures and starts the given number of nodes of each role, and returns their names.
    pub fn create_nodes(&mut self, roles: &[(&'static str, usize)]) -> Result<Vec<String>> {
        let mut command = Command::new(&self.binary);
        command.current_dir(&self.directory).args(["init", "config", "--data-directory", "data", "--capacity", "4GiB"]);
        let mut names = Vec::new();
        for role in roles.iter().flat_map(|(role, count)| std::iter::repeat_n(*role, *count)) {
            let name = self.create_node(role)?;
            command.arg(format!("--{role}={name}={}", Network::get_address(self.get_host(&name))));
            names.push(name);
        }
        run_command(&mut command)?;
        self.start_nodes(&names)?;
        Ok(names)
    }

    /// Starts a mount, and returns its name when it is usable.
    pub fn create_mount(&mut self) -> Result<String> {
        let name = self.create_node("mount")?;
        let mount_point = self.get_directory(&name);
        fs::create_dir_all(&mount_point)?;
        self.start_nodes(std::slice::from_ref(&name))?;
        retry_until_success(|| run_command(Command::new("mountpoint").arg(&mount_point)))?;
        Ok(name)
    }

    /// Returns the data directory or the mount point of a node.
    pub fn get_directory(&self, name: &str) -> PathBuf {
        self.directory.join("data").join(name)
    }

    pub fn get_host(&self, name: &str) -> usize {
        self.nodes[name].host
    }

    /// Returns the hosts of all nodes, except those of `excluded_names`.
    pub fn list_other_hosts(&self, excluded_names: &[&String]) -> Vec<usize> {
        self.nodes.iter().filter(|(name, _)| !excluded_names.contains(name)).map(|(_, node)| node.host).collect()
    }

    pub fn list_nodes(&self, role: &str) -> Vec<String> {
        self.nodes.iter().filter(|(_, node)| node.role == role).map(|(name, _)| name.clone()).collect()
    }

    pub fn start_nodes(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            let Node { role, host, .. } = self.nodes[name];
            let mut command = Network::create_command(host, &self.binary);
            match role {
                "mount" => command
                    .args(["mount", "--foreground", "--config", "config/client.toml"])
                    .arg(self.get_directory(name)),
                _ => command.args(["serve", role, "--config", &format!("config/{name}.toml")]),
            };
            let log = File::options().create(true).append(true).open(self.directory.join(format!("{name}.log")))?;
            let child =
                command.args(["--default-worker-threads", "4"]).current_dir(&self.directory).stderr(log).spawn()?;
            self.nodes.get_mut(name).expect("the node exists").process = Some(Process(child));
        }
        Ok(())
    }

    /// Starts successors of the mount `name` until one has taken over.
    pub fn replace_mount(&mut self, name: &str) -> Result<()> {
        let mut command = Network::create_command(self.get_host(name), &self.binary);
        command.args(["mount", "--replace", "--foreground", "--max-pause", "10s"]).arg(self.get_directory(name));
        command.stderr(File::options().append(true).open(self.directory.join(format!("{name}.log")))?);
        let process = self.nodes.get_mut(name).and_then(|node| node.process.as_mut()).context("it is not running")?;
        let mut successor = Process(command.spawn()?);
        let status = retry_until_success(|| {
            if successor.0.try_wait()?.is_some() {
                successor = Process(command.spawn()?);
            }
            process.0.try_wait()?.with_context(|| format!("no successor has taken over; see {name}.log"))
        })?;
        ensure!(status.success(), "{name} has ended with {status}; see {name}.log");
        *process = successor;
        Ok(())
    }

    pub fn signal_nodes(&self, names: &[String], signal: Signal) -> Result<()> {
        let mut processes = names.iter().filter_map(|name| self.nodes[name].process.as_ref());
        Ok(processes.try_for_each(|process| kill(Pid::from_raw(process.0.id() as i32), signal))?)
    }

    pub fn kill_nodes(&mut self, names: &[String]) -> Result<()> {
        self.signal_nodes(names, Signal::SIGKILL)?;
        self.nodes.iter_mut().filter(|(name, _)| names.contains(name)).for_each(|(_, node)| node.process = None);
        Ok(())
    }

    /// Kills a node and deletes its data.
    pub fn destroy_disk(&mut self, name: &String) -> Result<()> {
        self.kill_nodes(std::slice::from_ref(name))?;
        Ok(fs::remove_dir_all(self.get_directory(name))?)
    }

    pub fn forget_node(&mut self, name: &str) {
        self.nodes.remove(name);
    }

    /// Kills a mount, and detaches its mount point.
    pub fn remove_mount(&mut self, name: &str) {
        self.forget_node(name);
        let _ = Command::new("umount").args(["--lazy", "--no-canonicalize"]).arg(self.get_directory(name)).output();
    }

    /// Returns the URL at which the host of a server reaches its metrics.
    pub fn get_metrics_url(&self, name: &str) -> Result<String> {
        let config = fs::read_to_string(self.directory.join(format!("config/{name}.toml")))?;
        let address = config.lines().find_map(|line| line.strip_prefix("metrics_address = "));
        Ok(format!("http://{}/metrics", address.context("the configuration has no metrics_address")?.trim_matches('"')))
    }

    /// Fails if a process has ended by itself.
    pub fn check_processes(&mut self) -> Result<()> {
        for (name, node) in &mut self.nodes {
            let status = node.process.as_mut().map(|process| process.0.try_wait()).transpose()?.flatten();
            ensure!(status.is_none(), "{name} has ended with {status:?}; see {name}.log");
        }
        Ok(())
    }

    /// Runs an administrative command, and returns its output.
    pub fn run_admin(&self, arguments: &str) -> Result<String> {
        self.run_admin_with(&Vec::from_iter(arguments.split(' ').map(OsStr::new)))
    }

    pub fn run_admin_with(&self, arguments: &[&OsStr]) -> Result<String> {
        let mut command = Network::create_command(0, "timeout");
        command.arg(PROGRESS_TIMEOUT.as_secs().to_string()).arg(&self.binary).args(arguments);
        run_command(command.env("EPOCHFS_CONFIG", self.directory.join("config/admin.toml")))
    }

    /// Returns an error if the members of a service have different states.
    pub fn compare_members(&self) -> Result<()> {
        let mut command = Network::create_command(0, "timeout");
        command.arg(PROGRESS_TIMEOUT.as_secs().to_string()).arg(std::env::current_exe()?).arg("compare-members");
        run_command(command.arg(self.directory.join("config/admin.toml"))).map(drop)
    }

    pub fn get_status(&self) -> Result<Value> {
        retry_until_success(|| Ok(serde_json::from_str(&self.run_admin("status --json")?)?))
    }

    pub fn get_epoch(&self) -> Result<u64> {
        self.get_status()?["epoch"].as_u64().context("the status has no epoch")
    }

    /// Returns how often the map leaders have logged `cause` for an epoch.
    pub fn count_epoch_causes(&self, cause: &str) -> Result<usize> {
        let read_log = |name| fs::read_to_string(self.directory.join(format!("{name}.log")));
        let logs = self.list_nodes("map").into_iter().map(read_log).collect::<Result<String, _>>()?;
        Ok(logs.lines().filter(|line| line.contains("new epoch") && line.contains(cause)).count())
    }

    /// Waits until some data is coded, and returns its bytes.
    pub fn wait_for_coded_data(&self) -> Result<u64> {
        retry_until_success(|| {
            let coding = &self.get_status()?["coding"];
            coding["coded_bytes"]
                .as_u64()
                .filter(|bytes| *bytes > 0)
                .with_context(|| format!("nothing is coded: {coding}"))
        })
    }

    /// Waits until all data survives two more losses.
    pub fn wait_until_healthy(&self) -> Result<()> {
        retry_until_success(|| {
            let status = self.get_status()?;
            ensure!(status["health"] == "ok" && status["migration"]["is_complete"] == true, "the status is {status}");
            Ok(())
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let mounts = self.list_nodes("mount");
        self.nodes.clear();
        mounts.iter().for_each(|name| self.remove_mount(name));
    }
}
