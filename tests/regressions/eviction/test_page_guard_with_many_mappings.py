"""On one processor, a stopped mount's guard needs seconds for clean pages with many mappings, and finishes after the eviction.

CONTROL=1 leaves the mount running.
"""

import mmap
import multiprocessing
import os
import signal
from pathlib import Path

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import GIB, IS_CONTROL
from harness.files import write_file

FILE_BYTES, MAPPING_COUNT = GIB, 400
READ_TIMEOUT_SECONDS, MADV_POPULATE_READ = 5, 22


def run_reader(connection):
    descriptor = os.open(get_mount_path(1, "file"), os.O_RDONLY)
    mappings = [mmap.mmap(descriptor, FILE_BYTES, prot=mmap.PROT_READ) for _ in range(MAPPING_COUNT)]
    for mapping in mappings:
        mapping.madvise(MADV_POPULATE_READ)
    connection.send(None)
    connection.recv()
    connection.send(mappings[0][-1:])


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_stopped_mount_drops_pages_with_many_mappings():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "20s")
    write_file(get_mount_path(0, "file"), b"a", FILE_BYTES - 1)
    connection, reader_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_reader, args=(reader_connection,), daemon=True).start()
    connection.recv()
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        if b"\0page-guard\0" in path.read_bytes():
            os.sched_setaffinity(int(path.parent.name), [max(os.sched_getaffinity(0))])
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])
    write_file(get_mount_path(0, "file"), b"b", FILE_BYTES - 1)
    connection.send(None)
    result = connection.recv() if connection.poll(READ_TIMEOUT_SECONDS) else None
    assert result in (None, b"b"), f"a read that started after the save returns {result}"
