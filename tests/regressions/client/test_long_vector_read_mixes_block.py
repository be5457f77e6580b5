"""A read of more than 128 segments from another PID namespace sees two versions of one block.

Another mount overwrites the whole block with each call, and other threads read through the same descriptor at the
offset of the vector's second request. With CONTROL=1 the mount is in the reader's PID namespace.
"""

import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import KIB
from harness.files import write_file
from harness.operations import mount_outside_pid_namespace

BLOCK_BYTES, SEGMENT_BYTES, DURATION_SECONDS = 64 * KIB, 128, 30


def overwrite_block(descriptor, has_mixed_block):
    end_time, version = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < end_time and not has_mixed_block.is_set():
        version += 1
        assert os.pwrite(descriptor, bytes([version % 256]) * BLOCK_BYTES, 0) == BLOCK_BYTES


def read_second_half(descriptor, writer):
    while not writer.done():
        os.pread(descriptor, 1, BLOCK_BYTES // 2)


@pytest.mark.parametrize(
    "page_count", [4096, pytest.param(256, marks=pytest.mark.xfail(reason="known issue", strict=False))]
)
def test_long_vector_read_mixes_block(page_count):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "file"), bytes(BLOCK_BYTES))
    mount_point = mount_outside_pid_namespace(options=[f"--max-pages={page_count}"])
    reader = os.open(f"{mount_point}/file", os.O_RDONLY)
    # No segment crosses a page, so a request with 256 pages has 256 segments.
    buffer, has_mixed_block = memoryview(mmap.mmap(-1, BLOCK_BYTES)), threading.Event()
    segments = [buffer[offset : offset + SEGMENT_BYTES] for offset in range(0, BLOCK_BYTES, SEGMENT_BYTES)]
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(overwrite_block, os.open(get_mount_path(0, "file"), os.O_WRONLY), has_mixed_block)
        other_readers = [executor.submit(read_second_half, reader, writer) for _ in range(3)]
        while not writer.done():
            count = os.preadv(reader, segments, 0)
            if count and buffer[0] != buffer[count - 1]:
                has_mixed_block.set()
    for future in [writer, *other_readers]:
        future.result()
    assert not has_mixed_block.is_set(), "a read has returned two versions of the block"
