"""Mounts that are paused while they read hold the servers' read buffers, and delay another mount's reads of another
file.

MEMORY_LIMIT (default 128MiB) is each server's `storage.memory_limit`. With CONTROL=1, the mounts are not paused.
"""

import os
import random
import signal
import subprocess
import time

from harness.cluster import signal_nodes, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, log_message

PAUSED_MOUNT_COUNT, FILE_COUNT, MAX_DELAY_SECONDS = int(os.environ.get("PAUSED_MOUNT_COUNT", "4")), 16, 4


def test_paused_reader_delays_other_mounts():
    start_cluster(
        "--servers",
        3,
        "--mounts",
        PAUSED_MOUNT_COUNT + 1,
        "--groups",
        64,
        "--capacity",
        "1GiB",
        "--memory-limit",
        os.environ.get("MEMORY_LIMIT", "128MiB"),
        "--disk-bandwidth",
        "300MB",
    )
    *paused_mounts, other_mount = (CLUSTER_DIRECTORY / f"mount-{index}" for index in range(PAUSED_MOUNT_COUNT + 1))
    data = random.Random(1).randbytes(16 * MIB)
    for index in range(FILE_COUNT):
        (other_mount / f"input-{index}").write_bytes(data)
    (paused_mounts[0] / "unrelated").write_bytes(data)
    descriptor = os.open(other_mount / "unrelated", os.O_RDONLY)
    for mount in paused_mounts:
        for index in range(FILE_COUNT):
            subprocess.Popen(
                f"for i in 1 2 3; do cat {mount}/input-{index}; done", shell=True, stdout=subprocess.DEVNULL
            )
    time.sleep(0.7)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, [mount.name for mount in paused_mounts])
    time.sleep(1)
    delays = []
    for offset in random.Random(1).sample(range(0, len(data), MIB), 8):
        start_time = time.monotonic()
        assert os.pread(descriptor, 4096, offset) == data[offset : offset + 4096], "a read returned wrong data"
        delays.append(round(time.monotonic() - start_time, 2))
    log_message(f"seconds for each 4 KiB read on the other mount: {delays}")
    assert max(delays) <= MAX_DELAY_SECONDS, f"a read of an unrelated file took {max(delays)} s"
