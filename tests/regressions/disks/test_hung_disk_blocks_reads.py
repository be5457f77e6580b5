"""Reads closed, saved files from three servers, after one's disk has hung and another has restarted.

Expected: writes wait, and reads continue from the two healthy servers. With CONTROL=1, the first server crashes
instead of hanging. With SERVER_COUNT=4, the second server stays down.
"""

import os
import time

from harness.cluster import get_status, run_epochfs, start_cluster, stop_nodes
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB
from harness.files import check_file, write_file
from harness.processes import poll_until, start_forked_call, wait_for_forked_call

SERVER_COUNT, FILE_COUNT = int(os.environ.get("SERVER_COUNT", "3")), 16
READ_TIMEOUT = int(os.environ.get("READ_TIMEOUT", "50"))
DIRECTORY = f"{CLUSTER_DIRECTORY}/data/storage-0"


def test_hung_disk_blocks_reads():
    start_cluster("--servers", SERVER_COUNT, "--mounts", 2, "--groups", 256, "--capacity", "256MiB")
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    mount_faulty_disk(DIRECTORY)
    start_cluster()
    data = os.urandom(300 * KIB)
    for index in range(FILE_COUNT):
        write_file(f"{CLUSTER_DIRECTORY}/mount-0/{index}", data)
    if not poll_until(lambda: get_status()["health"] == "ok", 30):
        raise RuntimeError("the health is not ok")
    time.sleep(2)
    if IS_CONTROL:
        stop_nodes(["storage-0"])
    else:
        set_fault(DIRECTORY, "rwsm hang 0 /")
    stop_nodes(["storage-1"])
    if SERVER_COUNT == 3:
        time.sleep(2)
        run_epochfs("local", "start", CLUSTER_DIRECTORY, "storage-1")
    time.sleep(10)
    readers = [
        start_forked_call(lambda index=index: check_file(f"{CLUSTER_DIRECTORY}/mount-1/{index}", data))
        for index in range(FILE_COUNT)
    ]
    poll_until(lambda: all(reader.exitcode is not None for reader in readers), READ_TIMEOUT)
    results = [wait_for_forked_call(reader, 0) for reader in readers]
    print(run_epochfs("status").stdout)
    set_fault(DIRECTORY, "")
    counts = {result: results.count(result) for result in set(results)}
    assert set(results) == {"ok"}, f"results of {FILE_COUNT} reads within {READ_TIMEOUT} s: {counts}"
