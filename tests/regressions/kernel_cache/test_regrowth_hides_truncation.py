"""A mount truncates its own dirty page away, and another mount extends the file before that call returns.

CONTROL=1 calls `msync` before the truncation, or leaves out the remote writer.
"""

import ctypes
import mmap
import os
import signal
import time

from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, log_message
from harness.files import read_file, write_file
from harness.processes import Call, Worker, start_process, wait_until

FILE_BYTES, STORE_OFFSET, ROUND_COUNT = 64 * KIB, 8 * KIB, 50
DIRTY_ROUND_COUNT = 5


def store_and_truncate(descriptor, mapping):
    mapping[STORE_OFFSET] = ord("s")
    if IS_CONTROL:
        mapping.flush()
    os.ftruncate(descriptor, 0)


def test_save_after_a_visible_truncation_is_kept():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    reader = Worker()
    reader.evaluate_expression(f"os.open('{get_mount_path(2, 'file')}', os.O_RDONLY)")
    descriptor, writer = (os.open(get_mount_path(index, "file"), os.O_RDWR) for index in (0, 1))
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    mapping[STORE_OFFSET] = ord("s")
    if IS_CONTROL:
        mapping.flush()
    signal_nodes(signal.SIGSTOP, ["mount-2"])
    # `os.ftruncate` would truncate again after EINTR.
    truncation = Call(ctypes.CDLL(None).ftruncate, descriptor, ctypes.c_long(0))
    wait_until(lambda: os.pread(writer, 1, 0) == b"", 30, "the truncation")
    os.pwrite(writer, b"b" * FILE_BYTES, 0)
    save = Call(os.fsync, writer)
    time.sleep(3)
    signal_nodes(signal.SIGCONT, ["mount-2"])
    for call in (truncation, save):
        assert call.wait_for_end(30) and not call.error, call.describe_outcome()
    os.fsync(descriptor)
    data = read_file(get_mount_path(2, "file"))
    assert data == b"b" * FILE_BYTES, f"{data.count(b'a')} of {len(data)} bytes are from before the truncation"


def repeat_write_of_last_byte(descriptor):
    while True:
        os.pwrite(descriptor, b"b", FILE_BYTES - 1)


def test_truncation_beside_a_remote_writer_removes_all_bytes():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    descriptor, writer = (os.open(get_mount_path(index, "file"), os.O_RDWR) for index in (0, 1))
    start_process(repeat_write_of_last_byte, writer)
    mapping, failure_count = mmap.mmap(descriptor, FILE_BYTES), 0
    for _ in range(DIRTY_ROUND_COUNT):
        os.pwrite(descriptor, b"a" * (FILE_BYTES // 2), 0)
        os.fsync(descriptor)
        store_and_truncate(descriptor, mapping)
        os.fsync(descriptor)
        failure_count += b"a" in os.pread(writer, FILE_BYTES, 0)
    log_message(f"{failure_count=}")
    assert failure_count == 0, f"old bytes remain after {failure_count} of {DIRTY_ROUND_COUNT} truncations to 0"


def test_mapping_has_no_clean_page_from_before_a_local_truncation():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    descriptor, writer = (os.open(get_mount_path(index, "file"), os.O_RDWR) for index in (0, 1))
    if not IS_CONTROL:
        start_process(repeat_write_of_last_byte, writer)
    mapping, stale_count, restored_count = mmap.mmap(descriptor, FILE_BYTES), 0, 0
    for _ in range(ROUND_COUNT):
        os.pwrite(descriptor, b"a" * (FILE_BYTES // 2), 0)
        os.fsync(descriptor)
        assert mapping[STORE_OFFSET] == ord("a")
        os.ftruncate(descriptor, 0)
        os.ftruncate(descriptor, FILE_BYTES)
        stale_count += mapping[STORE_OFFSET] == ord("a")
        mapping[STORE_OFFSET] = ord("s")
        mapping.flush()
        restored_count += b"a" in os.pread(writer, FILE_BYTES, 0)
    assert stale_count == restored_count == 0, f"{stale_count=}, {restored_count=} in {ROUND_COUNT} rounds"
