"""Two mounts that rename one file to the same new name both succeed.

CONTROL=1 leaves the trigger out.
"""

import collections
import multiprocessing
import os
import random
import time

from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL

FILE_COUNT = 500


def claim_jobs(directory, barrier, results):
    claimed = []
    for index in range(FILE_COUNT):
        barrier.wait()
        time.sleep(random.random() * 0.002)
        try:
            os.rename(f"{directory}/pending/{index}", f"{directory}/running/{index}")
            claimed.append(index)
        except FileNotFoundError:
            pass
    results.put(claimed)


def test_rename_succeeds_twice():
    start_cluster("--servers", "6", "--mounts", "3")
    mount_points = [get_mount_point(0 if IS_CONTROL else index) for index in range(3)]
    os.mkdir(f"{mount_points[0]}/pending")
    os.mkdir(f"{mount_points[0]}/running")
    for index in range(FILE_COUNT):
        open(f"{mount_points[0]}/pending/{index}", "x").close()

    # Each worker renames each file. Its first rename removes the source, so the others must get ENOENT.
    barrier, results = multiprocessing.Barrier(len(mount_points)), multiprocessing.Queue()
    for mount_point in mount_points:
        multiprocessing.Process(target=claim_jobs, args=(mount_point, barrier, results), daemon=True).start()
    success_counts = collections.Counter(index for _ in mount_points for index in results.get(timeout=200))
    assert len(success_counts) == FILE_COUNT and not os.listdir(f"{mount_points[0]}/pending")
    duplicate_count = sum(count > 1 for count in success_counts.values())
    assert duplicate_count == 0, f"{duplicate_count} of {FILE_COUNT} files were renamed successfully more than once"
