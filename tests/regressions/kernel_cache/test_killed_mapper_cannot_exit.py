"""SIGKILL ends a process with a dirty mapping of a shared file while the storage servers are unavailable.

The process stores to a mapping, and then sleeps. The three servers are stopped, and the process gets SIGKILL.
With CONTROL=1 it is blocked in pread and has no mapping.
"""

import mmap
import os
import signal
import time
from pathlib import Path

from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import signal_processes


def test_killed_mapper_cannot_exit():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    with open(get_mount_path(1, "file"), "wb") as file:
        file.write(b"x" * 8192)
    reader = os.open(get_mount_path(1, "file"), os.O_RDONLY)
    if (child_pid := os.fork()) == 0:
        os.close(reader)
        descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR)
        if not IS_CONTROL:
            mapping = mmap.mmap(descriptor, 8192)
            time.sleep(0.2)
            mapping[0] = ord("a")
        signal_processes(signal.SIGSTOP, [get_pid(f"storage-{index}") for index in range(3)])
        time.sleep(0.5)
        if IS_CONTROL:
            os.pread(descriptor, 1, 0)
        else:
            mapping[4096] = ord("a")
        time.sleep(100)
        os._exit(0)
    time.sleep(3)
    os.kill(child_pid, signal.SIGKILL)
    start_time = time.monotonic()
    while os.waitpid(child_pid, os.WNOHANG)[0] == 0:
        assert time.monotonic() <= start_time + 20, (
            f"the process still waits in {Path(f'/proc/{child_pid}/wchan').read_text()} 20 s after SIGKILL"
        )
        time.sleep(0.05)
