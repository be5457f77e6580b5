"""An emptied metadata service, and one that a restore has replaced, serve no client and replace no backup."""

import os
import shutil
import signal

from harness.cluster import (
    get_health,
    get_mount_path,
    get_node,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service, restore_namespace
from harness.processes import call_with_timeout

BACKUP_PATH = f"{STATE_DIRECTORY}/backup"
DATA = b"d" * MIB


def start_cluster_with_backup(mount_count=1):
    start_cluster("--servers", 3, "--mounts", mount_count, "--groups", 16)
    write_file(get_mount_path(0, "saved"), DATA)
    run_epochfs("backup", "namespace", BACKUP_PATH)
    return read_file(BACKUP_PATH)


def assert_is_refused(expected_text, *arguments):
    result = show_epochfs(*arguments)
    assert result.returncode != 0
    assert expected_text in result.stderr


def test_emptied_service_replaces_no_backup_and_hides_no_file():
    backup = start_cluster_with_backup(mount_count=2)
    write_file(get_mount_path(1, "never-looked-up"), DATA)
    reset_service("metadata")
    assert_is_refused("the metadata service is empty", "backup", "namespace", BACKUP_PATH)
    assert read_file(BACKUP_PATH) == backup
    for name in ["saved", "never-looked-up"] * 3:
        result = call_with_timeout(lambda name=name: read_file(get_mount_path(0, name)), 30)
        assert not isinstance(result, FileNotFoundError), name


def test_empty_namespace_is_usable_and_keeps_the_data_of_a_backup():
    start_cluster_with_backup()
    unmount_all()
    reset_service("metadata")
    for _ in range(2):
        run_epochfs("restore", "empty-namespace")
    mount_all()
    assert os.listdir(get_mount_path(0, "")) == []
    write_file(get_mount_path(0, "new"), b"new")
    assert_is_refused("the namespace is not empty", "restore", "namespace", BACKUP_PATH)
    assert read_file(get_mount_path(0, "new")) == b"new"
    restore_namespace(BACKUP_PATH)
    assert read_file(get_mount_path(0, "saved")) == DATA


def test_replaced_namespace_returns_only_through_a_restore():
    backup = start_cluster_with_backup()
    write_file(get_mount_path(0, "newer"), DATA)
    unmount_all()
    names = list_names("metadata")
    stop_nodes(names, signal.SIGTERM)
    for name in names:
        shutil.copytree(get_node(name)["directory"], f"{STATE_DIRECTORY}/{name}")
    restore_namespace(BACKUP_PATH)
    unmount_all()
    stop_nodes(names)
    for name in names:
        shutil.rmtree(get_node(name)["directory"])
        os.rename(f"{STATE_DIRECTORY}/{name}", get_node(name)["directory"])
    start_nodes(names)
    assert_is_refused("does not have the cluster's current namespace", "backup", "namespace", BACKUP_PATH)
    assert read_file(BACKUP_PATH) == backup
    assert get_health() == "unavailable"
    assert start_nodes(["mount-0"], check=False).returncode != 0
    run_epochfs("backup", "namespace", f"{BACKUP_PATH}-replaced")
    restore_namespace(f"{BACKUP_PATH}-replaced")
    assert read_file(get_mount_path(0, "newer")) == DATA
