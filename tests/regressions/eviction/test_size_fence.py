"""A mount whose session can have ended does not end reads at its kernel's size, and restores that size at a renewal."""

import ctypes
import mmap
import os
import resource
import signal
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness.cluster import get_mount_path, list_names, signal_nodes, start_cluster
from harness.environment import KIB
from harness.files import write_file
from harness.processes import start_process, wait_until

FILE_BYTES, READ_TIMEOUT_SECONDS = 10_000, 2
LIBC = ctypes.CDLL(None)
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200


def send_range(descriptor, offset, length=32 * KIB):
    pipe_output, pipe_input = os.pipe()
    count = os.sendfile(pipe_input, descriptor, offset, length)
    return os.read(pipe_output, count) if count else b""


def get_kernel_size(descriptor):
    """Calls `statx`, which then sends no request."""
    result = ctypes.create_string_buffer(256)
    assert LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, result) == 0
    return int.from_bytes(result[40:48], sys.byteorder)


def write_once(descriptor, data):
    """Unlike `os.write`, it is not repeated after `EINTR`."""
    return LIBC.write(descriptor, data, len(data))


def open_cached_file(session_timeout, flags):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", session_timeout)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    descriptor = os.open(get_mount_path(1, "file"), flags)
    assert send_range(descriptor, 0) == b"a" * FILE_BYTES
    return descriptor


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["stopped", "killed"])
def test_evicted_mount_ends_no_read_at_or_beyond_its_old_size(signal_number):
    descriptor = open_cached_file("10s", os.O_RDONLY)
    signal_nodes(signal_number, ["mount-1"])
    write_file(get_mount_path(0, "file"), b"b" * 1024 * KIB, FILE_BYTES)
    executor = ThreadPoolExecutor()
    reads = [executor.submit(send_range, descriptor, offset, 4) for offset in (FILE_BYTES, 1000 * KIB)]
    wait(reads, READ_TIMEOUT_SECONDS)
    signal_nodes(signal.SIGCONT, ["mount-1"])
    for read in reads:
        assert isinstance(read.exception(), OSError) or read.result() == b"bbbb"


@pytest.mark.parametrize("roles", [["metadata"], ["metadata", "mount"]], ids=["running", "stopped"])
def test_calls_during_a_fence_return_the_files_size_after_a_renewal(roles):
    """The metadata service is stopped, so it evicts no mount."""
    descriptor = open_cached_file("60s", os.O_RDONLY)
    names = list_names(*roles)
    log_descriptor = os.open(get_mount_path(1, "log"), os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(log_descriptor, b"first")
    seek_descriptor = os.open(get_mount_path(1, "file"), os.O_RDONLY)
    mapping, executor = mmap.mmap(descriptor, FILE_BYTES, prot=mmap.PROT_READ), ThreadPoolExecutor(8)
    signal_nodes(signal.SIGSTOP, names)
    wait_until(lambda: min(map(get_kernel_size, [descriptor, log_descriptor])) > FILE_BYTES, 60, "the fence")
    calls = [
        executor.submit(send_range, descriptor, FILE_BYTES),
        executor.submit(send_range, descriptor, FILE_BYTES - 2),
        executor.submit(send_range, descriptor, 1000 * KIB),
        executor.submit(os.lseek, seek_descriptor, 0, os.SEEK_END),
        executor.submit(write_once, log_descriptor, b"second"),
    ]
    assert not wait(calls, READ_TIMEOUT_SECONDS).done
    signal_nodes(signal.SIGCONT, names)
    results = [call.result() for call in calls]
    assert results == [b"", b"aa", b"", FILE_BYTES, len(b"second")], f"the calls return {results!r:.300}"
    assert os.lseek(log_descriptor, 0, os.SEEK_CUR) == len(b"firstsecond")
    assert send_range(log_descriptor, 0) == b"firstsecond"
    assert mapping[-1:] == b"a"
    wait_until(lambda: get_kernel_size(descriptor) == FILE_BYTES, 60, "the removal of the fence")


def hold_descriptors(count, notification_descriptor):
    resource.setrlimit(resource.RLIMIT_NOFILE, (count + 100, count + 100))
    for _ in range(count):
        os.dup(notification_descriptor)
    os.write(notification_descriptor, b"x")
    signal.pause()


def test_append_during_a_fence_succeeds_beside_newer_processes_with_many_descriptors():
    """A search of those processes would take longer than the page guard can wait."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4, "--session-timeout", "10s")
    names, (pipe_output, pipe_input) = list_names("metadata"), os.pipe()
    pids = [start_process(hold_descriptors, 4000, pipe_input) for _ in range(100)]
    for _ in pids:
        os.read(pipe_output, 1)
    descriptor = os.open(get_mount_path(0, "log"), os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"first")
    signal_nodes(signal.SIGSTOP, names)
    wait_until(lambda: get_kernel_size(descriptor) > FILE_BYTES, 60, "the fence", interval=0.01)
    call = ThreadPoolExecutor().submit(write_once, descriptor, b"second")
    assert not wait([call], READ_TIMEOUT_SECONDS).done
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    signal_nodes(signal.SIGCONT, names)
    assert (call.result(), os.lseek(descriptor, 0, os.SEEK_CUR)) == (len(b"second"), len(b"firstsecond"))
