"""A mount that is paused during an append across a stripe boundary blocks other mounts' appends.

With CONTROL=1 its appends are small.
"""

import os
import signal
import subprocess
import sys
import time

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.processes import Call

WRITER_SOURCE = """
import os, sys
descriptor, data = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b"x" * int(sys.argv[2])
while os.lseek(descriptor, 0, os.SEEK_CUR) < 200 << 20:
    os.write(descriptor, data)
"""


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_paused_large_append_blocks_appends():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--capacity", "1GiB")
    descriptor = os.open(get_mount_path(1, "log"), os.O_RDWR | os.O_CREAT | os.O_APPEND)
    record_bytes = 5 if IS_CONTROL else 60 * MIB
    subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, get_mount_path(0, "log"), str(record_bytes)])
    while os.fstat(descriptor).st_size == 0:
        time.sleep(0.001)
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    counts = []
    Call(lambda: counts.append(os.write(descriptor, b"line\n")))
    time.sleep(8)
    has_returned = counts == [5]
    signal_nodes(signal.SIGCONT, ["mount-0"])
    assert has_returned, "the append has waited 8 s for the paused mount"
