"""A member that restarts at a new address with its directory wins the election, and no client finds it.

With CONTROL=1, it restarts at its old address.
"""

import signal
import time

from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    list_members,
    serve_node,
    show_epochfs,
    start_cluster,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.files import write_file
from harness.processes import call_with_timeout


def test_moved_member_becomes_unreachable_leader():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "old"), b"old")
    leader = find_leader_of_complete_service("metadata")
    address = next(member["address"] for member in list_members("metadata") if member["name"] == leader)
    if not IS_CONTROL:
        path = CLUSTER_DIRECTORY / f"{leader}.toml"
        path.write_text(path.read_text().replace(address, address.split(":")[0] + ":7999"))
    stop_nodes([leader], signal.SIGTERM)
    serve_node("metadata", leader)
    time.sleep(3)
    result = call_with_timeout(lambda: write_file(get_mount_path(0, "new"), b"new"), 30)
    show_epochfs("status")
    assert result is None, f"four members run at their addresses, and a write gives: {result}"
