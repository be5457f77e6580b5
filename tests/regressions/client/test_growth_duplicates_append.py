"""Another mount's growing `ftruncate` makes an append that crosses a stripe store its first part twice.

The new size is beyond the append's end, so no order removes a byte. CONTROL=1 grows the file after the append.
"""

import os
import random
import re
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import read_file
from harness.processes import Call

ROUND_COUNT, GROWN_SIZE = 30, 24 * MIB


@pytest.mark.parametrize("initial_size,record_bytes", [(2, 16 * MIB), (4 * MIB - 70, 100)])
def test_growth_duplicates_append(initial_size, record_bytes):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    record, wrong_count = b"a" * record_bytes, 0
    for index in range(ROUND_COUNT):
        resizer = os.open(get_mount_path(1, f"file-{index}"), os.O_RDWR | os.O_CREAT)
        os.write(resizer, b"x" * (initial_size - 1))
        appender = os.open(get_mount_path(0, f"file-{index}"), os.O_WRONLY | os.O_APPEND)
        os.write(appender, b"x")
        append = Call(os.write, appender, record)
        append.join() if IS_CONTROL else time.sleep(random.random() * (0.02 if record_bytes > MIB else 0.002))
        os.ftruncate(resizer, GROWN_SIZE)
        append.join()
        assert append.result == record_bytes
        os.close(appender)
        os.close(resizer)
        data = read_file(get_mount_path(1, f"file-{index}"))
        if data.count(b"a") != record_bytes or record not in data:
            wrong_count += 1
            log_message(
                [(data[run.start() :][:1], run.end() - run.start()) for run in re.finditer(rb"a+|x+|\0+", data)]
            )
        os.unlink(get_mount_path(1, f"file-{index}"))
    assert wrong_count == 0, f"{wrong_count} of {ROUND_COUNT} files do not have the record exactly once"


def test_truncation_duplicates_append():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    record = b"a" * 16 * MIB
    for index in range(ROUND_COUNT):
        resizer = os.open(path := get_mount_path(1, str(index)), os.O_RDWR | os.O_CREAT)
        appender = os.open(get_mount_path(0, str(index)), os.O_WRONLY | os.O_APPEND)
        append = Call(os.write, appender, record)
        while append.is_alive() and os.fstat(resizer).st_size == 0:
            pass
        os.ftruncate(resizer, 50)
        append.join()
        os.close(appender)
        os.close(resizer)
        byte_count = read_file(path).count(b"a")
        assert byte_count <= len(record), f"the file has {byte_count} bytes of a record of {len(record)}"
        os.unlink(path)
