"""All storage servers crash and restart with their current disks, while one link between two of them has failed. The
groups that have both as members stay sealed without a time limit.

With CONTROL=1, the link does not fail.
"""

import time

import pytest
from harness.cluster import get_node, serve_node, start_cluster, stop_nodes
from harness.environment import IS_CONTROL, log_message
from harness.links import block_ports, get_group_prefix
from harness.stripes import GROUP_COUNT, check_progress, write_stripes


@pytest.mark.slow
def test_link_after_pool_crash_seals_groups():
    start_cluster(
        "--servers", 9, "--mounts", 2, "--groups", GROUP_COUNT, "--stripe-size", "64KiB", "--capacity", "512MiB"
    )
    names = [f"storage-{index}" for index in range(9)]
    link_names = names[:2]
    ports = [get_node(name)["address"].split(":")[1] for name in link_names]
    write_stripes("input")
    time.sleep(1)

    if not IS_CONTROL:
        block_ports(ports[::-1])
    stop_nodes(names)
    start_time = time.monotonic()
    log_message("killed all storage servers" + ("" if IS_CONTROL else f"; the link between {link_names} has failed"))

    time.sleep(1)
    processes = [serve_node("storage", name, prefix=get_group_prefix(index)) for index, name in enumerate(names)]
    log_message("restarted them")
    time.sleep(5)
    assert all(process.poll() is None for process in processes), "a restarted server has exited"
    check_progress(start_time)
