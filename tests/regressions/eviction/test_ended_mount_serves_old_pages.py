"""A job's mapping and `sendfile` return old bytes after another mount's save, once the job's mount is being stopped.

CONTROL=1 leaves the mount running.
"""

import ctypes
import mmap
import os
import signal
import time

import pytest
from harness.cluster import get_mount_path, get_mount_point, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file

MNT_FORCE = 1


def read_through_pipe(fill_pipe):
    """Returns the byte that `fill_pipe` writes, or the errno. A `write` from a mapping gives EFAULT in place of SIGBUS."""
    reader, writer = os.pipe()
    try:
        return os.read(reader, fill_pipe(writer))
    except OSError as error:
        return error.errno
    finally:
        os.close(reader)
        os.close(writer)


@pytest.mark.parametrize(
    ("action", "file_bytes"),
    [("sigterm", 512 * MIB), ("force", MIB)],
)
def test_ended_mount_serves_no_old_pages(action, file_bytes):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    offset = file_bytes - 1
    write_file(get_mount_path(1, "file"), b"a", offset)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDONLY)
    mapping = memoryview(mmap.mmap(descriptor, file_bytes, prot=mmap.PROT_READ))
    assert bytes(mapping[4095::4096])[-1:] == b"a"
    if action == "sigterm" and not IS_CONTROL:
        signal_nodes(signal.SIGTERM, ["mount-0"])
    elif not IS_CONTROL:
        ctypes.CDLL(None).umount2(get_mount_point(0).encode(), MNT_FORCE)
    write_file(get_mount_path(1, "file"), b"b", offset)
    save_time, stale_seconds = time.monotonic(), None
    while (elapsed_seconds := time.monotonic() - save_time) < 5:
        results = [
            read_through_pipe(lambda pipe: os.write(pipe, mapping[offset:])),
            read_through_pipe(lambda pipe: os.sendfile(pipe, descriptor, offset, 1)),
        ]
        stale_seconds = elapsed_seconds if b"a" in results else stale_seconds
        time.sleep(0.001)
    log_message(f"{action=}, {file_bytes=}, {stale_seconds=}, {results=}")
    assert stale_seconds is None, f"the old byte was returned {stale_seconds:.3f} s after the save"


@pytest.mark.parametrize("mapping_count", [1, pytest.param(2, marks=pytest.mark.xfail(reason="known issue"))])
def test_forced_unmount_drops_pages_without_a_descriptor(mapping_count):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(1, "file"), b"a" * MIB)
    libc, descriptor = ctypes.CDLL(None), os.open(get_mount_path(0, "file"), os.O_RDONLY)
    libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
    arguments = (None, ctypes.c_size_t(MIB), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    pointers = [libc.mmap(*arguments) for _ in range(mapping_count)]
    os.close(descriptor)
    assert all(pointer[:MIB] == b"a" * MIB for pointer in pointers)
    if not IS_CONTROL:
        libc.umount2(get_mount_point(0).encode(), MNT_FORCE)
    write_file(get_mount_path(1, "file"), b"b")
    result = read_through_pipe(lambda pipe: os.write(pipe, pointers[0].contents))
    assert result != b"a", f"a read that started after the save returns {result}"
