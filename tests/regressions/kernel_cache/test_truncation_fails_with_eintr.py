"""A truncation without a signal does not fail with EINTR while a third mount is paused for less than its session timeout.

Mount 0 has a dirty page and truncates, and mount 1 saves a write. CONTROL=1 leaves mount 2 running.
"""

import mmap
import os
import signal
import time

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import Call, Worker, run_program, start_process

PAUSE_SECONDS = 12


def repeat_store():
    mapping = mmap.mmap(os.open(get_mount_path(0, "file"), os.O_RDWR), MIB)
    while True:
        mapping[0] = 1
        time.sleep(0.001)


@pytest.mark.xfail(reason="known issue")
def test_truncation_beside_a_paused_mount_is_only_delayed():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 8)
    write_file(get_mount_path(0, "file"), bytes(2 * MIB))
    writer, reader = Worker(), Worker()
    descriptor = writer.evaluate_expression(f"os.open('{get_mount_path(1, 'file')}', os.O_RDWR)")
    reader.evaluate_expression(f"os.sendfile(os.pipe()[1], os.open('{get_mount_path(2, 'file')}', os.O_RDONLY), 0, 1)")
    start_process(repeat_store)
    time.sleep(1)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-2"])
    call = Call(lambda: run_program("truncate", "--size", MIB + 1, get_mount_path(0, "file"), check=False))
    time.sleep(1)
    writer.send_expression(f"os.pwrite({descriptor}, b'b', {MIB}), os.fsync({descriptor})")
    time.sleep(PAUSE_SECONDS)
    signal_nodes(signal.SIGCONT, ["mount-2"])
    assert call.wait_for_end(30) and call.result.returncode == 0, call.describe_outcome()
