"""A drained and stopped server is still in the map, and a storage server of another cluster now has its address. All
truncations of large files block, although the health is `ok`.

With CONTROL=1, nothing listens on the address.
"""

import os
import signal
import subprocess

import pytest
from harness.cluster import get_node, get_status, run_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message
from harness.operations import start_other_cluster

CALL_TIMEOUT_SECONDS, FILE_COUNT = 40, 5


def test_reused_address_blocks_truncations():
    start_cluster("--servers", 6, "--mounts", 1, "--capacity", "512MiB")
    paths = [CLUSTER_DIRECTORY / "mount-0" / f"file-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(b"data")
        os.truncate(path, 2048 * MIB)
    address = get_node("storage-0")["address"]
    run_epochfs("server", "drain", "storage-0", "--wait")
    stop_nodes(["storage-0"], signal.SIGTERM)
    if not IS_CONTROL:
        start_other_cluster(address)
    log_message("storage-0 is drained and stopped" + ("" if IS_CONTROL else f"; another cluster uses {address}"))

    for index, path in enumerate(paths):
        process = subprocess.Popen(["truncate", "-s", "1G", path])
        try:
            assert not (process.wait(CALL_TIMEOUT_SECONDS)), f"truncation {index + 1} of {FILE_COUNT} failed"
        except subprocess.TimeoutExpired:
            status = get_status()
            log_message(
                f"health {status['health']}, diagnoses {[diagnosis['message'] for diagnosis in status['diagnoses']]}"
            )
            log_lines = [
                line
                for log_path in CLUSTER_DIRECTORY.glob("logs/metadata-*.log")
                for line in log_path.read_text().splitlines()
                if "refused" in line
            ]
            log_message(f"metadata log: {log_lines[-1:]}")
            pytest.fail(f"truncation {index + 1} of {FILE_COUNT} is blocked after {CALL_TIMEOUT_SECONDS} s")
