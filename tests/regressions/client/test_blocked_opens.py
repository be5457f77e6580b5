"""While 512 opens wait for a paused mount's file, no other file can be opened on their mount.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import threading
import time

import pytest
from harness.cluster import get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import Worker, signal_processes

THREAD_COUNT = 500 if IS_CONTROL else 520
PAUSE_SECONDS = 30
MAX_DELAY_SECONDS = 10


@pytest.mark.parametrize("file_count", [1, THREAD_COUNT])
def test_blocked_opens(file_count):
    start_cluster("--servers", 6, "--mounts", 2)
    reader, writer = get_mount_point(0), get_mount_point(1)
    names = [f"restart-{index}" for index in range(file_count)]
    for name in [*names, "unrelated"]:
        with open(f"{writer}/{name}", "wb") as file:
            file.write(b"x" * 100_000)
    time.sleep(1)
    # Mount 0 caches the file, so an open for writing waits for it.
    reading_job = Worker()
    for name in names:
        reading_job.evaluate_expression(f"os.open('{reader}/{name}', os.O_RDONLY)")
    time.sleep(1)
    mount_pid = get_pid("mount-0")
    signal_processes(signal.SIGSTOP, [mount_pid])
    threading.Timer(PAUSE_SECONDS, os.kill, (mount_pid, signal.SIGCONT)).start()

    def open_restart_file(index):
        os.close(os.open(f"{writer}/{names[index % file_count]}", os.O_WRONLY))

    threads = [threading.Thread(target=open_restart_file, args=[index]) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    start_time = time.monotonic()
    os.close(os.open(f"{writer}/unrelated", os.O_RDONLY))
    duration = time.monotonic() - start_time
    for thread in threads:
        thread.join()
    reading_job.process.kill()
    reading_job.process.wait()
    assert duration <= MAX_DELAY_SECONDS, f"with {THREAD_COUNT} waiting opens, an unrelated open took {duration:.2f} s"
