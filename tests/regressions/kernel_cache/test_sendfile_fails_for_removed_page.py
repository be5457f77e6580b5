"""`sendfile` succeeds while two mounts move the file's end. CONTROL=1 runs both truncations on its mount."""

import mmap
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file
from harness.processes import start_process

FILE_BYTES, DURATION_SECONDS = 4 * mmap.PAGESIZE, 30


def repeat_truncation(mount_index):
    descriptor = os.open(get_mount_path(mount_index, "file"), os.O_RDWR)
    while True:
        # Each further save repeats a stalled page read, whose error would then be hidden.
        time.sleep(-time.monotonic() % 0.1)
        for _ in range(3):
            os.ftruncate(descriptor, random.randrange(FILE_BYTES))


def test_sendfile_beside_truncations_succeeds():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    for mount_index in (0, 0 if IS_CONTROL else 1):
        start_process(repeat_truncation, mount_index)
    source, sink = os.open(get_mount_path(0, "file"), os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        os.sendfile(sink, source, random.randrange(FILE_BYTES), 1)
