"""`server remove` on an emptied map service says "Nothing to change", but revokes servers that have last copies.

Three servers are paused, so `restore map` is refused. The operator tries `server remove --lost`, which promises to
refuse the loss of last copies. The servers then resume, exit, and lose the group table. CONTROL=1 leaves the
removal out.
"""

import signal
import time

import pytest
from harness.cluster import (
    get_json,
    get_mount_point,
    get_pid,
    read_log,
    run_epochfs,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
)
from harness.environment import IS_CONTROL, STATE_DIRECTORY, log_message
from harness.files import write_file
from harness.operations import reset_service


def test_remove_on_empty_map_ends_servers():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 64)
    backup_path = f"{STATE_DIRECTORY}/backup"
    write_file(f"{get_mount_point(0)}/file", b"saved")
    names = get_json("locate", "/file")["stripes"][0]["servers"]
    run_epochfs("backup", "map", backup_path)
    reset_service("map")
    signal_nodes(signal.SIGSTOP, names)
    show_epochfs("restore", "map", backup_path)
    if not IS_CONTROL:
        show_epochfs("server", "remove", "--lost", *names)
    signal_nodes(signal.SIGCONT, names)
    time.sleep(8)
    ended_names = [name for name in names if not get_pid(name)]
    if ended_names:
        for name in ended_names:
            show_epochfs("credential", "issue", name)
        start_nodes(ended_names, check=False, timeout=20)
        log_message(read_log(ended_names[0]).splitlines()[-1])
    if show_epochfs("restore", "map", backup_path).returncode != 0:
        pytest.fail(f"{ended_names} have exited, and the map cannot be restored, even with new credentials")
