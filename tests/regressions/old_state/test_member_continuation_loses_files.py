"""`member continue-without` with two old disks loses a saved file. With CONTROL=1, the disks are current."""

from harness.cluster import (
    get_mount_point,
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
from harness.environment import IS_CONTROL, KIB, log_message
from harness.files import read_file, write_file
from harness.processes import call_with_timeout, poll_until


def test_member_continuation_loses_files():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    names = list_names("metadata")
    stop_nodes(names[3:])
    write_file(paths[0] + "-old", old_data)
    for name in names[:2]:
        copy_directory(name)
    write_file(paths[0], new_data)
    unmount_all()
    stop_nodes(names[:3])
    for name in [] if IS_CONTROL else names[:2]:
        restore_directory(name)
    start_nodes(names[:2] + names[3:], check=False, timeout=5)
    poll_until(lambda: "continue-without" in run_epochfs("status", check=False).stdout, 20)
    if show_epochfs("member", "continue-without", "metadata", names[2], "--accept-loss-if-restored").returncode:
        start_nodes([names[2]])
    mount_all()
    result = call_with_timeout(lambda: read_file(paths[1]), 70)
    log_message("read:", repr(result)[:60])
    assert not (isinstance(result, (bytes, FileNotFoundError)) and result != new_data), (
        f"the read of a saved file returns {repr(result)[:60]}"
    )
