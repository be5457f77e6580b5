"""Only a server that is no member has applied a file's deletion. After the restore, backfill turns the file into holes.

That server is the source of the backfill, or its target. With CONTROL=1, the file is not deleted.
"""

import os
import random
import time

import pytest
from harness.cluster import get_json, get_mount_path, list_names, mount_all, run_epochfs, show_epochfs, unmount_all
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.links import block_links, start_filtered_cluster
from harness.operations import reset_service

DATA = random.Random(1).randbytes(2 * MIB)


def block_deletions(server_names):
    block_links([(name, member_name) for member_name in list_names("metadata") for name in server_names])


@pytest.mark.parametrize("role", ["source", "target"])
def test_restore_misses_deletion_outside_group(role):
    start_filtered_cluster("--servers", 4, "--mounts", 1, "--groups", 16, "--stripe-size", "64KiB")
    write_file(path := get_mount_path(0, "file"), DATA)
    if role == "source":
        run_epochfs("migration", "pause")
    run_epochfs("server", "drain", "storage-0", *(["--wait"] if role == "target" else []))
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    block_deletions(list_names("storage")[1:])
    if not IS_CONTROL:
        os.unlink(path)
    unmount_all()
    time.sleep(3)
    block_deletions(["storage-0"])
    reset_service("metadata")
    report = get_json("restore", "namespace", STATE_DIRECTORY / "backup")["missing_data"]
    run_epochfs(*(["migration", "resume"] if role == "source" else ["server", "add", "storage-0"]))
    run_epochfs("migration", "wait")
    mount_all()
    if "/file" in report["quarantine_paths"]:
        assert role == "source" and not IS_CONTROL, "the restore lists a file that every copy has"
        assert not path.exists()
    else:
        assert show_epochfs("verify").returncode == 0, "the copies of the unlisted file differ"
        check_file(path, DATA)
