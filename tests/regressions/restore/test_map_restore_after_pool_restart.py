"""`restore map` fails after a restart of the pool. With CONTROL=1, the storage servers keep running."""

import time

from harness.cluster import (
    get_mount_point,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout


def test_map_restore_after_pool_restart():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    new_data = b"b" * 64 * KIB
    write_file(paths[0], new_data)
    backup_path, names = f"{STATE_DIRECTORY}/backup", list_names("storage")
    unmount_all()
    run_epochfs("backup", "map", backup_path)
    if not IS_CONTROL:
        stop_nodes(list_names("map") + names)
    reset_service("map")
    if not IS_CONTROL:
        for name in names:
            serve_node("storage", name)
        time.sleep(3)
    result = show_epochfs("restore", "map", backup_path)
    assert not (result.returncode), f"all storage disks are intact, and `restore map` exits with {result.returncode}"
    mount_all()
    assert call_with_timeout(lambda: read_file(paths[1]), 90) == new_data, (
        "the saved file is unreadable or wrong after the restore"
    )
