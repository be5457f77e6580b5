"""Coded data with too few fragments keeps the health `unavailable` after `discard-lost-data`, until its file is deleted.

With CONTROL=1, the file is deleted.
"""

import os
import random

import pytest
from harness.cluster import get_health, get_json, get_mount_path, list_names, run_epochfs, start_cluster, stop_nodes
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import poll_until, wait_until


@pytest.mark.xfail(not IS_CONTROL, reason="known issue")
def test_damaged_coded_data_after_discard():
    start_cluster("--servers", 10, "--mounts", 1, "--groups", 4)
    write_file(get_mount_path(0, "file"), random.randbytes(32 * MIB))
    wait_until(lambda: get_json("coding", "show")["coded_bytes"] > 0, 30, "coded data")
    names = list_names("storage")[:3]
    stop_nodes(names)
    wait_for_command("server", "remove", *names, "--lost", "--accept-data-loss")
    run_epochfs("discard-lost-data")
    if IS_CONTROL:
        os.unlink(get_mount_path(0, "file"))
    assert poll_until(lambda: get_health() == "ok", 30)
