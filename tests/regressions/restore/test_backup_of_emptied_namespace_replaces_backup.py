"""A scheduled `backup namespace` between steps 1 and 2 of a restore replaces the only backup with an empty one.

CONTROL=1 leaves out the second backup.
"""

import os

import pytest
from harness.cluster import (
    get_health,
    get_mount_point,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    unmount_all,
)
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import write_file
from harness.operations import reset_service


def test_backup_of_emptied_namespace_replaces_backup():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    for index in range(20):
        write_file(f"{mount}/file-{index}", b"x" * MIB)
    run_epochfs("backup", "namespace", backup_path)
    unmount_all()
    reset_service("metadata")
    log_message("health of the emptied namespace:", get_health())
    if not IS_CONTROL:
        show_epochfs("backup", "namespace", backup_path)
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    mount_all()
    file_count = len(os.listdir(mount))
    if file_count != 20:
        pytest.fail(f"both commands succeeded, and {file_count} of 20 files are restored")
