"""A mount that opens a file after another mount has started to watch its size does not announce its writes.

The watcher's RWF_APPEND then lands before the end of the file. With CONTROL=1 the writer keeps its first descriptor.
"""

import os

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import read_file
from harness.operations import mount_outside_pid_namespace


def test_later_opener_ignores_size_watch():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    offsets = []
    for name in map(str, range(10)):
        writer = os.open(get_mount_path(0, name), os.O_RDWR | os.O_CREAT)
        appender = os.open(f"{mount_point}/{name}", os.O_RDWR)
        if not IS_CONTROL:
            os.close(writer)
            writer = os.open(get_mount_path(0, name), os.O_RDWR)
        os.pwrite(writer, b"written", 4 * KIB)
        assert os.pwritev(appender, [b"appended"], 0, os.RWF_APPEND) == len(b"appended")
        os.close(writer)
        os.close(appender)
        offsets.append(read_file(get_mount_path(0, name)).find(b"appended"))
    assert set(offsets) == {4 * KIB + len(b"written")}, f"the appended records have the offsets {offsets}"
