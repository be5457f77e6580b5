"""One storage server cannot reach the metadata leader. Files that are deleted meanwhile count as damaged data, make
the health `unavailable`, and block the drain of another server.

With CONTROL=1, the link does not fail.
"""

import random
import signal
import time

import pytest
from harness.cluster import (
    find_leader,
    get_json,
    get_node,
    get_status,
    run_epochfs,
    serve_node,
    start_cluster,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.links import block_ports, get_group_prefix, restore_links

DRAIN_TIMEOUT = "120s"


@pytest.mark.slow
def test_deleted_files_block_drain():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 96, "--stripe-size", "1MiB", "--capacity", "512MiB")
    # The group ID lets nftables match the connections that this server opens.
    stop_nodes(["storage-0"], signal.SIGTERM)
    serve_node("storage", "storage-0", prefix=get_group_prefix(0))
    time.sleep(3)
    run_epochfs("migration", "wait")
    checkpoint = CLUSTER_DIRECTORY / "mount-0" / "checkpoint"
    checkpoint.write_bytes(random.Random(1).randbytes(48 * MIB))

    leader = find_leader("metadata")
    if not IS_CONTROL:
        port = get_node(leader)["address"].split(":")[1]
        block_ports([port])
        log_message(f"storage-0 cannot reach {leader}")
        time.sleep(15)
    checkpoint.unlink()
    time.sleep(5)
    log_message(f"the only file is deleted; the health is {get_json('status')['health']}")

    drain = run_epochfs("server", "drain", "storage-5", "--wait", "--timeout", DRAIN_TIMEOUT, check=False, timeout=150)
    status = get_status()
    log_message(f"`server drain storage-5 --wait` exited with {drain.returncode}; the health is {status['health']}")
    for diagnosis in status["diagnoses"]:
        log_message(f"  {diagnosis['message']} {diagnosis['remedy']}"[:300])
    log_message(f"locate --damaged: {run_epochfs('locate', '--damaged', check=False).stdout.strip()}")
    log_message(f"ok-to-stop storage-1: {run_epochfs('server', 'ok-to-stop', 'storage-1', check=False).stderr.strip()}")
    if not IS_CONTROL:
        restore_links()
        result = run_epochfs("server", "drain", "storage-5", "--wait", "--timeout", "60s", check=False)
        log_message(f"after the repair of the link, the drain exited with {result.returncode}")
    # A drain that waits is acceptable if the status names the server that cannot reach the service.
    names_cause = any("storage-0" in diagnosis["message"] for diagnosis in status["diagnoses"])
    assert status["health"] != "unavailable" and not (drain.returncode and not names_cause), (
        f"an empty file system has the health `{status['health']}`, and the drain exited with {drain.returncode}"
    )
