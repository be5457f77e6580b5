"""Two servers return on snapshots or copies that are newer than their last reports, and the third is missing.

The map service is stopped meanwhile, so that no report follows the snapshots. With CONTROL=1, the disks are current.
"""

import signal
import subprocess

from harness.cluster import (
    get_mount_path,
    list_names,
    run_epochfs,
    serve_node,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import copy_directory, restore_with_rsync
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB
from harness.files import read_file, write_file
from harness.processes import call_with_timeout, poll_until, wait_until


def run_in_data_directory(command):
    subprocess.run(command, shell=True, check=True, cwd=CLUSTER_DIRECTORY / "data")


def skip_server(arguments):
    """Returns whether the file is readable after the command."""
    run_epochfs("server", *arguments, check=False)
    return isinstance(call_with_timeout(lambda: read_file(get_mount_path(1, "file")), 3), bytes)


def check_continuation(names, new_data, commands):
    start_nodes(list_names("map"))
    for name in names[:2]:
        serve_node("storage", name)
    wait_until(lambda: "continue-without" in run_epochfs("status", check=False).stdout, 60, "the diagnosis")
    for command in commands:
        poll_until(lambda command=command: skip_server([*command, names[2]]), 20)
    result = call_with_timeout(lambda: read_file(get_mount_path(1, "file")), 10)
    is_outdated = isinstance(result, bytes) and result != new_data
    assert not is_outdated, f"saved data reads as {result[:8]} without an error"


def test_server_continuation_from_snapshots():
    """A snapshot has the same bytes as a disk that has lost power, so only the missing flag prevents the loss."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    names, new_data = list_names("storage"), b"b" * 64 * KIB
    stop_nodes(names, signal.SIGTERM)
    for name in names[:2]:
        run_in_data_directory(f"mkfs.ext4 -q -d {name} {name}.image 1G && mount -o loop {name}.image {name}")
    start_nodes(names)
    wait_for_health()
    write_file(get_mount_path(0, "file"), b"a" * 64 * KIB)
    stop_nodes(list_names("map"), signal.SIGTERM)
    for name in names[:2]:
        run_in_data_directory(f"fsfreeze -f {name} && cp {name}.image {name}.snapshot; fsfreeze -u {name}")
    write_file(get_mount_path(0, "file"), new_data)
    signal_nodes(signal.SIGSTOP, names)
    stop_nodes(names)
    for name in [] if IS_CONTROL else names[:2]:
        run_in_data_directory(f"umount {name} && mount -o loop {name}.snapshot {name}")
    check_continuation(names, new_data, [["continue-without"], ["remove", "--lost"]])


def test_server_continuation_from_rsync_copies():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    names, new_data = list_names("storage"), b"b" * 64 * KIB
    wait_for_health()
    write_file(get_mount_path(0, "file"), b"a" * 64 * KIB)
    stop_nodes(list_names("map"), signal.SIGTERM)
    for name in names[:2]:
        copy_directory(name)
    write_file(get_mount_path(0, "file"), new_data)
    signal_nodes(signal.SIGSTOP, names)
    stop_nodes(names)
    for name in [] if IS_CONTROL else names[:2]:
        restore_with_rsync(name)
    check_continuation(names, new_data, [["continue-without", "--accept-loss-if-restored"]])
