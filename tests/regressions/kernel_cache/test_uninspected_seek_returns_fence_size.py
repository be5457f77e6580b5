"""`SEEK_END` from outside the mount's PID namespace returns the file's size beside an eviction, or fails.

The callers have the lowest priority on a busy processor. CONTROL=1 leaves the evictions out.
"""

import contextlib
import multiprocessing
import os

from harness.cluster import get_json, run_epochfs, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.operations import mount_outside_pid_namespace
from harness.processes import start_process, wait_until

FILE_BYTES, PROCESS_COUNT, EVICTION_COUNT = 100_000, 4, 4


def occupy_processor(processor):
    os.sched_setaffinity(0, [processor])
    while True:
        pass


def repeat_seek(path, processor, sizes, index):
    os.sched_setaffinity(0, [processor])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            while (size := file.seek(0, os.SEEK_END)) == FILE_BYTES:
                sizes[index] = size
            sizes[PROCESS_COUNT] = size


def test_uninspected_seek_beside_an_eviction_returns_no_other_size():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 8)
    mount_point, processor = mount_outside_pid_namespace(), max(os.sched_getaffinity(0))
    # The last element receives any wrong size.
    sizes = multiprocessing.RawArray("q", [0] * PROCESS_COUNT + [FILE_BYTES])
    for index in range(PROCESS_COUNT):
        write_file(f"{mount_point}/file-{index}", b"a" * FILE_BYTES)
        start_process(repeat_seek, f"{mount_point}/file-{index}", processor, sizes, index)
    start_process(occupy_processor, processor)
    wait_until(lambda: all(sizes), 120, "the first seeks")
    for index in range(EVICTION_COUNT):
        for session in [] if IS_CONTROL else get_json("client", "list"):
            run_epochfs("client", "evict", session["session_id"])
        sizes[:PROCESS_COUNT] = [0] * PROCESS_COUNT
        wait_until(lambda: all(sizes), 120, "the seeks after the eviction")
        assert sizes[PROCESS_COUNT] == FILE_BYTES, f"SEEK_END returns {sizes[PROCESS_COUNT]} at eviction {index}"
