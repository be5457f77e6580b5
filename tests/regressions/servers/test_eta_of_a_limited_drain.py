"""The ETA of a drain of coded data under `--max-rate` is a small part of the time that is left.

With CONTROL=1, the data is not coded.
"""

import os
import time

import pytest
from harness.cluster import get_mount_path, get_status, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import wait_until

MIN_CHECKED_SECONDS, MAX_ERROR_FACTOR = 15, 4


@pytest.mark.slow
@pytest.mark.xfail(strict=False, reason="the error of the estimate depends on the load")
def test_eta_of_a_limited_drain():
    start_cluster("--servers", 6, "--mounts", 1)
    if IS_CONTROL:
        run_epochfs("coding", "off")
    write_file(get_mount_path(0, "file"), os.urandom(256 * MIB))
    time.sleep(5)
    run_epochfs("migration", "set", "--max-rate", "1MiB")
    run_epochfs("server", "drain", "storage-0")
    estimates = []

    def is_finished():
        time.sleep(1)
        migration = get_status()["migration"]
        log_message(migration["remaining_bytes"], "bytes left, ETA", migration["eta_seconds"])
        estimates.append((time.monotonic(), migration["eta_seconds"]))
        return migration["is_complete"]

    wait_until(is_finished, 300, "the drain")
    pairs = [(eta, round(estimates[-1][0] - sample_time)) for sample_time, eta in estimates if eta is not None]
    wrong_pairs = [(eta, left) for eta, left in pairs if left >= MIN_CHECKED_SECONDS and eta * MAX_ERROR_FACTOR < left]
    assert not wrong_pairs, f"(ETA, seconds left): {wrong_pairs}"
