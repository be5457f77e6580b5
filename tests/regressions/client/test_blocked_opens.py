"""While 512 opens wait for a paused mount's file, no other file can be opened on their mount.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import subprocess
import threading
import time

from harness.cluster import get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL

THREAD_COUNT = 500 if IS_CONTROL else 520
PAUSE_SECONDS = 30
MAX_DELAY_SECONDS = 10


def test_blocked_opens():
    start_cluster("--servers", 6, "--mounts", 2)
    reader, writer = get_mount_point(0), get_mount_point(1)
    for name in ("restart", "unrelated"):
        with open(f"{writer}/{name}", "wb") as file:
            file.write(b"x" * 100_000)
    time.sleep(1)
    # Mount 0 caches the file, so an open for writing waits for it.
    reading_job = subprocess.Popen(["sh", "-c", 'exec sleep 100 <"$0"', f"{reader}/restart"])
    time.sleep(1)
    mount_pid = get_pid("mount-0")
    os.kill(mount_pid, signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, os.kill, (mount_pid, signal.SIGCONT)).start()

    def open_restart_file():
        os.close(os.open(f"{writer}/restart", os.O_WRONLY))

    threads = [threading.Thread(target=open_restart_file) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    start_time = time.monotonic()
    os.close(os.open(f"{writer}/unrelated", os.O_RDONLY))
    duration = time.monotonic() - start_time
    for thread in threads:
        thread.join()
    reading_job.kill()
    reading_job.wait()
    assert duration <= MAX_DELAY_SECONDS, f"with {THREAD_COUNT} waiting opens, an unrelated open took {duration:.2f} s"
