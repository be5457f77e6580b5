"""`verify` of coded, strided files occupies the servers' worker threads, so that unrelated writes block.

The digest encodes a whole descriptor for each of its 1,024 ranges, and never yields. With CONTROL=1, coding is off.
"""

import os
import subprocess
import time

import pytest
from harness.cluster import get_mount_path, run_epochfs, show_epochfs, start_cluster
from harness.environment import BINARY, IS_CONTROL, KIB, MIB, log_message
from harness.files import write_file
from harness.processes import start_forked_call, wait_for_forked_call

FILE_COUNT, FILE_BYTES, RECORD = 4, 1280 * MIB, os.urandom(512)
MAX_WRITE_SECONDS = 5


def write_strided_file(index):
    with open(get_mount_path(index, f"strided-{index}"), "wb", buffering=0) as file:
        for offset in range(0, FILE_BYTES, 4 * KIB):
            os.pwrite(file.fileno(), RECORD, offset)


@pytest.mark.slow
def test_verify_of_strided_file_blocks_io():
    start_cluster("--servers", 4, "--mounts", FILE_COUNT, "--groups", 16, "--capacity", "4GiB")
    if IS_CONTROL:
        run_epochfs("coding", "off")
    calls = [start_forked_call(lambda index=index: write_strided_file(index)) for index in range(FILE_COUNT)]
    assert [wait_for_forked_call(call, 200) for call in calls] == ["ok"] * FILE_COUNT
    show_epochfs("coding", "show")

    verification, verification_time, durations = subprocess.Popen([BINARY, "verify"]), time.monotonic(), [0]
    while verification.poll() is None and max(durations) < MAX_WRITE_SECONDS:
        start_time = time.monotonic()
        write_file(get_mount_path(0, f"small-{len(durations)}"), b"x")
        durations.append(time.monotonic() - start_time)
        time.sleep(0.1)
    log_message(f"slowest write: {max(durations):.1f} s; `verify`: {time.monotonic() - verification_time:.1f} s")
    assert max(durations) < MAX_WRITE_SECONDS, f"a write of one byte took {max(durations):.1f} s"
