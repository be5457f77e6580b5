"""A copy of a running server's file, started on another machine, replaces that server and blocks I/O for 90 s.

CONTROL=1 starts the new machine with its own file.
"""

import time

from harness.cluster import get_status, run_epochfs, show_epochfs
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.machines import deploy_cluster, host_processes, measure_io, start_host_node


def test_cloned_config_replaces_running_server():
    deploy_cluster()
    run_epochfs("init", CLUSTER_DIRECTORY, "--storage", "s6", "--data-directory", f"{STATE_DIRECTORY}/disk")
    start_host_node("storage", "storage-6" if IS_CONTROL else "storage-0", "s6")
    time.sleep(5)
    show_epochfs("status")
    servers = get_status()["servers"]
    replaced_names = [server["name"] for server in servers if "~" in server["name"]]
    log_message(
        f"the process on s0 is running: {host_processes['storage-0', 's0'].poll() is None}; replaced: {replaced_names}"
    )
    read, write, health_counts = measure_io(130)
    log_message(
        f"(exit status, seconds, output) of the read: {read}; of the write: {write}; health meanwhile: {health_counts}"
    )
    show_epochfs("status")
    assert not (replaced_names) and not (read[0]) and not (write[0]) and max(read[1], write[1]) <= 30, (
        f"the running server became {replaced_names}; the read took {read[1]} s and the write {write[1]} s"
    )
