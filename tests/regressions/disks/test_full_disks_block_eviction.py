"""Another program fills the servers' file systems, so no server can save the map, and a dead mount keeps its lock.

Changes of a setting use up the last block of the map file. With CONTROL=1, the file systems are not filled.
"""

import signal

from harness.cluster import (
    get_mount_path,
    list_names,
    read_log,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import Worker, run_shell


def test_full_disks_block_eviction():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--session-timeout", "20s")
    stop_nodes(names := list_names("storage"), signal.SIGTERM)
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in names]
    for directory in directories:
        mount_small_file_system(directory, 300 * MIB)
    start_nodes(names)
    wait_for_health()
    write_file(get_mount_path(0, "lock"), b"")
    expression = "__import__('fcntl').flock(os.open('{}', os.O_RDONLY), 2)"
    holder = Worker()
    assert holder.evaluate_expression(expression.format(get_mount_path(1, "lock"))) is None
    for directory in [] if IS_CONTROL else directories:
        run_shell(f"cat /dev/zero > {directory}/filler")
    for change_count in range(200):
        if all("save the map" in read_log(name) for name in names):
            break
        run_epochfs("migration", ["pause", "resume"][change_count % 2])
    log_message("change_count:", change_count, read_log(names[0])[-200:])
    stop_nodes(["mount-1"])
    result = Worker().evaluate_expression(expression.format(get_mount_path(0, "lock")), 100)
    if result is not None:
        show_epochfs("status")
        show_epochfs("client", "list")
    assert result is None, f"the lock of the dead mount gives {result!r}"
