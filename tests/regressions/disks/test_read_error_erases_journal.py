"""Temporary read errors at a start must not make the members erase their journals.

The errors affect the journal and the commit count of each member, and end before the next start. With CONTROL=1, there
are none.
"""

import os

from harness.cluster import get_mount_path, serve_node, start_nodes, stop_nodes
from harness.disks import set_fault
from harness.environment import IS_CONTROL
from harness.processes import call_with_timeout, poll_until
from harness.storage_faults import get_data_directory, start_cluster_with_faulty_disks

MEMBER_NAMES = [f"metadata-{index}" for index in range(5)]
DIRECTORY_COUNT = 100


def test_temporary_read_errors_at_a_start_lose_no_change():
    directories = list(map(get_data_directory, MEMBER_NAMES))
    start_cluster_with_faulty_disks(directories, "--servers", 3, "--mounts", 1, "--groups", 8)
    for index in range(DIRECTORY_COUNT):
        get_mount_path(0, f"directory-{index}").mkdir()
    stop_nodes(MEMBER_NAMES)
    for directory in directories:
        set_fault(directory, "" if IS_CONTROL else "r eio 100 raft-log.")
    processes = [serve_node("metadata", name) for name in MEMBER_NAMES]
    poll_until(lambda: all(process.poll() is not None for process in processes), 5)
    stop_nodes(MEMBER_NAMES)
    for directory in directories:
        set_fault(directory, "")
    start_nodes(MEMBER_NAMES)
    actual_count = call_with_timeout(lambda: len(os.listdir(get_mount_path(0, ""))), 120)
    assert actual_count == DIRECTORY_COUNT, f"{actual_count} of {DIRECTORY_COUNT} directories exist"
