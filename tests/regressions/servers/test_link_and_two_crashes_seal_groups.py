"""After two servers have crashed, one failed link between two other servers keeps groups sealed without a time
limit.

The two servers are restarted with their current disks after 25 s, so that the link is then the only fault. With
KEEP_DOWN=1 they stay down. With CONTROL=1, the link does not fail.
"""

import os
import re
import signal
import time

import pytest
from harness.cluster import get_node, run_epochfs, serve_node, start_cluster, start_nodes, stop_nodes, wait_for_health
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, log_message
from harness.links import block_ports, get_group_prefix
from harness.stripes import GROUP_COUNT, check_progress, write_stripes


def read_server_id(name):
    return int(re.search(r"server_id=(\d+)", (CLUSTER_DIRECTORY / "logs" / f"{name}.log").read_text()).group(1))


@pytest.mark.slow
def test_link_and_two_crashes_seal_groups():
    start_cluster(
        "--servers", 9, "--mounts", 2, "--groups", GROUP_COUNT, "--stripe-size", "64KiB", "--capacity", "512MiB"
    )
    names = sorted((f"storage-{index}" for index in range(9)), key=lambda name: read_server_id(name))
    # Of two servers that cannot reach each other, the map service excludes the one with the higher ID.
    link_names, crashed_names = [names[-1], names[0]], names[1:3]
    ports = [get_node(name)["address"].split(":")[1] for name in link_names]
    for index, name in enumerate(link_names):
        stop_nodes([name], signal.SIGTERM)
        serve_node("storage", name, prefix=get_group_prefix(index))
    time.sleep(3)
    run_epochfs("migration", "wait")
    wait_for_health()
    write_stripes("input")
    time.sleep(1)

    if not IS_CONTROL:
        block_ports(ports[::-1])
    stop_nodes(crashed_names)
    start_time = time.monotonic()
    log_message(f"killed {crashed_names}" + ("" if IS_CONTROL else f"; the link between {link_names} has failed"))

    time.sleep(25)
    if not os.environ.get("KEEP_DOWN"):
        start_nodes(crashed_names)
        log_message(f"restarted {crashed_names}")
    check_progress(start_time)
