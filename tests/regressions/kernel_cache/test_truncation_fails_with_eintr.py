"""A truncation beside dirty pages does not fail with EINTR, although another mount's call waits for those pages.

CONTROL=1 leaves out the pause of a third mount, or the stores.
"""

import contextlib
import ctypes
import mmap
import os
import random
import signal
import threading
import time

from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import Call, Worker, run_program, start_process

PAUSE_SECONDS, LOAD_SECONDS = 12, 15
libc = ctypes.CDLL(None, use_errno=True)


def repeat_store(mount_index):
    mapping = mmap.mmap(os.open(get_mount_path(mount_index, "file"), os.O_RDWR), MIB)
    while True:
        for offset in range(mount_index * mmap.PAGESIZE, MIB, 10 * mmap.PAGESIZE):
            mapping[offset] = 1
        time.sleep(0.001)


def test_truncation_beside_a_paused_mount_is_only_delayed():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8)
    write_file(get_mount_path(0, "file"), bytes(2 * MIB))
    writer, reader = Worker(), Worker()
    descriptor = writer.evaluate_expression(f"os.open('{get_mount_path(1, 'file')}', os.O_RDWR)")
    reader.evaluate_expression(f"os.sendfile(os.pipe()[1], os.open('{get_mount_path(2, 'file')}', os.O_RDONLY), 0, 1)")
    start_process(repeat_store, 0)
    time.sleep(1)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-2"])
    call = Call(lambda: run_program("truncate", "--size", MIB + 1, get_mount_path(0, "file"), check=False))
    time.sleep(1)
    writer.send_expression(f"os.pwrite({descriptor}, b'b', {MIB}), os.fsync({descriptor})")
    time.sleep(PAUSE_SECONDS)
    signal_nodes(signal.SIGCONT, ["mount-2"])
    assert call.wait_for_end(30) and call.result.returncode == 0, call.describe_outcome()


def repeat_truncation(mount_index, barrier, deadline):
    descriptor = os.open(get_mount_path(mount_index, "file"), os.O_RDWR)
    try:
        with contextlib.suppress(threading.BrokenBarrierError):
            while time.monotonic() < deadline:
                time.sleep(0.05)
                barrier.wait()
                # `os.ftruncate` repeats the call after EINTR.
                result = libc.ftruncate(descriptor, ctypes.c_long(MIB + random.randrange(MIB)))
                assert result == 0, os.strerror(ctypes.get_errno())
    finally:
        barrier.abort()


def test_truncations_beside_dirty_pages_on_two_mounts_succeed():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), bytes(2 * MIB))
    for mount_index in () if IS_CONTROL else (0, 1):
        start_process(repeat_store, mount_index)
    barrier, deadline = threading.Barrier(2), time.monotonic() + LOAD_SECONDS
    for call in [Call(repeat_truncation, mount_index, barrier, deadline) for mount_index in (0, 1)]:
        assert call.wait_for_end(150) and not call.error, call.describe_outcome()
