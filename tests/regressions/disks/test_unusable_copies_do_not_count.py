"""Drains, `ok-to-stop` and `remove --lost` count no copy of a hung server or of a failed disk.

With CONTROL=1 the disks work.
"""

from harness.cluster import get_status, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.processes import start_forked_call, wait_until
from harness.storage_faults import (
    get_data_directory,
    get_disk,
    get_server,
    list_members,
    move_to_small_disk,
    start_cluster_with_faulty_disks,
    write_files,
)


def is_approved(*arguments):
    return show_epochfs("server", *arguments).returncode == 0


def test_hung_server_is_no_copy():
    directory = get_data_directory("storage-0")
    start_cluster_with_faulty_disks([directory], "--servers", 6, "--mounts", 1, "--groups", 16, "--capacity", "256MiB")
    run_epochfs("migration", "set", "--repair-delay", "1h")
    members = next(members for members in map(list_members, write_files(16)) if "storage-0" in members)
    other_names = [name for name in members if name != "storage-0"]
    if IS_CONTROL:
        wait_until(lambda: is_approved("ok-to-stop", *other_names), 60, "the approval")
        return
    set_fault(directory, "rwsm hang 0 /")
    for index in range(16):
        start_forked_call(lambda index=index: write_files(1, prefix=f"later-{index}"))
    wait_until(lambda: get_server("storage-0")["exclusion_reason"] == "stalled", 60, "the exclusion of storage-0")
    wait_until(lambda: get_server("storage-0")["member_group_count"] == 0, 60, "the replacement of storage-0")
    assert get_status()["groups"]["degraded"] > 0
    assert not is_approved("ok-to-stop", *other_names)
    assert not is_approved("drain", "--dry-run", "storage-1", "storage-2", "storage-3")


def test_drain_waits_for_the_repair_of_a_failed_disk():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--directories", 2)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    # The first disk has room for only a part of the second one's data.
    directory = [move_to_small_disk("storage-0", index, 64 * MIB) for index in range(2)][1]
    mount_faulty_disk(directory)
    start_cluster()
    write_files(280)
    new_name = run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--standby").stdout.strip()
    run_epochfs("migration", "pause")
    run_epochfs("server", "add", new_name, "--drain", "storage-1")
    if IS_CONTROL:
        run_epochfs("migration", "resume")
        run_epochfs("server", "drain", "storage-1", "--wait")
        return
    wait_until(lambda: get_server("storage-1")["member_group_count"] == 0, 60, "the replacement of storage-1")
    set_fault(directory, "rwsm eio 100 /")
    wait_until(lambda: get_disk("storage-0", directory)["state"] == "failed", 60, "the failure of the disk")
    wait_until(lambda: get_server("storage-0")["incomplete_group_count"] > 0, 60, "the report of the missing data")
    run_epochfs("migration", "resume")
    wait_until(lambda: get_server(new_name)["incomplete_group_count"] == 0, 60, "the backfill")
    assert get_server("storage-1")["state"] == "draining"
    stop_nodes(["storage-1", "storage-2", new_name])
    wait_until(lambda: sum(server["is_up"] for server in get_status()["servers"]) == 1, 60, "the failure detection")
    assert not is_approved("remove", "--lost", "storage-1", "storage-2", new_name)
