"""The measurement of a sparse file covers its scattered records, and delays no overwrite in another tree."""

import os
import time
from functools import partial

from harness.cluster import get_mount_path, run_epochfs
from harness.commands import create_quota_tree, get_quota
from harness.environment import MIB
from harness.files import write_file
from harness.processes import run_forked_call, start_forked_call, wait_until
from harness.users import start_shared_cluster

RECORD_BYTES, STRIDE_BYTES, RECORD_COUNT = 512, 256 * MIB, 2100
# An overwrite that waited for the measurements took seconds.
TIMEOUT_SECONDS, OVERWRITE_COUNT = 120, 100


def write_records(path, record_count):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for index in range(record_count):
        os.pwrite(descriptor, b"x" * RECORD_BYTES, index * STRIDE_BYTES)
    os.close(descriptor)


def overwrite_record(path, count, pause_seconds):
    for _ in range(count):
        write_file(path, b"y" * RECORD_BYTES)
        time.sleep(pause_seconds)


def test_scattered_file_is_measured_and_delays_no_overwrite_at_a_limit():
    start_shared_cluster()
    tree, other_tree = create_quota_tree("tree", "--bytes", "1GiB"), create_quota_tree("other", "--bytes", "1GiB")
    write_records(tree / "table", 2)
    run_epochfs("quota", "set", tree, "--bytes", 2 * RECORD_BYTES)
    write_records(other_tree / "table", RECORD_COUNT)
    overwrite_record(other_tree / "table", 1, 0)
    wait_until(
        lambda: get_quota(other_tree)["used_bytes"] == RECORD_COUNT * RECORD_BYTES, TIMEOUT_SECONDS, "the measurement"
    )

    start_forked_call(partial(overwrite_record, get_mount_path(1, "other/table"), 1_000_000, 0.05))
    assert run_forked_call(partial(overwrite_record, tree / "table", OVERWRITE_COUNT, 0), TIMEOUT_SECONDS) == "ok"
