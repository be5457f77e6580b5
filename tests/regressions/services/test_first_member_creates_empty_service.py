"""A service that was extended from one member to five is created again, empty, when that member loses its disk.

CONTROL=1 extends the services from three members.
"""

import os
import shutil
import time

from harness.cluster import get_status, read_log, run_epochfs, serve_node, show_epochfs, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.links import FIRST_GROUP_ID, apply_rules, get_group_prefix, restore_links
from harness.processes import poll_until, run_shell, wait_until


def mount_cluster(index):
    os.mkdir(f"{STATE_DIRECTORY}/mount-{index}")
    return show_epochfs(
        "mount",
        f"{STATE_DIRECTORY}/mount-{index}",
        "--config",
        f"{CLUSTER_DIRECTORY}/client.toml",
        "--connect-timeout",
        "20s",
    )


def create_cluster(initial_count):
    """Creates services with `initial_count` members, and extends both to five with `member add`."""
    hosts = [f"127.0.1.{index}" for index in range(1, 6)]
    storage_hosts = ",".join(f"127.0.2.{index}" for index in range(1, 6))
    run_epochfs(
        "init",
        CLUSTER_DIRECTORY,
        "--map",
        ",".join(hosts[:initial_count]),
        "--storage",
        storage_hosts,
        "--groups",
        64,
        "--data-directory",
        f"{STATE_DIRECTORY}/data",
    )
    for index in range(5):
        serve_node("storage", f"storage-{index}")
    for index in range(initial_count):
        serve_node("map", f"map-{index}")
        serve_node("metadata", f"metadata-{index}")
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    wait_until(lambda: len(get_status()["servers"]) == 5, 30, "the storage servers")
    run_epochfs("server", "add", "--wait", *(f"storage-{index}" for index in range(5)))
    for index in range(initial_count, 5):
        run_epochfs(
            "init",
            CLUSTER_DIRECTORY,
            "--map",
            hosts[index],
            "--metadata",
            hosts[index],
            "--data-directory",
            f"{STATE_DIRECTORY}/data",
        )
        for service, port in [("map", 7100), ("metadata", 7200)]:
            serve_node(service, f"{service}-{index}")
            time.sleep(1)
            run_epochfs("member", "add", service, f"{hosts[index]}:{port}")


def test_first_member_creates_empty_service():
    create_cluster(3 if IS_CONTROL else 1)
    assert mount_cluster(0).returncode == 0
    status, output = run_shell(
        f"head -c 16M /dev/urandom > {STATE_DIRECTORY}/expected && "
        f"dd if={STATE_DIRECTORY}/expected of={STATE_DIRECTORY}/mount-0/saved bs=4M conv=fsync status=none"
    )
    assert status == 0, output
    show_epochfs("member", "list")
    assert get_status()["health"] == "ok" and len(get_status()["members"]) == 10
    log_message("metadata-0 loses its directory, and starts empty at the same address")
    stop_nodes(["metadata-0"])
    shutil.rmtree(f"{STATE_DIRECTORY}/data/metadata-0")
    time.sleep(5)
    serve_node("metadata", "metadata-0")
    time.sleep(20)
    show_epochfs("member", "list")
    health = show_epochfs("status").stdout.splitlines()[:1]
    failures = []
    for index in [0, 1] if mount_cluster(1).returncode == 0 else [0]:
        status, output = run_shell(f"cmp {STATE_DIRECTORY}/expected {STATE_DIRECTORY}/mount-{index}/saved", 40)
        log_message(f"mount-{index} ({'new' if index else 'running'}): cmp has exit status {status} {output}")
        failures += [f"mount-{index}: {output.split(': ')[-1] or 'timeout'}"] if status else []
    assert not (failures), f"the saved file is unreadable after the loss of one of five members: {failures}; {health}"


def test_cut_off_first_member_rejoins():
    """The first members and a storage server share a machine, which starts with empty disks and without a network."""
    create_cluster(3 if IS_CONTROL else 1)
    assert mount_cluster(0).returncode == 0
    names = ["map-0", "metadata-0", "storage-0"]
    stop_nodes(names)
    addresses = "{ 127.0.1.1, 127.0.2.1 }"
    apply_rules(f"""table ip faults {{
        chain output {{
            type filter hook output priority 0;
            tcp flags & (syn | ack) == syn meta skgid {FIRST_GROUP_ID} ip daddr != {addresses} drop;
            tcp flags & (syn | ack) == syn meta skgid != {FIRST_GROUP_ID} ip daddr {addresses} drop;
        }}
    }}""")
    for name in names:
        shutil.rmtree(f"{STATE_DIRECTORY}/data/{name}")
        os.unlink(f"{CLUSTER_DIRECTORY}/logs/{name}.log")
        serve_node(name.split("-")[0], name, prefix=get_group_prefix(0))
    poll_until(lambda: all("leadership changed" in read_log(name) for name in names[:2]), 12)
    restore_links()

    def count_reachable_voters():
        members = get_status("--request-timeout", "5s").get("members", [])
        return sum(member["is_reachable"] and member["role"] != "learner" for member in members)

    wait_until(lambda: count_reachable_voters() == 10, 90, "two services of five members")
    assert mount_cluster(1).returncode == 0
