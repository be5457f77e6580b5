//! Starts, lists and stops the nodes of a local cluster.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochfs_admin::AdminClient;
use epochfs_config::{ADMIN_CONFIG_NAME, CLIENT_CONFIG_NAME, Config};
use epochfs_map::ServerState;
use epochfs_protocol::admin::{ServerChange, Status};
use rustix::process::Signal;
use serde::Serialize;

use crate::manifest::{LocalNode, LocalRole, LocalSettings, MANIFEST_FILE_NAME, Manifest};
use crate::mount_table::detach_mount;
use crate::process::NodeProcess;
use crate::provision::{ClusterSize, get_node_directory, plan_cluster, plan_nodes, write_cluster_files};
use crate::readiness::{StartedNode, supervise, wait_until_registered, wait_until_started, wait_until_usable};

/// Time that nodes get to exit after SIGTERM. A mount saves its open files in it.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// `start` also works while the map service is down, so it waits only this long for a leader.
const OPTIONAL_STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const ADD_TIMEOUT: Duration = Duration::from_secs(60);
const ADD_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MIN_WORKER_THREADS: usize = 2;
const MAX_WORKER_THREADS: usize = 8;
/// A mount gets this many if the mounts then have at most half of the cores. More gained nothing.
const MOUNT_WORKER_THREADS: usize = 4;

/// One row of `epochfs local list`.
#[derive(Clone, Debug, Serialize)]
pub struct NodeListing {
    /// For example, `storage-0`.
    pub name: String,
    /// The kind of process.
    pub role: LocalRole,
    /// `None` if the node is not running.
    pub pid: Option<i32>,
    /// `None` for a mount.
    pub address: Option<String>,
    /// The data directory, or the mount point.
    pub directory: PathBuf,
    /// Address of the node's Prometheus endpoint.
    pub metrics_address: String,
    /// The file that receives the node's log.
    pub log_path: PathBuf,
}

/// A cluster in one directory. Its nodes outlive this value and this process.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    directory: PathBuf,
    executable: PathBuf,
}

impl LocalCluster {
    /// Opens the cluster in `directory`, whose nodes run the `epochfs` binary at `executable`.
    pub fn open(directory: &Path, executable: &Path) -> Result<Self> {
        Manifest::load(directory)?;
        Ok(Self { directory: directory.canonicalize()?, executable: executable.to_owned() })
    }

    /// Like [`Self::open`], but first creates the cluster's files if `directory` is empty or missing.
    pub fn open_or_create(
        directory: &Path,
        executable: &Path,
        size: ClusterSize,
        settings: LocalSettings,
    ) -> Result<Self> {
        if !directory.join(MANIFEST_FILE_NAME).exists() {
            ensure!(
                !epochfs_config::ClusterDirectory::exists(directory),
                "{} holds a cluster that `epochfs local up` did not create; use another directory",
                directory.display()
            );
            write_cluster_files(directory, &plan_cluster(size, settings)?)?;
            return Self::open(directory, executable);
        }
        let cluster = Self::open(directory, executable)?;
        let (_lock, mut manifest) = cluster.lock_manifest()?;
        manifest.settings.check_unchanged(&settings)?;
        for (role, count) in [(LocalRole::Storage, size.server_count), (LocalRole::Mount, size.mount_count)] {
            let missing_count = count.unwrap_or(0).saturating_sub(manifest.iter_role(role).count());
            plan_nodes(&mut manifest, role, missing_count)?;
        }
        write_cluster_files(directory, &manifest)?;
        Ok(cluster)
    }

    /// Returns the cluster's canonical directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of `admin.toml`.
    pub fn get_admin_config_path(&self) -> PathBuf {
        self.get_config_path(ADMIN_CONFIG_NAME)
    }

    /// Returns the path of `client.toml`.
    pub fn get_client_config_path(&self) -> PathBuf {
        self.get_config_path(CLIENT_CONFIG_NAME)
    }

    /// Returns a client with the operator's credentials.
    pub fn create_admin_client(&self) -> Result<AdminClient> {
        AdminClient::new(&Config::load(&self.get_admin_config_path())?)
    }

    /// Returns all nodes, ordered by role.
    pub fn list_nodes(&self) -> Result<Vec<NodeListing>> {
        let create_listing = |node: &LocalNode| {
            Ok(NodeListing {
                name: node.name.clone(),
                role: node.role,
                pid: self.find_process(&node.name)?.map(|process| process.get_pid()),
                address: node.address.as_ref().map(ToString::to_string),
                directory: self.get_node_directory(node),
                metrics_address: node.metrics_address.to_string(),
                log_path: self.get_log_path(&node.name),
            })
        };
        Manifest::load(&self.directory)?.nodes.iter().map(create_listing).collect()
    }

