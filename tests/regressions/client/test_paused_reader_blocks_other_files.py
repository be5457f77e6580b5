"""A paused mount that has read and closed one small file blocks the writers of other small files in its directory.

With CONTROL=1, the mount only calls `stat`.
"""

import signal
import time

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.files import write_file
from harness.processes import Worker


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_paused_reader_blocks_other_files():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, "--session-timeout", "20s")
    get_mount_path(0, "directory").mkdir()
    for name in "abcdef":
        write_file(get_mount_path(0, f"directory/{name}"), b"old")
    time.sleep(2)
    path = get_mount_path(1, "directory/a")
    expression = f"os.stat('{path}').st_size" if IS_CONTROL else f"open('{path}').read()"
    Worker().evaluate_expression(f"[{expression} for _ in range(5)]")
    time.sleep(0.2)
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    start_time = time.monotonic()
    write_file(get_mount_path(0, "directory/b"), b"new")
    duration = time.monotonic() - start_time
    log_message(f"duration is {duration:.1f} s")
    assert duration < 10, f"the write of another file took {duration:.1f} s"
