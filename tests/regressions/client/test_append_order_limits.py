"""The calls with which an append is not ordered. CONTROL=1 starts the append later, or lets the mount inspect all calls."""

import os
import random
import time

import pytest
from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.operations import mount_outside_pid_namespace
from harness.processes import Call, Worker

RECORD, ROUND_COUNT = b"r" * 100, 200


@pytest.mark.parametrize("reads_hole", [True, False])
def test_write_into_a_later_stripe_of_the_record(reads_hole):
    """The write either precedes the append, or waits for it and replaces one of its bytes."""
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    writer, appender = os.open(get_mount_path(1, "log"), os.O_RDWR | os.O_CREAT), Worker()
    old_size = 4 * MIB - 50
    os.ftruncate(writer, old_size - 1)
    descriptor = appender.evaluate_expression(f"os.open('{get_mount_path(0, 'log')}', os.O_WRONLY | os.O_APPEND)")
    # This append gives the mount the current map.
    assert appender.evaluate_expression(f"os.write({descriptor}, b'h')") == 1
    block_links([("mount-0", name) for name in list_names("storage")])
    if not IS_CONTROL:
        appender.send_expression(f"os.write({descriptor}, {RECORD})")
    time.sleep(1)
    results = []

    def write_byte():
        os.pwrite(writer, b"w", 4 * MIB)
        results.append((os.fstat(writer).st_size, os.pread(writer, 50, old_size) if reads_hole else None))

    write = Call(write_byte)
    time.sleep(1)
    if IS_CONTROL:
        write.join()
        appender.send_expression(f"os.write({descriptor}, {RECORD})")
    restore_links()
    assert appender.receive_result() == len(RECORD)
    write.join()
    [(size, head)], data = results, os.pread(writer, 1000, old_size)
    if data[0] == 0:
        assert data == bytes(50) + b"w" + RECORD
        assert size in [4 * MIB + 1, old_size + len(data)]
    else:
        assert data == RECORD[:50] + b"w" + RECORD[51:]
        assert size == old_size + len(RECORD), "the record has landed around an earlier write"
    assert head in [None, data[:50]]


KERNEL_LIMIT = pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)


@pytest.mark.parametrize("uninspected_call", [pytest.param("append", marks=KERNEL_LIMIT), "ftruncate"])
def test_uninspected_call_in_a_race_with_a_growth(uninspected_call):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    paths = [get_mount_path(0, "log"), f"{mount_outside_pid_namespace()}/log"]
    if uninspected_call == "append":
        paths.reverse()
    appender, resizer = (os.open(path, os.O_RDWR | os.O_CREAT) for path in paths)
    for _ in range(ROUND_COUNT):
        size = os.fstat(resizer).st_size
        growth = Call(os.ftruncate, resizer, size + 50)
        time.sleep(random.random() / 200)
        os.pwritev(appender, [RECORD], 0, os.RWF_APPEND)
        growth.join()
        tail = os.pread(resizer, 1000, size)
        assert tail in [RECORD[:50], bytes(50) + RECORD], f"the file has {tail} at the offset {size}"
