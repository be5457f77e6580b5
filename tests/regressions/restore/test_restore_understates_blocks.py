"""A restored file whose holes were written after the backup has `st_blocks` 0, and `tar --sparse` archives zeros.

With CONTROL=1, the backup follows the write.
"""

import os
import subprocess

from harness.cluster import get_mount_path, get_mount_point, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import restore_namespace
from harness.processes import run_program


def test_restore_understates_blocks():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 8)
    path, backup_path, expected_data = get_mount_path(0, "file"), STATE_DIRECTORY / "backup", os.urandom(8 * MIB)
    write_file(path, b"")
    os.truncate(path, len(expected_data))
    run_epochfs("backup", "namespace", backup_path)
    write_file(path, expected_data)
    if IS_CONTROL:
        run_epochfs("backup", "namespace", backup_path)
    restore_namespace(backup_path)

    allocated_bytes = os.stat(path).st_blocks * 512
    run_program("tar", "--sparse", "-cf", "archive.tar", "-C", get_mount_point(0), "file")
    run_program("cp", path, "copy")
    results = {
        "read": read_file(path) == expected_data,
        "cp": read_file("copy") == expected_data,
        "tar": subprocess.check_output(["tar", "-xOf", "archive.tar"]) == expected_data,
        "st_blocks": allocated_bytes >= len(expected_data),
    }
    log_message(f"allocated_bytes {allocated_bytes}; correct results: {results}")
    assert all(results.values()), results
