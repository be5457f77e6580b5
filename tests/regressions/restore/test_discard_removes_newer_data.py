"""`discard-lost-data` discards a file that was saved after the loss, with three copies, if a server has restarted since.

With CONTROL=1, no server restarts.
"""

import os
import signal
import time

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import check_file, write_file
from harness.operations import wait_for_command
from harness.processes import wait_until


def test_discard_removes_newer_data():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8, "--stripe-size", "512KiB")
    lost_names = list_names("storage")
    write_file(get_mount_path(0, "old"), b"a" * 8 * MIB)
    time.sleep(3)
    run_epochfs("migration", "pause")
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 3)
    run_epochfs("server", "drain", *lost_names)
    wait_until(lambda: get_json("status")["groups"]["changing"] == 0, 60, "the new members")
    stop_nodes(lost_names)
    wait_for_command("server", "remove", *lost_names, "--lost", "--accept-data-loss")
    run_epochfs("migration", "resume")
    time.sleep(3)

    write_file(get_mount_path(0, "new"), data := os.urandom(4 * MIB))
    if not IS_CONTROL:
        stop_nodes(["storage-3"], signal.SIGTERM)
        start_nodes(["storage-3"])
    time.sleep(3)
    check_file(get_mount_path(1, "new"), data)
    show_epochfs("discard-lost-data").check_returncode()
    time.sleep(3)
    check_file(get_mount_path(2, "new"), data)
