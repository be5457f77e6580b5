"""A write that fits its quota must succeed while a sparse file of an evicted mount awaits its trim.

With CONTROL=1, the file is closed before its mount dies.
"""

import os

from harness.cluster import get_mount_path, list_session_ids, show_epochfs, start_cluster, stop_nodes
from harness.commands import create_quota_tree
from harness.environment import GIB, IS_CONTROL, MIB
from harness.files import get_outcome, write_file
from harness.processes import Worker, wait_until


def test_write_after_an_eviction_fits_its_quota():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "20s")
    root = create_quota_tree("tree", "--bytes", "100MiB")
    [session_id], worker = list_session_ids("mount-1"), Worker()
    descriptor = worker.evaluate_expression(f"os.open('{get_mount_path(1, 'tree/sparse')}', os.O_CREAT | os.O_WRONLY)")
    save = f"os.ftruncate({descriptor}, {GIB}), os.write({descriptor}, b'x' * {MIB}), os.fsync({descriptor})"
    assert worker.evaluate_expression(save) == (None, MIB, None)
    if IS_CONTROL:
        worker.evaluate_expression(f"os.close({descriptor})")
    stop_nodes(["mount-1"])
    show_epochfs("client", "evict", session_id, timeout=60)
    wait_until(lambda: not list_session_ids("mount-1"), 60, "the removal of the session")
    assert get_outcome(write_file, root / "output", os.urandom(MIB)) == "ok"
