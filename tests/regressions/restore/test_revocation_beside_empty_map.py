"""`credential revoke` succeeds on an emptied map service, and the credential's mount keeps writing until the restore.

With CONTROL=1, the map service keeps its state.
"""

import os
import time

from harness.cluster import get_mount_path, get_mount_point, run_epochfs, show_epochfs, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.files import write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout


def test_revocation_beside_empty_map():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 8)
    run_epochfs("credential", "issue", "alice", "--role", "client")
    os.mkdir(get_mount_point(0))
    run_epochfs("mount", get_mount_point(0), "--config", CLUSTER_DIRECTORY / "alice.toml")
    write_file(get_mount_path(0, "file"), b"old")
    if not IS_CONTROL:
        reset_service("map")
    time.sleep(3)
    if show_epochfs("credential", "revoke", "alice").returncode != 0:
        return
    time.sleep(10)
    error = call_with_timeout(lambda: write_file(get_mount_path(0, "file"), b"new"), 10)
    assert error is not None, "a mount has saved a write 10 s after the revocation of its credential"
