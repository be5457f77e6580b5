"""One of a server's two disks fails, and the other has no room for all of its data. No other server can take it."""

from harness.cluster import get_json, run_epochfs, show_epochfs, start_cluster
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.processes import wait_until
from harness.storage_faults import get_disk, move_to_small_disk, write_files


def test_verify_counts_no_repair_that_is_not_stored():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--directories", 2)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    directory = [move_to_small_disk("storage-0", index, 64 * MIB) for index in range(2)][1]
    mount_faulty_disk(directory)
    start_cluster()
    write_files(280)
    if not IS_CONTROL:
        wait_until(lambda: all(disk["has_index"] for disk in get_json("disk", "list", "storage-0")), 60, "the mirror")
        set_fault(directory, "rwsm eio 100 /")
        wait_until(lambda: get_disk("storage-0", directory)["state"] == "failed", 60, "the failure of the disk")
    assert (show_epochfs("verify").returncode == 0) == IS_CONTROL
