"""Two mounts that cannot inspect their callers each grow one file beside an unwritten mapped store.

CONTROL=1 calls `msync` before `ftruncate`.
"""

import ctypes
import errno
import mmap
import multiprocessing
import os

from harness.cluster import start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import mount_in_container
from harness.processes import poll_until

ROUND_COUNT, TIMEOUT_SECONDS = 15, 300
libc = ctypes.CDLL(None, use_errno=True)


def store_and_grow(path, rank, barrier):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, MIB)
    for round_index in range(ROUND_COUNT):
        barrier.wait()
        mapping[rank * MIB // 2] = round_index
        if IS_CONTROL:
            mapping.flush()
        barrier.wait()
        result = libc.ftruncate(descriptor, ctypes.c_long((2 + round_index) * MIB))
        # test_truncation_fails_with_eintr.py has the expected failure for this error.
        assert result == 0 or ctypes.get_errno() == errno.EINTR


def test_growth_beside_mapped_stores_returns():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 8)
    paths = [mount_in_container(f"container-{rank}") / "file" for rank in range(2)]
    write_file(paths[0], b"a" * MIB)
    barrier = multiprocessing.Barrier(2)
    processes = [
        multiprocessing.Process(target=store_and_grow, args=(path, rank, barrier), daemon=True)
        for rank, path in enumerate(paths)
    ]
    for process in processes:
        process.start()
    poll_until(lambda: not any(process.is_alive() for process in processes), TIMEOUT_SECONDS)
    exit_codes = [process.exitcode for process in processes]
    assert exit_codes == [0, 0], f"the ranks have the exit codes {exit_codes} after {TIMEOUT_SECONDS} s"
