"""A read into private memory does not make the mount read the caller's list of mappings, whose length has no limit.

With CONTROL=1 no file of the mount is mapped.
"""

import mmap
import os
from pathlib import Path

from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file

READ_BYTES, READ_COUNT = 8 * KIB, 200


def count_read_bytes(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def test_read_does_not_parse_the_mappings_of_its_caller():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "input"), data := os.urandom(READ_BYTES))
    write_file(get_mount_path(0, "database"), bytes(READ_BYTES))
    mappings = [mmap.mmap(-1, 4 * KIB) for _ in range(2000)]
    if not IS_CONTROL:
        mappings.append(mmap.mmap(os.open(get_mount_path(0, "database"), os.O_RDWR), READ_BYTES))
        mappings[-1][0] = 1
    descriptor, pid = os.open(get_mount_path(0, "input"), os.O_RDONLY), get_pid("mount-0")
    initial_bytes = count_read_bytes(pid)
    for _ in range(READ_COUNT):
        assert os.pread(descriptor, READ_BYTES, 0) == data
    bytes_per_read = (count_read_bytes(pid) - initial_bytes) / READ_COUNT
    assert bytes_per_read < len(Path("/proc/self/maps").read_bytes()) / 4
