"""After an eviction "files can be opened again", and an fcntl lock ends with its process.

A process has a file open when its mount is evicted. It opens the file again, takes an fcntl lock through the new
descriptor, and exits. Another process on that mount has the file open, without a lock. A second mount must then
get the lock. CONTROL=1 closes the old descriptor before the file is opened again.
"""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import get_mount_point, list_session_ids, signal_nodes, start_cluster
from harness.environment import SetupError
from harness.files import try_lock
from harness.processes import poll_until, wait_until

TIMEOUT_SECONDS = 30
LOCKER_SOURCE = """
import fcntl, os, sys
old_descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
print("opened", flush=True)
sys.stdin.readline()
if os.environ.get("CONTROL") == "1":
    os.close(old_descriptor)
new_descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(new_descriptor, fcntl.LOCK_EX)
print("locked", flush=True)
"""


def test_lock_outlives_process_after_eviction():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB", "--session-timeout", "5s")
    first_path, second_path = [mount + "/database" for mount in map(get_mount_point, range(2))]
    locker = subprocess.Popen(
        [sys.executable, "-c", LOCKER_SOURCE, first_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    if locker.stdout.readline() != "opened\n" or not list_session_ids("mount-0"):
        raise SetupError("the process did not open the file")
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    wait_until(lambda: not list_session_ids("mount-0"), 60, "the eviction of mount-0")
    signal_nodes(signal.SIGCONT, ["mount-0"])
    time.sleep(2)
    os.open(first_path, os.O_RDONLY)
    if locker.communicate("\n", timeout=30)[0] != "locked\n":
        raise SetupError("the process did not get the lock")
    print(f"process {locker.pid} has taken the lock and exited with {locker.returncode}")
    descriptor = os.open(second_path, os.O_RDWR)
    assert poll_until(lambda: try_lock(descriptor), TIMEOUT_SECONDS), (
        f"the lock is still held {TIMEOUT_SECONDS} s after its process has exited"
    )
