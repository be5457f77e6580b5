"""An empty storage server that starts before `restore map` does not block it. CONTROL=1 leaves it stopped."""

import time

from harness.cluster import (
    empty_directories,
    get_mount_point,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service


def test_registration_blocks_map_restore():

    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    backup_path = f"{STATE_DIRECTORY}/backup"
    write_file(f"{get_mount_point(0)}/file", b"o" * KIB)
    run_epochfs("backup", "map", backup_path)
    stop_nodes(["storage-3"])
    empty_directories(["storage-3"])
    reset_service("map")
    if not IS_CONTROL:
        start_nodes(["storage-3"], check=False, timeout=8)
        time.sleep(3)
    assert show_epochfs("restore", "map", backup_path).returncode == 0, "`restore map` is refused"
