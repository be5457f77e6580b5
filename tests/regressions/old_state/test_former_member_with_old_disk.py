"""A former member returns with a disk that is newer than its last report, and lacks saved writes.

The map service is down during those writes, so it has no later log position. CONTROL=1 keeps the current disk.
"""

import random
import time

from harness.cluster import (
    get_json,
    get_mount_point,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import wait_until


def count_servers_up():
    return sum(server["is_up"] for server in get_json("status")["servers"])


def wait_for_activations():
    wait_until(lambda: get_json("status")["groups"]["changing"] == 0, 60, "the new members")


def test_former_member_with_old_disk():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--stripe-size", "64KiB")
    path, member_names = f"{get_mount_point(0)}/file", list_names("map")
    [new_name] = get_json("local", "add-server", CLUSTER_DIRECTORY, "--standby")
    wait_until(lambda: count_servers_up() == 4, 60, "the registration")
    run_epochfs("migration", "set", "--repair-delay", "1h")
    run_epochfs("migration", "pause")
    run_epochfs("coding", "off")
    write_file(path, random.randbytes(MIB))
    stop_nodes(member_names)
    copy_directory("storage-0")
    for _ in range(2):
        write_file(path, random.randbytes(MIB))
    stop_nodes(["storage-0"])
    start_nodes(member_names)
    wait_until(lambda: count_servers_up() == 3, 60, "the detection of the crash")
    run_epochfs("server", "add", new_name)
    run_epochfs("server", "set", "storage-0", "--weight", 1)
    wait_for_activations()
    assert get_json("status")["groups"]["backfilling"] > 0, "the new member has copied the groups too early"
    if not IS_CONTROL:
        restore_directory("storage-0")
    start_nodes(["storage-0"])
    wait_until(lambda: count_servers_up() == 4, 60, "the restart")
    wait_for_activations()
    time.sleep(1)
    status = get_json("status")
    show_epochfs("status")
    [server] = [server for server in status["servers"] if server["name"] == "storage-0"]
    counts_former_member = status["health"] == "ok" and server["former_group_count"] > 0
    assert counts_former_member == IS_CONTROL, f"the health is {status['health']} with {status['groups']}"
