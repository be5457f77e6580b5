"""Bytes that read() puts into a shared mapping are lost if the mount drops the mapping's pages during the call.

One process reads 16 KiB of a source file into a shared mapping of a target file, as readinto() does with a NumPy
memmap, and calls msync and fsync. Meanwhile (1) a process on the same mount calls stat on the target, (2) it
opens the target read-only, (3) another mount only keeps the target open, or (4) it saves another page of the
target. No node fails. With CONTROL=1 the bytes pass through a buffer.
"""

import ctypes
import mmap
import os
import random
import tempfile
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB, MIB
from harness.files import write_file
from harness.io_uring import Ring

RECORD_BYTES, DURATION_SECONDS = 16 * KIB, 8


def read_with_vector(source, mapping, offset):
    os.lseek(source, offset, os.SEEK_SET)
    return os.readv(source, [mapping]) if offset % 2 else os.preadv(source, [mapping], offset)


def save_other_page(path):
    write_file(get_mount_path(1, path.name), b"x", 2 * RECORD_BYTES)


def count_lost_reads(source_path, source_data, target_path, disturb, read_record=read_with_vector, open_flags=0):
    source, target = os.open(source_path, os.O_RDONLY | open_flags), os.open(target_path, os.O_RDWR)
    mapping, end_time = mmap.mmap(target, RECORD_BYTES), time.monotonic() + DURATION_SECONDS
    if (child_pid := os.fork()) == 0:
        while time.monotonic() < end_time:
            disturb(target_path)
            time.sleep(0.02)
        os._exit(0)
    read_count = lost_count = 0
    while time.monotonic() < end_time:
        offset = random.randrange(0, len(source_data) - RECORD_BYTES, 4 * KIB if open_flags & os.O_DIRECT else 1)
        if IS_CONTROL:
            # O_DIRECT needs an aligned buffer.
            buffer = mmap.mmap(-1, RECORD_BYTES)
            os.preadv(source, [buffer], offset)
            mapping[:] = buffer
        else:
            assert read_record(source, mapping, offset) == RECORD_BYTES
        mapping.flush()
        os.fsync(target)
        read_count += 1
        lost_count += os.pread(target, RECORD_BYTES, 0) != source_data[offset : offset + RECORD_BYTES]
    os.waitpid(child_pid, 0)
    return lost_count, read_count


def test_read_into_mapping_is_lost():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    source_data, total_count = os.urandom(64 * MIB), 0
    cases = {
        "stat": os.stat,
        "open": lambda path: os.close(os.open(path, os.O_RDONLY)),
        "other-mount": lambda path: None,
        "other-save": save_other_page,
    }
    for name, disturb in cases.items():
        for file_name, data in [(f"source-{name}", source_data), (name, bytes(RECORD_BYTES))]:
            with open(get_mount_path(1, file_name), "wb") as file:
                file.write(data)
        if name == "other-mount":
            os.open(get_mount_path(1, name), os.O_RDWR)
        lost_count, read_count = count_lost_reads(
            get_mount_path(0, f"source-{name}"), source_data, get_mount_path(0, name), disturb
        )
        print(f"{name}: {lost_count} of {read_count} reads are not in the saved file")
        total_count += lost_count
    assert total_count == 0, f"{total_count} saved records are lost"


def check_reads_beside_saves(source_path, **options):
    """Takes the options of `count_lost_reads`."""
    source_data, target_path = os.urandom(16 * MIB), get_mount_path(0, "target")
    write_file(source_path, source_data)
    write_file(target_path, bytes(RECORD_BYTES))
    lost_count, read_count = count_lost_reads(source_path, source_data, target_path, save_other_page, **options)
    assert lost_count == 0, f"{lost_count} of {read_count} reads are not in the saved file"


def test_io_uring_read_into_mapping_is_lost():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    ring = Ring()

    def read_with_ring(source, mapping, offset):
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        return ring.run_operation(Ring.READ, source, address, RECORD_BYTES, offset)

    check_reads_beside_saves(get_mount_path(0, "source"), read_record=read_with_ring)


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_direct_read_of_other_file_system_into_mapping_is_lost():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    # The source must be on a disk, because a tmpfs does not pin the buffer's pages.
    with tempfile.TemporaryFile(dir="/var/tmp") as source:
        check_reads_beside_saves(f"/proc/self/fd/{source.fileno()}", open_flags=os.O_DIRECT)
