"""The normal exit of a process with several threads does not wait until its open files are saved.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL

FILE_BYTES = 64 * 1024 * 1024
# Like a C program that returns from main with an open FILE, or whose standard output is the file.
JOB_PROGRAM = f"""
import os, sys, threading, time
for _ in range(int(sys.argv[2])):
    threading.Thread(target=time.sleep, args=(1000,), daemon=True).start()
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
assert os.write(descriptor, b"x" * {FILE_BYTES}) == {FILE_BYTES}
os._exit(0)
"""


def test_threaded_exit_does_not_save():
    start_cluster("--servers", 6, "--mounts", 2, "--disk-bandwidth", "8MiB", "--session-timeout", "10s")
    idle_thread_count, start_time = 0 if IS_CONTROL else 4, time.monotonic()
    path = f"{get_mount_point(0)}/output"
    subprocess.run([sys.executable, "-c", JOB_PROGRAM, path, str(idle_thread_count)], check=True)
    duration = time.monotonic() - start_time
    # The node fails after its job has ended with status 0.
    os.kill(get_pid("mount-0"), signal.SIGKILL)
    size = os.stat(f"{get_mount_point(1)}/output").st_size
    assert size == FILE_BYTES, f"the job exited after {duration:.1f} s, and the file has {size} of {FILE_BYTES} bytes"
