"""The descriptor's offset after an append omits another mount's unsaved appends. CONTROL=1 uses one mount."""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_offset_after_append():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    descriptors = [os.open(get_mount_path(index, "log"), flags) for index in [0, 0 if IS_CONTROL else 1]]
    offsets = []
    for descriptor in descriptors * 5:
        os.write(descriptor, b"line\n")
        offsets.append(os.lseek(descriptor, 0, os.SEEK_CUR))
    assert offsets == list(range(5, 55, 5))
