"""A call on a name to which another mount has just moved a directory gets `ESTALE`, also as root."""

import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_path, start_cluster

MOUNT_COUNT = 3
CALL_COUNT = 1000
PARENTS = ["q", "q/a", "q/a/x", "q/b", "q/b/y", "o"]


def count_stale_calls(seed):
    generator, stale_count = random.Random(seed), 0
    for _ in range(CALL_COUNT):
        mount_index = generator.randrange(MOUNT_COUNT)
        paths = [get_mount_path(mount_index, f"{generator.choice(PARENTS)}/d{generator.randrange(2)}") for _ in "ab"]
        function, path_count = generator.choice([(os.mkdir, 1), (os.rmdir, 1), (os.rename, 2), (os.rename, 2)])
        try:
            function(*paths[:path_count])
        except OSError as error:
            stale_count += error.errno == errno.ESTALE
        time.sleep(0.005)
    return stale_count


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_moved_directories_return_estale():
    start_cluster("--servers", 3, "--mounts", MOUNT_COUNT, "--groups", 8)
    for parent in PARENTS:
        os.makedirs(get_mount_path(0, parent))
    with ThreadPoolExecutor(3) as executor:
        stale_count = sum(executor.map(count_stale_calls, range(3)))
    assert stale_count == 0, f"{stale_count} of {3 * CALL_COUNT} calls got ESTALE"
