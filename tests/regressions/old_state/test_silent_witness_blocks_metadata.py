"""After a clean restart with one member missing, the metadata service waits for the map service, and nothing says so.

The map service is in the middle of its upgrade, with a leader of the earlier release. With CONTROL=1, all of its
members run this release.
"""

import signal
import time

import pytest
from harness.cluster import (
    find_leader,
    get_mount_path,
    list_names,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, OLD_BINARY
from harness.files import write_file
from harness.operations import are_members_reachable
from harness.processes import call_with_timeout, wait_until


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of an earlier release")
def test_old_map_leader_does_not_block_metadata_restart():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, binary=OLD_BINARY)
    write_file(get_mount_path(0, "old"), b"old")
    names, map_leader = list_names("metadata"), find_leader("map")
    map_names = [name for name in list_names("map") if IS_CONTROL or name != map_leader]
    for name in names + map_names:
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
        wait_until(are_members_reachable, 60, "all members")
        time.sleep(0.5)
    stop_nodes(names[:1])
    time.sleep(1)
    stop_nodes(names[1:], signal.SIGTERM)
    for name in names[1:]:
        serve_node("metadata", name)
    result = call_with_timeout(lambda: write_file(get_mount_path(0, "new"), b"new"), 30)
    show_epochfs("status")
    assert result is None, f"four of five metadata members run after a clean stop, and a write gives: {result}"
