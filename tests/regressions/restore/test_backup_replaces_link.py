"""`backup` replaces a symbolic link with a regular file, and reports success. The target keeps the old backup.

CONTROL=1 passes the link's target.
"""

import os

import pytest
from harness.cluster import get_mount_point, mount_all, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service


def test_backup_replaces_link():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    mount, directory = get_mount_point(0), STATE_DIRECTORY
    os.mkdir(f"{directory}/remote")
    target_path, link_path = f"{directory}/remote/namespace", f"{directory}/namespace"
    run_epochfs("backup", "namespace", target_path)
    os.symlink(target_path, link_path)
    write_file(f"{mount}/file", b"saved")
    if show_epochfs("backup", "namespace", target_path if IS_CONTROL else link_path).returncode != 0:
        return
    unmount_all()
    reset_service("metadata")
    run_epochfs("restore", "namespace", target_path)
    mount_all()
    if os.listdir(mount) != ["file"]:
        pytest.fail(f"the backup succeeded, but the link's target lacks the file; is_link={os.path.islink(link_path)}")
