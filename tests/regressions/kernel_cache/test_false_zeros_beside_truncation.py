"""`sendfile` returns no zeros from a file that never has any, while another mount truncates and extends it.

Each round passes the file's pages to a pipe, and reads the pipe after the other mount has shrunk the file.
Other processes call `fstat` and `sendfile` meanwhile. CONTROL=1 leaves those processes out.
"""

import mmap
import multiprocessing
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import start_process

FILE_BYTES, DURATION_SECONDS = 10_000, 10


def repeat_call(function, end_time):
    while time.monotonic() < end_time:
        function()


def test_false_zeros_beside_truncation():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    writer = os.open(get_mount_path(1, "file"), os.O_RDWR | os.O_CREAT)
    reader, end_time = os.open(get_mount_path(0, "file"), os.O_RDONLY), time.monotonic() + DURATION_SECONDS
    sink = os.open("/dev/null", os.O_WRONLY)
    functions = [lambda: os.fstat(reader), lambda: os.sendfile(sink, reader, 0, FILE_BYTES)]
    for function in [] if IS_CONTROL else functions:
        multiprocessing.Process(target=repeat_call, args=(function, end_time), daemon=True).start()
    (pipe_output, pipe_input), size = os.pipe(), 0
    round_count = failure_count = 0
    while time.monotonic() < end_time:
        os.pwrite(writer, b"x" * (FILE_BYTES - size), size)
        os.fsync(writer)
        assert os.sendfile(pipe_input, reader, 0, FILE_BYTES) == FILE_BYTES
        os.ftruncate(writer, size := random.randrange(FILE_BYTES))
        round_count += 1
        failure_count += os.read(pipe_output, FILE_BYTES) != b"x" * FILE_BYTES
    assert failure_count == 0, f"{failure_count} of {round_count} calls of sendfile returned zeros"


def repeat_store():
    mapping = mmap.mmap(os.open(get_mount_path(0, "file"), os.O_RDWR), 1)
    while True:
        mapping[:] = os.urandom(1)
        time.sleep(0.0001)


def test_false_zeros_after_regrowth_beside_stores():
    """The stores keep the page's lock busy, so that the kernel's truncation of the page outlasts the next save."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(1, "file").write_bytes(bytes(100))
    start_process(lambda: None if IS_CONTROL else repeat_store())
    reader, writer = (os.open(get_mount_path(index, "file"), os.O_RDWR) for index in (0, 1))
    (pipe_output, pipe_input), tails, end_time = os.pipe(), [], time.monotonic() + 2 * DURATION_SECONDS
    while time.monotonic() < end_time:
        os.ftruncate(writer, 100)
        os.pwrite(writer, b"x" * 200, 100)
        os.fsync(writer)
        assert (count := os.sendfile(pipe_input, reader, 100, 200)) == 200, f"sendfile returned {count}"
        time.sleep(0.005)
        tails.append(os.read(pipe_output, 200))
    failure_count = len(tails) - tails.count(b"x" * 200)
    assert failure_count == 0, f"{failure_count} of {len(tails)} calls of sendfile returned zeros"
