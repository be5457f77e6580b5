"""A non-blocking lock without a conflict does not wait for paused storage servers. CONTROL=1 leaves the page clean."""

import fcntl
import mmap
import os
import signal

from harness.cluster import get_mount_path, get_pid, list_names, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.processes import call_with_timeout, signal_processes


def test_nonblocking_lock_returns():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    server_pids = [get_pid(name) for name in list_names("storage")]
    get_mount_path(0, "file").write_bytes(b"a")
    mapper, _ = (os.open(get_mount_path(index, "file"), os.O_RDWR) for index in range(2))
    mapping = mmap.mmap(mapper, 0)
    assert mapping[:] == b"a"
    if not IS_CONTROL:
        mapping[:] = b"b"
    signal_processes(signal.SIGSTOP, server_pids)
    result = call_with_timeout(lambda: fcntl.flock(mapper, fcntl.LOCK_EX | fcntl.LOCK_NB), 15)
    for pid in server_pids:
        os.kill(pid, signal.SIGCONT)
    log_message(f"{result=}")
    assert result is None
