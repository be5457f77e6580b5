"""`mount --replace` finds a pause beside a job that keeps storing to a mapping. With CONTROL=1 it stores only once."""

import mmap
import os
import time

from harness.cluster import get_mount_path, get_mount_point, show_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.processes import start_process, wait_until

MAPPING_BYTES = 64 * MIB
READY_PATH = STATE_DIRECTORY / "ready"


def update_mapping():
    descriptor = os.open(get_mount_path(0, "field"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MAPPING_BYTES)
    mapping, data = mmap.mmap(descriptor, 0), os.urandom(MIB)
    while True:
        for offset in range(0, MAPPING_BYTES, MIB):
            mapping[offset : offset + MIB] = data
        READY_PATH.touch()
        time.sleep(1000 if IS_CONTROL else 0)


def test_replacement_beside_continuous_stores():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16, "--disk-bandwidth", "32MiB")
    start_process(update_mapping)
    wait_until(READY_PATH.exists, 120, "the first stores")
    # An overloaded machine can miss any pause, and a longer one would suffice to save the whole mapping.
    for _ in range(5):
        result = show_epochfs("mount", "--replace", get_mount_point(0), timeout=120)
        if result.returncode == 0:
            break
    assert result.returncode == 0, result.stderr
