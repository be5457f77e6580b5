"""Truncations or hole punches in a full pool use up the journal's space, and deletions then free nothing.

CONTROL=1 leaves those calls out.
"""

import ctypes
import errno
import os
import signal

import pytest
from harness.cluster import (
    get_mount_path,
    list_names,
    read_log,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, GIB, IS_CONTROL, KIB, MIB, log_message
from harness.files import check_file, write_file
from harness.processes import poll_until, run_forked_call, start_forked_call, wait_for_forked_call

DATA = os.urandom(MIB)
PUNCH_HOLE_MODE = 3


def truncate_files(file_count=200):
    """Each file is sparse, and is open for writing on another mount, so each truncation reaches the servers."""
    for index in range(file_count):
        name = f"sparse-{index}"
        with open(get_mount_path(0, name), "wb") as file, open(get_mount_path(1, name), "r+b"):
            file.truncate(64 * GIB)
            file.truncate(0)
        log_message("finished truncation", index)


def punch_holes():
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
    for index in range(200):
        with open(get_mount_path(0, f"sparse-{index}"), "wb") as file:
            file.truncate(64 * GIB)
            if fallocate(file.fileno(), PUNCH_HOLE_MODE, 4 * KIB, 64 * GIB) != 0:
                raise OSError(ctypes.get_errno(), "fallocate")
        log_message("finished hole punch", index)


def fill_pool():
    """Returns the number of saved files."""
    for index in range(1 << 20):
        try:
            write_file(get_mount_path(1, f"data-{index}"), DATA)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return index


def start_small_pool(disk_bytes=64 * MIB, group_count=4096):
    """Returns the names and the directories of the servers."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", group_count)
    names = list_names("storage")
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in names]
    stop_nodes(names, signal.SIGTERM)
    for directory in directories:
        mount_small_file_system(directory, disk_bytes)
    start_nodes(names)
    wait_for_health()
    return names, directories


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_truncation_waits_in_full_pool():
    start_small_pool()
    if not IS_CONTROL:
        fill_pool()
    assert run_forked_call(lambda: truncate_files(12), 60) in ("ok", "ENOSPC")


@pytest.mark.parametrize("call_name", ["truncate", "punch"])
def test_tombstones_deadlock_full_pool(call_name):
    names, directories = start_small_pool()
    file_count = fill_pool()

    if not IS_CONTROL:
        call = start_forked_call(truncate_files if call_name == "truncate" else punch_holes)
        poll_until(lambda: call.exitcode is not None or "cannot use a disk" in read_log(names[0]), 40)
        log_message("the calls gave", wait_for_forked_call(call, 5))

    for index in range(1, file_count):
        os.unlink(get_mount_path(1, f"data-{index}"))

    def is_writable():
        return run_forked_call(lambda: write_file(get_mount_path(1, "new"), DATA), 20) == "ok"

    was_writable = poll_until(is_writable, 60, 2)
    log_message(f"deleted {file_count - 1} of {file_count} files; free bytes:", list(map(get_free_bytes, directories)))
    show_epochfs("status")
    stop_nodes(names)
    start_result = start_nodes(names, check=False, timeout=90)
    read_result = run_forked_call(lambda: check_file(get_mount_path(0, "data-0"), DATA), 120)
    log_message(read_log(names[0])[-1000:])
    assert (was_writable, start_result.returncode, read_result) == (True, 0, "ok"), (
        f"{was_writable=}; after a restart, {start_result.returncode=} and {read_result=}"
    )
