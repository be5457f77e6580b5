"""The map service commits an eviction while it is cut off from the storage servers, and is then restored without it.

With CONTROL=1, the links work.
"""

import signal

from harness.cluster import (
    get_mount_path,
    list_names,
    list_session_ids,
    read_log,
    show_epochfs,
    signal_nodes,
)
from harness.environment import IS_CONTROL
from harness.files import check_file, write_file
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.operations import reset_service
from harness.processes import Worker, poll_until, wait_until


def test_map_restore_loses_eviction():
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "10s")
    map_names, worker = list_names("map"), Worker()
    worker.evaluate_expression(f"os.mkdir('{get_mount_path(0, 'directory')}')")
    if not IS_CONTROL:
        block_links([(member, server) for member in map_names for server in list_names("storage")])
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    wait_until(
        lambda: any("evicting timed-out" in read_log(name) for name in list_names("metadata")), 90, "the timeout"
    )
    is_finished = poll_until(lambda: not list_session_ids("mount-0"), 5)
    assert IS_CONTROL or not is_finished, "the eviction has finished, although no storage server has it"
    signal_nodes(signal.SIGKILL, map_names)
    restore_links()
    reset_service("map")
    show_epochfs("restore", "map").check_returncode()
    wait_until(lambda: not list_session_ids("mount-0"), 60, "the end of the eviction")
    write_file(get_mount_path(1, "file"), b"saved")
    check_file(get_mount_path(1, "file"), b"saved")