    /// Returns the mount points.
    pub fn list_mount_points(&self) -> Result<Vec<PathBuf>> {
        Ok(Manifest::load(&self.directory)?
            .iter_role(LocalRole::Mount)
            .map(|node| self.get_node_directory(node))
            .collect())
    }

    /// Returns the process of the node `name`, or `None` if it is not running.
    pub fn find_process(&self, name: &str) -> Result<Option<NodeProcess>> {
        NodeProcess::find_by_record(&self.get_record_path(name))
    }

    /// Returns the bandwidth limit with which the storage servers were created.
    pub fn get_disk_bandwidth(&self) -> Result<Option<u64>> {
        Ok(Manifest::load(&self.directory)?.settings.disk_bytes_per_second)
    }

    /// Sets the bandwidth limit that the storage server `name` has from its next start.
    pub fn set_disk_bandwidth(&self, name: &str, bytes_per_second: u64) -> Result<()> {
        let mut config = Config::parse(&fs::read_to_string(self.get_config_path(name))?)?;
        config.storage.disk_bandwidth = Some(bytesize::ByteSize(bytes_per_second));
        epochfs_config::ClusterDirectory::open_or_generate(&self.directory)?.replace_config(name, &config)
    }

    /// Starts the stopped nodes, and returns when the cluster is usable.
    ///
    /// Returns the names of the storage servers that it left stopped because they have left the cluster.
    pub async fn start_all(&self) -> Result<Vec<String>> {
        let skipped_names = self.start_all_servers().await?;
        self.start_mounts(usize::MAX).await?;
        Ok(skipped_names)
    }

    /// Starts those of the first `count` mounts that are stopped, and returns the mount points of all `count`.
    pub async fn start_mounts(&self, count: usize) -> Result<Vec<PathBuf>> {
        let manifest = Manifest::load(&self.directory)?;
        let mounts: Vec<_> = manifest.iter_role(LocalRole::Mount).take(count).collect();
        self.start_nodes(&mounts.iter().map(|node| &node.name).collect::<Vec<_>>()).await?;
        Ok(mounts.iter().map(|node| self.get_node_directory(node)).collect())
    }

    /// Like [`Self::start_all`], without the mounts.
    pub async fn start_all_servers(&self) -> Result<Vec<String>> {
        let (_lock, mut manifest) = self.lock_manifest()?;
        let mut nodes = self.list_stopped_nodes(&manifest)?;
        let admin = self.create_admin_client()?;
        let mut services = self.start_roles(&manifest, &nodes, &[LocalRole::Map, LocalRole::Metadata]).await?;
        // Once a server has been added, an empty map service has lost its state.
        if manifest.iter_role(LocalRole::Storage).all(|node| node.is_pending_add) {
            let authority = AdminClient::from_authority(&self.directory)?;
            supervise(&mut services, "the creation of the cluster", authority.create_cluster()).await?;
        }
        let status = supervise(&mut services, "the map service's election", admin.get_unchecked_status()).await?;
        if status.groups.total == 0 {
            self.start_servers(&manifest, &nodes, None).await?;
            bail!("the map service has lost its state; run `epochfs restore map`, and then this command again");
        }
        let retired_nodes = nodes.extract_if(.., |node| self.is_retired(node, &status));
        let skipped_names = retired_nodes.map(|node| node.name).collect();
        let mut servers = self.start_servers(&manifest, &nodes, Some(&status)).await?;
        servers.append(&mut services);
        self.add_pending_servers(&mut manifest, &admin).await?;
        supervise(&mut servers, "the activation of the placement groups", wait_until_usable(&admin)).await?;
        supervise(&mut servers, "the metadata service's election", admin.list_clients()).await?;
        Ok(skipped_names)
    }

    /// Starts those of the named nodes that are stopped, with whatever their directories hold.
    pub async fn start_nodes(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let (_lock, manifest) = self.lock_manifest()?;
        names.iter().try_for_each(|name| manifest.find_node(name.as_ref()).map(drop))?;
        let mut nodes = self.list_stopped_nodes(&manifest)?;
        nodes.retain(|node| names.iter().any(|name| name.as_ref() == node.name));
        self.start_roles(&manifest, &nodes, &[LocalRole::Map, LocalRole::Metadata]).await?;
        if nodes.iter().any(|node| node.role == LocalRole::Storage) {
            let status = self.create_admin_client()?.with_timeout(OPTIONAL_STATUS_TIMEOUT).get_status().await.ok();
            self.start_servers(&manifest, &nodes, status.as_ref()).await?;
        }
        self.start_roles(&manifest, &nodes, &[LocalRole::Mount]).await.map(drop)
    }

