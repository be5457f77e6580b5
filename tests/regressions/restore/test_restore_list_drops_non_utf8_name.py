"""`restore namespace` lists only one of two shortened files whose names differ in bytes that are not UTF-8.

CONTROL=1 encodes the same names as UTF-8 instead of Latin-1.
"""

import os

import pytest
from harness.cluster import get_json, get_mount_point, mount_all, run_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.operations import reset_service


def test_restore_list_drops_non_utf8_name():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64)
    backup_path = f"{STATE_DIRECTORY}/backup"
    paths = [
        f"{get_mount_point(0)}/{name}".encode("utf-8" if IS_CONTROL else "latin-1")
        for name in ["M\xfcller", "M\xf6ller"]
    ]
    for path in paths:
        write_file(path, b"x" * 9000)
    run_epochfs("backup", "namespace", backup_path)
    for path in paths:
        os.truncate(path, 100)
    unmount_all()
    reset_service("metadata")
    listed_sizes = get_json("restore", "namespace", backup_path)["missing_data"]["shortened_sizes"]
    mount_all()
    shortened_count = sum(os.path.getsize(path) < 9000 for path in paths)
    if len(listed_sizes) != shortened_count:
        pytest.fail(f"{shortened_count} files are shortened, and the report lists {listed_sizes}")
