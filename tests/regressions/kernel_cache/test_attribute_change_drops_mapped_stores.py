"""fchmod or futimens discards stores to a mapping of a file that another mount is extending, and msync succeeds.

Mount 1 appends pages. On mount 0, one process calls fstat and stores a byte in the last page, which mount 1 never
changes again, while another process calls futimens or fchmod. After msync and fsync, every store must be in the
file. No node fails. With CONTROL=1 the second process calls stat instead.
"""

import ctypes
import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

DURATION_SECONDS, MAPPING_BYTES = 10, 1 << 30
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def start_loop(end_time, function):
    if (pid := os.fork()) == 0:
        while time.monotonic() < end_time:
            function()
        os._exit(0)
    return pid


def count_failures(name, change_attributes):
    descriptor = os.open(get_mount_path(0, name), os.O_RDWR | os.O_CREAT)
    address = libc.mmap(
        None,
        ctypes.c_size_t(MAPPING_BYTES),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_SHARED,
        descriptor,
        ctypes.c_long(0),
    )
    writer, end_time = os.open(get_mount_path(1, name), os.O_WRONLY), time.monotonic() + DURATION_SECONDS
    pids = [
        start_loop(end_time, lambda: (os.write(writer, b"x" * 4096), time.sleep(0.0005))),
        start_loop(end_time, lambda: os.stat(get_mount_path(0, name)) if IS_CONTROL else change_attributes(descriptor)),
    ]
    # A store by the kernel reports SIGBUS as EFAULT.
    os.write(source := os.memfd_create("source"), b"S")
    stored_offsets, fault_count = set(), 0
    while time.monotonic() < end_time:
        if (offset := os.fstat(descriptor).st_size - 4096) >= 0 and offset not in stored_offsets:
            if libc.pread(source, ctypes.c_void_p(address + offset), ctypes.c_size_t(1), ctypes.c_long(0)) == 1:
                stored_offsets.add(offset)
            else:
                fault_count += 1
    for pid in pids:
        os.waitpid(pid, 0)
    assert libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(MAPPING_BYTES), 4) == 0, "msync(MS_SYNC) failed"
    os.fsync(descriptor)
    os.fsync(writer)
    with open(get_mount_path(1, name), "rb") as file:
        data = file.read()
    lost_count = sum(data[offset] != ord("S") for offset in stored_offsets)
    print(f"{name}: {lost_count} of {len(stored_offsets)} stores are lost, and {fault_count} faulted below the size")
    return lost_count, fault_count


def test_attribute_change_drops_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    results = [
        count_failures("futimens", os.utime),
        count_failures("fchmod", lambda descriptor: os.fchmod(descriptor, 0o644)),
    ]
    lost_count, fault_count = map(sum, zip(*results))
    assert lost_count + fault_count == 0, f"{lost_count} saved stores are lost, and {fault_count} faulted"
