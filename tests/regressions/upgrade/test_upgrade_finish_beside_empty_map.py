"""`upgrade finish` before `restore map` ends every storage server of the earlier release, and with them the only map.

The members run the new release, the storage servers the old one, and no client is mounted. CONTROL=1 omits the command.
"""

import random
import signal
import time

import pytest
from harness.cluster import (
    find_leader,
    get_mount_path,
    get_pid,
    list_names,
    mount_all,
    read_log,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, MIB, OLD_BINARY, STATE_DIRECTORY, log_message
from harness.files import check_file, write_file
from harness.operations import are_members_reachable, reset_service
from harness.processes import call_with_timeout, wait_until


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_upgrade_finish_beside_empty_map():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 16, binary=OLD_BINARY)
    write_file(get_mount_path(0, "file"), data := random.randbytes(8 * MIB))
    unmount_all()
    for name in list_names("metadata"):
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
        wait_until(are_members_reachable, 60, "all members")
    run_epochfs("backup", "map", backup_path := STATE_DIRECTORY / "map-backup")
    reset_service("map")
    find_leader("map")
    time.sleep(5)
    show_epochfs("upgrade", "status")
    if not IS_CONTROL:
        show_epochfs("upgrade", "finish")
    time.sleep(10)
    ended_names = [name for name in list_names("storage") if not get_pid(name)]
    for name in ended_names:
        log_message(read_log(name).splitlines()[-1])
        serve_node("storage", name)
    time.sleep(3)
    if show_epochfs("restore", "map", backup_path).returncode != 0:
        result = show_epochfs("restore", "map", backup_path, "--accept-stale-data")
        assert result.returncode == 0, f"{ended_names} have exited, and a current backup cannot be restored"
    mount_all()
    assert call_with_timeout(lambda: check_file(get_mount_path(0, "file"), data), 60) is None
    assert not ended_names
