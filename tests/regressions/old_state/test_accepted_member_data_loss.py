"""After `member continue-without --accept-data-loss`, no client sees the older namespace before a restore."""

import os

from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import restore_namespace
from harness.processes import wait_until


def has_stored_bytes(minimum_bytes):
    """Returns one value for each storage server."""
    return [server["stored_bytes"] >= minimum_bytes for server in get_json("status")["servers"]]


def test_accepted_member_data_loss():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    names = list_names("metadata")
    stop_nodes(names[3:])
    write_file(get_mount_path(0, "old"), b"old")
    for name in ["deleted", "shrunk"]:
        write_file(get_mount_path(0, name), b"x" * MIB)
    wait_until(lambda: all(has_stored_bytes(2 * MIB)), 60, "the reports of the data")
    for name in names[:2]:
        copy_directory(name)
    os.truncate(get_mount_path(0, "shrunk"), 10)
    os.unlink(get_mount_path(0, "deleted"))
    wait_until(lambda: not any(has_stored_bytes(MIB * 3 // 2)), 60, "the deletion")
    write_file(get_mount_path(0, "lost"), b"secret" * 1000)
    lost_inode_id = os.stat(get_mount_path(0, "lost")).st_ino
    unmount_all()
    stop_nodes(names[:3])
    for name in names[:2]:
        restore_directory(name)
    start_nodes(names[:2] + names[3:], check=False, timeout=5)
    wait_until(lambda: "--accept-data-loss" in run_epochfs("status", check=False).stdout, 60, "the diagnosis")

    command = ["member", "continue-without", "metadata", names[2], "--accept-loss-if-restored"]
    assert "lack saved changes" in show_epochfs(*command).stderr
    assert "does not have the cluster's current namespace" in run_epochfs(*command, "--accept-data-loss").stderr
    assert start_nodes(["mount-0"], check=False).returncode != 0
    run_epochfs("backup", "namespace", f"{STATE_DIRECTORY}/backup")
    restore_namespace(f"{STATE_DIRECTORY}/backup")
    assert read_file(get_mount_path(0, "old")) == b"old"
    assert sorted(os.listdir(get_mount_path(0, ""))) == ["old", "shrunk"]
    assert read_file(get_mount_path(0, "shrunk")) == b"x" * 10
    write_file(get_mount_path(0, "new"), b"end", offset=6000)
    assert os.stat(get_mount_path(0, "new")).st_ino > lost_inode_id
    assert read_file(get_mount_path(0, "new")) == bytes(6000) + b"end"
