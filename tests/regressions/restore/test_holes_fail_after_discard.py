"""After `discard-lost-data`, the holes of a file that has lost no data give EIO.

With CONTROL=1 the sparse file is created after the command.
"""

import os
import re

import pytest
from harness.cluster import get_mount_path, mount_all, run_epochfs, show_epochfs, start_cluster, stop_nodes, unmount_all
from harness.environment import IS_CONTROL, KIB, MIB
from harness.files import check_file, write_file
from harness.operations import wait_for_command

SPARSE_BYTES = 256 * MIB


def create_sparse_file():
    with open(get_mount_path(0, "sparse"), "wb") as file:
        file.truncate(SPARSE_BYTES)


@pytest.mark.xfail(raises=OSError, reason="a discarded group cannot tell a hole from lost data")
def test_holes_fail_after_discard():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    write_file(get_mount_path(0, "lost"), os.urandom(4 * KIB))
    if not IS_CONTROL:
        create_sparse_file()
    unmount_all()
    holder_names = sorted(set(re.findall(r"storage-\d+", run_epochfs("locate", "/lost").stdout)))
    stop_nodes(holder_names)
    wait_for_command("server", "remove", *holder_names, "--lost", "--accept-data-loss", timeout=30)
    show_epochfs("discard-lost-data").check_returncode()
    mount_all()
    if IS_CONTROL:
        create_sparse_file()
    check_file(get_mount_path(0, "sparse"), bytes(SPARSE_BYTES))
