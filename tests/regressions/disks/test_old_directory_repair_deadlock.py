"""Restarts one storage server, which is 74% full, with an old copy of the second of its two directories.

Expected: it repairs the missing payloads, the health returns to `ok`, and writes work. With CONTROL=1, it
restarts with its current directory. SERVER_COUNT and FILL_FRACTION (of the size in `df`) vary the pool.
"""

import os
import shutil
import signal
import time

import pytest
from harness.cluster import get_status, run_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import write_file
from harness.processes import poll_until, run_forked_call, run_program

SERVER_COUNT, FILL_FRACTION = int(os.environ.get("SERVER_COUNT", "3")), float(os.environ.get("FILL_FRACTION", "0.8"))
FILE_BYTES = 128 * KIB
MOUNT, DIRECTORY = f"{CLUSTER_DIRECTORY}/mount-0", f"{CLUSTER_DIRECTORY}/data/storage-0/1"


def is_repaired():
    status = get_status()
    return status["health"] == "ok" and all(server["is_up"] for server in status["servers"])


@pytest.mark.slow
def test_old_directory_repair_deadlock():
    start_cluster(
        "--servers", SERVER_COUNT, "--mounts", 1, "--groups", 1024, "--capacity", "256MiB", "--directories", 2
    )
    stop_nodes(["storage-0"], signal.SIGTERM)
    run_program("cp", "-a", DIRECTORY, f"{STATE_DIRECTORY}/old-copy")
    run_epochfs("local", "start", CLUSTER_DIRECTORY, "storage-0")
    time.sleep(2)
    if not poll_until(is_repaired, 30):
        raise RuntimeError("the health is not ok after the first restart")
    data = os.urandom(FILE_BYTES)
    for index in range(int(get_status()["capacity"]["total_bytes"] * FILL_FRACTION) // FILE_BYTES):
        write_file(f"{MOUNT}/{index}", data)
    stop_nodes(["storage-0"], signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(DIRECTORY)
        os.rename(f"{STATE_DIRECTORY}/old-copy", DIRECTORY)
    run_epochfs("local", "start", CLUSTER_DIRECTORY, "storage-0")
    time.sleep(3)
    has_recovered = poll_until(is_repaired, 130, 2)
    write_result = run_forked_call(lambda: write_file(f"{MOUNT}/new", data), 30)
    print(run_epochfs("status").stdout)
    server = next(server for server in get_status()["servers"] if server["name"] == "storage-0")
    summary = (
        f"{server['repaired_extent_count']} of {server['corrupt_extent_count']} extents are repaired, "
        f"the health is {get_status()['health']}, and a write gives {write_result}"
    )
    assert has_recovered and write_result == "ok", summary
