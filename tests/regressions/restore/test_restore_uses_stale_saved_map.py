"""`restore map` accepts the map of one server that has missed every change since the cluster had three servers.

The other four servers return after the restore. With CONTROL=1, they return before it.
"""

import signal
import time

import pytest
from harness.cluster import (
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    show_epochfs,
    signal_nodes,
    start_cluster,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout


@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_restore_uses_stale_saved_map(fault):
    def interrupt_servers(names):
        if fault == "crash":
            stop_nodes(names)
        else:
            signal_nodes(signal.SIGSTOP, names)

    def resume_servers(names):
        if fault == "crash":
            for name in names:
                serve_node("storage", name)
        else:
            signal_nodes(signal.SIGCONT, names)
        time.sleep(3)

    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    run_epochfs("migration", "set", "--repair-delay", "1s")
    write_file(get_mount_path(0, "old"), b"a" * 256 * KIB)
    run_epochfs("backup", "map", backup_path := STATE_DIRECTORY / "backup")
    interrupt_servers(["storage-0"])
    time.sleep(4)
    for _ in range(2):
        run_epochfs("local", "add-server", CLUSTER_DIRECTORY)
    wait_for_health()
    run_epochfs("migration", "wait")
    expected_data = b"b" * 256 * KIB
    for name in ["old", "new"]:
        write_file(get_mount_path(0, name), expected_data)
    unmount_all()

    current_names = [name for name in list_names("storage") if name != "storage-0"]
    stop_nodes(list_names("map"))
    interrupt_servers(current_names)
    reset_service("map")
    resume_servers(["storage-0"])
    is_restored = not IS_CONTROL and show_epochfs("restore", "map", backup_path).returncode == 0
    resume_servers(current_names)
    if not is_restored:
        show_epochfs("restore", "map", backup_path).check_returncode()
    time.sleep(8)
    show_epochfs("status")
    mount_all()
    results = {name: call_with_timeout(lambda n=name: read_file(get_mount_path(0, n)), 30) for name in ["old", "new"]}
    wrong_results = {name: repr(result)[:40] for name, result in results.items() if result != expected_data}
    assert not wrong_results, f"saved files have other contents after the restore: {wrong_results}"
