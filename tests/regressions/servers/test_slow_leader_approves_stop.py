"""A slow map leader approves `ok-to-stop` beside a server that has just stopped. With CONTROL=1 it is not slowed."""

import signal
import time

from harness.cluster import list_names, run_epochfs, signal_nodes, start_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_command
from harness.processes import Call


def test_slow_leader_approves_stop():
    start_cluster("--servers", 4, "--mounts", 0, "--groups", 16)
    slow_names = [] if IS_CONTROL else list_names("map")
    wait_for_command("server", "ok-to-stop", "storage-1")
    signal_nodes(signal.SIGSTOP, [*slow_names, "storage-0"])
    call = Call(lambda: run_epochfs("server", "ok-to-stop", "storage-1", check=False))
    for _ in range(40):
        signal_nodes(signal.SIGSTOP, slow_names)
        call.wait_for_end(0.5)
        signal_nodes(signal.SIGCONT, slow_names)
        time.sleep(0.03)
    assert call.wait_for_end(150) and call.result.returncode == 1, call.describe_outcome()
