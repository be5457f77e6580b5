//! One network namespace per host, joined by a bridge that has no route to anything else.

use std::process::Command;

use anyhow::{Context, Result, ensure};

/// A hardware address that no host has. Frames that are sent to it are lost without an error.
const UNUSED_HARDWARE_ADDRESS: &str = "02:00:00:00:00:ff";

/// Runs `command`, and returns its standard output if it succeeds.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn run_ip(arguments: &str) -> Result<()> {
    run_command(Command::new("ip").args(arguments.split(' '))).map(drop)
}

/// Host 0 has the bridge, and is never partitioned.
pub struct Network {
    host_count: usize,
    /// Pairs of a sender and a receiver.
    blocked_pairs: Vec<(usize, usize)>,
}

fn get_namespace(host: usize) -> String {
    format!("epochfs-fault-test-{}-{host}", std::process::id())
}

impl Network {
    pub fn create() -> Result<Self> {
        let (mut network, namespace) = (Self { host_count: 0, blocked_pairs: Vec::new() }, get_namespace(0));
        network.create_namespace().context("cannot create a network namespace; the fault test needs root")?;
        run_ip(&format!("-n {namespace} link add eth0 type bridge"))?;
        Self::configure_interface(0)?;
        Ok(network)
    }

    pub fn get_address(host: usize) -> String {
        format!("192.168.77.{}", host + 1)
    }

    /// Returns a command that runs on `host`. It shares this process's mounts.
    pub fn create_command(host: usize, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/{}", get_namespace(host))).arg(program);
        command
    }

    fn create_namespace(&mut self) -> Result<usize> {
        run_ip(&format!("netns add {}", get_namespace(self.host_count)))?;
        self.host_count += 1;
        Ok(self.host_count - 1)
    }

    fn configure_interface(host: usize) -> Result<()> {
        let namespace = get_namespace(host);
        run_ip(&format!("-n {namespace} address add {}/24 dev eth0", Self::get_address(host)))?;
        ["eth0", "lo"].iter().try_for_each(|interface| run_ip(&format!("-n {namespace} link set {interface} up")))
    }

    pub fn add_host(&mut self) -> Result<usize> {
        let host = self.create_namespace()?;
        let (bridge_namespace, namespace) = (get_namespace(0), get_namespace(host));
        run_ip(&format!("-n {bridge_namespace} link add port{host} type veth peer name eth0 netns {namespace}"))?;
        run_ip(&format!("-n {bridge_namespace} link set port{host} master eth0 up"))?;
        Self::configure_interface(host)?;
        Ok(host)
    }

    /// Drops what any of `senders` sends to any of `receivers`.
    pub fn block_traffic(&mut self, senders: &[usize], receivers: &[usize]) -> Result<()> {
        for (sender, receiver) in
            senders.iter().flat_map(|sender| receivers.iter().map(|receiver| (*sender, *receiver)))
        {
            let (namespace, address) = (get_namespace(sender), Self::get_address(receiver));
            run_ip(&format!("-n {namespace} neighbor replace {address} lladdr {UNUSED_HARDWARE_ADDRESS} dev eth0"))?;
            self.blocked_pairs.push((sender, receiver));
        }
        Ok(())
    }

    /// Sets the queueing discipline of both directions of the link of `host`, in the syntax of `tc`.
    pub fn set_link_queue(host: usize, discipline: &str) -> Result<()> {
        [(0, format!("port{host}")), (host, "eth0".to_owned())].iter().try_for_each(|(owner, device)| {
            let arguments = format!("-n {} qdisc replace dev {device} root {discipline}", get_namespace(*owner));
            run_command(Command::new("tc").args(arguments.split(' '))).map(drop)
        })
    }

    /// Drops all traffic between the two sets of hosts.
    pub fn partition_hosts(&mut self, first_hosts: &[usize], second_hosts: &[usize]) -> Result<()> {
        self.block_traffic(first_hosts, second_hosts)?;
        self.block_traffic(second_hosts, first_hosts)
    }

    pub fn heal_partitions(&mut self) -> Result<()> {
        self.blocked_pairs.drain(..).try_for_each(|(sender, receiver)| {
            run_ip(&format!("-n {} neighbor delete {} dev eth0", get_namespace(sender), Self::get_address(receiver)))
        })
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for host in 0..self.host_count {
            if let Err(error) = run_ip(&format!("netns delete {}", get_namespace(host))) {
                eprintln!("{error:#}");
            }
        }
    }
}
