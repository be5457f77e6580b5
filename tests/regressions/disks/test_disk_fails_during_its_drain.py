"""Writes to a disk start to fail while `disk drain --wait` empties it. The disk can still be read."""

from harness.cluster import show_epochfs
from harness.disks import set_fault
from harness.environment import IS_CONTROL
from harness.processes import Call, wait_until
from harness.storage_faults import (
    get_data_directory,
    get_disk,
    limit_disk_bandwidth,
    start_cluster_with_faulty_disks,
    write_files,
)

DIRECTORY = get_data_directory("storage-0", 1)


def test_drain_waits_for_the_data_of_a_failed_disk():
    options = ["--servers", 3, "--mounts", 1, "--groups", 16, "--capacity", "1GiB", "--directories", 2]
    start_cluster_with_faulty_disks([DIRECTORY], *options)
    write_files(80)
    limit_disk_bandwidth("storage-0", "2MiB")
    drain = Call(lambda: show_epochfs("disk", "drain", "storage-0", DIRECTORY, "--wait", timeout=200))
    wait_until(lambda: get_disk("storage-0", DIRECTORY)["state"] != "active", 60, "the start of the drain")
    if not IS_CONTROL:
        set_fault(DIRECTORY, "ws eio 100 /")

    drain.join()
    assert (drain.result.returncode, get_disk("storage-0", DIRECTORY)["stored_bytes"]) == (0, 0)
