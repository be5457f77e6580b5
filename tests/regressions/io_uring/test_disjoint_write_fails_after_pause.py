"""An uninspected `pwrite` of bytes that nobody else writes gets EINTR after a pause of its mount. CONTROL=1 pauses for 5 s."""

import ctypes
import errno
import os
import signal
import time
from pathlib import Path

import pytest
from harness.cluster import get_mount_point, signal_nodes, spawned_processes, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.operations import mount_outside_pid_namespace
from harness.processes import Call, signal_processes

RECORD_BYTES = 4096
libc = ctypes.CDLL(None, use_errno=True)


def write_record(descriptor, offset):
    """Unlike `os.pwrite`, it does not repeat the call after EINTR."""
    count = libc.pwrite(descriptor, b"x" * RECORD_BYTES, RECORD_BYTES, ctypes.c_long(offset))
    return count if count >= 0 else errno.errorcode[ctypes.get_errno()]


@pytest.mark.parametrize("is_delayed", [False, True])
def test_disjoint_write_survives_pause(is_delayed):
    """With `is_delayed`, the queued write also waits for the other mount's range lease."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_points = [mount_outside_pid_namespace(), get_mount_point(0)]
    parent_pid = spawned_processes["extra-mount"].pid
    mount_pid = int(Path(f"/proc/{parent_pid}/task/{parent_pid}/children").read_text())
    os.mknod(f"{mount_points[1]}/checkpoint")
    descriptors = [
        os.open(f"{mount_point}/checkpoint", os.O_WRONLY if is_delayed else os.O_RDWR) for mount_point in mount_points
    ]
    time.sleep(1)
    signal_processes(signal.SIGSTOP, [mount_pid])
    calls = [Call(write_record, descriptors[1], RECORD_BYTES)]
    time.sleep(5 if IS_CONTROL else 12)
    calls.append(Call(write_record, descriptors[0], 0))
    time.sleep(0.2)
    signal_nodes(signal.SIGSTOP, ["mount-0"] if is_delayed else [])
    os.kill(mount_pid, signal.SIGCONT)
    calls[1].wait_for_end(3)
    signal_nodes(signal.SIGCONT, ["mount-0"])
    for call in calls:
        call.wait_for_end(20)
    results = [call.result for call in calls]
    log_message(f"{results=}")
    assert results == [RECORD_BYTES] * 2
