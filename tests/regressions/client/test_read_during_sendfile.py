"""A read sees a part of a block while sendfile or copy_file_range overwrites the file at an unaligned offset.

With CONTROL=1 the offset is a multiple of the block size.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_path, get_mount_point, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.operations import mount_outside_pid_namespace

BLOCK_BYTES, BLOCK_COUNT, CALL_COUNT = 64 * KIB, 4, 100
TARGET_OFFSET = 0 if IS_CONTROL else 1000


def send_bytes(source, target, length):
    return os.sendfile(target, source, 0, length)


def overwrite_file(target, sources, copy_bytes):
    for index in range(CALL_COUNT):
        os.lseek(target, TARGET_OFFSET, os.SEEK_SET)
        assert copy_bytes(sources[index % 2], target, BLOCK_COUNT * BLOCK_BYTES) == BLOCK_COUNT * BLOCK_BYTES


def count_mixed_blocks(name, reader_index, copy_bytes, target_directory=None, open_flags=0):
    sources = []
    for value in b"ab":
        get_mount_path(0, f"{name}-{value}").write_bytes(bytes([value]) * BLOCK_COUNT * BLOCK_BYTES)
        sources.append(os.open(get_mount_path(0, f"{name}-{value}"), os.O_RDONLY))
    get_mount_path(0, name).write_bytes(b"c" * (BLOCK_COUNT + 1) * BLOCK_BYTES)
    target = os.open(f"{target_directory or get_mount_point(0)}/{name}", os.O_WRONLY | open_flags)
    reader, mixed_count = os.open(get_mount_path(reader_index, name), os.O_RDONLY), 0
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(overwrite_file, target, sources, copy_bytes)
        while not writer.done():
            block = os.pread(reader, BLOCK_BYTES, 2 * BLOCK_BYTES)
            mixed_count += block != block[:1] * BLOCK_BYTES
    writer.result()
    return mixed_count


def check_copies(reader_index):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    calls = {
        "sendfile": send_bytes,
        "copy": lambda source, target, length: os.copy_file_range(source, target, length, 0),
    }
    counts = {name: count_mixed_blocks(name, reader_index, call) for name, call in calls.items()}
    assert not any(counts.values()), f"mixed blocks by call: {counts}"


def test_read_during_sendfile():
    check_copies(reader_index=0)


def test_read_during_sendfile_of_other_mount():
    check_copies(reader_index=1)


def test_read_during_synchronous_sendfile():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    mixed_count = count_mixed_blocks("file", 1, send_bytes, open_flags=os.O_SYNC)
    assert mixed_count == 0, f"{mixed_count} reads have returned a mixed block"


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_read_during_uninspected_sendfile():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mixed_count = count_mixed_blocks("file", 0, send_bytes, target_directory=mount_outside_pid_namespace())
    assert mixed_count == 0, f"{mixed_count} reads have returned a mixed block"
