"""A restore into a namespace that has been used since the same restore changes nothing, and reports success.

With CONTROL=1, the members are emptied before the second restore.
"""

import os

from harness.cluster import get_mount_path, run_epochfs, show_epochfs, start_cluster
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import restore_namespace


def test_repeated_restore_reports_success():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    backup_path = STATE_DIRECTORY / "backup"
    write_file(get_mount_path(0, "saved"), b"saved")
    run_epochfs("backup", "namespace", backup_path)
    restore_namespace(backup_path)
    os.rename(get_mount_path(0, "saved"), get_mount_path(0, "renamed"))
    if IS_CONTROL:
        restore_namespace(backup_path)
    elif show_epochfs("restore", "namespace", backup_path).returncode != 0:
        return
    assert os.listdir(get_mount_path(0, "")) == ["saved"], "the restore has succeeded without restoring the names"
