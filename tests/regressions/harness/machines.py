"""A cluster whose storage servers run in network namespaces, with host names and disks of their own."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_status, run_epochfs
from harness.environment import BINARY, CLUSTER_DIRECTORY, STATE_DIRECTORY
from harness.processes import run_shell, wait_until

SERVER_COUNT = 6
# The nodes by their name and host.
host_processes = {}


def create_machines(count):
    """Creates the network namespaces s0 to s`count - 1` with these host names, each with its own disk."""
    hosts = "127.0.0.1 localhost\n" + "".join(f"10.9.0.{10 + index} s{index}\n" for index in range(count))
    (STATE_DIRECTORY / "hosts").write_text(hosts)
    commands = [
        f"mkdir {STATE_DIRECTORY}/disk {STATE_DIRECTORY}/mount-0 {STATE_DIRECTORY}/mount-1",
        f"mount --bind {STATE_DIRECTORY}/hosts /etc/hosts",
        "ip link add br0 type bridge",
        "ip addr add 10.9.0.1/24 dev br0",
        "ip link set br0 up",
    ]
    for index in range(count):
        commands += [
            f"ip netns add s{index}",
            f"ip link add v{index} type veth peer name eth0 netns s{index}",
            f"ip link set v{index} master br0 up",
            f"ip -n s{index} addr add 10.9.0.{10 + index}/24 dev eth0",
            f"ip -n s{index} link set eth0 up",
            f"ip -n s{index} link set lo up",
        ]
    status, output = run_shell(" && ".join(commands))
    assert status == 0, output


def start_host_node(role, name, host=None):
    """Runs `epochfs serve ROLE` with the file `name`.toml on `host`."""
    disk = f"{STATE_DIRECTORY}/disk-of-{host}"
    os.makedirs(disk, exist_ok=True)
    command = f"mount --bind {disk} {STATE_DIRECTORY}/disk && exec {BINARY} serve {role} --config {CLUSTER_DIRECTORY}/{name}.toml"
    prefix = ["ip", "netns", "exec", host] if host else []
    with open(f"{STATE_DIRECTORY}/{name}-on-{host}.log", "a") as log:
        host_processes[name, host] = subprocess.Popen(
            [*prefix, "unshare", "--mount", "sh", "-c", command], stdout=log, stderr=log
        )


def list_standby_servers():
    return [server["name"] for server in get_status()["servers"] if server["state"] == "standby" and server["is_up"]]


def deploy_cluster():
    """Follows docs/operators/deployment.md, and saves the file `saved` through mount-0."""
    create_machines(SERVER_COUNT + 3)
    hosts = ",".join(f"s{index}" for index in range(SERVER_COUNT))
    run_epochfs(
        "init",
        CLUSTER_DIRECTORY,
        "--map",
        "10.9.0.1",
        "--storage",
        hosts,
        "--data-directory",
        f"{STATE_DIRECTORY}/disk",
        "--groups",
        256,
    )
    start_host_node("map", "map-0")
    start_host_node("metadata", "metadata-0")
    for index in range(SERVER_COUNT):
        start_host_node("storage", f"storage-{index}", f"s{index}")
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    wait_until(lambda: len(list_standby_servers()) == SERVER_COUNT, 30, "the storage servers")
    run_epochfs("server", "add", "--wait", *list_standby_servers())
    for index in range(2):
        run_epochfs("mount", f"{STATE_DIRECTORY}/mount-{index}", "--config", f"{CLUSTER_DIRECTORY}/client.toml")
    status, output = run_shell(
        f"head -c 64M /dev/urandom > {STATE_DIRECTORY}/data && cp {STATE_DIRECTORY}/data {STATE_DIRECTORY}/mount-0/saved"
    )
    assert status == 0, output


def measure_io(timeout):
    """Reads the saved file and writes a new one. Returns (exit status, seconds, output) of each, and the health values."""

    def run_timed(command):
        start_time = time.monotonic()
        status, output = run_shell(command, timeout)
        return status, round(time.monotonic() - start_time, 1), output

    with ThreadPoolExecutor() as executor:
        read = executor.submit(run_timed, f"cmp {STATE_DIRECTORY}/data {STATE_DIRECTORY}/mount-1/saved")
        write = executor.submit(
            run_timed, f"dd if={STATE_DIRECTORY}/data of={STATE_DIRECTORY}/mount-0/new bs=4M conv=fsync status=none"
        )
        health_values = []
        while not (read.done() and write.done()):
            health_values.append(get_status()["health"])
            time.sleep(1)
    return read.result(), write.result(), {health: health_values.count(health) for health in health_values}
