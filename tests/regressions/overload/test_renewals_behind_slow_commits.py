"""Mounts resume after a short pause, while each commit takes longer than the time after which a renewal is overdue.

The leader holds their polls until it has committed the end of their silence. With CONTROL=1, the commits are fast.
"""

import signal
import time

from harness.cluster import signal_nodes
from harness.disks import set_fault
from harness.environment import IS_CONTROL
from harness.metrics import sum_metric
from harness.storage_faults import get_data_directory, start_cluster_with_faulty_disks

SESSION_TIMEOUT_SECONDS = 25
SYNC_MILLISECONDS = 0 if IS_CONTROL else 4500
MOUNT_NAMES = [f"mount-{index}" for index in range(4)]


def test_held_poll_does_not_evict_a_running_mount():
    directories = [get_data_directory(f"metadata-{index}") for index in range(5)]
    options = ["--mounts", len(MOUNT_NAMES), "--session-timeout", f"{SESSION_TIMEOUT_SECONDS}s"]
    start_cluster_with_faulty_disks(directories, "--servers", 3, "--groups", 4, *options)
    for directory in directories:
        set_fault(directory, f"s delay {SYNC_MILLISECONDS} log")

    signal_nodes(signal.SIGSTOP, MOUNT_NAMES)
    time.sleep(3)
    # One of the polls arrives early in a commit.
    for name in MOUNT_NAMES:
        time.sleep(1.1)
        signal_nodes(signal.SIGCONT, [name])
    time.sleep(SESSION_TIMEOUT_SECONDS + 3)

    for directory in directories:
        set_fault(directory, "")
    assert sum_metric("metadata", "epochfs_metadata_timed_out_sessions_total") == 0
