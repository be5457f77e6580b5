"""A file's first io_uring RWF_APPEND overwrites a record that another mount has saved.

The ring still has the finished entry of a plain write, the file's header. CONTROL=1 writes the header with `pwrite`.
"""

import ctypes
import errno
import multiprocessing
import os
import random
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.files import read_file
from harness.io_uring import Ring, xfail_unless_kernel

FILE_COUNT, RECORD_BYTES, ENTRY_COUNT, IOSQE_ASYNC = 300, 16, 8, 16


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


@xfail_unless_kernel("v892")
@pytest.mark.parametrize("entry_flags", [0, IOSQE_ASYNC])
def test_first_append_keeps_saved_records(entry_flags):
    def write_data(descriptor, data, flags):
        buffer = ctypes.create_string_buffer(data)
        return ring.run_operation(Ring.WRITE, descriptor, ctypes.addressof(buffer), len(data), 0, flags, entry_flags)

    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(
        target=append_saved_records, args=[child_connection], daemon=True
    ).start()
    ring, header, record = Ring(ENTRY_COUNT), b"header".ljust(RECORD_BYTES), b"io_uring".ljust(RECORD_BYTES)
    damaged_count = retry_count = 0
    for name in map(str, range(FILE_COUNT)):
        descriptor = os.open(get_mount_path(0, name), os.O_WRONLY | os.O_CREAT)
        assert (os.pwrite if IS_CONTROL else write_data)(descriptor, header, 0) == RECORD_BYTES
        connection.send(name)
        connection.recv()
        time.sleep(random.uniform(0.002, 0.01))
        while (result := write_data(descriptor, record, os.RWF_APPEND)) == -errno.EINTR:
            retry_count += 1
        assert result == RECORD_BYTES, result
        connection.send("stop")
        record_count = connection.recv()
        os.close(descriptor)
        data = read_file(get_mount_path(1, name))
        if missing := [item for item in [header, record, *map(build_record, range(record_count))] if item not in data]:
            damaged_count += 1
            log_message(f"file {name} lacks {missing}: {data[max(0, data.find(record) - 16) :][:48]}")
    log_message(f"{damaged_count=}, {retry_count=}")
    assert damaged_count == 0, f"{damaged_count} of {FILE_COUNT} files have lost a saved record"
