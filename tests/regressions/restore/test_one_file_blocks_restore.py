"""One file with a path of over 1 MiB makes every run of `restore namespace` fail.

With CONTROL=1, the file gets no hole after the backup.
"""

import ctypes
import os

from harness.cluster import get_mount_point, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service

PUNCH_HOLE_MODE = 3


def test_one_file_blocks_restore():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    os.chdir(get_mount_point(0))
    for _ in range(4200):
        os.mkdir("d" * 255)
        os.chdir("d" * 255)
    write_file("file", b"a" * 64 * KIB)
    descriptor = os.open("file", os.O_RDWR)
    os.chdir(STATE_DIRECTORY)
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    if not IS_CONTROL:
        assert ctypes.CDLL(None).fallocate(descriptor, PUNCH_HOLE_MODE, ctypes.c_long(4096), ctypes.c_long(4096)) == 0
    os.close(descriptor)
    unmount_all()
    reset_service("metadata")
    statuses = [show_epochfs("restore", "namespace", backup_path).returncode for _ in range(2)]
    assert statuses == [0, 0], f"`restore namespace` has the exit statuses {statuses}"
