"""A mapping reads a byte that is always inside the file, while its mount extends the file and another mount shrinks it.

CONTROL=1 runs the truncations on the same mount.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import time

import pytest
from harness.cluster import get_mount_path, read_log, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import poll_until

FILE_BYTES, DURATION_SECONDS, CALL_INTERVAL_SECONDS = 2 * MIB, 20, 0.002
MODES = {"allocate": 0, "punch_hole": 3}
round_barrier, max_call_seconds = multiprocessing.Barrier(2), multiprocessing.RawValue("d")
libc = ctypes.CDLL(None, use_errno=True)


def change_file(descriptor, call_name):
    offset = FILE_BYTES - random.randrange(1, 4000)
    if call_name == "truncate":
        os.ftruncate(descriptor, offset)
    elif call_name == "write":
        os.pwrite(descriptor, b"b", offset)
    else:
        assert libc.fallocate(descriptor, MODES[call_name], ctypes.c_long(offset), ctypes.c_long(1)) == 0


def repeat_change(mount_index, call_name):
    descriptor = os.open(get_mount_path(mount_index, "file"), os.O_RDWR)
    while True:
        # Each further save repeats a stalled page read, whose error would then be hidden.
        round_barrier.wait()
        for _ in range(1 if call_name == "truncate" else 4):
            start_time = time.monotonic()
            change_file(descriptor, call_name)
            max_call_seconds.value = max(max_call_seconds.value, time.monotonic() - start_time)
            time.sleep(CALL_INTERVAL_SECONDS)


def repeat_load():
    mapping = mmap.mmap(os.open(get_mount_path(0, "file"), os.O_RDWR), FILE_BYTES - 4000)
    mapping.madvise(mmap.MADV_RANDOM)
    while True:
        assert mapping[FILE_BYTES - mmap.PAGESIZE] == ord("a")
        time.sleep(CALL_INTERVAL_SECONDS)


@pytest.mark.parametrize("call_name", ["allocate", "punch_hole", "write"])
def test_mapping_reads_a_byte_below_every_size(call_name):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    jobs = [(repeat_load, ()), (repeat_change, (0, call_name)), (repeat_change, (0 if IS_CONTROL else 1, "truncate"))]
    processes = [multiprocessing.Process(target=target, args=arguments, daemon=True) for target, arguments in jobs]
    for process in processes:
        process.start()
    poll_until(lambda: any(process.exitcode for process in processes), DURATION_SECONDS)
    exit_codes = [process.exitcode for process in processes]
    warning_count = read_log("mount-0").count("the kernel keeps a size")
    log_message(f"longest call: {max_call_seconds.value:.1f} s; {warning_count=}")
    assert not any(exit_codes), f"the reader and the two changing processes have the exit codes {exit_codes}"
