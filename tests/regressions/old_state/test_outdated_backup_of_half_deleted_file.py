"""The backup of an outdated namespace takes the deleted stripe of a half-deleted file for a hole.

The power fails when a deletion has reached the servers of one stripe, and not those of the other. Two metadata members
return with old disks, and one does not return. With CONTROL=1, the deletion reaches all servers first.
"""

import os
import random
import signal
import time

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    run_epochfs,
    serve_node,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import restore_namespace, wait_for_command
from harness.processes import wait_until

DATA = random.Random(1).randbytes(128 * KIB)


def create_file_on_six_servers():
    """Returns the path, and the servers of the first stripe."""
    for index in range(200):
        write_file(path := get_mount_path(0, f"file-{index}"), DATA)
        first, second = (stripe["servers"] for stripe in get_json("locate", path)["stripes"])
        if not set(first) & set(second):
            return path, first
    raise AssertionError("no file has stripes on six servers")


def test_outdated_backup_of_half_deleted_file():
    start_cluster("--servers", 8, "--mounts", 1, "--groups", 64, "--stripe-size", "64KiB")
    names, storage_names = list_names("metadata"), list_names("storage")
    path, late_names = create_file_on_six_servers()
    time.sleep(2)
    stop_nodes(names[3:])
    os.mkdir(get_mount_path(0, "directory"))
    time.sleep(5)
    for name in names[:2]:
        copy_directory(name)
    signal_nodes(signal.SIGSTOP, [] if IS_CONTROL else late_names)
    os.unlink(path)
    time.sleep(3)
    unmount_all()
    stop_nodes(late_names + names[:3])
    for name in names[:2]:
        restore_directory(name)
    for name in names[:2] + names[3:]:
        serve_node("metadata", name)
    start_nodes(storage_names)
    wait_until(lambda: "--accept-data-loss" in run_epochfs("status", check=False).stdout, 60, "the known loss")
    run_epochfs("member", "continue-without", "metadata", names[2], "--accept-data-loss")
    wait_for_command("backup", "namespace", STATE_DIRECTORY / "backup")
    restore_namespace(STATE_DIRECTORY / "backup")
    if path.exists():
        data = read_file(path)
        assert DATA.startswith(data), f"{path.name} has {len(data)} bytes, of which {data.count(0)} are zeros"
