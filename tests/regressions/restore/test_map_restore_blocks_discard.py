"""After `restore map`, `discard-lost-data` no longer finds a group that has lost all copies, and reads block.

With CONTROL=1, the map service is not restored.
"""

import random
import time

from harness.cluster import get_health, get_json, get_mount_path, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import reset_service
from harness.processes import poll_until


def test_map_restore_blocks_discard():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16, "--stripe-size", "64KiB")
    run_epochfs("coding", "off")
    write_file(get_mount_path(0, "file"), random.randbytes(MIB))
    lost_names = get_json("locate", "/file")["stripes"][0]["servers"]
    for names in (lost_names[:1], lost_names[1:]):
        stop_nodes(names)
        time.sleep(3)
    show_epochfs("server", "remove", *lost_names, "--lost", "--accept-data-loss").check_returncode()
    # Any change of the group's members gives it an incomplete former member.
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 3)
    time.sleep(2)
    if not (stripe := get_json("locate", "/file")["stripes"][0])["former_servers"]:
        run_epochfs("server", "drain", stripe["servers"][0])
        time.sleep(2)
    if not IS_CONTROL:
        reset_service("map")
        show_epochfs("restore", "map").check_returncode()
        time.sleep(3)
    show_epochfs("locate", "--damaged")
    show_epochfs("discard-lost-data")
    get_mount_path(0, "file").unlink()
    is_healthy = poll_until(lambda: get_health() == "ok", 60, 1)
    show_epochfs("discard-lost-data")
    show_epochfs("status")
    assert is_healthy, "the health is not `ok` 60 s after the last step of docs/operators/recovery.md"
