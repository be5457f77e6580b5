"""The kernel of a mount that is evicted without its knowledge serves no old data after another mount's save.

The mount has a dirty page before the page that is read. CONTROL=1 leaves the mount running.
"""

import mmap
import multiprocessing
import os
import signal

from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file

FILE_BYTES, READ_OFFSET, READ_TIMEOUT_SECONDS = 256 * KIB, 200 * KIB, 5


def run_reader(connection, read_data):
    descriptor = os.open(get_mount_path(1, "file"), os.O_RDWR)
    mapping, (pipe_output, pipe_input) = mmap.mmap(descriptor, FILE_BYTES), os.pipe()
    mapping[0] = mapping[READ_OFFSET]
    connection.send(None)
    connection.recv()
    try:
        connection.send(os.read(pipe_output, read_data(pipe_input, descriptor, mapping)))
    except OSError:
        connection.send(None)


def check_read_after_save(signal_number, write_offset, read_data):
    """`read_data` passes the 4 bytes at `write_offset` to a pipe. It may fail or block."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "10s")
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    connection, reader_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_reader, args=(reader_connection, read_data), daemon=True).start()
    connection.recv()
    if not IS_CONTROL:
        signal_nodes(signal_number, ["mount-1"])
    write_file(get_mount_path(0, "file"), b"bbbb", write_offset)
    connection.send(None)
    result = connection.recv() if connection.poll(READ_TIMEOUT_SECONDS) else None
    assert result in (None, b"bbbb"), f"a read that started after the save returns {result}"


def read_mapping(pipe, _, mapping):
    return os.write(pipe, memoryview(mapping)[READ_OFFSET : READ_OFFSET + 4])


def test_stopped_mount_drops_the_pages_after_a_dirty_one():
    check_read_after_save(signal.SIGSTOP, READ_OFFSET, read_mapping)


def test_killed_mount_drops_its_pages():
    check_read_after_save(signal.SIGKILL, READ_OFFSET, read_mapping)


def test_stopped_mount_keeps_old_size():
    check_read_after_save(signal.SIGSTOP, FILE_BYTES, lambda pipe, file, _: os.sendfile(pipe, file, FILE_BYTES, 4))
