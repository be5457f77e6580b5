"""Two mounts with one dirty page each call `ftruncate`, while a third truncates below those pages.

CONTROL=1 lets the third mount truncate above the dirty pages.
"""

import ctypes
import mmap
import os
import threading
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import Call

ROUND_COUNT, MAX_CALL_SECONDS = 20, 30
libc = ctypes.CDLL(None, use_errno=True)


def truncate_file(descriptor, size, barrier, delay_seconds):
    barrier.wait()
    time.sleep(delay_seconds)
    # `os.ftruncate` repeats the call after EINTR.
    return "ok" if libc.ftruncate(descriptor, ctypes.c_long(size)) == 0 else os.strerror(ctypes.get_errno())


@pytest.mark.parametrize("delay_seconds", [0.3, 0])
def test_truncations_on_three_mounts_succeed(delay_seconds):
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8)
    for round_index in range(ROUND_COUNT):
        name = f"file-{round_index}"
        write_file(get_mount_path(0, name), bytes(MIB))
        descriptors = [os.open(get_mount_path(index, name), os.O_RDWR) for index in range(3)]
        mappings = [mmap.mmap(descriptor, MIB) for descriptor in descriptors[:2]]
        barrier = threading.Barrier(4)
        calls = [Call(truncate_file, descriptors[index], (2 + index) * MIB, barrier, 0) for index in (0, 1)]
        calls.append(Call(truncate_file, descriptors[2], MIB if IS_CONTROL else 0, barrier, delay_seconds))
        for index, mapping in enumerate(mappings):
            mapping[index * MIB // 2] = 1
        barrier.wait()
        if delay_seconds:
            # A read makes each mount learn of the third truncation.
            time.sleep(2 * delay_seconds)
            for descriptor in descriptors[:2]:
                Call(os.pread, descriptor, 1, MIB - 1)
                Call(os.fstat, descriptor)
        for call in calls:
            call.wait_for_end(120)
        outcomes = [call.describe_outcome() for call in calls]
        log_message(round_index, outcomes)
        assert all(call.result == "ok" and call.seconds < MAX_CALL_SECONDS for call in calls), outcomes
