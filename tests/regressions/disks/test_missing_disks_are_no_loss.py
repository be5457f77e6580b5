"""Data that has a valid copy, or that is on a disk which is only unmounted, is neither reported as lost nor discarded.

With CONTROL=1 no disk is missing.
"""

import json
import os
import shutil
import signal

from harness.cluster import (
    get_json,
    get_mount_path,
    get_status,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import check_file
from harness.operations import reset_service
from harness.processes import wait_until
from harness.storage_faults import create_data, get_data_directory, write_files

FILE_BYTES = 20_000


def start_cluster_with_disks(server_count=3):
    start_cluster("--servers", server_count, "--mounts", 1, "--groups", 4, "--directories", 4, "--capacity", "512MiB")


def unmount_disks(names):
    """Stops all servers, and removes the last disk of each of `names`. Returns those directories."""
    unmount_all()
    stop_nodes(list_names("storage"), signal.SIGTERM)
    directories = [] if IS_CONTROL else [get_data_directory(name, 3) for name in names]
    for directory in directories:
        os.rename(directory, f"{directory}.unmounted")
    return directories


def restart_with_disks(directories):
    stop_nodes(list_names("storage"), signal.SIGTERM)
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(f"{directory}.unmounted", directory)
    start_nodes(list_names("storage"))
    wait_for_health()
    mount_all()


def has_diagnosis(text):
    return any(text in diagnosis["message"] for diagnosis in get_status()["diagnoses"])


def check_absence_of_loss():
    files = json.loads(run_epochfs("locate", "--damaged", "--json", check=False).stdout)
    assert not [file["path"] for file in files if file["is_lost"]]
    assert not [item for item in get_status()["diagnoses"] if "discard-lost-data" in item["remedy"]]


def test_discard_and_restore_beside_three_missing_disks():
    start_cluster_with_disks()
    backup_path = STATE_DIRECTORY / "backup"
    kept_names, deleted_names = [write_files(40, FILE_BYTES, prefix) for prefix in ["kept", "deleted"]]
    run_epochfs("backup", "namespace", backup_path)
    for name in deleted_names:
        get_mount_path(0, name).unlink()
    kept_bytes = 3 * len(kept_names) * FILE_BYTES
    wait_until(lambda: sum(disk["stored_bytes"] for disk in get_json("disk", "list")) == kept_bytes, 60, "the deletion")
    # Equal servers place a payload on equal disks, so some files have all three copies on the missing ones.
    directories = unmount_disks(list_names("storage"))
    start_nodes(list_names("storage"))
    wait_until(
        lambda: get_status()["groups"]["changing"] == get_status()["groups"]["unwritable"] == 0, 60, "the groups"
    )
    check_absence_of_loss()
    run_epochfs("discard-lost-data")

    reset_service("metadata")
    run_epochfs("restore", "namespace", backup_path)
    restart_with_disks(directories)
    assert sorted(path.name for path in get_mount_path(0, "").glob("*-*") if path.is_file()) == sorted(kept_names)
    for name in kept_names:
        check_file(get_mount_path(0, name), create_data(name, FILE_BYTES))


def test_discard_keeps_fragments_of_missing_disks():
    start_cluster_with_disks(6)
    names = write_files(12, 4 * MIB)
    directories = unmount_disks(list_names("storage"))
    start_nodes(list_names("storage"))
    wait_until(lambda: get_status()["coding"]["unreported_group_count"] == 0, 60, "the groups' reports")
    check_absence_of_loss()
    run_epochfs("discard-lost-data")
    restart_with_disks(directories)
    for name in names:
        check_file(get_mount_path(0, name), create_data(name, 4 * MIB))


def test_report_from_before_the_other_holders_start_is_no_loss():
    start_cluster_with_disks()
    write_files(24, MIB // 2)
    first_name, *last_names = list_names("storage")
    unmount_disks([first_name])
    # The limit makes the first server's next check of its missing blocks take several seconds.
    for path in (CLUSTER_DIRECTORY / f"{name}.toml" for name in last_names):
        path.write_text(path.read_text().replace("[storage]\n", '[storage]\ndisk_bandwidth = "512 KiB"\n'))
    serve_node("storage", first_name)
    if not IS_CONTROL:
        wait_until(lambda: has_diagnosis("corrupt on every server"), 60, "the report of the missing blocks")
    for name in last_names:
        serve_node("storage", name)
    wait_until(lambda: all(server["is_up"] for server in get_status()["servers"]), 60, "the start of all servers")
    assert not has_diagnosis("corrupt on every server")
    check_absence_of_loss()
