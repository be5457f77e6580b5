"""Another mount keeps changing a file's mode, while a user's uninspected opens race with the file's writes.

No open may succeed that has run entirely while the mode was 0600.
"""

import multiprocessing
import os
import random
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace
from harness.processes import start_process, wait_until

FILE_COUNT, ROUND_COUNT, OPENER_COUNT, USER_ID = 8, 6, 3, 1001


def write_repeatedly(path, max_delay):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"secret", 0)
        time.sleep(random.random() * max_delay)


def open_repeatedly(path, phase, counts):
    """`phase` is odd only while the mode is 0600. `counts` has the refusals, the successes and the wrong successes."""
    os.setuid(USER_ID)
    while True:
        start_phase = phase.value
        try:
            os.close(os.open(path, os.O_RDONLY))
            counts[2 if start_phase % 2 and phase.value == start_phase else 1] += 1
        except PermissionError:
            counts[0] += 1


def wait_for_results(counts, index):
    expected_count = counts[index] + 2 * OPENER_COUNT
    wait_until(lambda: counts[index] >= expected_count or counts[2], 120, "the opens")


def test_chmod_beside_uninspected_opens():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    mount_point = mount_outside_pid_namespace()
    for index in range(FILE_COUNT):
        path, remote_path = f"{mount_point}/{index}", get_mount_path(0, str(index))
        os.mknod(path, 0o644)
        phase, counts = multiprocessing.RawValue("i"), multiprocessing.RawArray("i", 3)
        pids = [start_process(write_repeatedly, path, index * 0.001)]
        pids += [start_process(open_repeatedly, path, phase, counts) for _ in range(OPENER_COUNT)]
        wait_for_results(counts, 1)
        for _ in range(ROUND_COUNT):
            os.chmod(remote_path, 0o600)
            phase.value += 1
            wait_for_results(counts, 0)
            phase.value += 1
            os.chmod(remote_path, 0o644)
            time.sleep(0.02)
        for pid in pids:
            os.kill(pid, 9)
        assert counts[2] == 0, f"user {USER_ID} opened a file with mode 0600 {counts[2]} times"
