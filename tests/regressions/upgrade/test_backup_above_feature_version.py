"""A restore dropped the fields of a backup whose feature version exceeded that of the cluster.

An `upgrade finish` that fails after it has raised the metadata service leads to such backups. Here, the whole cluster
returns to copies of its directories from before that command. With CONTROL=1, the backup precedes the command.
"""

import signal

import pytest
from harness.cluster import (
    empty_directories,
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.disks import restore_directory
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, OLD_BINARY, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.operations import wait_for_command
from harness.processes import run_program


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_backup_above_the_feature_version_is_restored_only_after_the_upgrade():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8, binary=OLD_BINARY)
    path, backup_path = get_mount_path(0, "file"), STATE_DIRECTORY / "backup"
    write_file(path, b"saved")
    unmount_all()
    stop_nodes(names := list_names("storage", "metadata", "map"), signal.SIGTERM)
    for name in names:
        run_program("cp", "--archive", CLUSTER_DIRECTORY / "data" / name, STATE_DIRECTORY / name)
    start_nodes(names)
    if not IS_CONTROL:
        wait_for_command("upgrade", "finish")
    wait_for_command("backup", "namespace", backup_path)

    stop_nodes(names)
    for name in names:
        restore_directory(name)
    empty_directories(list_names("metadata"))
    start_nodes(names)
    run_epochfs("migration", "wait")
    if not IS_CONTROL:
        result = show_epochfs("restore", "namespace", backup_path)
        assert result.returncode != 0, "the restore has encoded the backup in an earlier feature version"
        assert "run `epochfs upgrade finish`" in result.stderr
        wait_for_command("upgrade", "finish")
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    mount_all()
    check_file(path, b"saved")
