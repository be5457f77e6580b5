"""Small hole punches inside stored data use up the journal's space of a full pool. CONTROL=1 leaves them out."""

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
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.files import check_file, write_file
from harness.processes import poll_until, run_forked_call, start_forked_call, wait_for_forked_call

DATA = os.urandom(MIB)
PUNCH_HOLE_MODE, WORKER_COUNT = 3, 55


def punch_holes(indexes, hole_bytes, stride_bytes):
    fallocate = ctypes.CDLL(None, use_errno=True).fallocate
    fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
    for index in indexes:
        with open(get_mount_path(0, f"data-{index}"), "r+b") as file:
            for offset in range(0, MIB, stride_bytes):
                if fallocate(file.fileno(), PUNCH_HOLE_MODE, offset, hole_bytes) != 0:
                    raise OSError(ctypes.get_errno(), "fallocate")
        log_message("finished file", index, get_free_bytes(f"{CLUSTER_DIRECTORY}/data/storage-0"))


def fill_pool():
    for index in range(1 << 20):
        try:
            write_file(get_mount_path(1, f"data-{index}"), DATA)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return index


@pytest.mark.parametrize("hole_bytes,stride_bytes", [(16, 256)])
def test_small_punches_deadlock_full_pool(hole_bytes, stride_bytes):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64)
    names = list_names("storage")
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in names]
    stop_nodes(names, signal.SIGTERM)
    for directory in directories:
        mount_small_file_system(directory, 64 * MIB)
    start_nodes(names)
    wait_for_health()
    file_count = fill_pool()
    log_message(f"{file_count=}; free bytes:", list(map(get_free_bytes, directories)))
    if not IS_CONTROL:
        calls = [
            start_forked_call(
                lambda first=first: punch_holes(range(1 + first, file_count, WORKER_COUNT), hole_bytes, stride_bytes)
            )
            for first in range(WORKER_COUNT)
        ]
        poll_until(
            lambda: (
                all(call.exitcode is not None for call in calls)
                or any("cannot use a disk" in read_log(name) for name in names)
            ),
            200,
        )
        log_message("the calls gave", [wait_for_forked_call(call, 0.05) for call in calls])

    def delete_files():
        for index in range(1, file_count):
            os.unlink(get_mount_path(1, f"data-{index}"))

    log_message("deletion:", run_forked_call(delete_files, 120))
    was_writable = poll_until(
        lambda: run_forked_call(lambda: write_file(get_mount_path(1, "new"), DATA), 20) == "ok", 120, 2
    )
    log_message(f"{was_writable=}; free bytes:", list(map(get_free_bytes, directories)))
    show_epochfs("status")
    stop_nodes(names)
    start_result = start_nodes(names, check=False, timeout=90)
    read_result = run_forked_call(lambda: check_file(get_mount_path(0, "data-0"), DATA), 120)
    log_message(read_log(names[0])[-1500:])
    assert (was_writable, start_result.returncode, read_result) == (True, 0, "ok"), (
        was_writable,
        start_result.returncode,
        read_result,
    )
