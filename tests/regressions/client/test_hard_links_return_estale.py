"""Uninspected `unlink` calls on files with several links fail with ESTALE, on one mount and without any rename.

Each job links cached files into its own directory and removes them. CONTROL=1 runs the mount in the callers' PID namespace.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import start_cluster
from harness.environment import log_message
from harness.operations import mount_outside_pid_namespace

DURATION_SECONDS, JOB_COUNT, FILE_COUNT = 10, 6, 2


def run_job(root, job_index):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS

    def record_call(function, *paths):
        try:
            function(*paths)
        except OSError as error:
            results[function.__name__, errno.errorcode[error.errno]] += 1
            return False
        results["ok"] += 1
        return True

    os.mkdir(f"{root}/job-{job_index}")
    while time.monotonic() < deadline:
        for index in range(FILE_COUNT):
            path = f"{root}/job-{job_index}/{index}"
            if record_call(os.link, f"{root}/cache/{index}", path):
                record_call(os.stat, path)
                open(path).close()
                while not record_call(os.unlink, path):
                    pass
    return results


def test_hard_links_return_estale():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    root = mount_outside_pid_namespace()
    os.mkdir(f"{root}/cache")
    for index in range(FILE_COUNT):
        os.mknod(f"{root}/cache/{index}")
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        results = sum(executor.map(lambda index: run_job(root, index), range(JOB_COUNT)), collections.Counter())
    log_message(results)
    assert not any("ESTALE" in key for key in results), results
