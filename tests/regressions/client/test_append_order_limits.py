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
    """The size after the write shows that the append has not taken effect yet."""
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
    os.pwrite(writer, b"w", 4 * MIB)
    assert os.fstat(writer).st_size == 4 * MIB + 1
    if reads_hole:
        assert os.pread(writer, 50, old_size) == bytes(50)
    if IS_CONTROL:
        appender.send_expression(f"os.write({descriptor}, {RECORD})")
    restore_links()
    assert appender.receive_result() == len(RECORD)
    assert os.pread(writer, 1000, old_size) == bytes(50) + b"w" + RECORD


@pytest.mark.xfail(reason="known issue")
@pytest.mark.parametrize("uninspected_call", ["append", "ftruncate"])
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
