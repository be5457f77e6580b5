//! Connections that send nothing, in greater numbers than a process has file descriptors.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::*;
use crate::workload::Checkpoint;

const DESCRIPTOR_LIMIT: u64 = 256;

/// Lowers the file descriptor limit of the process `pid`, and opens more connections than that to its `address`.
fn open_idle_connections(pid: i32, address: &str) -> Vec<TcpStream> {
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Pid::from_raw(pid), Resource::Nofile, limit).unwrap();
    (0..DESCRIPTOR_LIMIT + 10).map(|_| TcpStream::connect(address).unwrap()).collect()
}

#[test]
fn idle_connections_stop_neither_a_server_nor_its_metrics_nor_the_status_page() {
    let cluster = TestCluster::start(3, 1);
    let node = cluster.get_node("storage-0");
    for (index, address) in (0..).zip([&node.metrics_address, node.address.as_ref().unwrap()]) {
        let _connections = open_idle_connections(node.pid.unwrap(), address);
        assert_contains(&cluster.fetch_metrics("storage-0"), "epochfs_node_info");
        Checkpoint::new(index, 16 * MIB).write(&cluster).verify(&cluster);
        assert_eq!(cluster.get_node("storage-0").pid, node.pid);
    }
    assert_contains(&std::fs::read_to_string(node.log_path).unwrap(), "of 256 file descriptors are in use");

    let address = format!("{}:7080", generate_loopback_host());
    let mut command = cluster.create_command(&["web", "--listen", &address]);
    let mut server = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    let url = BufReader::new(server.0.stdout.take().unwrap()).lines().next().unwrap().unwrap() + "overview.json";
    let _connections = open_idle_connections(server.0.id() as i32, &address);
    let request = create_http_agent().get(url).config().timeout_global(Some(WAIT_TIMEOUT)).build();
    assert_contains(&request.call().unwrap().body_mut().read_to_string().unwrap(), "storage-0");
}
