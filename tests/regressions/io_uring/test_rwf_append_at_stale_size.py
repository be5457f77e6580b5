"""An RWF_APPEND write that the mount cannot inspect lands at the kernel's size, before the end of the file.

Another mount has extended the file without saving. The append fills the hole that this has left, or overwrites that
mount's data if it directly follows a plain write. With CONTROL=1 the mount is in the caller's PID namespace.
"""

import ctypes
import errno
import os
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, start_cluster
from harness.environment import KIB
from harness.files import read_file
from harness.io_uring import Ring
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


def test_rwf_append_fills_hole():
    writer, appender = open_on_both_mounts()
    os.pwrite(writer, b"written", 4 * KIB)
    offset = append_and_read(writer, appender, b"appended").find(b"appended")
    assert offset == 4 * KIB + len(b"written"), f"the appended record has the offset {offset}"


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


def test_rwf_append_on_the_first_descriptor():
    """The appender's mount has the exclusive lease until the other one opens the file."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    appender = os.open(f"{mount_outside_pid_namespace()}/log", os.O_WRONLY | os.O_CREAT)
    writer = os.open(get_mount_path(0, "log"), os.O_WRONLY)
    for index in range(1, 9):
        os.pwrite(writer, b"written", index * 4 * KIB)
    assert append_and_read(writer, appender, b"appended").endswith(b"writtenappended")


def test_io_uring_rwf_append_fills_hole():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    writer, appender = [os.open(get_mount_path(index, "log"), os.O_WRONLY | os.O_CREAT) for index in range(2)]
    os.pwrite(writer, b"written", 4 * KIB)
    ring, record = Ring(), ctypes.create_string_buffer(b"appended", 8)
    operation = (Ring.WRITE, appender, ctypes.addressof(record), len(record), 0, os.RWF_APPEND)
    if (result := ring.run_operation(*operation)) == -errno.EINTR:
        result = ring.run_operation(*operation)
    assert result == len(record)
    assert read_file(get_mount_path(0, "log")) == bytes(4 * KIB) + b"writtenappended"


def test_rwf_append_beside_saves():
    """A save raises the kernel's size after an append has taken its offset. Each append follows a write of the header."""
    writer, appender = open_on_both_mounts()
    header = b"header".ljust(128)
    os.pwrite(appender, header, 0)

    def append_records(descriptor):
        records = [f"{descriptor} {index}".encode().ljust(len(header)) for index in range(1000)]
        for record in records:
            assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == len(record)
            os.fsync(writer) if descriptor == writer else os.pwrite(appender, header, 0)
        return records

    with ThreadPoolExecutor() as executor:
        expected_records = set().union(*executor.map(append_records, [writer, appender]))
    contents = read_file(get_mount_path(0, "log"))
    records = {contents[offset : offset + len(header)] for offset in range(0, len(contents), len(header))}
    assert expected_records <= records, f"{len(expected_records - records)} records are lost"


def test_write_over_unsaved_data_succeeds():
    """Python would repeat the call after EINTR."""
    writer, overwriter = open_on_both_mounts()
    libc = ctypes.CDLL(None, use_errno=True)
    for offset in range(0, 50 * KIB, KIB):
        os.pwrite(writer, b"a" * KIB, offset)
        count = libc.pwrite(overwriter, b"b" * KIB, ctypes.c_size_t(KIB), ctypes.c_long(offset))
        assert count == KIB, f"the write at the offset {offset} returned {count}: {os.strerror(ctypes.get_errno())}"
    assert read_file(get_mount_path(0, "log")) == b"b" * 50 * KIB
