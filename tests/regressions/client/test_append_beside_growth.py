"""An append and another mount's growing `ftruncate` take effect in one of their two orders. CONTROL=1 uses one mount."""

import ctypes
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call

ROUND_COUNT, RECORD, GROWTH_BYTES = 300, b"a" * 100, 50
ZERO_RANGE_MODE = 0x10


def open_on_both_mounts(name):
    appender = os.open(get_mount_path(0, name), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    return appender, os.open(get_mount_path(0 if IS_CONTROL else 1, name), os.O_RDWR)


def check_race(appender, resizer):
    size = os.fstat(resizer).st_size
    append = Call(os.write, appender, RECORD)
    time.sleep(random.random() / 1000)
    os.ftruncate(resizer, size + GROWTH_BYTES)
    append.join()
    assert append.result == len(RECORD)
    tail = os.pread(resizer, 1000, size)
    assert tail in [RECORD[:GROWTH_BYTES], bytes(GROWTH_BYTES) + RECORD], f"the file has {tail} at the offset {size}"


def test_append_beside_a_growth_is_atomic():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    appender, resizer = open_on_both_mounts("file")
    # A read ends the range leases.
    os.pread(resizer, 1, 0)
    for _ in range(ROUND_COUNT):
        check_race(appender, resizer)


def test_append_that_ends_the_range_leases_beside_a_growth():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    for index in range(ROUND_COUNT):
        check_race(*open_on_both_mounts(str(index)))


def test_append_beside_a_zeroed_range_is_cleared_or_follows_it():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    appender, resizer = open_on_both_mounts("file")
    for _ in range(ROUND_COUNT // 3):
        size, zeros = os.fstat(resizer).st_size, bytes(2 * len(RECORD))
        arguments = resizer, ZERO_RANGE_MODE, ctypes.c_long(size), ctypes.c_long(len(zeros))
        allocation = Call(ctypes.CDLL(None).fallocate, *arguments)
        os.write(appender, RECORD)
        allocation.join()
        assert allocation.result == 0
        tail = os.pread(resizer, 1000, size)
        assert tail in [zeros, zeros + RECORD], f"the file has {tail} at the offset {size}"
