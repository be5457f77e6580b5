"""A running storage server that cannot reach the map leader counts as down without a time limit.

It reaches the four other members, all servers and all mounts. With CONTROL=1, no link fails.
"""

import os
import time

import pytest
from harness.cluster import find_leader_of_complete_service, get_mount_path, list_names, show_epochfs, stop_nodes
from harness.environment import IS_CONTROL, MIB
from harness.files import check_file, write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import run_forked_call

DATA, CALL_TIMEOUT_SECONDS = os.urandom(64 * MIB), 90


def start_cluster_with_file(server_count):
    start_filtered_cluster(
        "--servers", server_count, "--mounts", 2, "--groups", 1024, "--stripe-size", "64KiB", "--capacity", "512MiB"
    )
    write_file(get_mount_path(0, "input"), DATA)


def cut_off_from_map_leader(names):
    leader_name = find_leader_of_complete_service("map")
    if not IS_CONTROL:
        block_links([(name, leader_name) for name in names])
    time.sleep(15)


def check_call(function):
    result = run_forked_call(function, CALL_TIMEOUT_SECONDS)
    show_epochfs("status")
    assert result == "ok", f"the call gave {result}"


@pytest.mark.slow
def test_one_link_blocks_writes_of_three_servers():
    start_cluster_with_file(3)
    cut_off_from_map_leader(["storage-0"])
    check_call(lambda: write_file(get_mount_path(1, "output"), DATA))


@pytest.mark.slow
def test_one_link_and_two_crashes_block_reads():
    start_cluster_with_file(7)
    cut_off_from_map_leader(["storage-0"])
    stop_nodes(["storage-1", "storage-2"])
    time.sleep(3)
    check_call(lambda: check_file(get_mount_path(1, "input"), DATA))


@pytest.mark.slow
def test_map_leader_without_servers_keeps_leadership():
    start_cluster_with_file(6)
    cut_off_from_map_leader(list_names("storage"))
    check_call(lambda: os.truncate(get_mount_path(1, "input"), MIB))
