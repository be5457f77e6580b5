"""After a restart of the map service, `credential revoke` succeeds with no storage server up, so a restore undoes it.

With CONTROL=1, the command runs only after the servers have started.
"""

from harness.cluster import (
    find_leader,
    list_names,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.operations import reset_service


def test_unconfirmed_revocation_is_lost():
    start_cluster("--servers", 5, "--mounts", 0, "--groups", 8)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    stop_nodes(list_names("map", "storage"))
    for name in list_names("map"):
        serve_node("map", name)
    find_leader("map")
    if not IS_CONTROL:
        assert "too few storage servers" in show_epochfs("credential", "revoke", "alice").stderr
    start_nodes(list_names("storage"))
    wait_for_health()
    run_epochfs("credential", "revoke", "alice")
    reset_service("map")
    show_epochfs("restore", "map").check_returncode()
    assert "is revoked" in show_epochfs("migration", "pause", "--config", CLUSTER_DIRECTORY / "alice.toml").stderr
