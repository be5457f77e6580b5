"""An append and another mount's growing `ftruncate` take effect in one of their two orders. CONTROL=1 uses one mount."""

import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call

ROUND_COUNT, RECORD, GROWTH_BYTES = 300, b"a" * 100, 50


def test_append_beside_a_growth_is_atomic():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    appender = os.open(get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    resizer = os.open(get_mount_path(0 if IS_CONTROL else 1, "file"), os.O_RDWR)
    expected_tails = [RECORD[:GROWTH_BYTES], bytes(GROWTH_BYTES) + RECORD]
    wrong_tails = []
    for _ in range(ROUND_COUNT):
        size = os.fstat(resizer).st_size
        append = Call(os.write, appender, RECORD)
        time.sleep(random.random() / 1000)
        os.ftruncate(resizer, size + GROWTH_BYTES)
        append.join()
        assert append.result == len(RECORD)
        if (tail := os.pread(resizer, 1000, size)) not in expected_tails:
            wrong_tails.append(tail)
    assert not wrong_tails, f"{len(wrong_tails)} of {ROUND_COUNT} rounds end with {set(wrong_tails)}"
