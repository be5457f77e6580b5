"""The mount takes a linked io_uring operation for the unrelated call in which its thread is blocked.

A thread submits linked O_DIRECT operations, and then waits in read() on a pipe, with a new 4 MiB buffer. The
kernel issues the operations on that thread, so /proc/TID/syscall shows the read of the pipe. 1. A write of 1 MiB
of zeros: the mount writes the 4 MiB of the pipe's buffer instead. 2. A read of page 0, a write of page 1 and a
read of page 1: the last read returns the old bytes. With CONTROL=1 the thread waits in io_uring_enter.
"""

import ctypes
import mmap
import os
import struct
import threading

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.operations import mount_with_options

libc = ctypes.CDLL(None, use_errno=True)
TIMEOUT, READ, WRITE = 11, 22, 23
LINK_FLAG, TIMEOUT_ETIME_SUCCESS = 4, 1 << 5


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def run_linked_operations(operations):
    """Runs (opcode, descriptor, offset, address, length, flags) tuples after 100 ms, and returns their results."""
    delay, parameters = (ctypes.c_long * 2)(0, 100_000_000), (ctypes.c_uint32 * 30)()
    operations = [(TIMEOUT, -1, 0, ctypes.addressof(delay), 1, TIMEOUT_ETIME_SUCCESS), *operations]
    ring = libc.syscall(425, 8, parameters)
    assert ring >= 0, f"io_uring_setup failed with errno {ctypes.get_errno()}"
    words, entries = memoryview(mmap.mmap(ring, 4096)).cast("I"), mmap.mmap(ring, 8 * 64, offset=0x10000000)
    for index, (opcode, *arguments) in enumerate(operations):
        link_flag = LINK_FLAG if index < len(operations) - 1 else 0
        entries.write(struct.pack("BBHiQQII32x", opcode, link_flag, 0, *arguments))
        words[parameters[16] // 4 + index] = index
    words[parameters[11] // 4] += len(operations)
    (pipe_reader, pipe_writer), pipe_buffer = os.pipe(), mmap.mmap(-1, 4 * MIB)
    threading.Timer(2, os.write, (pipe_writer, b"x")).start()
    assert libc.syscall(426, ring, len(operations), 0, 0, None, ctypes.c_size_t(0)) == len(operations)
    if not IS_CONTROL:
        libc.read(pipe_reader, ctypes.c_void_p(get_address(pipe_buffer)), ctypes.c_size_t(len(pipe_buffer)))
    while words[parameters[21] // 4] < len(operations):
        libc.syscall(426, ring, 0, len(operations), 1, None, ctypes.c_size_t(0))
    return [ctypes.c_int32(words[parameters[25] // 4 + 4 * index + 2]).value for index in range(1, len(operations))]


def create_saved_file(name):
    descriptor = os.open(get_mount_path(0, name), os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.write(descriptor, b"s" * (4 * MIB))
    os.fsync(descriptor)
    return descriptor


@pytest.mark.parametrize("page_count", [256, 4096])
def test_request_taken_for_other_call(page_count):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    for name in "mount-0", "mount-1":
        mount_with_options(name, f"--max-pages={page_count}")
    descriptor, zeros = create_saved_file("first"), mmap.mmap(-1, MIB)
    results = run_linked_operations([(WRITE, descriptor, 0, get_address(zeros), MIB, 0)])
    os.close(descriptor)
    with open(get_mount_path(1, "first"), "rb") as file:
        lost_bytes = 3 * MIB - file.read()[MIB:].count(b"s")
    print(f"1. the write of {MIB} bytes returned {results[0]}, and destroyed {lost_bytes} saved bytes beyond its end")

    descriptor, pages = create_saved_file("second"), mmap.mmap(-1, 8192)
    pages[4096:] = b"N" * 4096

    def read_page(offset):
        return (READ, descriptor, offset, get_address(pages), 4096, 0)

    write_page = (WRITE, descriptor, 4096, get_address(pages) + 4096, 4096, 0)
    results = run_linked_operations([read_page(0), write_page, read_page(4096)])
    is_stale = results == [4096] * 3 and pages[:4096] != pages[4096:]
    print(f"2. the results are {results}; after the write of {pages[4096:4100]}, the read returned {pages[:4]}")
    assert lost_bytes == 0 and not (is_stale), f"{lost_bytes} saved bytes are lost; the read is stale: {is_stale}"
