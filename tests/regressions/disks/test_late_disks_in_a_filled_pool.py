"""Readable coded data of late disks is not reported as damaged, also if the other disks have no room for it.

With CONTROL=1 the disks are mounted before the start.
"""

import json
import signal
import time

import pytest
from harness.cluster import (
    get_json,
    get_status,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.processes import run_program, wait_until
from harness.storage_faults import move_to_small_disk, read_files, write_files

FILE_BYTES = 8 * MIB


def list_failed_bytes():
    return [disk["stored_bytes"] for disk in get_json("disk", "list") if disk["state"] == "failed"]


def list_damaged_names():
    files = json.loads(run_epochfs("locate", "--damaged", "--json", check=False).stdout)
    return [file["path"].lstrip("/") for file in files]


@pytest.mark.xfail(reason="known issue; fragments of a late disk are valid only once copied", strict=False)
def test_readable_fragments_of_late_disks_are_no_damage():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 64, "--directories", 2)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    server_names = list_names("storage")
    directories = [[move_to_small_disk(name, index, 64 * MIB) for index in range(2)][1] for name in server_names]
    start_cluster()
    write_files(76, FILE_BYTES)
    stop_nodes(server_names, signal.SIGTERM)
    # An empty file system over the directory stands for its mount point without the disk.
    for directory in [] if IS_CONTROL else directories:
        run_program("mount", "--types", "tmpfs", "tmpfs", directory)
    start_nodes(server_names)
    wait_until(lambda: all(server["is_up"] for server in get_status()["servers"]), 60, "the servers")
    for directory in [] if IS_CONTROL else directories:
        run_program("umount", "--lazy", directory)
    # The servers find the disks, and copy as much as fits.
    time.sleep(15)
    log_message("bytes on failed disks:", list_failed_bytes())
    show_epochfs("status")
    names = list_damaged_names()
    results = read_files(names, FILE_BYTES, 20)
    assert not names, f"{len(names)} files are listed as damaged, and their reads give {set(results)}"
