"""A read during an eviction must return all bytes or fail, because a short count means the end of the file."""

import os
import signal
import time

from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.processes import Call


def test_short_read_at_eviction():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "5s")
    get_mount_path(0, "file").write_bytes(b"x" * 200 * MIB)
    call = Call(os.pread, os.open(get_mount_path(1, "file"), os.O_RDONLY), 200 * MIB, 0)
    time.sleep(0.05)
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    time.sleep(1 if IS_CONTROL else 8)
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert call.wait_for_end(30)
    log_message("pread:", call.error or len(call.result))
    assert call.error or len(call.result) == 200 * MIB
