"""Two mounts store and save their halves of each row of a mapped matrix. CONTROL=1 saves one after the other."""

import mmap
import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call

ROUND_COUNT, ROW_COUNT = 10, 64


@pytest.mark.parametrize("slice_bytes", [200, 4000])
def test_saved_columns_survive(slice_bytes):
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8)
    slices, lost_byte_counts = [b"a" * slice_bytes, b"b" * slice_bytes], []
    size = 2 * slice_bytes * ROW_COUNT
    for name in map(str, range(ROUND_COUNT)):
        descriptors = [os.open(get_mount_path(index, name), os.O_RDWR | os.O_CREAT) for index in range(2)]
        os.ftruncate(descriptors[0], size)
        mappings = [mmap.mmap(descriptor, size) for descriptor in descriptors]
        for index in range(2 * ROW_COUNT):
            mappings[index % 2][index * slice_bytes : (index + 1) * slice_bytes] = slices[index % 2]
            if IS_CONTROL:
                os.fsync(descriptors[index % 2])
        for call in [Call(os.fsync, descriptor) for descriptor in descriptors]:
            call.join()
        for mapping, descriptor in zip(mappings, descriptors, strict=True):
            os.fsync(descriptor)
            mapping.close()
            os.close(descriptor)
        lost_byte_counts.append(get_mount_path(2, name).read_bytes().count(0))
    print(f"{slice_bytes=}, {size=}, {lost_byte_counts=}")
    assert not any(lost_byte_counts)
