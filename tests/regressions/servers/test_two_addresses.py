"""The nodes' host name has two addresses, as with two network ports."""

import os
import subprocess
from pathlib import Path

from harness.cluster import get_status, read_log, run_epochfs, serve_node, spawn_node
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY
from harness.links import apply_rules
from harness.processes import wait_until

ADDRESSES = ["127.0.1.1", "127.0.2.1"]
STORAGE_PORTS = range(7300, 7306)


def start_cluster_with_two_addresses():
    """Returns the mount's process."""
    hosts = "".join(f"{address} pool\n" for address in ADDRESSES)
    for name, text in {"hosts": hosts, "host.conf": "multi on\n"}.items():
        Path(name).write_text(text)
        subprocess.run(["mount", "--bind", name, f"/etc/{name}"], check=True)
    options = ["--map", "pool:7100", "--metadata", "pool:7200", "--data-directory", STATE_DIRECTORY / "data"]
    options += ["--storage", ",".join(f"pool:{port}" for port in STORAGE_PORTS), "--capacity", "512MiB", "--groups", 32]
    run_epochfs("init", CLUSTER_DIRECTORY, *options)
    names = [f"storage-{index}" for index in range(len(STORAGE_PORTS))]
    for name in ["map-0", "metadata-0", *names]:
        path = CLUSTER_DIRECTORY / f"{name}.toml"
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if not line.startswith(("metrics_address", "failure_domain"))))
        serve_node(name.split("-")[0], name, "--default-worker-threads", "2")
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    wait_until(lambda: len(get_status().get("servers", [])) == len(names), 60, "the storage servers")
    run_epochfs("server", "add", "--wait", *names, timeout=120)
    os.mkdir("mount")
    mount = spawn_node("mount", "mount", "mount", "--foreground", "--config", CLUSTER_DIRECTORY / "client.toml")
    wait_until(lambda: os.path.ismount("mount"), 60, "the mount")
    return mount


def list_used_addresses(pid):
    """Returns the addresses at which the process `pid` is connected to storage servers."""
    output = subprocess.run(["ss", "-tnpH", "state", "established"], capture_output=True, text=True, check=True).stdout
    peers = [line.split()[3].rsplit(":", 1) for line in output.splitlines() if f"pid={pid}," in line]
    return sorted({address for address, port in peers if int(port) in STORAGE_PORTS})


def run_checkpoint():
    run_epochfs("bench", "checkpoint", "mount", "--ranks", 4, "--size", "16MiB", timeout=200)


def test_connections_use_both_addresses_and_leave_a_failed_one():
    mount = start_cluster_with_two_addresses()
    run_checkpoint()
    assert list_used_addresses(mount.pid) == ADDRESSES
    rules = f"ip daddr {ADDRESSES[0]} drop; ip saddr {ADDRESSES[0]} drop;"
    apply_rules(f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n")
    run_checkpoint()
    assert "an address has failed" in read_log("mount")
    wait_until(lambda: list_used_addresses(mount.pid) == ADDRESSES[1:], 60, "the end of the failed connections")
