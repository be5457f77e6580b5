"""A dead mount's locks end with its session. a failed link or client makes the health degraded.

One link fails, between the metadata leader and the map leader. Each still reaches all other members of both
services. A mount that holds a lock is then killed. Another mount must get the lock after the session timeout (5 s
here). CONTROL=1 cuts the metadata leader's link to a map follower.
"""

import fcntl
import os
import subprocess

import pytest
from harness.cluster import find_leader, get_mount_point, get_status, list_names, stop_nodes
from harness.environment import IS_CONTROL, SetupError
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import Call

TIMEOUT_SECONDS = 60


def test_leaders_link_blocks_eviction():
    start_filtered_cluster(
        "--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB", "--session-timeout", "5s"
    )
    metadata_leader, map_leader = find_leader("metadata"), find_leader("map")
    peer = next(name for name in list_names("map") if (name == map_leader) != IS_CONTROL)
    holder = subprocess.Popen(
        ["flock", f"{get_mount_point(0)}/lock", "sh", "-c", "echo locked; exec sleep 300"], stdout=subprocess.PIPE
    )
    if holder.stdout.readline() != b"locked\n":
        raise SetupError("flock did not get the lock")
    block_links([(metadata_leader, peer)])
    stop_nodes(["mount-0"])
    call = Call(lambda: fcntl.flock(os.open(f"{get_mount_point(1)}/lock", os.O_RDONLY), fcntl.LOCK_EX))
    has_lock = call.wait_for_end(TIMEOUT_SECONDS) and not call.error
    print(f"flock on mount-1: {call.describe_outcome()}; health {get_status()['health']}")
    if has_lock:
        return
    restore_links()
    call.wait_for_end(30)
    print(f"after the link has returned, flock on mount-1: {call.describe_outcome()}")
    pytest.fail(f"the dead mount kept its lock for {TIMEOUT_SECONDS} s, with a session timeout of 5 s")
