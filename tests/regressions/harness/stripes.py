"""A file with one small write in each of GROUP_COUNT stripes of 64 KiB, so that its calls need most groups."""

import errno
import os
import random
import time

from harness.cluster import get_mount_path, show_epochfs
from harness.environment import KIB
from harness.processes import start_forked_call, wait_for_forked_call

GROUP_COUNT, CALL_TIMEOUT_SECONDS = 4096, 150
STRIPE_DATA = random.Random(1).randbytes(4 * KIB)
STRIPE_OFFSETS = range(0, GROUP_COUNT * 64 * KIB, 64 * KIB)


def write_stripes(name):
    with open(get_mount_path(0, name), "wb", buffering=0) as file:
        for offset in STRIPE_OFFSETS:
            os.pwrite(file.fileno(), STRIPE_DATA, offset)
        os.fsync(file.fileno())


def check_stripes(name):
    with open(get_mount_path(1, name), "rb", buffering=0) as file:
        for offset in STRIPE_OFFSETS:
            if os.pread(file.fileno(), len(STRIPE_DATA), offset) != STRIPE_DATA:
                raise OSError(errno.EBADMSG, f"wrong bytes at offset {offset}")


def check_progress(start_time):
    """Reads the file `input` and writes `output`. Both must end within CALL_TIMEOUT_SECONDS of `start_time`."""
    calls = [start_forked_call(lambda: check_stripes("input")), start_forked_call(lambda: write_stripes("output"))]
    results = [wait_for_forked_call(call, start_time + CALL_TIMEOUT_SECONDS - time.monotonic()) for call in calls]
    show_epochfs("status")
    assert results == ["ok", "ok"], f"the read and the write gave {results}"
