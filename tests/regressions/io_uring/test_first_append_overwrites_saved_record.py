"""A file's first `RWF_APPEND` that the mount cannot identify overwrites a record that another mount has saved.

The caller can be inspected at its open, so the mount does not watch the size yet. CONTROL=1 appends with `pwritev2`.
"""

import ctypes
import errno
import functools
import multiprocessing
import os
import random
import struct
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.files import read_file
from harness.io_uring import Ring
from harness.processes import start_process

FILE_COUNT, RECORD_BYTES, ENTRY_COUNT, IOSQE_ASYNC = 200, 16, 8, 16
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1
libc = ctypes.CDLL(None)


def build_record(index):
    return b"saved %9d\n" % index


def append_saved_records(connection):
    while name := connection.recv():
        descriptor, record_count = os.open(get_mount_path(1, name), os.O_WRONLY | os.O_APPEND), 0
        while not connection.poll():
            assert os.write(descriptor, build_record(record_count)) == RECORD_BYTES
            os.fsync(descriptor)
            record_count += 1
            if record_count == 1:
                connection.send("started")
        connection.recv()
        os.close(descriptor)
        connection.send(record_count)


def append_with_system_call(descriptor, records):
    for record in records:
        assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == RECORD_BYTES


def append_with_io_uring(entry_flags, descriptor, records):
    for record in records:
        while (result := write_with_io_uring(descriptor, record, os.RWF_APPEND, entry_flags)) == -errno.EINTR:
            pass
        assert result == RECORD_BYTES, result


@functools.cache
def get_ring():
    return Ring(ENTRY_COUNT)


def write_with_io_uring(descriptor, data, flags=0, entry_flags=0):
    buffer = ctypes.create_string_buffer(data)
    return get_ring().run_operation(Ring.WRITE, descriptor, ctypes.addressof(buffer), len(data), 0, flags, entry_flags)


@functools.cache
def get_aio_context():
    context = ctypes.c_ulong()
    assert libc.syscall(SYS_IO_SETUP, 2, ctypes.byref(context)) == 0
    return context


def append_in_one_submission(descriptor, records):
    while records:
        buffers, control_blocks = list(map(ctypes.create_string_buffer, records)), []
        for index, buffer in enumerate(buffers):
            fields = (index, os.RWF_APPEND, IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), RECORD_BYTES)
            control_blocks.append(ctypes.create_string_buffer(struct.pack("Q4xIH2xIQQ24x", *fields)))
        count, events = ctypes.c_long(len(records)), (ctypes.c_int64 * 4 * len(records))()
        addresses = (ctypes.c_uint64 * len(records))(*map(ctypes.addressof, control_blocks))
        assert libc.syscall(SYS_IO_SUBMIT, get_aio_context(), count, addresses) == len(records)
        assert libc.syscall(SYS_IO_GETEVENTS, get_aio_context(), count, count, events, None) == len(records)
        assert all(event[2] in (RECORD_BYTES, -errno.EINTR) for event in events)
        records = [records[event[0]] for event in events if event[2] < 0]


@pytest.mark.parametrize("method", ["io_uring", "worker", "aio"])
def test_first_append_keeps_saved_records(method):
    write_header, append_records = {
        "io_uring": (write_with_io_uring, functools.partial(append_with_io_uring, 0)),
        "worker": (write_with_io_uring, functools.partial(append_with_io_uring, IOSQE_ASYNC)),
        "aio": (os.write, append_in_one_submission),
    }[method]
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    connection, child_connection = multiprocessing.Pipe()
    start_process(append_saved_records, child_connection)
    header, *records = [text.ljust(RECORD_BYTES) for text in (b"header", b"first", b"second")]
    damaged_count = 0
    for name in map(str, range(FILE_COUNT)):
        descriptor = os.open(get_mount_path(0, name), os.O_WRONLY | os.O_CREAT)
        assert write_header(descriptor, header) == RECORD_BYTES
        connection.send(name)
        connection.recv()
        time.sleep(random.uniform(0.002, 0.01))
        (append_with_system_call if IS_CONTROL else append_records)(descriptor, records)
        connection.send("stop")
        expected_records = [header, *records, *map(build_record, range(connection.recv()))]
        os.close(descriptor)
        data = read_file(get_mount_path(1, name))
        if missing_records := [record for record in expected_records if record not in data]:
            damaged_count += 1
            log_message(f"file {name} lacks {missing_records}")
    assert damaged_count == 0, f"{damaged_count} of {FILE_COUNT} files have lost a saved record"
