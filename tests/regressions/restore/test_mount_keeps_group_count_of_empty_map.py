"""A mount that starts before `restore map` keeps the emptied service's group count, and its writes hang.

The members' files lack `map.group_count`, as after a replacement of the members. CONTROL=1 keeps the key.
"""

import random
import re
import signal

from harness.cluster import (
    find_leader,
    get_mount_path,
    get_mount_point,
    run_epochfs,
    spawn_node,
    start_cluster,
    stop_nodes,
    wait_for_health,
)
from harness.disks import list_fuse_mounts
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB
from harness.files import check_file, write_file
from harness.operations import reset_service, wait_for_command
from harness.processes import call_with_timeout, poll_until, wait_until


def is_mounted():
    return get_mount_point(0) in list_fuse_mounts()


def test_mount_keeps_group_count_of_empty_map():
    start_cluster("--servers", 4, "--mounts", 2, "--groups", 64)
    stop_nodes(["mount-0"], signal.SIGTERM)
    for path in [] if IS_CONTROL else CLUSTER_DIRECTORY.glob("map-*.toml"):
        path.write_text(re.sub(r"(?m)^group_count = .*", "", path.read_text()))
    reset_service("map")
    find_leader("map")
    options = ["--foreground", "--config", CLUSTER_DIRECTORY / "client.toml", "--connect-timeout", "120s"]
    spawn_node("mount-0", "mount", get_mount_point(0), *options)
    poll_until(is_mounted, 5)
    wait_for_command("restore", "map")
    wait_until(is_mounted, 60, "the mount")
    wait_for_health()
    data = random.randbytes(100 * KIB)
    for name in [f"file-{index}" for index in range(20)]:
        result = call_with_timeout(lambda name=name: write_file(get_mount_path(0, name), data), 60)
        assert result is None, f"a write gives {result!r}"
        check_file(get_mount_path(1, name), data)
    run_epochfs("verify")
