"""A leader whose large packets are dropped keeps the leadership and commits nothing, without a time limit.

With `scope="machine"`, only the leader's machine is faulty, like one with jumbo frames on a switch port without them.
With `scope="link"`, two members are down and one link is faulty. CONTROL=1 drops the small packets too.
"""

import os

import pytest
from harness.cluster import find_leader_of_complete_service, get_mount_path, list_names, stop_nodes
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import run_forked_call

FILE_COUNT, TIMEOUT_SECONDS = 100, 120


def write_files():
    for index in range(FILE_COUNT):
        write_file(get_mount_path(0, f"file-{index}"), bytes(4096))
    assert len(os.listdir(get_mount_path(1, ""))) == FILE_COUNT
    os.setxattr(get_mount_path(0, "file-0"), "user.value", os.urandom(2000))


@pytest.mark.parametrize("scope", ["machine", "link"])
@pytest.mark.parametrize("service", ["metadata", "map"])
def test_large_packet_loss_blocks_service(service, scope):
    start_filtered_cluster("--servers", 5, "--mounts", 2, "--groups", 1024)
    leader = find_leader_of_complete_service(service)
    followers = [name for name in list_names(service) if name != leader]
    if scope == "link":
        stop_nodes(followers[:2])
    peers = followers[2:3] if scope == "link" else list_names("map", "metadata", "storage", "mount")
    block_links([(leader, peer) for peer in peers], 0 if IS_CONTROL else 1500)
    if service == "map":
        stop_nodes(["storage-0"])
    result = run_forked_call(write_files, TIMEOUT_SECONDS)
    assert result == "ok", f"the calls beside the faulty leader {leader} gave {result}"
