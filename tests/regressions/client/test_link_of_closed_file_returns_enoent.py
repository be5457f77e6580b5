"""`link` fails with ENOENT for a file that always exists and is not open, while other links of it are removed.

CONTROL=1 gives the file a further permanent link.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL, log_message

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
    root = get_mount_point(0)
    os.mknod(f"{root}/cached")
    if IS_CONTROL:
        os.link(f"{root}/cached", f"{root}/permanent")
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        results = sum(executor.map(lambda index: run_job(root, index), range(JOB_COUNT)), collections.Counter())
    log_message(results)
    assert set(results) == {"ok"}, results
