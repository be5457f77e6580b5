"""Two mounts copy into one file at offsets that are not page-aligned, while processes read its blocks.

No call may wait for the expiry of a range lock. With CONTROL=1 the offsets are aligned.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB, MIB

BLOCK_BYTES, PADDING_BYTES = 64 * KIB, 0 if IS_CONTROL else 100
RUN_SECONDS, MAX_CALL_SECONDS = 15, 8


def measure_longest_call(call):
    deadline, durations = time.monotonic() + RUN_SECONDS, []
    while (start_time := time.monotonic()) < deadline:
        call()
        durations.append(time.monotonic() - start_time)
    print(f"{len(durations)} calls, the longest {max(durations):.1f} s")
    return max(durations)


def copy_repeatedly(mount_index, source_offset, target_offset):
    (source_path := get_mount_path(mount_index, f"source-{mount_index}")).write_bytes(bytes([mount_index]) * 2 * MIB)
    source, target = os.open(source_path, os.O_RDONLY), os.open(get_mount_path(mount_index, "target"), os.O_WRONLY)
    return measure_longest_call(lambda: os.copy_file_range(source, target, MIB, source_offset, target_offset))


def read_repeatedly(mount_index, file_bytes):
    descriptor = os.open(get_mount_path(mount_index, "target"), os.O_RDONLY)
    return measure_longest_call(lambda: os.pread(descriptor, BLOCK_BYTES, random.randrange(0, file_bytes, BLOCK_BYTES)))


def check_call_durations(file_bytes, copy_offsets, reader_indexes):
    """`copy_offsets` has the source offset and the target offset of each mount."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "target").write_bytes(bytes(file_bytes))
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(copy_repeatedly, index, *offsets) for index, offsets in enumerate(copy_offsets)]
        futures += [executor.submit(read_repeatedly, index, file_bytes) for index in reader_indexes]
    assert max(future.result() for future in futures) < MAX_CALL_SECONDS


def test_sendfile_deadlock():
    check_call_durations(MIB, [(PADDING_BYTES, 0)] * 2, reader_indexes=[1])


def test_sendfile_deadlock_of_disjoint_ranges():
    check_call_durations(2 * MIB, [(0, PADDING_BYTES), (0, MIB + 2 * PADDING_BYTES)], reader_indexes=[1, 0])
