"""A backup of `c66a8388` does not show which files had a writer, so a restored partial checkpoint can be committed.

The restore notices only writes that followed the backup. With CONTROL=1, the writer finishes after the backup.
"""

import os
import signal

import pytest
from harness.cluster import (
    get_mount_path,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, OLD_BINARY, STATE_DIRECTORY
from harness.operations import restore_namespace, wait_for_command


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
@pytest.mark.xfail(reason="the backup lacks the handles")
def test_old_backup_omits_writers():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8, binary=OLD_BINARY)
    directory, backup_path = get_mount_path(0, "step"), STATE_DIRECTORY / "backup"
    directory.mkdir()
    with open(directory / "rank", "wb", buffering=0) as file:
        file.write(b"first half")
        os.fsync(file.fileno())
        run_epochfs("backup", "namespace", backup_path, binary=OLD_BINARY)
        if IS_CONTROL:
            file.write(b"second half")
            os.fsync(file.fileno())
    unmount_all()
    stop_nodes(names := list_names("storage", "metadata", "map"), signal.SIGTERM)
    start_nodes(names)
    wait_for_command("migration", "wait")
    restore_namespace(backup_path)
    assert show_epochfs("checkpoint", "commit", directory).returncode != 0, "the partial checkpoint is committed"
