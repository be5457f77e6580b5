"""A store to a shared mapping undoes another mount's saved change of other bytes of its page.

No node fails. With CONTROL=1, all processes use one mount.
"""

import mmap
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import read_file, write_file
from harness.processes import Call

MOUNT_COUNT, ROUND_COUNT, TIMEOUT_SECONDS = 3, 5, 300


def open_on_all_mounts(name, data):
    write_file(get_mount_path(0, name), data)
    return [os.open(get_mount_path(0 if IS_CONTROL else index, name), os.O_RDWR) for index in range(MOUNT_COUNT)]


def check_contents(name, expected_data):
    data = read_file(get_mount_path(0, name))
    wrong_count = sum(actual != expected for actual, expected in zip(data, expected_data, strict=True))
    assert wrong_count == 0, f"{wrong_count} of {len(data)} saved bytes of {name} are wrong"


@pytest.mark.parametrize("slice_bytes", [1, 1000, 100_000])
def test_mounts_store_adjacent_slices(slice_bytes):
    start_cluster("--servers", 3, "--mounts", MOUNT_COUNT, "--groups", 16)
    for round_index in range(ROUND_COUNT):
        name, data = f"file-{round_index}", os.urandom(2 * MOUNT_COUNT * slice_bytes)
        descriptors = open_on_all_mounts(name, bytes(len(data)))
        mappings = [mmap.mmap(descriptor, len(data)) for descriptor in descriptors]
        for index, offset in enumerate(range(0, len(data), slice_bytes)):
            mappings[index % MOUNT_COUNT][offset : offset + slice_bytes] = data[offset : offset + slice_bytes]
        for call in [Call(os.fsync, descriptor) for descriptor in descriptors]:
            assert call.wait_for_end(TIMEOUT_SECONDS) and not call.error, call.describe_outcome()
        check_contents(name, data)


@pytest.mark.parametrize("is_dirty", [False, True])
def test_saved_writes_between_many_stores(is_dirty):
    """With `is_dirty`, the kernel can write the page during the other mount's calls."""
    start_cluster("--servers", 3, "--mounts", MOUNT_COUNT, "--groups", 16)
    for round_index in range(ROUND_COUNT):
        name, data = f"file-{round_index}", bytearray(mmap.PAGESIZE)
        mapped_descriptor, written_descriptor, _ = open_on_all_mounts(name, data)
        mapping = mmap.mmap(mapped_descriptor, len(data))
        assert mapping[:] == data
        data[::2] = b"s" * (len(data) // 2)
        if is_dirty:
            mapping[::2] = data[::2]
        for offset in (1001, 2001):
            os.pwrite(written_descriptor, b"w", offset)
            data[offset] = ord("w")
        mapping[::2] = data[::2]
        os.fsync(written_descriptor)
        mapping.flush()
        check_contents(name, data)


def test_mapping_above_the_limit_of_copies_keeps_its_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    size, offsets = 320 * MIB, range(0, 320 * MIB, MIB)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, size)
    mapping = mmap.mmap(descriptor, size)
    for offset in offsets:
        assert mapping[offset : offset + MIB] == bytes(MIB)
        mapping[offset] = ord("s")
    written_descriptor = os.open(get_mount_path(0 if IS_CONTROL else 1, "file"), os.O_RDWR)
    for offset in reversed(offsets):
        os.pwrite(written_descriptor, b"w", offset + 1)
    os.fsync(written_descriptor)
    mapping.flush()
    assert [offset for offset in offsets if os.pread(written_descriptor, 3, offset) != b"sw\0"] == []


def test_store_of_the_cached_value_replaces_an_unsaved_write():
    start_cluster("--servers", 3, "--mounts", MOUNT_COUNT, "--groups", 16)
    for round_index in range(ROUND_COUNT):
        mapped_descriptor, written_descriptor, _ = open_on_all_mounts(name := f"file-{round_index}", b"old")
        mapping = mmap.mmap(mapped_descriptor, 3)
        assert mapping[:] == b"old"
        os.pwrite(written_descriptor, b"new", 0)
        mapping[:] = b"old"
        mapping.flush()
        check_contents(name, b"old")
