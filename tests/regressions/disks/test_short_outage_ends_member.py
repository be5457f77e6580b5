"""A follower that misses 300 large changes needs a snapshot, and has less free space than its state.

With CONTROL=1, the follower is not paused.
"""

import os
import signal
import time

from harness.cluster import (
    find_leader,
    get_mount_path,
    get_pid,
    list_members,
    list_names,
    read_log,
    serve_node,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import run_program, start_process, wait_until


def create_files(worker_index):
    os.mkdir(directory := get_mount_path(0, f"directory-{worker_index}"))
    for file_index in range(100):
        write_file(path := directory / str(file_index), b"")
        for index in range(30):
            os.setxattr(path, f"user.{index}", os.urandom(3000))


def test_short_outage_ends_member():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    stop_nodes(names := list_names("metadata"), signal.SIGTERM)
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in names]
    for directory in directories:
        mount_small_file_system(directory, 512 * MIB)
    start_nodes(names)
    wait_for_health()
    for pid in [start_process(create_files, index) for index in range(9)]:
        os.waitpid(pid, 0)
    for directory in directories:
        run_program("mount", "-o", f"remount,size={(512 + 105) * MIB - get_free_bytes(directory)}", directory)
    write_file(path := get_mount_path(0, "file"), b"data")
    wait_for_health()
    log_message("free MiB:", [get_free_bytes(directory) // MIB for directory in directories])
    leader = find_leader("metadata")
    follower = next(name for name in names if name != leader)
    signal_nodes(signal.SIGSTOP, [] if IS_CONTROL else [follower])
    for _ in range(300):
        os.setxattr(path, "user.value", os.urandom(60_000))
        time.sleep(0.01)
    signal_nodes(signal.SIGCONT, [follower])
    log_message("the follower continues")
    time.sleep(12)
    log_message("free MiB:", [get_free_bytes(directory) // MIB for directory in directories])
    if has_exited := not get_pid(follower):
        serve_node("metadata", follower)
        time.sleep(12)
        log_message("PID after a restart:", get_pid(follower))
    assert not has_exited, read_log(follower)[-130:]

    def is_follower_current():
        return any(row["name"] == follower and row["missing_entry_count"] == 0 for row in list_members("metadata"))

    wait_until(is_follower_current, 90, f"the snapshot of {follower}")
