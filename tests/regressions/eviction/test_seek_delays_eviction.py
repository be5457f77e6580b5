"""`SEEK_END` on an evicted descriptor holds the inode lock while it waits in a new session, and so delays the eviction.

A stopped writer makes that wait last. CONTROL=1 leaves it running.
"""

import os
import signal

from harness.cluster import get_mount_path, list_session_ids, run_epochfs, signal_nodes, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Worker


def test_eviction_ends_a_waiting_seek():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "600s")
    os.mknod(get_mount_path(0, "file"))
    [session_id], worker = list_session_ids("mount-1"), Worker()
    # Both mounts get range leases, so a size query asks the other one.
    paths = [get_mount_path(index, "file") for index in range(2)]
    writer, seeker = (worker.evaluate_expression(f"os.open('{path}', os.O_WRONLY)") for path in paths)
    assert worker.evaluate_expression(f"os.write({writer}, b'x')") == 1
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-0"])
        worker.send_expression(f"os.lseek({seeker}, 0, os.SEEK_END)")
    run_epochfs("client", "evict", session_id)
    worker.send_expression(f"os.lseek({seeker}, 0, os.SEEK_END)")
    results = [worker.receive_result() for _ in range(1 if IS_CONTROL else 2)]
    assert "Input/output error" in str(results[-1]), f"the seeks return {results}"
