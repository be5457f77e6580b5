"""After its reply, a growing fallocate waits for a page whose read waits for a lower size, which the fallocate blocks.

Mount 0 grows a file and reads it with sendfile, while mount 1 truncates it. With CONTROL=1 nothing reads it.
"""

import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.processes import start_forked_call, wait_for_forked_call

DURATION_SECONDS = 12


def grow_file(descriptor, _):
    os.posix_fallocate(descriptor, 823_708, random.randrange(1, 5 * MIB))


def truncate_file(descriptor, _):
    os.ftruncate(descriptor, random.randrange(200_000, 2 * MIB))


def send_file(descriptor, target):
    os.lseek(target, 0, os.SEEK_SET)
    os.fstat(descriptor)
    os.sendfile(target, descriptor, random.randrange(2 * MIB), 4 * MIB)


def start_calls(mount_index, function):
    def repeat_call():
        random.seed(function.__name__)
        descriptor, target = os.open(get_mount_path(mount_index, "file"), os.O_RDWR), os.memfd_create("target")
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            function(descriptor, target)
            time.sleep(random.random() / 100)

    return start_forked_call(repeat_call)


def test_growing_fallocate_waits_for_held_read():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    get_mount_path(0, "file").write_bytes(b"x" * MIB)
    processes = [start_calls(0, grow_file), start_calls(1, truncate_file)]
    processes += [] if IS_CONTROL else [start_calls(0, send_file)]
    for process in processes:
        assert wait_for_forked_call(process, 90) == "ok"
