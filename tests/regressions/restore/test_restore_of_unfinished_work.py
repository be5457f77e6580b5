"""A restore disabled `--priority high`, and returned files that it had cut as parts of a checkpoint that could be committed.

With CONTROL=1, the namespace is not restored.
"""

import os

from harness.cluster import get_json, get_mount_path, run_epochfs, show_epochfs, start_cluster
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import restore_namespace

HALF = b"x" * 64 * KIB
COMMIT_OPTIONS = ("--expect-files", 1, "--keep-last", 1)


def test_restore_keeps_the_priority_and_refuses_the_commit_of_cut_files():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    directory, backup_path = get_mount_path(0, "run"), STATE_DIRECTORY / "backup"
    for step in ("complete", "open", "reopened"):
        os.makedirs(directory / step)
    run_epochfs("policy", "set", directory, "--priority", "high")
    write_file(directory / "complete/rank", 2 * HALF)
    run_epochfs("checkpoint", "commit", directory / "complete", *COMMIT_OPTIONS)

    # The writer of `open` does not finish before the restore. `reopened` has no writer during the backup.
    write_file(directory / "reopened/rank", HALF)
    with open(directory / "open/rank", "wb", buffering=0) as file:
        file.write(HALF)
        os.fsync(file.fileno())
        run_epochfs("backup", "namespace", backup_path)
        if IS_CONTROL:
            file.write(HALF)
    with open(directory / "reopened/rank", "ab", buffering=0) as file:
        file.write(HALF)
        os.fsync(file.fileno())

    if not IS_CONTROL:
        restore_namespace(backup_path)
    assert get_json("policy", "show", directory / "complete/rank")["priority"] == "high"
    for step in ("open", "reopened"):
        show_epochfs("checkpoint", "commit", directory / step, *COMMIT_OPTIONS)
        assert read_file(directory / "latest/rank") == 2 * HALF, f"`latest` is the partial checkpoint {step}"
