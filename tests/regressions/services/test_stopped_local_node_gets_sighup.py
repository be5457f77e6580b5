"""A node that is stopped when `local start` exits is ended by SIGHUP, without a message. CONTROL=1 leaves it running."""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness.cluster import get_pid, list_names, signal_nodes, start_cluster, stop_nodes
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL
from harness.processes import is_running, wait_until

NODE_NAME = "metadata-0"


def test_stopped_local_node_gets_sighup():
    # As in a terminal, the process that adopts the nodes is in another session.
    os.setsid()
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    stop_nodes(list_names("metadata", "mount"))
    (record_path := CLUSTER_DIRECTORY / "run" / "mount-0.json").unlink()
    # Without a metadata leader, the command keeps waiting for the mount, which it starts last.
    command = subprocess.Popen([BINARY, "local", "start", CLUSTER_DIRECTORY, NODE_NAME, "mount-0"])
    wait_until(record_path.exists, 90, "the start of mount-0")
    pid = get_pid(NODE_NAME)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, [NODE_NAME])
        wait_until(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text(), 60, f"the stop of {NODE_NAME}")
        # The kernel counts the process as stopped once all of its threads are.
        time.sleep(1)
    command.kill()
    command.wait()
    signal_nodes(signal.SIGCONT, [NODE_NAME])
    time.sleep(2)
    assert is_running(pid), f"{NODE_NAME} has ended with `local start`"
