"""Restarts a storage server with one unreadable 4 KiB sector in its snapshot, label or journal.

Each frame has two copies in different sectors. Expected: the server uses the other copy, and starts. With
CONTROL=1, the same sector reads as zeros instead of failing with EIO.
"""

import os
import signal

from harness.cluster import get_pid, get_status, run_epochfs, start_cluster, stop_nodes
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import poll_until

CASES = {"storage-0": "snapshot", "storage-1": "label", "storage-2": "journal-"}


def is_up(name):
    return get_pid(name) and any(server["name"] == name and server["is_up"] for server in get_status()["servers"])


def test_unreadable_sector_blocks_start():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 256, "--capacity", "256MiB")
    write_file(f"{CLUSTER_DIRECTORY}/mount-0/saved", os.urandom(MIB))
    failed_files = []
    for name, prefix in CASES.items():
        directory = f"{CLUSTER_DIRECTORY}/data/{name}"
        stop_nodes([name], signal.SIGTERM)
        file_name = max(entry for entry in os.listdir(directory) if entry.startswith(prefix))
        mount_faulty_disk(directory)
        if IS_CONTROL:
            with open(f"{directory}/{file_name}", "r+b") as file:
                file.write(bytes(4096))
        else:
            set_fault(directory, f"r sector 0 {file_name}")
        result = run_epochfs("local", "start", CLUSTER_DIRECTORY, name, check=False)
        if result.returncode or not poll_until(lambda name=name: is_up(name), 20):
            log_message(result.stderr.strip().splitlines()[-1:])
            failed_files.append(file_name)
            set_fault(directory, "")
            run_epochfs("local", "start", CLUSTER_DIRECTORY, name)
        poll_until(lambda: get_status()["health"] == "ok", 30)
    assert not (failed_files), f"one unreadable sector in each of {failed_files} stops the server from starting"
