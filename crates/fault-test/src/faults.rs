//! The faults and membership changes of a run. Each leaves all nodes running and connected.

mod congestion;
mod slabs;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::slice::from_ref;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, retry_until_success};
use crate::network::run_command;

const CLIENT_PAUSE: Duration = Duration::from_secs(30);
/// It exceeds the time after which the map service marks a silent server as down.
const LINK_FAILURE_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// Kills two storage servers
    KillServers,
    /// Freezes a storage server
    PauseServer,
    /// Drops what a storage server sends, or what it receives
    IsolateServerOneWay,
    /// Separates two storage servers from each other only
    PartitionServerPair,
    /// Kills two members of each Raft service, and restarts one of each with an empty disk
    KillServiceMembers,
    /// Separates the members of both Raft services, two from three
    PartitionServices,
    /// Adds a server and drains one, cancels the drain, and drains another, whose disk is destroyed when it is done
    ReplaceServer,
    /// Restarts a storage server with a copy of its disk from before other restarts
    RestoreOldDisk,
    /// Adds a disk to a server, restarts it with that disk empty, replaces the disk, and drains it
    LoseOneDisk,
    /// Pauses a client for 30 s, and resumes it when the only server that it reaches has the same old map
    PauseClientWithFormerOwner,
    /// Kills two storage servers during the conversion of all coded data, which must then finish
    InterruptConversion,
    /// Kills every server and every service member at once, which can lose unsaved writes
    KillEverything,
    /// Separates a mount and two servers from both leaders, and those from each other, until the mount has saved a file
    CutLeaderLinks,
    /// Destroys two of at least 12 servers until their fragments are rebuilt, and then kills two others
    RebuildFragments,
    /// Replaces a server while all files have the policy `coded`
    MoveFragments,
    /// Replaces a mount's process while a storage server is killed, and again afterwards
    ReplaceMount,
    /// Freezes a mount, which has claims on the file of slabs
    PauseWriter,
    /// Starts a further mount that writes slabs, kills it, and evicts it. Its unsaved writes may be lost
    KillWriter,
    /// Freezes the storage server that grants the current claims
    PauseGrantor,
    /// Kills that server
    KillGrantor,
    /// Freezes the metadata leader
    PauseLeader,
    /// Kills the metadata leader
    KillLeader,
    /// Limits the storage servers' links during a checkpoint, which must exclude nobody, and then cuts one server off
    CongestLinks,
}

pub struct FaultInjector<'a> {
    pub cluster: &'a mut Cluster,
    pub generator: SmallRng,
    pub history_directory: &'a Path,
}

