"""A delayed O_APPEND write lands inside a range that another mount has added to the file, zeroed, saved and read.

Promises R1 and R5. CONTROL=1 starts the append after the other mount's calls, with the same failed links.
"""

import ctypes
import os
import time

from harness.cluster import get_mount_path, list_names
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import read_file, write_file
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import Call, Worker

HEADER, RECORD, ZEROS = b"h" * 100, b"r" * 100, bytes(1000)
ZERO_RANGE_MODE = 0x10


def test_append_lands_below_saved_size():
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(1, "log"), HEADER)
    descriptor, appender = os.open(get_mount_path(1, "log"), os.O_RDWR), Worker()
    append_descriptor = appender.evaluate_expression(
        f"os.open('{get_mount_path(0, 'log')}', os.O_WRONLY | os.O_APPEND)"
    )
    assert os.pread(descriptor, 4096, 0) == HEADER
    append_expression = f"os.write({append_descriptor}, {RECORD}), os.fsync({append_descriptor})"

    block_links([("mount-0", name) for name in list_names("storage")])
    if not IS_CONTROL:
        appender.send_expression(append_expression)
    time.sleep(1)
    offset, length = ctypes.c_long(len(HEADER)), ctypes.c_long(len(ZEROS))
    assert ctypes.CDLL(None).fallocate(descriptor, ZERO_RANGE_MODE, offset, length) == 0
    os.fsync(descriptor)
    # This read orders the append after the fallocate.
    assert os.pread(descriptor, 4096, 0) == HEADER + ZEROS
    if IS_CONTROL:
        appender.send_expression(append_expression)
    restore_links()

    assert appender.receive_result() == (len(RECORD), None)
    data = read_file(get_mount_path(1, "log"))
    log_message(f"the size is {len(data)}, and the record is at offset {data.find(RECORD)}")
    assert data == HEADER + ZEROS + RECORD, "expected the size 1200, and the record at offset 1100"


def test_append_is_split_by_earlier_write():
    """The append would cross a stripe at the old size. The other mount's write starts the next stripe."""
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    old_size = 4 * MIB - 50
    write_file(get_mount_path(1, "log"), HEADER, old_size - len(HEADER))
    descriptor, appender = os.open(get_mount_path(1, "log"), os.O_RDWR), Worker()
    append_descriptor = appender.evaluate_expression(
        f"os.open('{get_mount_path(0, 'log')}', os.O_WRONLY | os.O_APPEND)"
    )
    append_expression = f"os.write({append_descriptor}, {RECORD}), os.fsync({append_descriptor})"

    block_links([("mount-0", name) for name in list_names("storage")])
    if not IS_CONTROL:
        appender.send_expression(append_expression)
    time.sleep(1)
    tails = []

    def save_write():
        os.pwrite(descriptor, b"w" * 20, 4 * MIB)
        os.fsync(descriptor)
        tails.append(os.pread(descriptor, 4096, old_size))

    write = Call(save_write)
    time.sleep(1)
    if IS_CONTROL:
        write.join()
        appender.send_expression(append_expression)
    restore_links()

    assert appender.receive_result() == (len(RECORD), None)
    write.join()
    data, written_tail = os.pread(descriptor, 4096, old_size), bytes(50) + b"w" * 20
    # The write either precedes the append, or waits for it and replaces a part of it.
    assert data in [written_tail + RECORD, RECORD[:50] + b"w" * 20 + RECORD[70:]], f"the file ends with {data}"
    assert tails == [data] or (tails == [written_tail] and data.startswith(written_tail)), f"the read returned {tails}"
