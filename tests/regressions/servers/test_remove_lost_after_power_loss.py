"""After a power loss that two servers do not survive, `server remove --lost` needs only `--accept-loss-if-restored`.

With CONTROL=1 the servers stop cleanly, and it needs no flag.
"""

import os
import signal

from harness.cluster import (
    get_mount_path,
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
from harness.environment import IS_CONTROL, MIB
from harness.files import check_file, write_file
from harness.processes import wait_until

LOST_NAMES = ["storage-4", "storage-5"]


def test_remove_lost_after_power_loss():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "file"), data := os.urandom(16 * MIB))
    unmount_all()
    stop_nodes(list_names("storage"), signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    start_nodes([name for name in list_names("storage") if name not in LOST_NAMES])
    list_down_names = lambda: [server["name"] for server in get_status()["servers"] if not server["is_up"]]
    wait_until(lambda: list_down_names() == LOST_NAMES, 60, "the failure detection")
    if not IS_CONTROL:
        refusal = show_epochfs("server", "remove", "--lost", *LOST_NAMES).stderr
        assert "--accept-loss-if-restored" in refusal, refusal
        assert "--accept-data-loss" not in refusal, refusal
    run_epochfs("server", "remove", "--lost", *LOST_NAMES, *([] if IS_CONTROL else ["--accept-loss-if-restored"]))
    mount_all()
    check_file(get_mount_path(0, "file"), data)
