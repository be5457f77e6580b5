"""`status` reports `unavailable` while the metadata leader runs c66a8388 and a follower is upgraded or stopped.

STOP_FOLLOWER=1 stops the follower instead of upgrading it. CONTROL=1 leaves it as it is.
"""

import os
import signal

import pytest
from harness.cluster import (
    get_health,
    get_json,
    get_mount_point,
    list_names,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import IS_CONTROL, OLD_BINARY, SetupError
from harness.files import write_file
from harness.operations import are_members_reachable, wait_for_command
from harness.processes import call_with_timeout, wait_until


def upgrade_named_nodes(names):
    """Restarts `names` in turn with BINARY."""
    for name in names:
        if name.startswith("storage"):
            wait_for_command("server", "ok-to-stop", name)
        wait_until(are_members_reachable, 60, "all members")
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    wait_until(are_members_reachable, 60, "all members")


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_status_unavailable_during_upgrade():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64, binary=OLD_BINARY)
    upgrade_named_nodes(list_names("storage") + list_names("map"))
    wait_for_health()
    members = get_json("member", "list")
    follower = next(
        member["name"] for member in members if (member["service"], member["role"]) == ("metadata", "follower")
    )
    if os.environ.get("STOP_FOLLOWER") == "1":
        stop_nodes([follower], signal.SIGTERM)
    elif not IS_CONTROL:
        upgrade_named_nodes([follower])
    health_values = []
    for index in range(3):
        health_values.append(get_health())
        if (
            call_with_timeout(lambda index=index: write_file(f"{get_mount_point(0)}/file-{index}", b"saved"), 4)
            is not None
        ):
            raise SetupError("a write has failed")
    if set(health_values) == {"unavailable"}:
        show_epochfs("status")
        pytest.fail("the health is `unavailable` in 3 of 3 queries, although files can be created and saved")
