"""Servers restart after `disk add`, without a change of their configuration."""

import os
import re
import shutil
import signal

import pytest
from harness.cluster import (
    get_json,
    get_status,
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_small_file_system
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, OLD_BINARY, STATE_DIRECTORY
from harness.processes import run_program, wait_until
from harness.storage_faults import get_data_directory, get_disk, get_server, read_files, write_files

DISK_BYTES = 128 * MIB


def start_cluster_on_small_disks(server_count, **options):
    start_cluster("--servers", server_count, "--mounts", 2, "--groups", 16, **options)
    run_epochfs("local", "down", CLUSTER_DIRECTORY, **options)
    for name in list_names("storage"):
        mount_small_file_system(get_data_directory(name), DISK_BYTES)
    start_cluster(**options)


def erase_directory(directory):
    run_program("find", directory, "-type", "f", "-delete")


def list_server_ids():
    """Returns the IDs under which each server has started."""
    pattern = r"storage server started server_id=(\d+)"
    return {name: set(re.findall(pattern, read_log(name))) for name in list_names("storage")}


def add_disk(server_name, label="new", **options):
    """Adds a file system of DISK_BYTES, and returns its mount point."""
    os.mkdir(directory := f"{STATE_DIRECTORY}/{label}-disk-of-{server_name}")
    mount_small_file_system(directory, DISK_BYTES)
    run_epochfs("disk", "add", server_name, directory, **options)
    return directory


def drain_disk(server_name, directory, **options):
    """Also waits for the removal of the directory's label, which follows the command's return."""
    run_epochfs("disk", "drain", server_name, directory, "--wait", **options)
    wait_until(lambda: not os.path.exists(f"{directory}/label"), 60, f"the erasure of {directory}")


def move_mount(source, target):
    os.makedirs(target, exist_ok=True)
    run_program("mount", "--bind", source, target)
    run_program("umount", "--lazy", source)


def require_refused_start(server_name, expected_text):
    assert serve_node("storage", server_name).wait(60) != 0
    assert expected_text in read_log(server_name).splitlines()[-1]


def test_servers_find_their_added_disks():
    """Of the configured disks, one stays, one is erased, one is unmounted, and one is erased without a drain."""
    start_cluster_on_small_disks(4)
    server_names = list_names("storage")
    file_names, server_ids = write_files(16), list_server_ids()
    directories = [add_disk(name) for name in server_names]
    wait_until(lambda: get_disk("storage-3", directories[3])["has_index"], 60, "the mirror of the index")
    if not IS_CONTROL:
        for name in server_names[:3]:
            drain_disk(name, get_data_directory(name))
            assert get_server(name)["capacity_bytes"] == DISK_BYTES
        add_disk("storage-0", "third")
        assert get_server("storage-0")["capacity_bytes"] == 2 * DISK_BYTES
        drain_disk("storage-0", directories[0])

    stop_nodes(server_names, signal.SIGTERM)
    if not IS_CONTROL:
        erase_directory(get_data_directory("storage-1"))
        erase_directory(get_data_directory("storage-3"))
        run_program("umount", get_data_directory("storage-2"))
    start_nodes(server_names)
    assert set(read_files(file_names)) == {"ok"}
    wait_until(lambda: all(get_server(name)["is_up"] for name in server_names), 60, "the servers")
    assert list_server_ids() == server_ids


def test_store_is_not_replaced_beside_an_unmounted_disk():
    start_cluster_on_small_disks(3)
    file_names, server_ids = write_files(4), list_server_ids()
    directory, other_directory = add_disk("storage-0"), STATE_DIRECTORY / "detached"
    drain_disk("storage-0", get_data_directory("storage-0"))
    stop_nodes(["storage-0"], signal.SIGTERM)
    erase_directory(get_data_directory("storage-0"))

    move_mount(directory, other_directory)
    require_refused_start("storage-0", f"{directory} is on the file system at")
    shutil.rmtree(directory)
    require_refused_start("storage-0", f"{directory} is not an existing directory")
    move_mount(other_directory, directory)
    start_nodes(["storage-0"])
    wait_for_health()
    assert list_server_ids() == server_ids

    # With all of its directories empty, it gets a new store, which has the added disk too.
    stop_nodes(["storage-0"], signal.SIGTERM)
    erase_directory(directory)
    start_nodes(["storage-0"])
    wait_until(lambda: len(list_server_ids()["storage-0"]) == 2, 60, "the new store")
    wait_until(lambda: len(get_status()["servers"]) == 3, 90, "the repair")
    stop_nodes(["storage-0"], signal.SIGTERM)
    start_nodes(["storage-0"])
    wait_for_health()
    assert [disk["state"] for disk in get_json("disk", "list", "storage-0")] == ["active", "active"]
    assert set(read_files(file_names)) == {"ok"}


def test_disk_that_is_mounted_after_the_start_is_read():
    """Each server starts without the disk that has a part of every group, so no other server can repair it."""
    start_cluster_on_small_disks(3)
    server_names = list_names("storage")
    directories = [add_disk(name) for name in server_names]
    file_names = write_files(32)
    stop_nodes(server_names, signal.SIGTERM)
    for directory in directories:
        move_mount(directory, f"{directory}.detached")
    start_nodes(server_names)
    disks = list(zip(server_names, directories, strict=True))
    wait_until(lambda: all(get_server(name)["is_up"] for name in server_names), 60, "the servers")
    assert any(get_disk(*disk)["stored_bytes"] > 0 for disk in disks)

    for directory in directories:
        move_mount(f"{directory}.detached", directory)
    wait_until(lambda: all(get_disk(*disk)["stored_bytes"] == 0 for disk in disks), 60, "the copy of the disks' data")
    assert set(read_files(file_names)) == {"ok"}
    for disk in disks:
        run_epochfs("disk", "replace", *disk)
    wait_for_health()


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS is not set")
def test_disk_that_the_previous_release_has_drained_is_not_formatted():
    start_cluster_on_small_disks(4, binary=OLD_BINARY)
    file_names, server_ids = write_files(4), list_server_ids()
    directories = [add_disk(name, binary=OLD_BINARY) for name in ["storage-0", "storage-1"]]
    drain_disk("storage-0", get_data_directory("storage-0"), binary=OLD_BINARY)
    run_epochfs("local", "down", CLUSTER_DIRECTORY, binary=OLD_BINARY)

    start_nodes([name for name in list_names("map", "metadata", "storage") if name != "storage-0"])
    require_refused_start("storage-0", "append them to node.directories")
    path = CLUSTER_DIRECTORY / "storage-0.toml"
    path.write_text(path.read_text().replace('"data/storage-0"', f'"data/storage-0", "{directories[0]}"'))
    start_nodes(["storage-0"])
    start_nodes(list_names("mount"))
    wait_for_health()

    # The record does not wait for `upgrade finish`.
    add_disk("storage-1", "third")
    drain_disk("storage-1", get_data_directory("storage-1"))
    drain_disk("storage-1", directories[1])
    stop_nodes(["storage-1"], signal.SIGTERM)
    erase_directory(get_data_directory("storage-1"))
    start_nodes(["storage-1"])
    wait_for_health()
    assert list_server_ids() == server_ids
    assert set(read_files(file_names)) == {"ok"}


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS is not set")
@pytest.mark.xfail(reason="known issue; the previous release has recorded the added disk nowhere else")
def test_erased_disk_that_the_previous_release_has_drained_is_not_formatted():
    start_cluster_on_small_disks(4, binary=OLD_BINARY)
    server_ids = list_server_ids()
    add_disk("storage-0", binary=OLD_BINARY)
    if not IS_CONTROL:
        drain_disk("storage-0", get_data_directory("storage-0"), binary=OLD_BINARY)
    run_epochfs("local", "down", CLUSTER_DIRECTORY, binary=OLD_BINARY)
    if not IS_CONTROL:
        erase_directory(get_data_directory("storage-0"))

    start_nodes([name for name in list_names("map", "metadata", "storage") if name != "storage-0"])
    start_count, process = read_log("storage-0").count("storage server started"), serve_node("storage", "storage-0")

    def has_started_or_exited():
        return process.poll() is not None or read_log("storage-0").count("storage server started") > start_count

    wait_until(has_started_or_exited, 90, "the start of storage-0")
    assert list_server_ids() == server_ids
