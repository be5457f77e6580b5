"""A process is killed while the kernel pins the pages of its buffer, and the kernel sends a request with the first ones.

A userfaultfd stops the call at a page of the buffer. With CONTROL=1 that is the first one.
"""

import ctypes
import fcntl
import mmap
import os
import signal
import struct

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB, SetupError
from harness.files import read_file, write_file
from harness.processes import Call, start_process

BLOCK_BYTES, ROUND_COUNT, REQUESTER_COUNT = 64 * KIB, 60, 2
PRESENT_BYTES = 0 if IS_CONTROL else 2 * mmap.PAGESIZE
USERFAULTFD_IOC_NEW, UFFDIO_API, UFFDIO_REGISTER = 0xAA00, 0xC018AA3F, 0xC020AA00
UFFD_API, REGISTER_MODE_MISSING = 0xAA, 1


def send_requests(descriptor):
    while True:
        os.pread(descriptor, 1, 0)


def write_until_killed(target):
    buffer = mmap.mmap(-1, BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
    buffer[:PRESENT_BYTES] = b"p" * PRESENT_BYTES
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    faults = fcntl.ioctl(os.open("/dev/userfaultfd", os.O_RDWR), USERFAULTFD_IOC_NEW, 0)
    fcntl.ioctl(faults, UFFDIO_API, struct.pack("3Q", UFFD_API, 0, 0))
    fcntl.ioctl(faults, UFFDIO_REGISTER, struct.pack("4Q", address, BLOCK_BYTES, REGISTER_MODE_MISSING, 0))
    Call(lambda: os.read(faults, 32) and os.kill(os.getpid(), signal.SIGKILL))
    os.pwrite(target, buffer, 0)


@pytest.mark.parametrize("open_flags", [0, os.O_APPEND])
def test_killed_write_sends_pinned_pages(open_flags):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(path := get_mount_path(0, "target"), bytes(BLOCK_BYTES))
    # The kernel withdraws the request at once, so it arrives only if a thread of the mount is about to read one.
    requesters = [start_process(send_requests, os.open(path, os.O_RDONLY)) for _ in range(REQUESTER_COUNT)]
    target = os.open(path, os.O_WRONLY | open_flags)
    for round_index in range(ROUND_COUNT):
        if (status := os.waitpid(start_process(write_until_killed, target), 0)[1]) != signal.SIGKILL:
            raise SetupError(f"the writer's wait status is {status}; expected that of SIGKILL")
        assert read_file(path) == bytes(BLOCK_BYTES), f"round {round_index}"
    for pid in requesters:
        os.kill(pid, signal.SIGKILL)
