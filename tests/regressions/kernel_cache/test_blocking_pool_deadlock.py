"""A mount deadlocks permanently if more than 512 threads call fstat on a growing file whose last page is being read.

Mount 1 appends 100 bytes every 10 ms. On mount 0, two processes read the last byte through a mapping, and 700
threads call fstat. No node fails. The workload ends after 20 s; the test then waits 60 s for it, and 10 s more
after SIGKILL. With CONTROL=1 there are 100 threads.
"""

import contextlib
import mmap
import os
import signal
import subprocess
import threading
import time

import pytest
from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import start_process

THREAD_COUNT, PROCESS_COUNT, DURATION_SECONDS = 100 if IS_CONTROL else 700, 10, 20


def append_records(end_time):
    descriptor = os.open(get_mount_path(1, "file"), os.O_WRONLY | os.O_APPEND)
    while time.monotonic() < end_time:
        os.write(descriptor, b"x" * 100)
        time.sleep(0.01)


def read_last_byte(end_time):
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDONLY)
    while time.monotonic() < end_time:
        with mmap.mmap(descriptor, os.fstat(descriptor).st_size, prot=mmap.PROT_READ) as mapping:
            mapping[-1]


def poll_size(end_time):
    def call_fstat():
        with contextlib.suppress(OSError):
            while time.monotonic() < end_time:
                os.fstat(descriptor)

    descriptor = os.open(get_mount_path(0, "file"), os.O_RDONLY)
    threads = [threading.Thread(target=call_fstat) for _ in range(THREAD_COUNT // PROCESS_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def wait_for_processes(pids, deadline):
    while (pids := {pid for pid in pids if os.waitpid(pid, os.WNOHANG)[0] == 0}) and time.monotonic() < deadline:
        time.sleep(0.2)
    return pids


@pytest.mark.slow
def test_blocking_pool_deadlock():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    for name in ["file", "other-file"]:
        with open(get_mount_path(1, name), "wb") as file:
            file.write(b"x" * 10_000)
    end_time = time.monotonic() + DURATION_SECONDS
    functions = [append_records, read_last_byte, read_last_byte] + [poll_size] * PROCESS_COUNT
    pids = wait_for_processes({start_process(function, end_time) for function in functions}, end_time + 60)
    if not pids:
        return
    subprocess.run(
        f"for thread in /proc/{get_pid('mount-0')}/task/*; do cat $thread/wchan; echo; done"
        " | sort | uniq -c | sort -rn | head -3",
        shell=True,
        check=False,
    )
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    other_pid = start_process(lambda: os.open(get_mount_path(0, "other-file"), os.O_RDONLY))
    remaining_pids = wait_for_processes(pids | {other_pid}, time.monotonic() + 10)
    print(
        f"{len(remaining_pids & pids)} processes survive SIGKILL; the open of another file hangs: {other_pid in remaining_pids}"
    )
    pytest.fail(f"{len(pids)} processes are still blocked 60 s after the end of the workload")
