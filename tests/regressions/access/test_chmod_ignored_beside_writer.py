"""A mount keeps checking a file's old mode after another mount's chmod, as long as a local process writes to the
file.

A process on mount 0 writes to a file with mode 0666. Root sets mode 0600 on mount 1. One second later and again
after that, user 1001 opens the file for reading and writing on mount 0. No node fails. With CONTROL=1 the writer
is idle.
"""

import os
import signal
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

ROUND_COUNT, ATTEMPT_COUNT, USER_ID = 8, 5, 1001


def open_as_user(path):
    """Returns whether USER_ID can open path for reading and writing, and read it."""
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    try:
        with open(path, "r+b", buffering=0) as file:
            return file.read(6) == b"secret"
    except PermissionError:
        return False
    finally:
        os.seteuid(0)
        os.setegid(0)


def test_chmod_ignored_beside_writer():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    failure_count = 0
    for round_index in range(ROUND_COUNT):
        path = get_mount_path(0, name := f"file-{round_index}")
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.fchmod(descriptor, 0o666)
        os.write(descriptor, b"secret")
        if (writer_pid := os.fork()) == 0:
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline:
                time.sleep(0.1) if IS_CONTROL else os.pwrite(descriptor, b"x" * 100, 100)
            os._exit(0)
        time.sleep(0.1)
        os.chmod(get_mount_path(1, name), 0o600)
        time.sleep(1)
        success_count = sum(open_as_user(path) for _ in range(ATTEMPT_COUNT))
        print(
            f"round {round_index}: stat shows mode {os.stat(path).st_mode & 0o777:o}; {success_count} of {ATTEMPT_COUNT} opens succeeded"
        )
        failure_count += success_count
        os.kill(writer_pid, signal.SIGKILL)
        os.waitpid(writer_pid, 0)
    assert failure_count == 0, (
        f"user {USER_ID} opened root's file with mode 0600 in {failure_count} of {ROUND_COUNT * ATTEMPT_COUNT} attempts"
    )
