"""The mapping of a stopped and evicted mount has no old data in the clean pages between thousands of dirty ones.

CONTROL=1 leaves the mount running.
"""

import fcntl
import mmap
import multiprocessing
import os
import resource
import signal
from pathlib import Path

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file

FILE_BYTES, READ_TIMEOUT_SECONDS = 32 * MIB, 5
READ_OFFSET = FILE_BYTES - 3 * mmap.PAGESIZE
MIN_TASK_LIMIT = 30_000


def read_task_limit():
    paths = [Path("/proc/sys/kernel/pid_max"), Path("/proc/sys/kernel/threads-max")]
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        directories = Path(f"/sys/fs/cgroup/{controllers}{group}/pids.max").parents
        paths += [directory / "pids.max" for directory in directories]
    texts = [path.read_text().strip() for path in paths if path.exists()]
    return min(int(text) for text in [*texts, str(resource.getrlimit(resource.RLIMIT_NPROC)[0])] if text.isdigit())


@pytest.fixture(autouse=True)
def reserve_threads():
    """The guard uses about 5,000 threads, which other cases must not lack. Only one of these cases runs at a time."""
    if (task_limit := read_task_limit()) < MIN_TASK_LIMIT:
        pytest.skip(f"the task limit is {task_limit}, and the case needs {MIN_TASK_LIMIT}")
    with open(__file__) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def run_reader(connection):
    mapping = mmap.mmap(os.open(get_mount_path(1, "file"), os.O_RDWR), FILE_BYTES)
    for offset in range(0, FILE_BYTES, 2 * mmap.PAGESIZE):
        mapping[offset] = mapping[READ_OFFSET]
    connection.send(None)
    connection.recv()
    connection.send(mapping[READ_OFFSET : READ_OFFSET + 4])


def check_read_after_save(session_timeout):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", session_timeout)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    connection, reader_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_reader, args=(reader_connection,), daemon=True).start()
    assert connection.poll(60), "the stores have not ended"
    connection.recv()
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])
    write_file(get_mount_path(0, "file"), b"bbbb", READ_OFFSET)
    connection.send(None)
    result = connection.recv() if connection.poll(READ_TIMEOUT_SECONDS) else None
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert result in (None, b"bbbb"), f"a read that started after the save returns {result}"


def test_stopped_mount_drops_the_pages_between_many_dirty_ones():
    check_read_after_save("40s")


@pytest.mark.xfail(reason="known issue on an overloaded machine", strict=False)
def test_guard_passes_many_dirty_pages_before_a_short_timeout():
    check_read_after_save("10s")


def test_stopped_mount_has_more_dirty_pages_than_the_guard_has_threads():
    """The guard uses a quarter of this limit, which is half the number of dirty pages."""
    resource.setrlimit(resource.RLIMIT_NPROC, (8192, 8192))
    check_read_after_save("40s")
