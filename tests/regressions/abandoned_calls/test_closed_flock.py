"""After a crash of the metadata leader, a program cannot lock a file whose only flock it has just released with
close.

CONTROL=1 leaves the trigger out.
"""

import fcntl
import multiprocessing
import os
import signal
import time

import pytest
from harness.cluster import find_leader_of_complete_service, get_mount_point, get_pid, start_cluster, start_nodes
from harness.environment import IS_CONTROL

ROUND_COUNT = 10
JOB_COUNT = 24


def open_locked(path, flags, operation):
    """Opens a file as HDF5 and netCDF-4 do: with one non-blocking flock, which only the close releases."""
    descriptor = os.open(path, flags)
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise
    return descriptor


def run_job(path, job_index, barrier, reader_index):
    """Exits with 3 if it cannot lock its own file after it has closed it."""
    descriptor = open_locked(path, os.O_CREAT | os.O_RDWR, fcntl.LOCK_EX)
    os.write(descriptor, b"forecast")
    os.fsync(descriptor)
    barrier.wait(60)
    barrier.wait(60)
    time.sleep(job_index * 0.03)
    os.close(descriptor)
    try:
        # No other descriptor of the file exists.
        os.close(
            open_locked(path.replace(get_mount_point(0), get_mount_point(reader_index)), os.O_RDONLY, fcntl.LOCK_SH)
        )
    except BlockingIOError:
        os._exit(3)


@pytest.mark.parametrize("reader_index", [0, 1])
def test_closed_flock(reader_index):
    start_cluster("--servers", 6, "--mounts", reader_index + 1)
    failure_count = 0
    for round_index in range(ROUND_COUNT):
        leader_name, barrier = find_leader_of_complete_service("metadata"), multiprocessing.Barrier(JOB_COUNT + 1)
        paths = [f"{get_mount_point(0)}/forecast-{round_index}-{index}" for index in range(JOB_COUNT)]
        jobs = [
            multiprocessing.Process(target=run_job, args=(path, index, barrier, reader_index))
            for index, path in enumerate(paths)
        ]
        for job in jobs:
            job.start()
        barrier.wait(60)
        if not IS_CONTROL:
            os.kill(get_pid(leader_name), signal.SIGKILL)
        barrier.wait(60)
        for job in jobs:
            job.join(60)
        exit_codes = [job.exitcode for job in jobs]
        if set(exit_codes) - {0, 3}:
            raise RuntimeError(f"unexpected exit_codes {exit_codes}")
        failure_count += exit_codes.count(3)
        print(f"round {round_index}: {exit_codes.count(3)} of {JOB_COUNT} jobs got EAGAIN", flush=True)
        if not IS_CONTROL:
            start_nodes([leader_name])
    assert failure_count == 0, f"{failure_count} of {ROUND_COUNT * JOB_COUNT} reopens could not lock their file"
