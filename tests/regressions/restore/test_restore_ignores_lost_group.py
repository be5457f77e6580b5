"""A restore does not survey the surviving members of a group that has lost its older data.

A file that was shrunk after the backup is not listed, and reads as zeros. With CONTROL=1, no server is lost.
"""

import os

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service, wait_for_command
from harness.processes import call_with_timeout, wait_until


def read_tail(path):
    with open(path, "rb", buffering=0) as file:
        return os.pread(file.fileno(), 64 * KIB, 128 * KIB)


def test_restore_ignores_lost_group():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    old_names = list_names("storage")
    write_file(path := get_mount_path(0, "file"), b"a" * 256 * KIB)
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    run_epochfs("migration", "pause")
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 3)
    run_epochfs("server", "drain", *old_names)
    wait_until(lambda: get_json("status")["groups"]["changing"] == 0, 60, "the new members")
    os.truncate(path, 64 * KIB)
    if not IS_CONTROL:
        stop_nodes(old_names)
        wait_for_command("server", "remove", *old_names, "--lost", "--accept-data-loss")
    else:
        run_epochfs("migration", "resume")
        run_epochfs("migration", "wait")
    unmount_all()
    reset_service("metadata")
    output = run_epochfs("restore", "namespace", backup_path).stdout
    assert f"/file ({64 * KIB} bytes)" in output, f"the restore does not list the shortened file: {output}"
    mount_all()
    assert os.stat(path).st_size == 64 * KIB
    output = run_epochfs("locate", "--damaged").stdout
    assert ("/file" in output) != IS_CONTROL, output
    result = call_with_timeout(lambda: read_tail(path), 60)
    assert result == b"", f"a read of the discarded range has the result {result!r:.60}"
