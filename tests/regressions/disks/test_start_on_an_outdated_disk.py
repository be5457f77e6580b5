"""A start that finds only an outdated disk is refused, and the next one with all disks has every file.

With CONTROL=1, the current disk is mounted at each start.
"""

import os
import signal

from disks.test_added_disks import move_mount, require_refused_start
from harness.cluster import run_epochfs, start_cluster, start_nodes, stop_nodes, wait_for_health
from harness.disks import mount_small_file_system, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY
from harness.processes import wait_until
from harness.storage_faults import (
    get_data_directory,
    get_disk,
    move_to_small_disk,
    read_files,
    start_cluster_with_faulty_disks,
    write_files,
)

SERVER_NAME = "storage-0"


def restart_with_a_late_disk(mount_point, expected_text):
    stop_nodes([SERVER_NAME], signal.SIGTERM)
    if not IS_CONTROL:
        move_mount(mount_point, f"{mount_point}.detached")
        for _ in range(2):
            require_refused_start(SERVER_NAME, expected_text)
        move_mount(f"{mount_point}.detached", mount_point)
    start_nodes([SERVER_NAME])
    wait_until(lambda: run_epochfs("disk", "list", SERVER_NAME, check=False).returncode == 0, 60, "the server")


def test_failed_disk_does_not_displace_the_added_one():
    old_directory, directory = get_data_directory(SERVER_NAME), f"{STATE_DIRECTORY}/added-disk"
    options = ["--capacity", "256MiB", "--servers", 3, "--mounts", 2, "--groups", 8]
    start_cluster_with_faulty_disks([old_directory], *options)
    os.mkdir(directory)
    mount_small_file_system(directory, 256 * MIB)
    run_epochfs("disk", "add", SERVER_NAME, directory)
    wait_until(lambda: get_disk(SERVER_NAME, directory)["has_index"], 60, "the mirror of the index")
    set_fault(old_directory, "rwsm eio 100 /")
    wait_until(lambda: get_disk(SERVER_NAME, old_directory)["state"] == "failed", 60, "the failure")
    run_epochfs("disk", "drain", SERVER_NAME, old_directory, "--wait")
    file_names = write_files(8)
    # The registration tells the map service the position of the current disk.
    stop_nodes([SERVER_NAME], signal.SIGTERM)
    set_fault(old_directory, "")
    start_nodes([SERVER_NAME])

    restart_with_a_late_disk(directory, "lack its latest data")
    assert get_disk(SERVER_NAME, directory)["state"] == "active"
    wait_for_health()
    assert set(read_files(file_names)) == {"ok"}


def test_configured_disks_are_late_in_turns():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, "--directories", 2)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    old_directory, directory = (move_to_small_disk(SERVER_NAME, index, 256 * MIB) for index in range(2))
    start_cluster()
    wait_until(lambda: get_disk(SERVER_NAME, directory)["has_index"], 60, "the mirror of the index")
    stop_nodes([SERVER_NAME], signal.SIGTERM)
    move_mount(mount_point := os.path.dirname(old_directory), f"{mount_point}.detached")
    start_nodes([SERVER_NAME])
    file_names = write_files(8)
    stop_nodes([SERVER_NAME], signal.SIGTERM)
    move_mount(f"{mount_point}.detached", mount_point)
    start_nodes([SERVER_NAME])

    restart_with_a_late_disk(os.path.dirname(directory), f"{directory} is on the file system at")
    assert get_disk(SERVER_NAME, directory)["state"] == "active"
    assert set(read_files(file_names)) == {"ok"}
