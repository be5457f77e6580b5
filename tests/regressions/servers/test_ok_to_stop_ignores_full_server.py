"""`ok-to-stop` approves a server whose groups then go to a full server, and all writes fail with ENOSPC.

Six servers are in three racks. Another program has filled the file system of storage-5, which is excluded, and
writes work. storage-0 is the other server of its rack. CONTROL=1 stops storage-5 instead of filling it.
"""

import os
import signal
import subprocess
import time

import pytest
from harness.cluster import get_mount_point, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY, SetupError
from harness.files import write_file
from harness.processes import call_with_timeout


def write_files(prefix):
    """Returns the errors of 20 small writes."""
    paths = [f"{get_mount_point(0)}/{prefix}-{index}" for index in range(20)]
    results = [call_with_timeout(lambda path=path: write_file(path, b"x" * 64 * KIB), 10) for path in paths]
    return [result for result in results if result is not None]


def test_ok_to_stop_ignores_full_server():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 64)
    disk_path, data_path = f"{STATE_DIRECTORY}/disk", f"{CLUSTER_DIRECTORY}/data/storage-5"
    os.makedirs(disk_path)
    os.makedirs(data_path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk_path], check=True)
    os.mkdir(f"{disk_path}/data")
    subprocess.run(["mount", "--bind", f"{disk_path}/data", data_path], check=True)
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY)
    for rack, indexes in {"a": [1, 2], "b": [3, 4], "c": [0, 5]}.items():
        run_epochfs("server", "set", *[f"storage-{index}" for index in indexes], "--rack", rack)
    run_epochfs("migration", "set", "--repair-delay", "1s")
    run_epochfs("migration", "wait")
    if IS_CONTROL:
        stop_nodes(["storage-5"])
    for _ in range(2):
        if not IS_CONTROL:
            subprocess.run(f"cat /dev/zero >> {disk_path}/other-program", shell=True, capture_output=True, check=False)
        time.sleep(6)
        run_epochfs("migration", "wait")
    if errors := write_files("before"):
        raise SetupError(f"writes fail before the stop: {errors}")
    if show_epochfs("server", "ok-to-stop", "storage-0").returncode != 0:
        return
    stop_nodes(["storage-0"], signal.SIGTERM)
    time.sleep(3)
    if errors := write_files("after"):
        show_epochfs("status")
        pytest.fail(f"`ok-to-stop` approved storage-0, and then {len(errors)} of 20 writes failed with {errors[0]!r}")
