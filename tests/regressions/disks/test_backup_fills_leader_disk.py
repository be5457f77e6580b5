"""A finished `backup namespace` keeps the leader from reusing pages for 60 s, so its disk fills and it cannot restart.

The namespace has 2 MiB. Each backup ends one member. CONTROL=1 takes no backup.
"""

import itertools
import os
import signal

import pytest
from harness.cluster import (
    find_leader,
    get_mount_path,
    get_pid,
    list_names,
    read_log,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import write_file
from harness.processes import poll_until, run_forked_call, start_forked_call

FILE_COUNT, BACKUP_COUNT, LOAD_SECONDS = 8, 2, 30


def update_attributes():
    for index in itertools.count():
        os.setxattr(get_mount_path(0, str(index % FILE_COUNT)), "user.counter", b"%d" % index)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_backup_fills_leader_disk(is_abandoned, disk_bytes=128 * MIB):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    names = list_names("metadata")
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in names]
    stop_nodes(names, signal.SIGTERM)
    for directory in directories:
        mount_small_file_system(directory, disk_bytes)
    start_nodes(names)
    wait_for_health()
    for index in range(FILE_COUNT):
        write_file(path := get_mount_path(0, str(index)), b"data")
        for attribute_index in range(4):
            os.setxattr(path, f"user.{attribute_index}", os.urandom(60_000))

    load = start_forked_call(update_attributes)
    for _ in range(BACKUP_COUNT):
        leader = find_leader("metadata")
        if not IS_CONTROL:
            result = show_epochfs(
                "backup", "namespace", STATE_DIRECTORY / ("missing/backup" if is_abandoned else "backup")
            )
            assert bool(result.returncode) == is_abandoned
        poll_until(lambda leader=leader: not get_pid(leader), LOAD_SECONDS)
        log_message("free MiB:", [get_free_bytes(directory) // MIB for directory in directories])
    load.kill()

    exited_names = [name for name in names if not get_pid(name)]
    if exited_names:
        start_nodes(exited_names, check=False, timeout=20)
        result = run_forked_call(lambda: os.unlink(get_mount_path(1, "0")), 30)
        log_message(f"after a restart, unlink gives {result}; running:", [name for name in names if get_pid(name)])
        log_message(read_log(exited_names[0])[-700:])
    assert not exited_names, f"{exited_names} have exited"
