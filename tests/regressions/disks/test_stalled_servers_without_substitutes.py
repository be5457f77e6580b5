"""`remove --lost`, `ok-to-stop` and `maintenance` count no copy of a stalled server that the detector cannot exclude.

With CONTROL=1 the pool has enough servers for the exclusion.
"""

import signal

import pytest
from harness.cluster import find_leader, get_status, show_epochfs, signal_nodes, stop_nodes
from harness.disks import set_fault
from harness.environment import IS_CONTROL
from harness.processes import start_forked_call, wait_until
from harness.storage_faults import (
    get_data_directory,
    get_server,
    limit_disk_bandwidth,
    list_members,
    start_cluster_with_faulty_disks,
    write_files,
)


def start_pool(server_count, faulty_names):
    options = ["--servers", server_count, "--mounts", 2, "--groups", 32, "--capacity", "256MiB"]
    start_cluster_with_faulty_disks(list(map(get_data_directory, faulty_names)), *options)
    return write_files(64)


def hang_disks(names):
    """Returns once `status` has reported each stall."""
    for name in names:
        set_fault(get_data_directory(name), "rwsm hang 0 /")
    for index in range(32):
        start_forked_call(lambda index=index: write_files(1, prefix=f"later-{index}"))

    def are_stalls_reported():
        messages = [diagnosis["message"] for diagnosis in get_status()["diagnoses"]]
        return all(any(name in text and "stalled" in text for text in messages) for name in names)

    wait_until(are_stalls_reported, 60, f"the stalls of {names}")


def test_removal_needs_a_copy_that_does_not_hang():
    file_names = start_pool(7 if IS_CONTROL else 5, ["storage-0"])
    members = next(members for members in map(list_members, file_names) if "storage-0" in members)
    other_names = [name for name in members if name != "storage-0"]
    # The limit stands for the hours that the repair of a real server takes.
    limit_disk_bandwidth("storage-0", "128 KiB")
    stop_nodes(other_names)
    wait_until(lambda: sum(not server["is_up"] for server in get_status()["servers"]) == 2, 60, "the two failures")
    wait_until(lambda: get_status()["groups"]["changing"] == 0, 60, "the substitutes")
    hang_disks(["storage-0"])
    show_epochfs("status")
    if show_epochfs("server", "remove", "--lost", *other_names).returncode != 0:
        # The next leader gets the request before it has heard of the stall.
        stop_nodes([find_leader("map")], signal.SIGTERM)
        if show_epochfs("server", "remove", "--lost", *other_names).returncode != 0:
            return
    signal_nodes(signal.SIGKILL, ["storage-0"])
    wait_until(lambda: not get_server("storage-0")["is_up"], 60, "the failure of storage-0")
    show_epochfs("locate", "--damaged")
    assert get_status()["groups"]["unreadable"] == 0, "the only remaining copy was on the hung disk"


def test_stop_needs_a_copy_that_does_not_hang():
    names = [f"storage-{index}" for index in range(1 if IS_CONTROL else 4)]
    start_pool(7, names)
    hang_disks(names)
    show_epochfs("status")
    assert show_epochfs("server", "ok-to-stop", "storage-5", "storage-6").returncode != 0
    assert show_epochfs("server", "maintenance", "--duration", "10m", "storage-5", "storage-6").returncode != 0


@pytest.mark.xfail(reason="known issue", strict=False)
def test_status_counts_no_copy_that_hangs():
    start_pool(7 if IS_CONTROL else 3, ["storage-0"])
    hang_disks(["storage-0"])
    if IS_CONTROL:
        wait_until(lambda: get_status()["groups"]["degraded"] > 0, 60, "the exclusion of storage-0")
    else:
        assert get_status()["groups"]["degraded"] > 0
