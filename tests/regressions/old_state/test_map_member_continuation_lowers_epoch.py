"""After `member continue-without map` with two old disks, the epoch does not go backward, and saved data stays."""

import random

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import MIB
from harness.files import read_file, write_file
from harness.processes import wait_until


def test_map_member_continuation_lowers_epoch():
    start_cluster("--servers", 5, "--mounts", 2, "--groups", 16)
    names = list_names("map")
    stop_nodes(names[3:])
    for name in names[:2]:
        copy_directory(name)
    run_epochfs("server", "drain", "storage-0", "storage-1", "--wait")
    data = random.randbytes(8 * MIB)
    write_file(get_mount_path(0, "file"), data)
    epoch = get_json("status")["epoch"]
    stop_nodes(names[:3])
    for name in names[:2]:
        restore_directory(name)
    start_nodes(names[:2] + names[3:], check=False, timeout=5)
    wait_until(lambda: "continue-without" in run_epochfs("status", check=False).stdout, 60, "the diagnosis")
    run_epochfs("member", "continue-without", "map", names[2], "--accept-loss-if-restored")
    wait_until(lambda: (get_json("status")["epoch"] or 0) >= epoch, 60, "the earlier epoch")
    assert read_file(get_mount_path(1, "file")) == data
    states = [server["state"] for server in get_json("status")["servers"]]
    assert states == ["drained"] * 2 + ["active"] * 3
    run_epochfs("verify")
