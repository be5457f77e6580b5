"""A service member whose disk hangs stays `current`, and the health stays `ok`, although it stores nothing.

`member list` thus approves the stop of other members. With CONTROL=1, the member is killed instead.
"""

import os
import signal

import pytest
from harness.cluster import (
    find_leader_of_complete_service,
    get_health,
    get_mount_path,
    list_names,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.processes import poll_until


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_hung_member_disk_is_not_reported(role):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64, "--capacity", "256MiB")
    names = list_names("metadata")
    stop_nodes(names, signal.SIGTERM)
    for name in names:
        mount_faulty_disk(f"{CLUSTER_DIRECTORY}/data/{name}")
    start_nodes(names)
    wait_for_health()
    leader_name = find_leader_of_complete_service("metadata")
    hung_name = next(name for name in names if (name == leader_name) == (role == "leader"))
    directory = f"{CLUSTER_DIRECTORY}/data/{hung_name}"
    if IS_CONTROL:
        stop_nodes([hung_name])
    else:
        set_fault(directory, "ws hang 0 /")
    for index in range(100):
        os.mkdir(get_mount_path(0, str(index)))
    is_reported = poll_until(lambda: get_health() != "ok", 60, interval=1)
    show_epochfs("member", "list")
    set_fault(directory, "")
    assert is_reported, f"the health is `ok` 60 s after the disk of {hung_name} has hung"
