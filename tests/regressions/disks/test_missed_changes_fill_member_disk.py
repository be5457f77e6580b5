"""A follower misses more changes than fit twice into its free space, although the new state fits its disk.

With `replaces_files`, it needs a snapshot that does not fit beside its old state. With CONTROL=1, its disk is large.
"""

import contextlib
import os
import shutil
import signal

import pytest
from harness.cluster import (
    find_leader,
    get_mount_path,
    get_pid,
    list_members,
    list_names,
    read_log,
    serve_node,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.metrics import sum_node_metric
from harness.processes import Call, poll_until, run_program, start_process, wait_until

WORKER_COUNT = 12
VALUE_BYTES = 60_000
DISK_BYTES = 2048 * MIB


def create_files(directory, file_count):
    os.makedirs(directory)
    for file_index in range(file_count):
        write_file(path := directory / str(file_index), b"")
        os.setxattr(path, "user.value", os.urandom(VALUE_BYTES))


def create_tree(name, total_bytes):
    file_count = total_bytes // VALUE_BYTES // WORKER_COUNT
    directories = [get_mount_path(0, f"{name}/{index}") for index in range(WORKER_COUNT)]
    for pid in [start_process(create_files, directory, file_count) for directory in directories]:
        assert os.waitpid(pid, 0)[1] == 0


def is_member_current(name):
    assert get_pid(name), read_log(name)[-200:]
    return any(row["name"] == name and row["missing_entry_count"] == 0 for row in list_members("metadata"))


def send_refused_changes(directory):
    for _ in range(20):
        with contextlib.suppress(OSError):
            os.setxattr(directory, "user.missing", bytes(VALUE_BYTES), os.XATTR_REPLACE)


def grow_log_until_purged(entry_count):
    """Appends refused changes until the leader lacks the entry after the first `entry_count`."""
    while sum_node_metric(find_leader("metadata"), "epochfs_raft_purged_entries") <= entry_count:
        for call in [Call(send_refused_changes, get_mount_path(0, f"new/{index}")) for index in range(WORKER_COUNT)]:
            call.join()


@pytest.mark.parametrize(
    "replaces_files",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)),
    ],
)
def test_missed_changes_fill_member_disk(replaces_files):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    stop_nodes(names := list_names("metadata"), signal.SIGTERM)
    for name in names:
        mount_small_file_system(f"{CLUSTER_DIRECTORY}/data/{name}", DISK_BYTES)
    start_nodes(names)
    wait_for_health()
    follower, directory = names[0], f"{CLUSTER_DIRECTORY}/data/{names[0]}"
    # The database's cache hides a second copy of up to 256 MiB.
    changed_bytes, free_bytes = (70 * MIB, 50 * MIB) if replaces_files else (480 * MIB, 640 * MIB)
    if replaces_files:
        create_tree("old", changed_bytes)
        wait_until(lambda: is_member_current(follower), 90, f"the state of {follower}")
    stop_nodes([follower], signal.SIGTERM)
    # The member can also use its reserve.
    size = DISK_BYTES - get_free_bytes(directory) - os.path.getsize(f"{directory}/raft-reserve") + free_bytes
    if replaces_files:
        entry_count = sum_node_metric(find_leader("metadata"), "epochfs_raft_appended_entries")
        shutil.rmtree(get_mount_path(0, "old"))
        # The old and the new values exceed the disk together, also if the follower reuses all of its free pages.
        create_tree("new", size - changed_bytes + 10 * MIB)
        # From the log, it could apply the removals first.
        grow_log_until_purged(entry_count)
    else:
        create_tree("new", changed_bytes)
    if not IS_CONTROL:
        run_program("mount", "-o", f"remount,size={size}", directory)
    serve_node("metadata", follower)
    timeout = 20 if replaces_files else 180
    assert poll_until(lambda: is_member_current(follower), timeout), f"{follower} has not caught up"
