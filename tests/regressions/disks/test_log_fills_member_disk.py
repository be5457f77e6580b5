"""Large changes of a small namespace fill the members' disks with log entries. With CONTROL=1, the changes are small."""

import errno
import os
import signal

from harness.cluster import get_mount_path, get_pid, list_names, start_cluster, start_nodes, stop_nodes, wait_for_health
from harness.disks import mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import poll_until


def try_set_attribute(path):
    try:
        os.setxattr(path, "user.value", os.urandom(10 if IS_CONTROL else 60_000))
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
        return False
    return True


def test_log_fills_member_disk():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    stop_nodes(names := list_names("metadata"), signal.SIGTERM)
    for name in names:
        mount_small_file_system(f"{CLUSTER_DIRECTORY}/data/{name}", 256 * MIB)
    start_nodes(names)
    wait_for_health()
    write_file(path := get_mount_path(0, "file"), b"data")
    for index in range(5000):
        assert poll_until(lambda: try_set_attribute(path), 30), f"change {index} of one attribute keeps getting ENOSPC"
    assert all(map(get_pid, names)), "a member has exited"
