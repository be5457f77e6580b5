"""A buffered write that is lost with its mount reads as zeros, if the file's size was saved beforehand.

With CONTROL=1 the size is not set, so the file is cut at the lost write.
"""

import os
import signal

import pytest
from harness.cluster import get_mount_path, get_pid, list_session_ids, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, KIB


@pytest.mark.xfail(reason="known issue")
def test_lost_write_below_saved_size():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    session_id, process_id = list_session_ids("mount-0")[0], get_pid("mount-0")
    descriptor = os.open(get_mount_path(0, "data"), os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 0 if IS_CONTROL else 64 * KIB)
    os.fsync(descriptor)
    os.write(descriptor, b"x" * 64 * KIB)
    os.kill(process_id, signal.SIGKILL)
    run_epochfs("client", "evict", session_id)
    assert get_mount_path(1, "data").read_bytes().count(0) == 0
