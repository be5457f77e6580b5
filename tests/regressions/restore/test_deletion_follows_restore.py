"""A backup is restored into a namespace whose files were deleted, and lagging servers then apply those deletions.

With CONTROL=1, the members are emptied before the restore.
"""

import os
import random
import signal
import time

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.operations import reset_service


def test_deletion_follows_restore():
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    write_file(path := get_mount_path(0, "file"), data := random.randbytes(100 * KIB))
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    server_names = list_names("storage")
    block_links([(name, member_name) for member_name in list_names("metadata") for name in server_names])
    os.unlink(path)
    unmount_all()
    if IS_CONTROL:
        reset_service("metadata")
    assert not any(get_json("restore", "namespace", backup_path)["missing_data"].values())
    # The restart spares the wait for retransmissions.
    stop_nodes(server_names, signal.SIGTERM)
    restore_links()
    start_nodes(server_names)
    wait_for_health()
    time.sleep(3)
    mount_all()
    check_file(path, data)
