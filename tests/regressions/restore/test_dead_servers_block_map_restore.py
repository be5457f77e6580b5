"""`restore map` is refused for good if three servers died earlier, although their data has three copies elsewhere.

The servers die one after another, and each is repaired before the next. CONTROL=1 lets only two die.
"""

import time

import pytest
from harness.cluster import (
    empty_directories,
    get_health,
    get_mount_point,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    stop_nodes,
)
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import write_file
from harness.operations import reset_service


def test_dead_servers_block_map_restore():
    start_cluster("--servers", 8, "--mounts", 1, "--groups", 64)
    backup_path = f"{STATE_DIRECTORY}/backup"
    write_file(f"{get_mount_point(0)}/file", b"x" * 8 * MIB)
    run_epochfs("migration", "set", "--repair-delay", "1s")
    for name in list_names("storage")[: 2 if IS_CONTROL else 3]:
        stop_nodes([name])
        empty_directories([name])
        time.sleep(3)
        run_epochfs("migration", "wait")
    run_epochfs("verify")
    log_message("health:", get_health())
    run_epochfs("backup", "map", backup_path)
    reset_service("map")
    if show_epochfs("restore", "map", backup_path).returncode != 0:
        show_epochfs("server", "remove", "--lost", *list_names("storage")[:3])
        if show_epochfs("restore", "map", backup_path).returncode != 0:
            pytest.fail("a current backup cannot be restored, although every server that holds data answers")
