"""The reads of one segment hang on one of three servers, and then another server restarts.

The disk still writes and syncs, and no server can replace it, so writes must continue. CONTROL=1 leaves the restart out.
"""

import os
import time
from pathlib import Path

from harness.cluster import get_mount_path, get_status, run_epochfs, start_cluster, start_nodes, stop_nodes
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, SetupError
from harness.files import check_file, write_file
from harness.processes import run_forked_call, start_forked_call

DIRECTORY = f"{CLUSTER_DIRECTORY}/data/storage-0"
FILE_COUNT, WRITE_TIMEOUT = 64, 40


def list_messages():
    return [diagnosis["message"] for diagnosis in get_status()["diagnoses"]]


def test_hung_read_blocks_writes():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "256MiB")
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    mount_faulty_disk(DIRECTORY)
    start_cluster()
    data = os.urandom(300 * KIB)
    for index in range(FILE_COUNT):
        write_file(get_mount_path(0, str(index)), data)
    # A segment gets no read if other servers are the primaries of all its files.
    for segment_name in sorted(path.name for path in Path(f"{DIRECTORY}.backing").rglob("segment-*")):
        set_fault(DIRECTORY, f"r hang 0 {segment_name}")
        for index in range(FILE_COUNT):
            start_forked_call(lambda index=index: check_file(get_mount_path(1, str(index)), data))
        time.sleep(14)
        if any("has been stalled" in message for message in list_messages()):
            break
    else:
        raise SetupError("no read of a segment hangs")
    if not IS_CONTROL:
        stop_nodes(["storage-1"])
        start_nodes(["storage-1"])
    time.sleep(5)

    def write_files():
        for index in range(8):
            write_file(get_mount_path(0, f"new-{index}"), data)

    result, messages = run_forked_call(write_files, WRITE_TIMEOUT), list_messages()
    set_fault(DIRECTORY, "")
    assert result == "ok", f"result of the writes within {WRITE_TIMEOUT} s: {result}; {messages}"
