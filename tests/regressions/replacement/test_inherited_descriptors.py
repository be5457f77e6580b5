"""A mount continues after a `mount --replace` that has inherited a descriptor of one of its files."""

import os

from harness.cluster import get_mount_path, get_mount_point, get_pid, start_cluster
from harness.environment import BINARY
from harness.processes import Worker, run_shell


def test_replacement_with_descriptors_of_the_mount():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    program, log_path = Worker(), get_mount_path(0, "upgrade.log")
    descriptor = program.evaluate_expression(f"os.open('{get_mount_path(0, 'output')}', os.O_RDWR | os.O_CREAT)")
    program.evaluate_expression(f"os.write({descriptor}, b'first')")
    # `flock FILE COMMAND` passes a descriptor like the second one.
    for arguments, is_refused in [("2>", False), ("9>", False), ("--foreground 2>", True)]:
        former_pid = get_pid("mount-0")
        command = f"exec {BINARY} mount --replace --max-pause 10s {get_mount_point(0)} {arguments}{log_path}"
        status, output = run_shell(command, timeout=120)
        assert program.evaluate_expression(f"os.pread({descriptor}, 10, 0)", timeout=60) == b"first", arguments
        assert (status != 0, get_pid("mount-0") == former_pid) == (is_refused, is_refused), output
        assert ("Redirect it" in log_path.read_text()) == is_refused
    assert sorted(os.listdir(get_mount_point(0))) == ["output", "upgrade.log"]
