"""Each sync of one of three servers takes 11 s, and another server restarts.

No server can replace the slow one, so writes are slow, but they must finish. CONTROL=1 leaves the restart out. With
SERVER_COUNT=6, four of six servers are slow.
"""

import os

import pytest
from harness.cluster import (
    get_mount_path,
    get_status,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, log_message
from harness.files import write_file
from harness.processes import poll_until, start_forked_call, wait_for_forked_call

SERVER_COUNT = int(os.environ.get("SERVER_COUNT", "3"))
DIRECTORIES = [f"{CLUSTER_DIRECTORY}/data/storage-{index}" for index in range(SERVER_COUNT - 2)]
SYNC_MILLISECONDS = int(os.environ.get("SYNC_MILLISECONDS", "11000"))
WRITE_TIMEOUT, FILE_COUNT = 130, 8


@pytest.mark.slow
def test_slow_sync_blocks_writes():
    start_cluster("--servers", SERVER_COUNT, "--mounts", 1, "--groups", 64, "--capacity", "256MiB")
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    for directory in DIRECTORIES:
        mount_faulty_disk(directory)
    start_cluster()
    wait_for_health()
    data = os.urandom(4 * KIB)
    for directory in DIRECTORIES:
        set_fault(directory, f"s delay {SYNC_MILLISECONDS} journal")
    if not IS_CONTROL:
        stop_nodes([f"storage-{SERVER_COUNT - 1}"])
        start_nodes([f"storage-{SERVER_COUNT - 1}"])
    first_epoch = get_status()["epoch"]
    paths = [get_mount_path(0, str(index)) for index in range(FILE_COUNT)]
    writers = [start_forked_call(lambda path=path: write_file(path, data)) for path in paths]
    poll_until(lambda: all(writer.exitcode is not None for writer in writers), WRITE_TIMEOUT)
    results = [wait_for_forked_call(writer, 0) for writer in writers]
    log_message(results, f"epochs {first_epoch} to {get_status()['epoch']}")
    print(run_epochfs("status", check=False).stdout)
    for directory in DIRECTORIES:
        set_fault(directory, "")
    assert set(results) == {"ok"}, f"results of the writes within {WRITE_TIMEOUT} s: {results}"
