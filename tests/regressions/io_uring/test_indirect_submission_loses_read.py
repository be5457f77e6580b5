"""A plain io_uring read into a shared mapping is lost if the submission array is not the identity.

The program has one operation at a time, and always uses entry 0. CONTROL=1 uses the entry of the queue's position.
"""

import ctypes
import mmap
import os
import struct
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file
from harness.processes import start_process

RECORD_BYTES, RECORD_COUNT, ENTRY_COUNT, READ_OPCODE = 16 * KIB, 1000, 8, 22


def save_other_page():
    while True:
        write_file(get_mount_path(1, "target"), b"x", 2 * RECORD_BYTES)
        time.sleep(0.02)


def test_indirect_submission_keeps_read():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(0, "source"), source_data := os.urandom(RECORD_BYTES * RECORD_COUNT))
    write_file(get_mount_path(0, "target"), bytes(RECORD_BYTES))
    start_process(save_other_page)
    source, target = os.open(get_mount_path(0, "source"), os.O_RDONLY), os.open(get_mount_path(0, "target"), os.O_RDWR)
    libc, parameters, mapping = ctypes.CDLL(None), (ctypes.c_uint32 * 30)(), mmap.mmap(target, RECORD_BYTES)
    ring, address = libc.syscall(425, ENTRY_COUNT, parameters), ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    words, entries = memoryview(mmap.mmap(ring, 4096)).cast("I"), mmap.mmap(ring, 64 * ENTRY_COUNT, offset=0x10000000)
    tail, array, head, completions = (parameters[index] // 4 for index in (11, 16, 20, 25))
    lost_count = 0
    for offset in range(0, len(source_data), RECORD_BYTES):
        position = words[tail] % ENTRY_COUNT
        words[array + position] = index = position if IS_CONTROL else 0
        struct.pack_into("B3xiQQI36x", entries, 64 * index, READ_OPCODE, source, offset, address, RECORD_BYTES)
        words[tail] += 1
        assert libc.syscall(426, ring, 1, 1, 1, None, ctypes.c_size_t(0)) == 1
        assert words[completions + 4 * (words[head] % parameters[1]) + 2] == RECORD_BYTES
        words[head] += 1
        mapping.flush()
        os.fsync(target)
        lost_count += os.pread(target, RECORD_BYTES, 0) != source_data[offset : offset + RECORD_BYTES]
    assert lost_count == 0, f"{lost_count} of {RECORD_COUNT} reads are not in the saved file"
