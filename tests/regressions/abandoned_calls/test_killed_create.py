"""The file of a process that was killed in a create appears after its exit, and after another mount has missed it.

The mount's requests are delayed. CONTROL=1 kills the process after the create has returned.
"""

import fcntl
import os
import signal
import time

from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.processes import poll_until, start_process
from harness.proxy import mount_behind_proxy

ROUND_COUNT, REQUEST_DELAY_SECONDS = 20, 0.2


def create_file(path):
    if not IS_CONTROL:
        # The kernel sends the signal when it gets the reply to CREATE.
        directory = os.open(path.parent, os.O_RDONLY)
        fcntl.fcntl(directory, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(directory, fcntl.F_NOTIFY, fcntl.DN_CREATE)
    os.open(path, os.O_WRONLY | os.O_CREAT)
    os.kill(os.getpid(), signal.SIGKILL)


def test_killed_create():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    mount_point = mount_behind_proxy(list_names("metadata"), lambda _: 0, REQUEST_DELAY_SECONDS)
    write_file(mount_point / "first", b"")
    for name in map(str, range(ROUND_COUNT)):
        time.sleep(2 * REQUEST_DELAY_SECONDS)
        os.waitpid(start_process(create_file, mount_point / name), 0)
        path = get_mount_path(0, name)
        assert path.exists() or not poll_until(path.exists, 1), f"file {name} appeared after its creator's exit"
