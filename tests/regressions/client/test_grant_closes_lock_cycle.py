"""A grant to one thread closes a cycle of `fcntl` owners, in which another thread of the same process already waits.

With CONTROL=1 that other thread sends its request after the grant.
"""

import errno
import fcntl
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call, Worker, wait_until


def test_grant_closes_lock_cycle():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    assert any(try_cycle(str(get_mount_path(0, f"file-{index}"))) for index in range(10))


def try_cycle(path):
    """Returns False if the requests have arrived in an order without a cycle."""
    holder, waiter = Worker(), Worker()
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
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
    waiter_call = Call(waiter.receive_result, 120)
    wait_until(lambda: not (waiter_call.is_alive() and second_call.is_alive()), 30, "EDEADLK for one of the calls")
    is_detected = "deadlock" in str(waiter_call.result) or getattr(second_call.error, "errno", None) == errno.EDEADLK
    waiter.process.kill()
    assert first_call.wait_for_end(60) and second_call.wait_for_end(60) and not first_call.error
    if second_call.error:
        # A refused request that had stayed in the queue would be granted now.
        successor = Worker()
        successor.evaluate_expression(f"(descriptor := os.open({path!r}, os.O_RDWR))")
        assert successor.evaluate_expression(request % 1, 60) is None
    return is_detected
