"""One of a server's four disks returns errors or hangs.

Expected: the server continues, `status` names the disk, its data is repaired, and it is replaced without a restart.
"""

import os

import pytest
from harness.cluster import get_json, get_pid, get_status, run_epochfs, start_cluster, stop_nodes
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, KIB
from harness.files import check_file, write_file
from harness.processes import wait_until

FILE_COUNT = 24


def get_disk(directory):
    return next(disk for disk in reversed(get_json("disk", "list", "storage-0")) if disk["directory"] == directory)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("index", "fault"), [(0, "rwsm eio 100 /"), (1, "ws eio 100 /"), (3, "rwsm eio 100 /"), (0, "rwsm hang 0 /")]
)
def test_disk_fails_alone(index, fault):
    directory, new_directory = f"{CLUSTER_DIRECTORY}/data/storage-0/{index}", f"{CLUSTER_DIRECTORY}/new-disk"
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--capacity", "256MiB", "--directories", 4)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    mount_faulty_disk(directory)
    start_cluster()
    data, pid = os.urandom(300 * KIB), get_pid("storage-0")
    for file_index in range(FILE_COUNT):
        write_file(f"{CLUSTER_DIRECTORY}/mount-0/{file_index}", data)
    assert get_disk(directory)["stored_bytes"] > 0

    set_fault(directory, fault)
    for file_index in range(FILE_COUNT, 2 * FILE_COUNT):
        write_file(f"{CLUSTER_DIRECTORY}/mount-0/{file_index}", data)
    wait_until(lambda: any(directory in item["message"] for item in get_status()["diagnoses"]), 60, "the diagnosis")
    wait_until(lambda: get_disk(directory)["stored_bytes"] == 0, 90, "the repair")
    assert get_disk(directory)["state"] == "failed"
    run_epochfs("disk", "replace", "storage-0", new_directory)
    assert (get_disk(new_directory)["state"], get_pid("storage-0")) == ("active", pid)
    wait_until(lambda: get_status()["health"] == "ok", 60, "full redundancy")
    set_fault(directory, "")

    stop_nodes(["storage-1", "storage-2"])
    for file_index in range(2 * FILE_COUNT):
        check_file(f"{CLUSTER_DIRECTORY}/mount-1/{file_index}", data)
