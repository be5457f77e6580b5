"""One mount appends with `RWF_APPEND` while another truncates the file to 0. The appender's processor is busy.

The caller is an ordinary process that the mount can inspect. Expected: the file has only whole records, and no hole.
With CONTROL=1, the descriptor has `O_APPEND` instead.
"""

import os
import random
import threading
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, log_message

INITIAL_BYTES, RECORD = 100_000, b"r" * 1000


def append_records(descriptor, processor, barrier):
    os.sched_setaffinity(0, {processor})
    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
    barrier.wait()
    for _ in range(4):
        assert os.pwritev(descriptor, [RECORD], 0, 0 if IS_CONTROL else os.RWF_APPEND) == len(RECORD)


def check_appends(new_bytes):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    processor = random.choice(list(os.sched_getaffinity(0)))
    if os.fork() == 0:
        os.sched_setaffinity(0, {processor})
        while True:
            pass
    deadline, round_count = time.monotonic() + 10, 0
    while time.monotonic() < deadline:
        name, round_count = f"log-{round_count}", round_count + 1
        get_mount_path(1, name).write_bytes(b"o" * INITIAL_BYTES)
        appending = os.open(get_mount_path(0, name), os.O_WRONLY | (os.O_APPEND if IS_CONTROL else 0))
        truncating = os.open(get_mount_path(1, name), os.O_WRONLY | os.O_APPEND)
        barrier = threading.Barrier(2)
        (thread := threading.Thread(target=append_records, args=(appending, processor, barrier))).start()
        barrier.wait()
        time.sleep(random.random() * random.choice([0.002, 0.02, 0.1]))
        os.ftruncate(truncating, 0)
        if new_bytes:
            os.write(truncating, b"n" * new_bytes)
        thread.join()
        os.close(appending)
        os.close(truncating)
        data = get_mount_path(1, name).read_bytes()
        lost_bytes = new_bytes - data.count(b"n")
        assert not lost_bytes, f"round {round_count}: appends have overwritten {lost_bytes} bytes of the other mount"
        assert new_bytes or 0 not in data, f"round {round_count}: {data.count(0)} of {len(data)} bytes are zeros"
        get_mount_path(1, name).unlink()
    log_message(f"{round_count} rounds")


def test_append_leaves_no_hole():
    check_appends(new_bytes=0)


def test_append_overwrites_no_other_append():
    check_appends(new_bytes=2 * INITIAL_BYTES)
