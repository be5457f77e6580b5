"""A service continues with two of five members down; it "needs a majority that is up".

One follower is down, and the leader's links to two other followers fail. The three running followers still reach
each other and every client, so they are a connected majority. The service must continue. CONTROL=1 also cuts the
leader's link to the third follower, which is the larger failure. SERVICE=map tests the map service.
"""

import os
import time

import pytest
from harness.cluster import find_leader, get_health, get_mount_point, list_names, query_leader, stop_nodes
from harness.environment import IS_CONTROL, SetupError
from harness.links import block_links, start_filtered_cluster
from harness.processes import Call, wait_until

SERVICE, TIMEOUT_SECONDS = os.environ.get("SERVICE", "metadata"), 90


def test_leader_without_quorum_blocks_election():
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 64, "--capacity", "1GiB")
    os.mkdir(f"{get_mount_point(0)}/before")
    leader = find_leader(SERVICE)
    stopped_name, *followers = [name for name in list_names(SERVICE) if name != leader]
    stop_nodes([stopped_name])
    time.sleep(3)
    unreachable_names = followers[: 3 if IS_CONTROL else 2]
    block_links([(leader, name) for name in unreachable_names])
    print(f"{stopped_name} is down; the leader {leader} cannot reach {unreachable_names}; {followers} reach each other")
    time.sleep(3)
    call = Call(os.mkdir, f"{get_mount_point(0)}/during")
    try:
        print("the new leader is", wait_until(lambda: query_leader(SERVICE), TIMEOUT_SECONDS, "a leader"))
    except SetupError:
        print(f"after {TIMEOUT_SECONDS} s: health {get_health()}; mkdir {call.describe_outcome()}")
        stop_nodes([leader])
        print(f"after {leader} was killed, the leader is {find_leader(SERVICE)}")
        pytest.fail(f"a connected majority of the {SERVICE} service elected no leader within {TIMEOUT_SECONDS} s")
    assert call.wait_for_end(30) and not (call.error), f"mkdir {call.describe_outcome()}"
