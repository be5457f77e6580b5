"""A grant to one thread closes a cycle of `fcntl` owners, in which another thread of the same process already waits.

With CONTROL=1 that other thread sends its request after the grant.
"""

import errno
import fcntl
import os
import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call, Worker


@pytest.mark.xfail(reason="known issue")
def test_grant_closes_lock_cycle():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    holder, waiter = Worker(), Worker()
    descriptor = os.open(path := str(get_mount_path(0, "file")), os.O_CREAT | os.O_RDWR)
    request = f"__import__('fcntl').lockf(descriptor, {fcntl.LOCK_EX}, 1, %d)"
    for offset, worker in enumerate([holder, waiter]):
        worker.evaluate_expression(f"(descriptor := os.open({path!r}, os.O_RDWR))")
        worker.evaluate_expression(request % offset)
    first_call = Call(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 0)
    time.sleep(1)
    waiter.send_expression(request % 0)
    time.sleep(1)
    if IS_CONTROL:
        holder.process.kill()
        first_call.wait_for_end(30)
    second_call = Call(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 1)
    time.sleep(1)
    holder.process.kill()
    result = waiter.receive_result(10)
    assert "deadlock" in str(result) or getattr(second_call.error, "errno", None) == errno.EDEADLK, result
