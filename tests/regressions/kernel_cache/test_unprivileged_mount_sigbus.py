"""On a mount without root, a mapping of an intact file gets SIGBUS while a call in the root directory waits.

CONTROL=1 runs the mount as root.
"""

import ctypes
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness.cluster import get_mount_point, signal_nodes, start_cluster
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.processes import run_program

USER_ID = 0 if IS_CONTROL else 65534
PR_SET_DUMPABLE = 4
PAUSE_SECONDS = 30


def start_user_mount():
    """Runs `epochfs mount` as USER_ID, and returns the mount point."""
    directory = STATE_DIRECTORY / "user"
    os.makedirs(directory / "mount")
    shutil.copy(CLUSTER_DIRECTORY / "client.toml", directory)
    shutil.copy(BINARY, directory / "epochfs")
    run_program("chown", "--recursive", f"{USER_ID}:{USER_ID}", directory)
    command = [directory / "epochfs", "--config", directory / "client.toml", "mount", directory / "mount"]
    subprocess.run(command, user=USER_ID, group=USER_ID, extra_groups=[], check=True, timeout=90)
    return directory / "mount"


def start_user_process(function, *arguments):
    def run_as_user():
        os.setgroups([])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        # An execve would set this flag again.
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1)
        function(*arguments)

    process = multiprocessing.Process(target=run_as_user, daemon=True)
    process.start()
    return process


def read_mapping(path, barrier):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    barrier.wait()
    barrier.wait()
    assert mapping[:] == b"data"


@pytest.mark.slow
@pytest.mark.skipif(os.stat("/dev/fuse").st_mode & 0o006 != 0o006, reason="only root may open /dev/fuse")
def test_unprivileged_mount_sigbus():
    start_cluster("--servers", 6, "--mounts", 2)
    user_mount, barrier = start_user_mount(), multiprocessing.Barrier(2, timeout=60)
    paused_mount, healthy_mount = get_mount_point(0), get_mount_point(1)
    write_file(f"{healthy_mount}/input", b"data")
    write_file(f"{paused_mount}/log", b"line")
    os.chown(f"{paused_mount}/log", USER_ID, USER_ID)
    # Another mount has `input` open for writing, so the reader's open gets no lease.
    os.open(f"{healthy_mount}/input", os.O_WRONLY)
    reader = start_user_process(read_mapping, user_mount / "input", barrier)
    barrier.wait()

    subprocess.Popen(["sh", "-c", f"exec sleep 1000 >>{paused_mount}/log"])
    time.sleep(1)
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    # The chmod waits for the paused mount. The rename waits for the chmod, and holds the root directory's lock.
    start_user_process(os.chmod, user_mount / "log", 0o600)
    time.sleep(2)
    renamer = start_user_process(os.rename, user_mount / "log", user_mount / "log.1")
    time.sleep(2)
    barrier.wait()
    reader.join(PAUSE_SECONDS)
    signal_nodes(signal.SIGCONT, ["mount-0"])
    reader.join(60)
    renamer.join(60)
    assert reader.exitcode == 0, f"the reader of the mapping has exit code {reader.exitcode}"