    /// Starts `count` new storage servers, and returns their names. With `should_add`, it adds them in one change.
    pub async fn create_servers(&self, count: usize, should_add: bool) -> Result<Vec<String>> {
        let (_lock, mut manifest) = self.lock_manifest()?;
        let admin = self.create_admin_client()?;
        let status = admin.get_status().await?;
        let names = plan_nodes(&mut manifest, LocalRole::Storage, count)?;
        let mut nodes = Vec::new();
        for node in manifest.nodes.iter_mut().filter(|node| names.contains(&node.name)) {
            node.is_pending_add = should_add;
            nodes.push(node.clone());
        }
        write_cluster_files(&self.directory, &manifest)?;
        self.start_servers(&manifest, &nodes, Some(&status)).await?;
        if should_add {
            self.add_pending_servers(&mut manifest, &admin).await?;
        }
        Ok(names)
    }

    /// Unmounts and stops everything, and keeps the data.
    pub fn stop_all(&self) -> Result<()> {
        let (_lock, manifest) = self.lock_manifest()?;
        let (mounts, servers): (Vec<_>, Vec<_>) = manifest.nodes.iter().partition(|node| node.role == LocalRole::Mount);
        // A mount can save its open files only if the servers run.
        self.send_signal(&servers, Signal::CONT)?;
        self.stop_processes(&mounts)?;
        self.stop_processes(&servers)?;
        mounts.iter().try_for_each(|node| detach_mount(&self.get_node_directory(node)))
    }

    /// Ends every node with SIGKILL, as a crash of all processes would, and removes the mounts.
    pub fn kill_all(&self) -> Result<()> {
        let manifest = Manifest::load(&self.directory)?;
        let nodes: Vec<_> = manifest.nodes.iter().collect();
        self.send_signal(&nodes, Signal::KILL)?.iter().try_for_each(NodeProcess::kill_and_wait)?;
        manifest.iter_role(LocalRole::Mount).try_for_each(|node| detach_mount(&self.get_node_directory(node)))
    }

    fn send_signal(&self, nodes: &[&LocalNode], signal: Signal) -> Result<Vec<NodeProcess>> {
        let processes = nodes.iter().filter_map(|node| self.find_process(&node.name).transpose());
        let processes = processes.collect::<Result<Vec<_>>>()?;
        processes.iter().try_for_each(|process| process.send_signal(signal))?;
        Ok(processes)
    }

