"""`member list` shows stopped members as `current`, so the documented rolling restart stops a majority.

The loop stops the next member when `member list` shows all others as `current`. CONTROL=1 waits 5 s before each
query.
"""

import signal
import time

import pytest
from harness.cluster import get_json, get_mount_point, run_epochfs, start_cluster, stop_nodes
from harness.environment import IS_CONTROL, log_message
from harness.files import write_file
from harness.processes import call_with_timeout


def test_member_list_shows_stopped_member_current():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    members = [member for member in get_json("member", "list") if member["service"] == "metadata"]
    stopped_names = []
    for name in [member["name"] for member in members if member["role"] == "follower"][:3]:
        time.sleep(5 if IS_CONTROL else 0)
        result = run_epochfs("member", "list", "--request-timeout", "5s", check=False)
        rows = [line.split() for line in result.stdout.splitlines() if line.startswith("metadata")]
        log_message(f"stopped: {stopped_names}; states:", {row[1]: row[3] for row in rows})
        if result.returncode != 0 or any(row[3] != "current" for row in rows if row[1] != name):
            break
        stop_nodes([name], signal.SIGTERM)
        stopped_names.append(name)
    if len(stopped_names) > 1:
        result = call_with_timeout(lambda: write_file(f"{get_mount_point(0)}/file", b"saved"), 10)
        pytest.fail(f"`member list` approved stopping {stopped_names} together; result of a write: {result!r}")
