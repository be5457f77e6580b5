"""`locate` of a path in one cluster's mount describes the file of another cluster, if $EPOCHFS_CONFIG names that.

CONTROL=1 leaves the variable unset.
"""

import json
import os

from harness.cluster import run_epochfs, show_epochfs
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.processes import run_shell


def test_locate_uses_other_cluster():
    for directory, size in [(CLUSTER_DIRECTORY, 1000), (f"{STATE_DIRECTORY}/second", 7)]:
        run_epochfs("local", "up", directory, "--servers", 3, "--mounts", 1, "--groups", 64)
        assert run_shell(f"head -c {size} /dev/urandom > {directory}/mount-0/file")[0] == 0
    if IS_CONTROL:
        del os.environ["EPOCHFS_CONFIG"]
    result = show_epochfs("locate", "--json", f"{STATE_DIRECTORY}/second/mount-0/file")
    assert not (result.returncode == 0 and json.loads(result.stdout)["size_bytes"] != 7), (
        f"the file has 7 bytes, and locate describes one with {json.loads(result.stdout)['size_bytes']}"
    )
