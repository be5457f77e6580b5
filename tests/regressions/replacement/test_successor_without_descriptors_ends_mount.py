"""A `mount --replace` that lacks descriptors fails before its commit, or succeeds. The mount continues."""

import os

import pytest
from harness.cluster import get_mount_path, get_mount_point, start_cluster
from harness.environment import BINARY, IS_CONTROL, log_message
from harness.files import write_file
from harness.processes import Worker, run_program


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_successor_without_descriptors_ends_mount():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "input"), b"data")
    program = Worker()
    descriptor = program.evaluate_expression(f"os.open('{get_mount_path(0, 'input')}', os.O_RDONLY)")
    # The lowest limit that suffices until the commit is unknown.
    for limit in [1024] if IS_CONTROL else range(32, 128, 3):
        command = [BINARY, "mount", "--replace", "--max-pause", "10s", "--connect-timeout", "2s", get_mount_point(0)]
        result = run_program("prlimit", f"--nofile={limit}:{limit}", *command, check=False, timeout=40)
        log_message(f"limit {limit}: exit status {result.returncode}", result.stderr.strip()[-200:])
        data = program.evaluate_expression(f"os.pread({descriptor}, 10, 0)", timeout=70)
        assert os.path.ismount(get_mount_point(0)), f"limit {limit} has ended the mount; a read gives {data!r}"
        if result.returncode == 0:
            break
