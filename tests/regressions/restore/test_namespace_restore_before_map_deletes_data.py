"""`restore namespace` before `restore map` leaves out every file, and makes the servers delete all contents.

The machines that run both services lose their disks, while all storage servers keep running. The operator starts
the empty members, and follows docs/operators/recovery.md in its order: the namespace, then the map. With CONTROL=1, the map
is restored first.
"""

import random
import time

import pytest
from harness.cluster import (
    empty_directories,
    get_json,
    get_mount_point,
    get_status,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, KIB, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout, wait_until


def get_stored_bytes():
    return sum(server["stored_bytes"] for server in get_status()["servers"])


def test_namespace_restore_before_map_deletes_data():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    mount, backup_directory = get_mount_point(0), STATE_DIRECTORY
    contents = {
        f"file-{index}": random.randbytes(size) for index, size in enumerate([1000, 100 * KIB, MIB, 9 * MIB] * 2)
    }
    for name, data in contents.items():
        write_file(f"{mount}/{name}", data)
    run_epochfs("backup", "namespace", f"{backup_directory}/namespace")
    run_epochfs("backup", "map", f"{backup_directory}/map")
    time.sleep(2)
    log_message("stored_bytes of all servers:", get_stored_bytes())
    unmount_all()
    member_names = list_names("map") + list_names("metadata")
    stop_nodes(member_names)
    empty_directories(member_names)
    start_nodes(member_names)
    time.sleep(5)  # The storage servers connect to the new metadata leader.

    result = None if IS_CONTROL else show_epochfs("restore", "namespace", f"{backup_directory}/namespace")
    show_epochfs("restore", "map", f"{backup_directory}/map").check_returncode()
    wait_until(
        lambda: [row["kind"] for row in get_json("status")["diagnoses"]] == ["restore_awaited"],
        90,
        "the end of all diagnoses except that of the namespace",
    )
    if result is None or result.returncode != 0:
        show_epochfs("restore", "namespace", f"{backup_directory}/namespace").check_returncode()

    def count_lost_files():
        mount_all()
        results = {name: call_with_timeout(lambda name=name: read_file(f"{mount}/{name}"), 70) for name in contents}
        unmount_all()
        return sum(results[name] != data for name, data in contents.items())

    time.sleep(3)
    log_message("stored_bytes of all servers:", get_stored_bytes())
    first_count = count_lost_files()
    if first_count:
        reset_service("metadata")
        show_epochfs("restore", "namespace", f"{backup_directory}/namespace").check_returncode()
        pytest.fail(
            f"{first_count} of {len(contents)} unchanged files are lost, and {count_lost_files()} remain lost after another "
            "restore in the other order; `release-data` has never run"
        )
