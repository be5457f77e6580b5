"""`restore map` is refused for good if the servers of the backup have since been replaced, although every current
server answers.

With CONTROL=1, one server of the backup remains in the cluster.
"""

import random
import signal

from harness.cluster import (
    get_mount_point,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout


def test_map_backup_of_replaced_servers():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    mount, backup_path, data = get_mount_point(0), f"{STATE_DIRECTORY}/backup", random.randbytes(8 * MIB)
    write_file(f"{mount}/saved", data)
    run_epochfs("backup", "map", backup_path)
    old_names = list_names("storage")[int(IS_CONTROL) :]
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 4)
    run_epochfs("server", "drain", *old_names, "--wait")
    stop_nodes(old_names, signal.SIGTERM)
    run_epochfs("server", "remove", *old_names)
    wait_for_health()
    unmount_all()
    reset_service("map")
    assert show_epochfs("restore", "map", backup_path).returncode == 0, (
        "every storage server of the cluster runs, and `restore map` is refused because of removed servers"
    )
    mount_all()
    assert call_with_timeout(lambda: read_file(f"{mount}/saved"), 70) == data, "the saved file is unreadable"
