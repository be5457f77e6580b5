"""A mapping gets SIGBUS below the size that fstat has just returned, while the same mount extends the file.

One process appends pages. Another one on the same mount calls fstat, and reads the last byte through a mapping,
as a reader of a log does. The file never shrinks, and no node fails. With CONTROL=1 the reader uses pread. The
same steps run on a local file system first.
"""

import ctypes
import mmap
import os
import resource
import signal
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

DURATION_SECONDS = 20


def run_reader(path, end_time, counters):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    descriptor = os.open(path, os.O_RDONLY)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(1 << 32), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    while time.monotonic() < end_time:
        last_offset = os.fstat(descriptor).st_size - 1
        counters[0] += 1
        if (os.pread(descriptor, 1, last_offset) if IS_CONTROL else ctypes.string_at(address + last_offset, 1)) != b"x":
            os._exit(1)
    os._exit(0)


def count_failures(path, duration_seconds):
    writer, counters = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), memoryview(mmap.mmap(-1, 8)).cast("Q")
    os.write(writer, b"x" * 4096)
    end_time, exit_codes = time.monotonic() + duration_seconds, []
    if (writer_pid := os.fork()) == 0:
        while time.monotonic() < end_time:
            os.write(writer, b"x" * 4096)
            time.sleep(0.0005)
        os._exit(0)
    while time.monotonic() < end_time:
        if (reader_pid := os.fork()) == 0:
            run_reader(path, end_time, counters)
        exit_codes.append(os.waitstatus_to_exitcode(os.waitpid(reader_pid, 0)[1]))
    os.waitpid(writer_pid, 0)
    print(
        f"{counters[0]} reads: {exit_codes.count(-signal.SIGBUS)} ended with SIGBUS, {exit_codes.count(1)} had a wrong byte"
    )
    return len(exit_codes) - exit_codes.count(0)


def test_mapping_faults_below_stat_size():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    assert count_failures(f"{CLUSTER_DIRECTORY}/local-file", 5) == 0, "the local file system fails the test"
    failure_count = count_failures(get_mount_path(0, "file"), DURATION_SECONDS)
    assert failure_count == 0, f"{failure_count} readers failed inside the file"
