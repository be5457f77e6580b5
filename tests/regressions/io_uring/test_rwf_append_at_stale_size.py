"""An RWF_APPEND write that the mount cannot inspect lands at the kernel's size, before the end of the file.

Another mount has extended the file without saving. The append fills the hole that this has left, or overwrites that
mount's data if it directly follows a plain write. With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import KIB
from harness.files import read_file
from harness.operations import mount_outside_pid_namespace


def open_on_both_mounts():
    """Returns a descriptor of a new file on mount 0, and one on the mount that cannot inspect this process."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    paths = [get_mount_path(0, "log"), f"{mount_outside_pid_namespace()}/log"]
    return [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]


def append_and_read(writer, appender, record):
    """Returns the saved contents of the file."""
    assert os.pwritev(appender, [record], 0, os.RWF_APPEND) == len(record)
    os.fsync(writer)
    os.fsync(appender)
    return read_file(get_mount_path(0, "log"))


@pytest.mark.xfail(reason="known issue")
def test_rwf_append_fills_hole():
    writer, appender = open_on_both_mounts()
    os.pwrite(writer, b"written", 4 * KIB)
    offset = append_and_read(writer, appender, b"appended").find(b"appended")
    assert offset == 4 * KIB + len(b"written"), f"the appended record has the offset {offset}"


@pytest.mark.xfail(reason="known issue")
def test_rwf_append_after_plain_write():
    writer, appender = open_on_both_mounts()
    os.pwrite(appender, b"a" * KIB, 0)
    for _ in range(100):
        os.fsync(appender)
        size = os.fstat(appender).st_size
        os.pwrite(writer, b"other mount;", size)
        # This write ends at the kernel's size, so the append seems to continue it.
        os.pwrite(appender, b"b" * KIB, size - KIB)
        suffix = append_and_read(writer, appender, b"appended")[size:]
        assert suffix == b"other mount;appended", f"the saved file has {suffix} at the offset {size}"
