"""Starts a new cluster whose storage servers are not in service yet, as between two steps of docs/operators/deployment.md.

No link fails, so the metadata leader must not change. CONTROL=1 runs `server add` first.
"""

import time

from harness.cluster import (
    empty_directories,
    find_leader_of_complete_service,
    list_names,
    query_leader,
    read_log,
    run_epochfs,
    serve_node,
    start_cluster,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, log_message
from harness.machines import list_standby_servers
from harness.processes import wait_until

OBSERVATION_SECONDS = 55


def test_standby_pool_changes_leader():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 64, "--capacity", "256MiB")
    names = list_names("map", "metadata", "storage")
    stop_nodes(names)
    empty_directories(names)
    for name in names:
        serve_node(name.split("-")[0], name)
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    leaders = [find_leader_of_complete_service("metadata")]
    wait_until(lambda: len(list_standby_servers()) == 3, 60, "three standby servers")
    if IS_CONTROL:
        run_epochfs("server", "add", *list_names("storage"))
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        if (leader := query_leader("metadata")) not in (None, leaders[-1]):
            log_message("the new leader is", leader)
            leaders.append(leader)
        time.sleep(1)
    lines = [line for name in list_names("metadata") for line in read_log(name).splitlines() if "transferring" in line]
    assert not lines, f"the leaders were {leaders}: {lines}"
