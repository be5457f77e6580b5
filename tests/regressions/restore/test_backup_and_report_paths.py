"""A backup follows a symbolic link, and the report of a restore distinguishes names that are not UTF-8."""

import os

from harness.cluster import get_json, get_mount_path, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service

BACKUP_PATH = f"{STATE_DIRECTORY}/backup"


def test_backup_follows_link_and_refuses_fifo():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    write_file(BACKUP_PATH, b"older")
    os.symlink(BACKUP_PATH, f"{BACKUP_PATH}-link")
    run_epochfs("backup", "namespace", f"{BACKUP_PATH}-link")
    assert read_file(BACKUP_PATH).startswith(b"epochfs-namespace")
    os.mkfifo(f"{BACKUP_PATH}-fifo")
    assert "not a regular file" in show_epochfs("backup", "map", f"{BACKUP_PATH}-fifo").stderr


def test_report_distinguishes_invalid_names():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    paths = [get_mount_path(0, os.fsdecode(name)) for name in [b"M\xfcller", b"M\xf6ller"]]
    for path in paths:
        write_file(path, b"x" * 9000)
    run_epochfs("backup", "namespace", BACKUP_PATH)
    for path in paths:
        os.truncate(path, 100)
    unmount_all()
    reset_service("metadata")
    report = get_json("restore", "namespace", BACKUP_PATH)["missing_data"]
    assert report["shortened_sizes"] == {r"/M\xfcller": 100, r"/M\xf6ller": 100}
