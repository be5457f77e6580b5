"""A grant to one thread closes a cycle of `fcntl` owners, in which another thread of the same process already waits.

With CONTROL=1 that other thread sends its request after the grant.
"""

import errno
import fcntl
import os
import re
import urllib.request

from harness.cluster import get_mount_path, list_nodes, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Call, Worker, wait_until


def count_mutations(addresses):
    """Returns the number of changes that the metadata members with the metrics `addresses` have answered."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = "".join(opener.open(f"http://{address}/metrics", timeout=60).read().decode() for address in addresses)
    return sum(map(int, re.findall(r'request_duration_seconds_count\{.*method="mutate".*\} (\d+)', text)))


def test_grant_closes_lock_cycle():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    addresses = [node["metrics_address"] for node in list_nodes() if node["role"] == "metadata"]

    def submit_request(send_request):
        previous_count = count_mutations(addresses)
        result = send_request()
        wait_until(lambda: count_mutations(addresses) > previous_count, 60, "the commit of the lock request")
        return result

    holder, waiter = Worker(), Worker()
    descriptor = os.open(path := str(get_mount_path(0, "file")), os.O_CREAT | os.O_RDWR)
    request = f"__import__('fcntl').lockf(descriptor, {fcntl.LOCK_EX}, 1, %d)"
    for worker in (holder, waiter):
        worker.evaluate_expression(f"(descriptor := os.open({path!r}, os.O_RDWR))")
    assert submit_request(lambda: holder.evaluate_expression(request % 0)) is None
    assert submit_request(lambda: waiter.evaluate_expression(request % 1)) is None
    first_call = submit_request(lambda: Call(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 0))
    submit_request(lambda: waiter.send_expression(request % 0))
    if IS_CONTROL:
        holder.process.kill()
        first_call.wait_for_end(30)
    second_call = submit_request(lambda: Call(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 1))
    assert IS_CONTROL or second_call.is_alive(), f"without a cycle, the call {second_call.describe_outcome()}"
    holder.process.kill()
    assert first_call.wait_for_end(60) and not first_call.error, first_call.describe_outcome()
    second_call.wait_for_end(30)
    assert getattr(second_call.error, "errno", None) == errno.EDEADLK, second_call.describe_outcome()

    # Only the newest request of the cycle fails.
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
    assert waiter.receive_result(60) is None
    waiter.process.kill()
    # A refused request that had stayed in the queue would be granted now.
    successor = Worker()
    successor.evaluate_expression(f"(descriptor := os.open({path!r}, os.O_RDWR))")
    assert successor.evaluate_expression(request % 1, 60) is None
