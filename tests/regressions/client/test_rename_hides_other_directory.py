"""A rename onto a directory that another mount has just moved away makes that directory appear empty.

CONTROL=1 leaves the trigger out.
"""

import contextlib
import os
import random
import threading
import time

import pytest
from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL
from harness.operations import mount_outside_pid_namespace

MAX_ROUND_COUNT = 1000


def publish_directory(directory, barrier):
    barrier.wait()
    time.sleep(random.random() * 0.002)
    # It fails with ENOTEMPTY unless the other rename comes first.
    with contextlib.suppress(OSError):
        os.rename(f"{directory}/staging", f"{directory}/current")


@pytest.mark.slow
def test_rename_hides_other_directory():
    start_cluster("--servers", "6", "--mounts", "2")
    check_renames(get_mount_point(0), get_mount_point(1), MAX_ROUND_COUNT)


def test_uninspected_rename_hides_other_directory():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    check_renames(mount_outside_pid_namespace(), get_mount_point(0), 200)


def check_renames(first_mount, second_mount, round_count):
    for index in range(round_count):
        local, remote = f"{first_mount}/{index}", f"{first_mount if IS_CONTROL else second_mount}/{index}"
        os.makedirs(f"{local}/current")
        os.mkdir(f"{local}/staging")
        with open(f"{local}/current/result", "w") as file:
            file.write("saved")
        # An open file, or a working directory, keeps the directory's inode in the first mount's kernel.
        with open(f"{local}/current/result"):
            barrier = threading.Barrier(2)
            publisher = threading.Thread(target=publish_directory, args=(local, barrier))
            publisher.start()
            barrier.wait()
            time.sleep(random.random() * 0.002)
            os.rename(f"{remote}/current", f"{remote}/previous")
            publisher.join()
            if os.listdir(f"{local}/previous"):
                continue
            time.sleep(5)
            listings = [os.listdir(f"{directory}/previous") for directory in (local, remote)]
            assert listings == [["result"]] * 2, f"round {index}: after 5 s, the two mounts list {listings}"
