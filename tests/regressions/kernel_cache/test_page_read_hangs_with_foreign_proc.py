"""A mount has its own PID namespace and the host's /proc. CONTROL=1 runs it in the host's PID namespace."""

import os

from harness.cluster import start_cluster
from harness.operations import mount_outside_pid_namespace
from harness.processes import run_forked_call


def write_and_copy(mount_point):
    target = os.memfd_create("copy")
    for index in range(60):
        descriptor = os.open(f"{mount_point}/file-{index}", os.O_RDWR | os.O_CREAT)
        for length in [3000, 1000, 100, 4000, 2000, 100]:
            os.pwrite(descriptor, b"a" * length, 0)
            assert os.sendfile(target, descriptor, 0, length) == length
        os.close(descriptor)


def test_sendfile_after_a_write_returns():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 8)
    mount_point = mount_outside_pid_namespace()
    outcome = run_forked_call(lambda: write_and_copy(mount_point), 120)
    assert outcome == "ok", outcome