    fn stop_processes(&self, nodes: &[&LocalNode]) -> Result<()> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        self.send_signal(nodes, Signal::CONT)?;
        for process in self.send_signal(nodes, Signal::TERM)? {
            if !process.wait_for_exit(deadline.saturating_duration_since(Instant::now()))? {
                process.kill_and_wait()?;
            }
        }
        Ok(())
    }

    /// Returns whether `node` is a storage server that was removed, or whose directory was deleted after its drain.
    fn is_retired(&self, node: &LocalNode, status: &Status) -> bool {
        let state = status.servers.iter().find(|row| row.server.name == node.name).map(|row| row.server.state);
        match state {
            _ if node.role != LocalRole::Storage || node.is_pending_add => false,
            None | Some(ServerState::Lost) => true,
            Some(ServerState::Drained) => !self.get_node_directory(node).exists(),
            Some(_) => false,
        }
    }

    fn list_stopped_nodes(&self, manifest: &Manifest) -> Result<Vec<LocalNode>> {
        let mut nodes = Vec::new();
        for node in &manifest.nodes {
            if self.find_process(&node.name)?.is_none() {
                nodes.push(node.clone());
            }
        }
        Ok(nodes)
    }

    /// Starts the storage servers among `nodes`. Given the status from before, it waits until they have registered.
    async fn start_servers(
        &self,
        manifest: &Manifest,
        nodes: &[LocalNode],
        status: Option<&Status>,
    ) -> Result<Vec<StartedNode>> {
        let mut servers = self.start_roles(manifest, nodes, &[LocalRole::Storage]).await?;
        if let Some(status) = status {
            let names: Vec<String> = servers.iter().map(|started| started.node.name.clone()).collect();
            let admin = self.create_admin_client()?;
            supervise(&mut servers, "the registration of the servers", wait_until_registered(&admin, &names, status))
                .await?;
        }
        Ok(servers)
    }

    async fn add_pending_servers(&self, manifest: &mut Manifest, admin: &AdminClient) -> Result<()> {
        let mut changes = Vec::new();
        for node in manifest.nodes.iter_mut().filter(|node| node.is_pending_add) {
            if self.find_process(&node.name)?.is_some() {
                node.is_pending_add = false;
                changes.push((node.name.clone(), ServerChange::Add));
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        // On an overloaded machine a running server can count as down for a moment, and its addition is then refused.
        let deadline = tokio::time::Instant::now() + ADD_TIMEOUT;
        while let Err(error) = admin.change_servers(changes.clone(), false).await {
            if tokio::time::Instant::now() > deadline {
                return Err(error);
            }
            tokio::time::sleep(ADD_RETRY_INTERVAL).await;
        }
        manifest.save(&self.directory)
    }

    async fn start_roles(
        &self,
        manifest: &Manifest,
        nodes: &[LocalNode],
        roles: &[LocalRole],
    ) -> Result<Vec<StartedNode>> {
        let nodes = nodes.iter().filter(|node| roles.contains(&node.role));
        let mut started = nodes.map(|node| self.spawn_node(manifest, node)).collect::<Result<Vec<_>>>()?;
        wait_until_started(&mut started).await?;
        Ok(started)
    }

    fn spawn_node(&self, manifest: &Manifest, node: &LocalNode) -> Result<StartedNode> {
        let (directory, log_path) = (self.get_node_directory(node), self.get_log_path(&node.name));
        let mut command = Command::new(&self.executable);
        if node.role == LocalRole::Mount {
            detach_mount(&directory)?;
            fs::create_dir_all(&directory)?;
            command.arg("mount").arg(&directory).args(["--foreground", "--name", &node.name]);
            command.args(["--metrics-address", &node.metrics_address.to_string()]);
            command.arg("--config").arg(self.get_client_config_path());
            command.arg("--process-record").arg(self.get_record_path(&node.name));
        } else {
            command.args(["serve", &node.role.to_string()]).arg("--config").arg(self.get_config_path(&node.name));
        }
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_offset = log.metadata()?.len() as usize;
        command.args(["--default-worker-threads", &compute_worker_threads(manifest, node.role).to_string()]);
        // With its own process group, the node receives no signal from the terminal.
        command.current_dir("/").process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        ignore_hangup_signal(&mut command);
        let mut child = command.spawn().with_context(|| format!("cannot run {}", self.executable.display()))?;
        if let Err(error) = NodeProcess::write_record(child.id(), &self.get_record_path(&node.name)) {
            child.kill()?;
            return Err(error);
        }
        Ok(StartedNode { node: node.clone(), directory, log_path, log_offset, child })
    }

    /// Returns the manifest, and a lock that excludes other commands on the cluster until it is dropped.
    fn lock_manifest(&self) -> Result<(File, Manifest)> {
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        Ok((lock, Manifest::load(&self.directory)?))
    }

    fn get_node_directory(&self, node: &LocalNode) -> PathBuf {
        self.directory.join(get_node_directory(node))
    }

    fn get_config_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.toml"))
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.join("logs").join(format!("{name}.log"))
    }

    fn get_record_path(&self, name: &str) -> PathBuf {
        self.directory.join("run").join(format!("{name}.json"))
    }
}

/// Divides the cores among the storage servers and mounts. Of each service, only the leader is busy.
fn compute_worker_threads(manifest: &Manifest, role: LocalRole) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let sharing_count = match role {
        LocalRole::Map | LocalRole::Metadata => 4,
        _ => manifest.iter_role(LocalRole::Storage).count() + manifest.iter_role(LocalRole::Mount).count(),
    };
    let thread_count = core_count.div_ceil(sharing_count).clamp(MIN_WORKER_THREADS, MAX_WORKER_THREADS);
    match role {
        // The mounts together need as much CPU time as all servers, however many those are.
        LocalRole::Mount => {
            thread_count.max((core_count / 2 / manifest.iter_role(role).count().max(1)).min(MOUNT_WORKER_THREADS))
        }
        _ => thread_count,
    }
}

/// When this process exits, the kernel sends `SIGHUP` to each process group that it leaves with a stopped member.
#[allow(unsafe_code)]
fn ignore_hangup_signal(command: &mut Command) {
    // SAFETY: `signal` is async-signal-safe, and `SIG_IGN` installs no handler.
    unsafe {
        command.pre_exec(|| match libc::signal(libc::SIGHUP, libc::SIG_IGN) {
            libc::SIG_ERR => Err(std::io::Error::last_os_error()),
            _ => Ok(()),
        });
    }
}
