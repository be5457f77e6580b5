"""Two machines return with old disks of their members of both services. The storage servers are the only witnesses."""

from harness.cluster import (
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.disks import copy_directory, restore_directory
from harness.files import read_file, write_file
from harness.processes import wait_until


def select_members(*indexes):
    return [f"{service}-{index}" for service in ["map", "metadata"] for index in indexes]


def wait_for_diagnosis(text):
    wait_until(lambda: text in run_epochfs("status", check=False).stdout, 60, f"`{text}` in the status")


def test_both_services_on_old_disks():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    stop_nodes(select_members(3, 4))
    write_file(get_mount_path(0, "old"), b"old")
    for name in select_members(0, 1):
        copy_directory(name)
    write_file(get_mount_path(0, "new"), b"new")
    unmount_all()
    # The restart of a server outlasts the interval at which the position enters the map.
    stop_nodes(list_names("storage")[:1])
    start_nodes(list_names("storage")[:1])
    run_epochfs("migration", "wait")
    stop_nodes(select_members(0, 1, 2))
    for name in select_members(0, 1):
        restore_directory(name)
    start_nodes(select_members(0, 1, 3, 4), check=False, timeout=5)
    wait_for_diagnosis("continue-without map")
    run_epochfs("member", "continue-without", "map", "map-2", "--accept-loss-if-restored")
    wait_for_diagnosis("continue-without metadata")
    refusal = show_epochfs("member", "continue-without", "metadata", "metadata-2", "--accept-loss-if-restored").stderr
    assert "lack saved changes" in refusal
    start_nodes(["metadata-2"])
    mount_all()
    assert read_file(get_mount_path(0, "new")) == b"new"
