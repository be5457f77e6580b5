"""While a drain is paused, data that was written since its start is not repaired after a server has failed.

The draining server counts as a complete copy, although it lacks that data. With CONTROL=1, no server is drained.
"""

import os
import time

import pytest
from harness.cluster import (
    get_health,
    get_mount_path,
    run_epochfs,
    show_epochfs,
    start_cluster,
    stop_nodes,
    wait_for_health,
)
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import poll_until

REPAIR_TIMEOUT_SECONDS = 60


@pytest.mark.parametrize("failed_names", [["storage-1"], ["storage-1", "storage-2"]], ids=["one", "two"])
def test_pause_stops_repair(failed_names):
    start_cluster("--servers", 7, "--mounts", 1, "--groups", 256, "--stripe-size", "64KiB", "--capacity", "1GiB")
    run_epochfs("migration", "set", "--repair-delay", "3s")
    write_file(get_mount_path(0, "old"), os.urandom(16 * MIB))
    run_epochfs("migration", "pause")
    if not IS_CONTROL:
        run_epochfs("server", "drain", "storage-0")
    time.sleep(3)
    write_file(get_mount_path(0, "new"), os.urandom(16 * MIB))
    wait_for_health()

    stop_nodes(failed_names)
    time.sleep(5)
    is_repaired = poll_until(lambda: get_health() == "ok", REPAIR_TIMEOUT_SECONDS, interval=1)
    show_epochfs("status")
    run_epochfs("migration", "resume")
    wait_for_health()
    assert is_repaired, f"the copies on {failed_names} were repaired only after `migration resume`"