impl FaultInjector<'_> {
    pub fn inject_fault(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::KillServers => {
                let servers = self.choose_nodes::<2>("storage");
                self.restart_nodes(&servers)
            }
            Fault::PauseServer => {
                let servers = self.choose_nodes::<1>("storage");
                self.pause_nodes(&servers)
            }
            Fault::PauseWriter => {
                let mounts = self.choose_nodes::<1>("mount");
                self.pause_nodes(&mounts)
            }
            Fault::CongestLinks => self.congest_links(),
            Fault::KillWriter => self.kill_writer(),
            Fault::PauseGrantor => self.pause_nodes(&[self.find_grantor()?]),
            Fault::KillGrantor => self.restart_nodes(&[self.find_grantor()?]),
            Fault::PauseLeader => self.pause_nodes(&[self.find_metadata_leader()?]),
            Fault::KillLeader => self.restart_nodes(&[self.find_metadata_leader()?]),
            Fault::IsolateServerOneWay => {
                let [server] = self.choose_nodes("storage");
                let mut sides = [vec![self.cluster.get_host(&server)], self.cluster.list_other_hosts(&[&server])];
                sides.rotate_left(self.generator.random_range(0..2));
                self.cluster.network.block_traffic(&sides[0], &sides[1])?;
                self.heal_later()
            }
            Fault::PartitionServerPair => {
                let [first, second] = self.choose_nodes("storage").map(|name| self.cluster.get_host(&name));
                self.cluster.network.partition_hosts(&[first], &[second])?;
                self.heal_later()
            }
            Fault::KillServiceMembers => self.kill_service_members(),
            Fault::PartitionServices => {
                for role in ["map", "metadata"] {
                    let hosts = self.choose_nodes::<5>(role).map(|name| self.cluster.get_host(&name));
                    self.cluster.network.partition_hosts(&hosts[..2], &hosts[2..])?;
                }
                self.heal_later()
            }
            Fault::CutLeaderLinks => self.cut_leader_links(),
            Fault::RebuildFragments => self.rebuild_fragments(),
            Fault::MoveFragments => {
                let [mount] = self.choose_nodes("mount");
                let command = format!("policy set {} --redundancy", self.cluster.get_directory(&mount).display());
                self.cluster.run_admin(&format!("{command} coded"))?;
                self.replace_server()?;
                self.cluster.run_admin(&format!("{command} copies")).map(drop)
            }
            Fault::ReplaceMount => {
                let ([mount], servers) = (self.choose_nodes("mount"), self.choose_nodes::<1>("storage"));
                self.cluster.kill_nodes(&servers)?;
                self.cluster.replace_mount(&mount)?;
                self.cluster.start_nodes(&servers)?;
                self.wait_random_time();
                self.cluster.replace_mount(&mount)
            }
            Fault::ReplaceServer => self.replace_server(),
            Fault::RestoreOldDisk => self.restore_old_disk(),
            Fault::LoseOneDisk => self.lose_one_disk(),
            Fault::PauseClientWithFormerOwner => self.pause_client_with_former_owner(),
            Fault::InterruptConversion => {
                self.cluster.run_admin("coding convert")?;
                self.inject_fault(Fault::KillServers)?;
                self.cluster.run_admin("coding convert --wait").map(drop)
            }
            Fault::KillEverything => {
                let names = ["storage", "map", "metadata"].map(|role| self.cluster.list_nodes(role)).concat();
                self.restart_nodes(&names)
            }
        }
    }

    pub fn choose_nodes<const COUNT: usize>(&mut self, role: &str) -> [String; COUNT] {
        self.cluster.list_nodes(role).choose_multiple_array(&mut self.generator).expect("the role has enough nodes")
    }

    /// Waits for a time that is sometimes shorter, and sometimes longer, than the detection of a failure.
    pub fn wait_random_time(&mut self) {
        sleep(Duration::from_millis(self.generator.random_range(500..5000)));
    }

    fn heal_later(&mut self) -> Result<()> {
        self.wait_random_time();
        self.cluster.network.heal_partitions()
    }

    fn pause_nodes(&mut self, names: &[String]) -> Result<()> {
        self.cluster.signal_nodes(names, SIGSTOP)?;
        self.wait_random_time();
        self.cluster.signal_nodes(names, SIGCONT)
    }

    fn restart_nodes(&mut self, names: &[String]) -> Result<()> {
        self.cluster.kill_nodes(names)?;
        self.wait_random_time();
        self.cluster.start_nodes(names)
    }

    fn cut_leader_links(&mut self) -> Result<()> {
        let [map_host, metadata_host] = retry_until_success(|| {
            let status = self.cluster.get_status()?;
            let members = status["members"].as_array().context("the status has no members")?;
            let leaders = members.iter().filter(|member| member["role"] == "leader");
            let hosts = leaders.filter_map(|member| Some(self.cluster.get_host(member["name"].as_str()?)));
            <[_; 2]>::try_from(Vec::from_iter(hosts)).ok().context("a service has no leader")
        })?;
        let ([mount], [first_server, second_server]) = (self.choose_nodes("mount"), self.choose_nodes("storage"));
        let hosts = [&mount, &first_server, &second_server].map(|name| self.cluster.get_host(name));
        self.cluster.network.partition_hosts(&hosts, &[map_host, metadata_host])?;
        self.cluster.network.partition_hosts(&[map_host], &[metadata_host])?;
        sleep(LINK_FAILURE_TIME);
        let path = self.cluster.get_directory(&mount).join("leader-links");
        let save = std::thread::spawn(move || fs::write(&path, [1; 4096]).and_then(|()| fs::remove_file(path)));
        retry_until_success(|| {
            ensure!(save.is_finished(), "{mount} saves no file");
            let status = self.cluster.get_status()?;
            let servers = status["servers"].as_array().context("the status has no servers")?;
            ensure!(servers.iter().all(|server| server["is_up"] == true), "a running server is down: {status}");
            Ok(())
        })?;
        save.join().expect("the thread does not panic")?;
        self.cluster.network.heal_partitions()
    }

    fn kill_service_members(&mut self) -> Result<()> {
        let members = ["map", "metadata"].map(|role| self.choose_nodes::<2>(role));
        self.cluster.kill_nodes(members.as_flattened())?;
        members.iter().try_for_each(|[name, _]| self.cluster.destroy_disk(name))?;
        self.restart_nodes(members.as_flattened())
    }

    fn replace_server(&mut self) -> Result<()> {
        let [spared_server, drained_server] = self.choose_nodes("storage");
        let new_server = self.cluster.create_nodes(&[("storage", 1)])?.concat();
        retry_until_success(|| self.cluster.run_admin(&format!("server add {new_server} --drain {spared_server}")))?;
        self.wait_random_time();
        self.cluster.run_admin(&format!("server cancel-drain {spared_server}"))?;
        self.cluster.run_admin(&format!("server drain {drained_server} --wait"))?;
        self.cluster.destroy_disk(&drained_server)?;
        self.cluster.forget_node(&drained_server);
        self.cluster.run_admin(&format!("server remove {drained_server}"))?;
        // After a finished drain, two more servers may fail at once.
        self.inject_fault(Fault::KillServers)
    }

    fn rebuild_fragments(&mut self) -> Result<()> {
        let servers = self.choose_nodes::<2>("storage");
        self.cluster.run_admin("migration set --repair-delay 1s")?;
        for server in &servers {
            self.cluster.destroy_disk(server)?;
            self.wait_random_time();
        }
        retry_until_success(|| {
            let status = self.cluster.get_status()?;
            let (coding, rows) =
                (&status["coding"], status["servers"].as_array().context("the status has no servers")?);
            let down_count = rows.iter().filter(|row| row["is_up"] == false).count();
            let is_repaired = coding["degraded_bytes"] == 0 && coding["unreported_group_count"] == 0;
            ensure!(down_count == servers.len() && is_repaired, "the coded data is not repaired: {coding}");
            Ok(())
        })?;
        self.cluster.run_admin("migration set --repair-delay 60s")?;
        self.cluster.start_nodes(&servers)?;
        self.cluster.wait_until_healthy()?;
        self.inject_fault(Fault::KillServers)
    }

    fn restore_old_disk(&mut self) -> Result<()> {
        let [server] = self.choose_nodes("storage");
        let directory = self.cluster.get_directory(&server);
        let copy_directory = directory.with_extension("old");
        self.cluster.kill_nodes(from_ref(&server))?;
        run_command(Command::new("cp").arg("--archive").args([&directory, &copy_directory]))?;
        self.cluster.start_nodes(from_ref(&server))?;
        self.wait_random_time();
        self.cluster.destroy_disk(&server)?;
        fs::rename(copy_directory, directory)?;
        self.cluster.start_nodes(&[server])
    }

    fn lose_one_disk(&mut self) -> Result<()> {
        let [server] = self.choose_nodes("storage");
        let directory = self.cluster.get_directory(&server).with_extension("second");
        let change_disk = |cluster: &Cluster, change: &str, options: &[&str]| {
            let mut arguments = vec!["disk".as_ref(), change.as_ref(), server.as_ref(), directory.as_os_str()];
            arguments.extend(options.iter().map(std::ffi::OsStr::new));
            retry_until_success(|| cluster.run_admin_with(&arguments)).map(drop)
        };
        change_disk(self.cluster, "add", &[])?;
        self.wait_random_time();
        self.cluster.kill_nodes(from_ref(&server))?;
        fs::remove_dir_all(&directory)?;
        self.cluster.start_nodes(from_ref(&server))?;
        self.wait_random_time();
        change_disk(self.cluster, "replace", &[])?;
        self.wait_random_time();
        change_disk(self.cluster, "drain", &["--wait"])
    }

    fn pause_client_with_former_owner(&mut self) -> Result<()> {
        let ([mount], [former_owner, other_server]) = (self.choose_nodes("mount"), self.choose_nodes("storage"));
        let (resume_time, pause_epoch) = (Instant::now() + CLIENT_PAUSE, self.cluster.get_epoch()?);
        self.cluster.signal_nodes(from_ref(&mount), SIGSTOP)?;
        let other_hosts = self.cluster.list_other_hosts(&[&mount, &former_owner]);
        self.cluster.network.partition_hosts(&[self.cluster.get_host(&former_owner)], &other_hosts)?;
        // The client keeps its session, but no node that it reaches can tell it the new map.
        let informed_nodes = [self.cluster.list_nodes("map"), self.cluster.list_nodes("storage")].concat();
        let informed_hosts =
            informed_nodes.iter().filter(|name| **name != former_owner).map(|name| self.cluster.get_host(name));
        let informed_hosts: Vec<_> = informed_hosts.collect();
        self.cluster.network.partition_hosts(&[self.cluster.get_host(&mount)], &informed_hosts)?;
        self.restart_nodes(&[other_server])?;
        sleep(resume_time.saturating_duration_since(Instant::now()));
        let epoch = self.cluster.get_epoch()?;
        ensure!(epoch >= pause_epoch + 3, "the epoch went only from {pause_epoch} to {epoch} during the pause");
        self.cluster.signal_nodes(&[mount], SIGCONT)?;
        sleep(Duration::from_secs(5));
        self.cluster.network.heal_partitions()
    }
}
