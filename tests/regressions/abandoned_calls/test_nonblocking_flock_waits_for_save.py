"""`flock(LOCK_NB)` blocks while a killed holder's writes cannot be saved.

CONTROL=1 does not kill the holder.
"""

import fcntl
import signal
import time

from harness.cluster import get_mount_point, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.processes import Worker

TIMEOUT_SECONDS = 40


def test_nonblocking_flock_waits_for_save():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    path, server_names = f"{get_mount_point(0)}/job.pid", list_names("storage")
    holder, successor = Worker(), Worker()
    holder_descriptor = holder.evaluate_expression(f"os.open('{path}', os.O_RDWR | os.O_CREAT)")
    descriptor = successor.evaluate_expression(f"os.open('{path}', os.O_RDONLY)")
    holder.evaluate_expression(f"__import__('fcntl').flock({holder_descriptor}, {fcntl.LOCK_EX})")
    signal_nodes(signal.SIGSTOP, server_names[:1])
    log_message("write:", holder.evaluate_expression(f"os.write({holder_descriptor}, b'1234')"))
    if not IS_CONTROL:
        holder.process.kill()
    time.sleep(3)
    start_time = time.monotonic()
    expression = f"__import__('fcntl').flock({descriptor}, {fcntl.LOCK_EX | fcntl.LOCK_NB})"
    result = successor.evaluate_expression(expression, TIMEOUT_SECONDS)
    duration = time.monotonic() - start_time
    log_message(f"flock: {result!r} after {duration:.2f} s")
    assert result is None or "BlockingIOError" in str(result), result
