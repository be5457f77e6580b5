"""`restore map` of a backup that lists no server ends every storage server and discards the group table.

The periodic `backup map` runs once while the map service is empty, between the two steps of docs/operators/recovery.md, and
replaces the backup. With VARIANT=early, the backup instead dates from before the first storage server has
registered. With CONTROL=1, the backup dates from after the servers were added.
"""

import os
import random
import time

import pytest
from harness.cluster import (
    empty_directories,
    get_mount_point,
    get_pid,
    list_names,
    mount_all,
    read_log,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    unmount_all,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, wait_for_command
from harness.processes import call_with_timeout


def test_map_backup_without_servers():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    is_early = os.environ.get("VARIANT") == "early" and not IS_CONTROL
    if is_early:
        # Repeats the first start in the order of docs/operators/deployment.md, with a backup before the storage servers start.
        server_names, member_names = list_names("storage"), list_names("map") + list_names("metadata")
        run_epochfs("local", "down", CLUSTER_DIRECTORY)
        empty_directories(server_names + member_names)
        start_nodes(member_names)
        run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
        show_epochfs("backup", "map", backup_path)
        start_nodes(server_names)
        wait_for_command("server", "add", *server_names)
        mount_all()
    data = random.randbytes(8 * MIB)
    write_file(f"{mount}/saved", data)
    if not is_early:
        run_epochfs("backup", "map", backup_path)
    unmount_all()
    reset_service("map")
    if not IS_CONTROL and not is_early:
        show_epochfs("backup", "map", backup_path)
    restore = show_epochfs("restore", "map", backup_path)
    time.sleep(10)
    stopped_names = [name for name in list_names("storage") if not get_pid(name)]
    log_message("stopped storage servers:", stopped_names)
    show_epochfs("status")
    if stopped_names:
        log_message(read_log(stopped_names[0])[-400:])
        start_nodes(stopped_names, check=False, timeout=20)
        log_message("after a restart:", read_log(stopped_names[0])[-400:])
        pytest.fail(
            f"`restore map` exited with {restore.returncode}, and {len(stopped_names)} of 6 storage servers have exited"
        )
    if restore.returncode == 0:
        mount_all()
        assert call_with_timeout(lambda: read_file(f"{mount}/saved"), 70) == data, (
            "`restore map` succeeded, and the saved file is unreadable"
        )
