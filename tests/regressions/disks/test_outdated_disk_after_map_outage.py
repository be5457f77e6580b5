"""Three servers lose a disk during a map outage, and crash. That disk works again, and the current one is late.

With CONTROL=1, the current disk is mounted at the start.
"""

import os
import signal
import time

import pytest
from disks.test_added_disks import move_mount
from harness.cluster import list_names, run_epochfs, serve_node, start_nodes, stop_nodes
from harness.disks import mount_small_file_system, set_fault
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.processes import poll_until, wait_until
from harness.storage_faults import (
    get_data_directory,
    get_disk,
    read_files,
    start_cluster_with_faulty_disks,
    write_files,
)

NAMES = [f"storage-{index}" for index in range(3)]


@pytest.mark.xfail(reason="known issue", strict=False)
def test_first_reboot_with_a_late_disk():
    start_cluster_with_faulty_disks(
        list(map(get_data_directory, NAMES)), "--capacity", "256MiB", "--servers", 3, "--mounts", 2, "--groups", 8
    )
    directories = {name: f"{STATE_DIRECTORY}/added-{name}" for name in NAMES}
    for name, directory in directories.items():
        os.mkdir(directory)
        mount_small_file_system(directory, 256 * MIB)
        run_epochfs("disk", "add", name, directory)
        wait_until(lambda disk=(name, directory): get_disk(*disk)["has_index"], 60, "the mirror of the index")
    old_names = write_files(4, prefix="old")
    time.sleep(3)
    map_names = list_names("map")
    stop_nodes(map_names)
    for name in NAMES:
        set_fault(get_data_directory(name), "rwsm eio 100 /")
    file_names = write_files(8)
    stop_nodes(map_names + NAMES)
    start_nodes(map_names)
    for name, directory in directories.items():
        set_fault(get_data_directory(name), "")
        if not IS_CONTROL:
            move_mount(directory, f"{directory}.detached")
    processes = [serve_node("storage", name) for name in NAMES]
    poll_until(lambda: all(process.poll() is not None for process in processes), 8)
    stop_nodes(NAMES, signal.SIGTERM)
    for directory in [] if IS_CONTROL else directories.values():
        move_mount(f"{directory}.detached", directory)
    start_nodes(NAMES, check=False)
    results = read_files(old_names + file_names)
    assert set(results) == {"ok"}, results
