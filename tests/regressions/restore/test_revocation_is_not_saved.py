"""A command reports a revocation that no storage server has saved, so `restore map` undoes it.

With CONTROL=1, the servers can save their maps.
"""

import pytest
from harness.cluster import (
    empty_directories,
    get_json,
    list_names,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.operations import wait_for_command

DIRECTORIES = [CLUSTER_DIRECTORY / "data" / f"storage-{index}" for index in range(4)]


@pytest.mark.parametrize("command", ["credential revoke alice", "server remove storage-3"])
def test_revocation_is_not_saved(command):
    arguments = command.split()
    for directory in DIRECTORIES:
        directory.mkdir(parents=True)
        mount_faulty_disk(str(directory))
    start_cluster("--servers", 4, "--mounts", 0, "--groups", 4)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    run_epochfs("server", "drain", "storage-3", "--wait")
    wait_for_health()
    stop_nodes(["storage-3"])
    for directory in [] if IS_CONTROL else DIRECTORIES:
        set_fault(str(directory), "w eio 100 map")
    is_confirmed = show_epochfs(*arguments, "--request-timeout", "8s").returncode == 0
    server_names = list_names("storage")[:3]
    stop_nodes(list_names("map") + server_names)
    for directory in DIRECTORIES:
        set_fault(str(directory), "")
    empty_directories(list_names("map"))
    start_nodes(list_names("map"))
    for name in server_names:
        serve_node("storage", name)
    wait_for_command("restore", "map")
    if not is_confirmed:
        wait_for_command(*arguments)
    rows = [row for row in get_json("credential", "list") if row["name"] == arguments[-1]]
    assert [row["state"] for row in rows] == ["revoked"], f"after the restore, the credentials are {rows}"
