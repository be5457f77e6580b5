"""`link` of another user's writable file fails with EPERM while another mount replaces that file.

It needs `fs.protected_hardlinks`. With CONTROL=1 the files belong to the caller.
"""

import collections
import errno
import os
import time

import pytest
from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL
from harness.operations import mount_outside_pid_namespace
from harness.processes import start_process

USER_ID, DURATION_SECONDS = 1000, 10


def replace_file(directory):
    if IS_CONTROL:
        os.setuid(USER_ID)
    while True:
        os.mknod("new", 0o666, dir_fd=directory)
        os.rename("new", "source", src_dir_fd=directory, dst_dir_fd=directory)


@pytest.mark.parametrize(
    "is_inspected", [True, pytest.param(False, marks=pytest.mark.xfail(strict=False, reason="a race"))]
)
def test_link_beside_replacement(is_inspected):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    mount_points = [get_mount_point(0) if is_inspected else mount_outside_pid_namespace(), get_mount_point(1)]
    directory, other_directory = (os.open(mount_point, os.O_RDONLY) for mount_point in mount_points)
    os.umask(0)
    os.chmod(directory, 0o777)
    start_process(replace_file, other_directory)
    os.setuid(USER_ID)
    results, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline or not results["ok"]:
        try:
            os.link("source", f"link-{results.total()}", src_dir_fd=directory, dst_dir_fd=directory)
            os.unlink(f"link-{results.total()}", dir_fd=directory)
            results["ok"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
    print(results)
    assert not results["EPERM"], results
