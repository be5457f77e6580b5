"""One corrupt block on a group's last copy stops the repair of all newer files of that group.

Two servers fail, and the third has a flipped bit in another file. The loss of that server, long after the repair delay,
shows whether the intact file was copied. With CONTROL=1, no bit is flipped.
"""

import os
import re
import time

import pytest
from harness.cluster import get_mount_path, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, MIB, SetupError
from harness.files import check_file, write_file
from harness.processes import run_forked_call

SMALL_DATA, LARGE_DATA, REPAIR_SECONDS = os.urandom(64 * KIB), os.urandom(16 * MIB), 30


def corrupt_copy(name):
    for path in (CLUSTER_DIRECTORY / "data" / name).rglob("segment-*"):
        if (offset := path.read_bytes().find(SMALL_DATA[:64])) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([SMALL_DATA[0] ^ 1]), offset)
            return
    raise SetupError(f"no segment of {name} has the data")


@pytest.mark.slow
def test_corrupt_block_stops_repair():
    start_cluster("--servers", 7, "--mounts", 2, "--groups", 64, "--stripe-size", "64KiB", "--capacity", "256MiB")
    run_epochfs("migration", "set", "--repair-delay", "2s")
    write_file(get_mount_path(0, "damaged"), SMALL_DATA)
    write_file(get_mount_path(0, "intact"), LARGE_DATA)
    location = run_epochfs("locate", get_mount_path(0, "damaged")).stdout
    last_name, *failed_names = sorted(set(re.findall(r"storage-\d+", location)))
    time.sleep(1)
    if not IS_CONTROL:
        corrupt_copy(last_name)

    stop_nodes(failed_names)
    time.sleep(REPAIR_SECONDS)
    show_epochfs("status")
    show_epochfs("locate", "--damaged")
    stop_nodes([last_name])
    result = run_forked_call(lambda: check_file(get_mount_path(1, "intact"), LARGE_DATA), 90)
    assert result == "ok", f"the intact file gave {result}; it still had one copy {REPAIR_SECONDS} s after the failure"
