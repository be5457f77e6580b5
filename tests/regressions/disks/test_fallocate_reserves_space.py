"""`fallocate` reserves space for later writes or fails, and the space is released again."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_path, get_mount_point, list_names, start_cluster, start_nodes, stop_nodes
from harness.environment import MIB
from harness.files import KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE, call_fallocate
from harness.processes import wait_until

RESERVED_BYTES = 64 * MIB


def start_small_pool():
    """The pool holds about 220 MiB."""
    start_cluster("--servers", 6, "--mounts", 3, "--groups", 32, "--capacity", "128MiB", "--stripe-size", "1MiB")
    wait_until(lambda: get_free_bytes() > 3 * RESERVED_BYTES, 60, "the pool's capacity")


def open_file(mount_index, name):
    return os.open(get_mount_path(mount_index, name), os.O_RDWR | os.O_CREAT)


def get_free_bytes():
    status = os.statvfs(get_mount_point(2))
    return status.f_bavail * status.f_frsize


def wait_for_used_bytes(initial_free_bytes, expected_bytes):
    """The servers' margins, and the uneven number of stripes per server, can cost up to 24 MiB."""

    def is_expected():
        return -4 * MIB <= initial_free_bytes - get_free_bytes() - expected_bytes <= 24 * MIB

    wait_until(is_expected, 60, f"`df` to show {expected_bytes} used bytes")


def fill_pool():
    """Each new file starts in another group, so the files together fill each server."""
    for index in range(12):
        descriptor = open_file(0, f"filler-{index}")
        with pytest.raises(OSError) as failure:
            while True:
                os.write(descriptor, os.urandom(MIB))
                os.fsync(descriptor)
        assert failure.value.errno == errno.ENOSPC


@pytest.mark.parametrize("has_restart", [False, True])
def test_reserved_range_is_writable_in_a_full_pool(has_restart):
    start_small_pool()
    early_writer, descriptor, data = open_file(0, "restart"), open_file(1, "restart"), os.urandom(RESERVED_BYTES)
    call_fallocate(descriptor, 0, RESERVED_BYTES)
    # Repeated writes must release their own range only once.
    for _ in range(70):
        os.pwrite(descriptor, data[:MIB], 0)
        os.fsync(descriptor)
    if has_restart:
        stop_nodes(names := list_names("storage", "metadata"))
        start_nodes(names)
    fill_pool()
    with pytest.raises(OSError, match="No space"):
        call_fallocate(descriptor, RESERVED_BYTES, 32 * MIB)
    call_fallocate(descriptor, 0, RESERVED_BYTES)
    for offset in range(0, RESERVED_BYTES, MIB):
        os.pwrite(early_writer, data[offset : offset + MIB], offset)
    os.fsync(early_writer)
    assert get_mount_path(2, "restart").read_bytes() == data


def test_allocations_fail_once_they_exceed_the_pool():
    start_small_pool()
    free_bytes, descriptor = get_free_bytes(), open_file(0, "petabyte")
    for mode in (0, KEEP_SIZE, ZERO_RANGE):
        with pytest.raises(OSError, match="No space"):
            call_fallocate(descriptor, 0, 1 << 50, mode)
    assert (os.fstat(descriptor).st_size, os.fstat(descriptor).st_blocks) == (0, 0)

    def try_allocate(index, name, length):
        try:
            call_fallocate(open_file(index % 3, name), 0, length)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return 0
        return length

    with ThreadPoolExecutor(12) as executor:
        assert all(executor.map(lambda index: try_allocate(index, "shared", RESERVED_BYTES), range(12)))
        granted_bytes = sum(executor.map(lambda index: try_allocate(index, f"rank-{index}", 8 * MIB), range(60)))
    assert 0.6 * free_bytes < RESERVED_BYTES + granted_bytes <= free_bytes


def test_each_change_releases_the_reservation():
    start_small_pool()
    free_bytes, descriptor = get_free_bytes(), open_file(0, "file")

    def check_file(expected_size, expected_bytes):
        os.fsync(descriptor)
        status = os.stat(get_mount_path(1, "file"))
        assert (status.st_size, status.st_blocks * 512) == (expected_size, expected_bytes)
        wait_for_used_bytes(free_bytes, expected_bytes)

    call_fallocate(descriptor, 0, RESERVED_BYTES, KEEP_SIZE)
    check_file(0, RESERVED_BYTES)
    os.ftruncate(descriptor, 0)
    check_file(0, 0)
    os.write(descriptor, os.urandom(32 * MIB))
    check_file(32 * MIB, 32 * MIB)
    call_fallocate(descriptor, 0, 96 * MIB)
    check_file(96 * MIB, 96 * MIB)
    os.write(descriptor, os.urandom(32 * MIB))
    check_file(96 * MIB, 96 * MIB)
    call_fallocate(descriptor, 64 * MIB, 32 * MIB, PUNCH_HOLE | KEEP_SIZE)
    check_file(96 * MIB, 64 * MIB)
    call_fallocate(descriptor, 64 * MIB, 32 * MIB, ZERO_RANGE | KEEP_SIZE)
    check_file(96 * MIB, 96 * MIB)
    call_fallocate(descriptor, 0, 128 * MIB)
    check_file(128 * MIB, 128 * MIB)
    os.ftruncate(descriptor, 80 * MIB)
    check_file(80 * MIB, 80 * MIB)
    os.close(descriptor)
    os.unlink(get_mount_path(1, "file"))
    wait_for_used_bytes(free_bytes, 0)


def test_interleaved_writers_release_the_reservation():
    start_small_pool()
    free_bytes, descriptors = get_free_bytes(), [open_file(index, "shared") for index in range(3)]
    call_fallocate(descriptors[0], 0, RESERVED_BYTES)
    for index, offset in enumerate(range(0, RESERVED_BYTES, 47008)):
        os.pwrite(descriptors[index % 3], bytes(min(47008, RESERVED_BYTES - offset)), offset)
    for descriptor in descriptors:
        os.close(descriptor)
    wait_for_used_bytes(free_bytes, RESERVED_BYTES)
    # It fits only if the written range no longer counts as reserved.
    call_fallocate(open_file(0, "next"), 0, (free_bytes - RESERVED_BYTES) * 2 // 3)
