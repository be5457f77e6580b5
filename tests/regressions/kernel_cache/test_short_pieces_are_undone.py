"""Two mounts change and save alternating pieces of 16 bytes at once, the first one through a mapping.

With CONTROL=1, both use one mount.
"""

import mmap
import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.processes import start_process, wait_until

PIECE_BYTES, FILE_BYTES, DURATION_SECONDS = 16, 4096, 10


def repeat_stores():
    mapping = mmap.mmap(os.open(get_mount_path(0, "file"), os.O_RDWR), FILE_BYTES)
    while True:
        for offset in range(0, FILE_BYTES, 2 * PIECE_BYTES):
            mapping[offset : offset + PIECE_BYTES] = os.urandom(PIECE_BYTES)
        mapping.flush()


@pytest.mark.parametrize("is_mapped", [False, True])
def test_saved_piece_between_stores_is_kept(is_mapped):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), bytes(FILE_BYTES))
    start_process(repeat_stores)
    descriptor = os.open(get_mount_path(0 if IS_CONTROL else 1, "file"), os.O_RDWR)
    wait_until(lambda: any(os.pread(descriptor, PIECE_BYTES, 0)), 60, "the first stores")
    mapping, deadline = mmap.mmap(descriptor, FILE_BYTES), time.monotonic() + DURATION_SECONDS
    round_count = lost_count = 0
    while time.monotonic() < deadline:
        offset, piece = (2 * round_count + 1) * PIECE_BYTES % FILE_BYTES, os.urandom(PIECE_BYTES)
        if is_mapped:
            mapping[offset : offset + PIECE_BYTES] = piece
        else:
            os.pwrite(descriptor, piece, offset)
        os.fsync(descriptor)
        round_count += 1
        lost_count += os.pread(descriptor, PIECE_BYTES, offset) != piece
    assert lost_count == 0, f"{lost_count} of {round_count} saved pieces are undone"
