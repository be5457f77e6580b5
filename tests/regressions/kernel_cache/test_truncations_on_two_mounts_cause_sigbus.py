"""A mapping reads a byte that is always inside the file, while two mounts move the file's end within that page or the next ones.

CONTROL=1 runs both truncating processes on one mount.
"""

import mmap
import multiprocessing
import os
import random
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import mount_in_container
from harness.processes import poll_until

FILE_BYTES, DURATION_SECONDS, CALL_INTERVAL_SECONDS = 2 * MIB, 60, 0.002
round_barrier = multiprocessing.Barrier(2)


def repeat_truncation(path, page_count):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        # Each further save repeats a stalled page read, whose error would then be hidden.
        round_barrier.wait()
        for _ in range(10):
            os.ftruncate(descriptor, FILE_BYTES + random.randrange(page_count) * mmap.PAGESIZE - random.randrange(4000))
            time.sleep(CALL_INTERVAL_SECONDS)


def repeat_load(path, page_count):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), FILE_BYTES - 4000)
    mapping.madvise(mmap.MADV_RANDOM if page_count == 1 else mmap.MADV_NORMAL)
    while True:
        assert mapping[FILE_BYTES - mmap.PAGESIZE] == ord("a")
        time.sleep(CALL_INTERVAL_SECONDS)


@pytest.mark.parametrize(
    ("page_count", "is_inspected"),
    [(1, True), (4, True), (1, False)],
)
def test_mapping_reads_a_byte_below_every_size(page_count, is_inspected):
    start_cluster("--servers", 3, "--mounts", 2 if is_inspected else 0, "--groups", 8)
    paths = [
        get_mount_path(index, "file") if is_inspected else mount_in_container(f"container-{index}") / "file"
        for index in (0, 1)
    ]
    write_file(paths[0], b"a" * FILE_BYTES)
    jobs = [(repeat_load, path) for path in paths]
    jobs += [(repeat_truncation, paths[0] if IS_CONTROL else path) for path in paths]
    processes = [multiprocessing.Process(target=target, args=(path, page_count), daemon=True) for target, path in jobs]
    for process in processes:
        process.start()
    poll_until(lambda: any(process.exitcode for process in processes), DURATION_SECONDS)
    exit_codes = [process.exitcode for process in processes]
    assert not any(exit_codes), f"the two readers and the two truncating processes have the exit codes {exit_codes}"
