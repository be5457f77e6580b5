"""A mapping reads a byte that is always inside the file, while two mounts move the file's end within that page.

CONTROL=1 runs both truncating processes on one mount.
"""

import mmap
import multiprocessing
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import poll_until

FILE_BYTES, DURATION_SECONDS, CALL_INTERVAL_SECONDS = 2 * MIB, 60, 0.002
round_barrier = multiprocessing.Barrier(2)


def repeat_truncation(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "file"), os.O_RDWR)
    while True:
        # Each further save repeats a stalled page read, whose error would then be hidden.
        round_barrier.wait()
        for _ in range(10):
            os.ftruncate(descriptor, FILE_BYTES - random.randrange(4000))
            time.sleep(CALL_INTERVAL_SECONDS)


def repeat_load(mount_index):
    mapping = mmap.mmap(os.open(get_mount_path(mount_index, "file"), os.O_RDWR), FILE_BYTES - 4000)
    mapping.madvise(mmap.MADV_RANDOM)
    while True:
        assert mapping[FILE_BYTES - mmap.PAGESIZE] == ord("a")
        time.sleep(CALL_INTERVAL_SECONDS)


def test_mapping_reads_a_byte_below_every_size():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    jobs = [(repeat_load, index) for index in (0, 1)]
    jobs += [(repeat_truncation, 0 if IS_CONTROL else index) for index in (0, 1)]
    processes = [multiprocessing.Process(target=target, args=(argument,), daemon=True) for target, argument in jobs]
    for process in processes:
        process.start()
    poll_until(lambda: any(process.exitcode for process in processes), DURATION_SECONDS)
    exit_codes = [process.exitcode for process in processes]
    assert not any(exit_codes), f"the two readers and the two truncating processes have the exit codes {exit_codes}"
