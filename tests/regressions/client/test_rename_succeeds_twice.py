"""Two mounts that rename one file to the same new name both succeed.

CONTROL=1 leaves the trigger out.
"""

import collections
import itertools
import multiprocessing
import os
import random
import time

import pytest
from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL
from harness.operations import mount_outside_pid_namespace
from harness.processes import poll_while_progressing

FILE_COUNT = 500


def claim_jobs(directory, barrier, results, creates_targets, opens_sources):
    """Sets each element of `results` to whether this worker has renamed the file of that index."""
    for index in range(FILE_COUNT):
        if creates_targets:
            open(f"{directory}/running/{index}", "a").close()
        descriptor = os.open(f"{directory}/pending/{index}", os.O_RDONLY) if opens_sources else None
        barrier.wait()
        time.sleep(random.random() * 0.002)
        try:
            os.rename(f"{directory}/pending/{index}", f"{directory}/running/{index}")
            results[index] = True
        except FileNotFoundError:
            results[index] = False
        if opens_sources:
            os.close(descriptor)


def test_rename_succeeds_twice():
    start_cluster("--servers", "6", "--mounts", "3")
    check_claims([get_mount_point(0 if IS_CONTROL else index) for index in range(3)])


@pytest.mark.parametrize("creates_targets", [False, True])
def test_uninspected_rename_succeeds_twice(creates_targets):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    check_claims([mount_outside_pid_namespace(f"container-{index}") for index in range(3)], creates_targets)


@pytest.mark.parametrize("creates_targets", [False, True])
def test_uninspected_rename_without_file_handles(creates_targets):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    wrapper = ["setpriv", "--bounding-set=-dac_read_search"]
    check_claims([mount_outside_pid_namespace(f"container-{index}", wrapper) for index in range(3)], creates_targets)


@pytest.mark.parametrize("is_inspected", [False, True])
def test_rename_of_open_file_succeeds_twice(is_inspected):
    start_cluster("--servers", 3, "--mounts", 3 if is_inspected else 0, "--groups", 16)
    wrapper = ["setpriv", "--bounding-set=-dac_read_search"]
    mount_points = [
        get_mount_point(index) if is_inspected else mount_outside_pid_namespace(f"container-{index}", wrapper)
        for index in range(3)
    ]
    check_claims(mount_points, creates_targets=True, opens_sources=True)


def test_uninspected_lookups_of_moved_names_succeed():
    """Each of them can be the second lookup of a rename, and the kernel repeats a refused call only once."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    local, remote = mount_outside_pid_namespace(), get_mount_point(0)
    os.makedirs(f"{remote}/0/0/0")
    for old, new in zip(range(20), range(1, 21)):
        inode_id = os.stat(f"{local}/{old}/{old}/{old}").st_ino
        for parent in [remote, f"{remote}/{new}", f"{remote}/{new}/{new}"]:
            os.rename(f"{parent}/{old}", f"{parent}/{new}")
        assert os.stat(f"{local}/{new}/{new}/{new}").st_ino == inode_id
        open(f"{remote}/temporary", "x").close()
        inode_id = os.stat(f"{local}/temporary").st_ino
        os.rename(f"{remote}/temporary", f"{remote}/current")
        assert os.stat(f"{local}/current").st_ino == inode_id


def check_claims(mount_points, creates_targets=False, opens_sources=False):
    os.mkdir(f"{mount_points[0]}/pending")
    os.mkdir(f"{mount_points[0]}/running")
    for index in range(FILE_COUNT):
        open(f"{mount_points[0]}/pending/{index}", "x").close()

    # Each worker renames each file. Its first rename removes the source, so the others must get ENOENT.
    barrier, workers = multiprocessing.Barrier(len(mount_points)), []
    results = [multiprocessing.RawArray("b", [-1] * FILE_COUNT) for _ in mount_points]
    for mount_point, worker_results in zip(mount_points, results):
        arguments = (mount_point, barrier, worker_results, creates_targets, opens_sources)
        workers.append(multiprocessing.Process(target=claim_jobs, args=arguments, daemon=True))
        workers[-1].start()

    def list_exit_codes():
        return [worker.exitcode for worker in workers]

    poll_while_progressing(
        lambda: any(list_exit_codes()) or None not in list_exit_codes(), lambda: list(itertools.chain(*results))
    )
    assert list_exit_codes() == [0] * len(workers), f"the workers have the exit codes {list_exit_codes()}"
    success_counts = collections.Counter(index for row in results for index in range(FILE_COUNT) if row[index])
    assert len(success_counts) == FILE_COUNT and not os.listdir(f"{mount_points[0]}/pending")
    duplicate_count = sum(count > 1 for count in success_counts.values())
    assert duplicate_count == 0, f"{duplicate_count} of {FILE_COUNT} files were renamed successfully more than once"
