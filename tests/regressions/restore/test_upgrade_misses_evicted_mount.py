"""`upgrade status` omits a running mount of c66a8388 that was once evicted, and `upgrade finish` locks it out.

An idle mount of c66a8388 is paused for longer than the session timeout, and resumes. With CONTROL=1, it is not
paused.
"""

import signal
import time

import pytest
from harness.cluster import get_json, get_mount_point, show_epochfs, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB, OLD_BINARY, log_message
from harness.files import write_file
from harness.operations import upgrade_nodes
from harness.processes import Worker, wait_until


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_upgrade_misses_evicted_mount():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64, "--session-timeout", "20s", binary=OLD_BINARY)
    mount = get_mount_point(0)
    write_file(f"{mount}/saved", b"x" * MIB)
    upgrade_nodes()
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-0"])
        wait_until(lambda: not get_json("client", "list"), 90, "the eviction")
        signal_nodes(signal.SIGCONT, ["mount-0"])
    time.sleep(20)
    show_epochfs("upgrade", "status")
    finish = show_epochfs("upgrade", "finish")
    time.sleep(2)
    result = Worker().evaluate_expression(f"len(open('{mount}/saved').read())")
    log_message("read on the mount of c66a8388:", result)
    assert result == MIB, (
        f"`upgrade finish` exited with {finish.returncode} beside a running mount of c66a8388, which now gives {result}"
    )
