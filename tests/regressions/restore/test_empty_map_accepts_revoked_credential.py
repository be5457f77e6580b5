"""An empty map service accepts a revoked credential. With CONTROL=1, it restarts with its directories."""

import os
import time

import pytest
from harness.cluster import (
    empty_directories,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.processes import poll_until


def assert_revoked_command_fails(*arguments, stops_servers, expected_text="revoked"):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    names = list_names("map")
    os.chdir(CLUSTER_DIRECTORY)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    option = ["--config", f"{CLUSTER_DIRECTORY}/alice.toml"]
    run_epochfs("backup", "map", STATE_DIRECTORY / "backup", *option)
    run_epochfs("credential", "revoke", "alice")
    time.sleep(2)
    stop_nodes(names + (list_names("storage") if stops_servers else []))
    if not IS_CONTROL:
        empty_directories(names)
    start_nodes(names)

    def is_refused():
        result = show_epochfs(*arguments, *option, timeout=20)
        assert result.returncode != 0, f"{arguments} succeeds with a revoked credential"
        return IS_CONTROL or expected_text in result.stderr

    # Before the election and the servers' offers, the command fails for another reason.
    assert poll_until(is_refused, 60), f"no error contains {expected_text!r}"


def test_empty_map_accepts_revoked_credential():
    assert_revoked_command_fails("restore", "map", STATE_DIRECTORY / "backup", stops_servers=False)


def test_revoked_administrator_removes_member():
    assert_revoked_command_fails(
        "member", "remove", "map", "map-4", stops_servers=True, expected_text="the map has no storage server"
    )


@pytest.mark.xfail(reason="known issue")
def test_revoked_administrator_queries_empty_map():
    assert_revoked_command_fails("coding", "show", stops_servers=True)
