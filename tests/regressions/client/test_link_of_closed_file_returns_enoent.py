"""`link` fails with ENOENT for a file that always exists and is not open, while other links of it are removed.

CONTROL=1 gives the file a further permanent link.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.operations import mount_outside_pid_namespace

DURATION_SECONDS, JOB_COUNT = 8, 3


def run_job(root, job_index):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    os.mkdir(f"{root}/job-{job_index}")
    while time.monotonic() < deadline:
        try:
            os.link(f"{root}/cached", f"{root}/job-{job_index}/input")
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        else:
            results["ok"] += 1
            os.unlink(f"{root}/job-{job_index}/input")
        time.sleep(0.002)
    return results


def test_link_of_closed_file_returns_enoent():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    check_links(get_mount_point(0))


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_uninspected_link_of_closed_file_returns_enoent():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    root = mount_outside_pid_namespace()
    # The race needs a caller that waits for a processor after its reply.
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    check_links(root)


def check_links(root):
    os.mknod(f"{root}/cached")
    if IS_CONTROL:
        os.link(f"{root}/cached", f"{root}/permanent")
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        results = sum(executor.map(lambda index: run_job(root, index), range(JOB_COUNT)), collections.Counter())
    log_message(results)
    assert set(results) == {"ok"}, results
