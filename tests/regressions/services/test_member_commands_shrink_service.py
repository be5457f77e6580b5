"""`member add --replace` with the address of an existing member shrinks the service, and the health stays `ok`.

After that, the crash of two members stops the service. CONTROL=1 leaves the command out.
"""

import signal

import pytest
from harness.cluster import get_health, get_json, get_mount_point, show_epochfs, start_cluster, stop_nodes
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.processes import call_with_timeout, poll_until


def test_member_commands_shrink_service():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 64)
    addresses = {member["name"]: member["address"] for member in get_json("member", "list")}
    if not IS_CONTROL:
        if show_epochfs("member", "add", "metadata", addresses["metadata-1"], "--replace", "metadata-4").returncode:
            return
        stop_nodes(["metadata-4"], signal.SIGTERM)
    if not poll_until(lambda: get_health() == "ok", 10):
        return
    stop_nodes(["metadata-2", "metadata-3"])
    result = call_with_timeout(lambda: write_file(f"{get_mount_point(0)}/file", b"saved"), 30)
    if result is not None:
        pytest.fail(f"the health was `ok`, and after the crash of two members a write gives {result!r}")
