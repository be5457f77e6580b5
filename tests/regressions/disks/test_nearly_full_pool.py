"""In a nearly full pool, a write waits for a minute or more. Repair used to stop although its copies would fit.

With CONTROL=1 the pool is only a third full.
"""

import os
import signal

import pytest
from harness.cluster import (
    get_mount_path,
    get_status,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import poll_until, run_forked_call, wait_until

DISK_BYTES = 64 * MIB


def get_available_bytes():
    usage = os.statvfs(get_mount_path(0, "."))
    return usage.f_bavail * usage.f_frsize


def start_four_small_servers():
    """Returns their names."""
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    names = list_names("storage")
    stop_nodes(names, signal.SIGTERM)
    for name in names:
        mount_small_file_system(f"{CLUSTER_DIRECTORY}/data/{name}", DISK_BYTES)
    start_nodes(names)
    wait_for_health()
    run_epochfs("coding", "off")
    wait_until(lambda: 0 < get_available_bytes() < 4 * DISK_BYTES // 3, 30, "the capacity of the small disks")
    return names


def test_repair_stops_in_nearly_full_pool():
    names = start_four_small_servers()
    # Three of four servers have room for 75%.
    write_file(get_mount_path(0, "file"), os.urandom(get_available_bytes() * (33 if IS_CONTROL else 72) // 100))
    stop_nodes(names[:1])
    wait_for_command("server", "remove", names[0], "--lost")
    # The health cannot show it: a server with less than one extent of free space makes it `degraded`.
    is_repaired = poll_until(lambda: get_status()["migration"]["is_complete"], 40)
    show_epochfs("status")
    assert is_repaired
    run_epochfs("verify")


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_write_waits_in_nearly_full_pool():
    names = start_four_small_servers()
    run_epochfs("server", "drain", "--wait", names[0])
    write_file(get_mount_path(0, "file"), os.urandom((5 if IS_CONTROL else 45) * MIB))
    run_epochfs("migration", "set", "--max-rate", "16KiB")
    run_epochfs("server", "add", names[0])
    for index in range(20):
        path = get_mount_path(0, f"file-{index}")
        result = run_forked_call(lambda path=path: write_file(path, os.urandom(MIB)), 40)
        assert result in ("ok", "ENOSPC"), f"write {index} gave {result}"
