"""Servers without data in their configured directories start before `upgrade finish`.

With CONTROL=1 the map service has a leader of this release at each start.
"""

import os
import re
import signal

import pytest
from harness.cluster import (
    empty_directories,
    find_leader_of_complete_service,
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, OLD_BINARY, STATE_DIRECTORY
from harness.operations import upgrade_nodes
from harness.processes import wait_until
from harness.storage_faults import get_data_directory

pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS is not set")


def start_upgraded_cluster():
    start_cluster("--servers", 4, "--mounts", 0, "--groups", 8, binary=OLD_BINARY)
    upgrade_nodes()


def list_server_ids(name="storage-0"):
    return re.findall(r"storage server started server_id=(\d+)", read_log(name))


def start_server():
    """Returns whether storage-0 has started."""
    start_count, process = len(list_server_ids()), serve_node("storage", "storage-0")
    wait_until(lambda: process.poll() is not None or len(list_server_ids()) > start_count, 60, "the start")
    return process.poll() is None


def test_empty_server_starts_after_an_interrupted_start():
    start_upgraded_cluster()
    stop_nodes(["storage-0"])
    empty_directories(["storage-0"])
    if not IS_CONTROL:
        stop_nodes(list_names("map"), signal.SIGTERM)
        serve_node("storage", "storage-0")
        wait_until(lambda: "looking for the store" in read_log("storage-0"), 60, "the query")
        stop_nodes(["storage-0"], signal.SIGTERM)
        start_nodes(list_names("map"))
    assert start_server(), read_log("storage-0").splitlines()[-1]


def test_servers_without_data_wait_for_a_leader_of_this_release():
    """storage-0 has its store on an added disk, and storage-1 has lost its store."""
    start_upgraded_cluster()
    os.mkdir(directory := STATE_DIRECTORY / "new-disk")
    run_epochfs("disk", "add", "storage-0", directory)
    run_epochfs("disk", "drain", "storage-0", get_data_directory("storage-0"), "--wait")
    wait_until(lambda: not os.path.exists(f"{get_data_directory('storage-0')}/label"), 60, "the erasure")
    stop_nodes(names := ["storage-0", "storage-1"], signal.SIGTERM)
    empty_directories(names)
    start_counts = {name: len(list_server_ids(name)) for name in names}

    def has_started(name):
        return len(list_server_ids(name)) > start_counts[name]

    if not IS_CONTROL:
        stop_nodes(list_names("map"), signal.SIGTERM)
        start_nodes(list_names("map"), binary=OLD_BINARY)
        find_leader_of_complete_service("map")
    for name in names:
        serve_node("storage", name)
    if not IS_CONTROL:
        wait_until(
            lambda: all(has_started(n) or "Upgrade the map members" in read_log(n) for n in names), 90, "queries"
        )
        stop_nodes(list_names("map"), signal.SIGTERM)
        start_nodes(list_names("map"))
    wait_until(lambda: all(map(has_started, names)), 90, "the starts")
    assert [len(set(list_server_ids(name))) for name in names] == [1, 2]
