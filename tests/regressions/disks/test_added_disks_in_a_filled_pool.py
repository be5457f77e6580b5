"""`disk add` takes no space from writes in a filled pool of twelve servers.

With CONTROL=1 no disk is added.
"""

import os
import time

import pytest
from harness.cluster import get_mount_point, list_names, run_epochfs, show_epochfs, start_cluster
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, OLD_BINARY, STATE_DIRECTORY, log_message
from harness.processes import run_forked_call
from harness.storage_faults import get_data_directory, write_files

DISK_BYTES = 128 * MIB
FILE_BYTES = 8 * MIB


def check_writes_after_disk_add(write_timeout, **options):
    """`options` select the release that creates the cluster, and so its feature version."""
    start_cluster("--servers", 12, "--mounts", 1, "--groups", 256, **options)
    run_epochfs("local", "down", CLUSTER_DIRECTORY, **options)
    for name in list_names("storage"):
        mount_small_file_system(get_data_directory(name), DISK_BYTES)
    start_cluster()
    write_files(100, FILE_BYTES, "old")
    show_epochfs("status")
    if not IS_CONTROL:
        os.mkdir(directory := f"{STATE_DIRECTORY}/new-disk")
        mount_small_file_system(directory, DISK_BYTES)
        run_epochfs("disk", "add", "storage-0", directory)
    # The servers apply the new capacities.
    time.sleep(5)
    log_message("df shows", get_free_bytes(get_mount_point(0)) // MIB, "MiB")
    result = run_forked_call(lambda: write_files(4, FILE_BYTES, "new"), write_timeout)
    show_epochfs("status")
    assert result == "ok", result


def test_added_disk_stops_no_writes():
    check_writes_after_disk_add(200)


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS is not set")
@pytest.mark.xfail(reason="known issue; at feature version 4 the repair reserve follows the capacities", strict=False)
def test_added_disk_stops_no_writes_before_upgrade_finish():
    check_writes_after_disk_add(25, binary=OLD_BINARY)
