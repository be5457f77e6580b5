"""All members of the map service return with old disks, whose group table names servers that have left.

The service must take over the storage servers' map. CONTROL=1 keeps the current disks.
"""

import random

import pytest
from harness.cluster import (
    get_json,
    get_mount_point,
    list_names,
    mount_all,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import read_file, write_file
from harness.processes import call_with_timeout


@pytest.mark.parametrize("restarts_servers", [False, True])
def test_map_service_behind_its_servers(restarts_servers):
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 16)
    path, data, member_names = f"{get_mount_point(0)}/file", random.randbytes(8 * MIB), list_names("map")
    for name in member_names:
        copy_directory(name)
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 2)
    run_epochfs("server", "drain", "storage-0", "storage-1", "--wait")
    write_file(path, data)
    unmount_all()
    old_epoch, server_names = get_json("status")["epoch"], list_names("storage") if restarts_servers else []
    stop_nodes(member_names + server_names)
    for name in [] if IS_CONTROL else member_names:
        restore_directory(name)
    start_nodes(member_names + server_names)
    mount_all()
    assert call_with_timeout(lambda: read_file(path), 70) == data, "the saved file is unreadable or wrong"
    wait_for_health()
    status = get_json("status")
    assert status["epoch"] >= old_epoch and len(status["servers"]) == 6, f"the map is outdated: {status}"
