"""Metadata members that had diverged in the previous release passed `upgrade finish`, and saved files then vanished.

The command runs beside a load, and at last with a member down.
With CONTROL=1, no member returns to the previous release.
"""

import json
import os
import re
import signal
import threading

import pytest
from harness.cluster import (
    empty_directories,
    find_leader,
    find_leader_of_complete_service,
    get_json,
    get_mount_path,
    list_members,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.commands import send_command
from harness.environment import BINARY, IS_CONTROL, OLD_BINARY
from harness.files import create_empty_files, get_outcome, write_file
from harness.operations import list_followers, wait_for_command
from harness.processes import Call, wait_until

# A member stores a snapshot after every 5,000 log entries, and the log keeps 5,000 entries before the last one.
SNAPSHOT_ENTRY_COUNT = 5000
OPEN_FILE_COUNT, FILE_LIMIT, LOAD_THREAD_COUNT = 50, 100, 3


def restart_members(names, binary):
    for name in names:
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name], binary=binary)
        find_leader_of_complete_service("metadata")


def remove_quota_with_members_of_previous_release(scratch, names):
    (scratch / "project/output").mkdir(parents=True)
    run_epochfs("quota", "set", scratch, "--files", "unlimited")
    run_epochfs("quota", "set", scratch / "project", "--bytes", "1GiB")
    create_empty_files(scratch / "project/output", OPEN_FILE_COUNT)
    paths = [get_mount_path(1, f"scratch/project/output/file-{index}") for index in range(OPEN_FILE_COUNT)]
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    wait_until(
        lambda: sum(client["open_file_count"] for client in get_json("client", "list")) == OPEN_FILE_COUNT,
        60,
        "the handles of the open files",
    )
    create_empty_files(scratch / "project/output", SNAPSHOT_ENTRY_COUNT + 500, "other")
    restart_members(names, BINARY if IS_CONTROL else OLD_BINARY)
    tree_id = (scratch / "project/output").stat().st_ino
    send_command(scratch / "project", {"remove_tree": {"name": list(b"output"), "directory_id": tree_id}})
    (scratch / "project").rmdir()
    wait_until(lambda: get_json("status")["removal"]["tree_count"] == 0, 120, "the end of the removal")
    # The members store their states, so that this release does not replay the removal.
    create_empty_files(get_mount_path(0, ""), SNAPSHOT_ENTRY_COUNT + 200)
    restart_members(names, BINARY)
    return descriptors


def change_namespace(directory, stop_event):
    while not stop_event.is_set():
        directory.mkdir()
        directory.rmdir()


def try_finish_upgrade():
    """Returns the names of the members that the refusal calls diverged, or no names after a success."""
    results = []

    def has_compared():
        results.append(result := show_epochfs("upgrade", "finish"))
        return result.returncode == 0 or "Resynchronize the metadata members" in result.stderr

    wait_until(has_compared, 120, "a comparison of the members")
    return set(json.loads(re.search(r"\[.*\]", results[-1].stderr)[0])) if results[-1].returncode else set()


def resynchronize_members(names):
    for member in [member for member in list_members("metadata") if member["name"] in names]:
        run_epochfs("member", "remove", "metadata", member["name"])
        stop_nodes([member["name"]], signal.SIGTERM)
        empty_directories([member["name"]])
        start_nodes([member["name"]])
        run_epochfs("member", "add", "metadata", member["address"])


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_upgrade_finish_is_refused_until_diverged_members_are_resynchronized():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, binary=OLD_BINARY)
    unmount_all()
    stop_nodes(node_names := list_names("map", "metadata", "storage"), signal.SIGTERM)
    start_nodes(node_names)
    mount_all()
    find_leader_of_complete_service("metadata")
    scratch, follower_names = get_mount_path(0, "scratch"), set(list_followers("metadata"))
    descriptors = remove_quota_with_members_of_previous_release(scratch, sorted(follower_names))
    stop_event = threading.Event()
    load_paths = [get_mount_path(0, f"load-{index}") for index in range(LOAD_THREAD_COUNT)]
    loads = [Call(change_namespace, path, stop_event) for path in load_paths]

    if diverged_names := try_finish_upgrade():
        # The leader can have changed.
        assert not IS_CONTROL and diverged_names in [follower_names, set(list_names("metadata")) - follower_names]
        assert get_json("upgrade", "status")["feature_version"] == 4
        resynchronize_members(diverged_names)
        # A member that has become the leader before its turn has passed its state on.
        resynchronize_members(try_finish_upgrade())
        assert not try_finish_upgrade()

    run_epochfs("quota", "set", scratch, "--files", FILE_LIMIT)
    names = []
    while get_outcome(write_file, scratch / (name := f"result-{len(names)}"), name.encode()) == "ok":
        names.append(name)
    stop_nodes([find_leader("metadata")], signal.SIGTERM)
    missing_names = set(names) - set(os.listdir(get_mount_path(1, "scratch")))
    assert not missing_names, f"{len(missing_names)} of {len(names)} saved files are gone after the leader change"
    wait_for_command("upgrade", "finish", timeout=120)
    stop_event.set()
    assert all(load.wait_for_end(120) and not load.error for load in loads), [load.error for load in loads]
    for descriptor in descriptors:
        os.close(descriptor)
