"""The removal of a quota made restarted metadata members diverge, so that saved files vanished at a leader change.

The cluster of the previous release has diverged, and the documented steps copy the leader's state to the other members.
With CONTROL=1, no member restarts before the removal.
"""

import os
import signal
import subprocess
import sys

import pytest
from harness.cluster import (
    empty_directories,
    find_leader,
    find_leader_of_complete_service,
    get_json,
    get_mount_path,
    list_members,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.commands import send_command
from harness.environment import BINARY, IS_CONTROL, OLD_BINARY, STATE_DIRECTORY, log_message
from harness.files import create_empty_files, get_outcome, write_file
from harness.operations import list_followers, restore_namespace
from harness.processes import wait_until

# A member stores a snapshot after every 5,000 log entries, and the log keeps 5,000 entries before the last one.
SNAPSHOT_ENTRY_COUNT = 5000
OPEN_FILE_COUNT, FILE_LIMIT = 50, 100
READER_SOURCE = f"""import sys
files = [open(f"{{sys.argv[1]}}/file-{{index}}") for index in range({OPEN_FILE_COUNT})]
print(flush=True)
sys.stdin.read()
"""


def remove_quota_beside_open_files(binary):
    """Returns the names of the files that are then saved up to the limit of the enclosing quota."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, binary=binary)
    scratch = get_mount_path(0, "scratch")
    (scratch / "project/output").mkdir(parents=True)
    run_epochfs("quota", "set", scratch, "--files", "unlimited", binary=binary)
    run_epochfs("quota", "set", scratch / "project", "--bytes", "1GiB", binary=binary)
    create_empty_files(scratch / "project/output", OPEN_FILE_COUNT)
    command = [sys.executable, "-c", READER_SOURCE, get_mount_path(1, "scratch/project/output")]
    reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    reader.stdout.readline()
    wait_until(
        lambda: sum(client["open_file_count"] for client in get_json("client", "list")) == OPEN_FILE_COUNT,
        60,
        "the reader's handles",
    )
    create_empty_files(scratch / "project/output", SNAPSHOT_ENTRY_COUNT + 500, "other")
    for name in [] if IS_CONTROL else list_followers("metadata"):
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name], binary=binary)
        find_leader_of_complete_service("metadata")

    # The quota's directory is removed before the service has emptied the tree.
    tree_id = (scratch / "project/output").stat().st_ino
    send_command(scratch / "project", {"remove_tree": {"name": list(b"output"), "directory_id": tree_id}})
    (scratch / "project").rmdir()
    wait_until(lambda: get_json("status")["removal"]["tree_count"] == 0, 120, "the end of the removal")
    run_epochfs("quota", "set", scratch, "--files", FILE_LIMIT, binary=binary)
    names = []
    while get_outcome(write_file, scratch / (name := f"result-{len(names)}"), name.encode()) == "ok":
        names.append(name)
    log_message(f"saved {len(names)} files")
    reader.communicate()
    return names


def check_after_leader_change(names):
    stop_nodes([leader := find_leader("metadata")], signal.SIGTERM)
    log_message(f"the leader {find_leader('metadata')} follows {leader}")
    missing_names = set(names) - set(os.listdir(get_mount_path(1, "scratch")))
    assert not missing_names, f"{len(missing_names)} of {len(names)} saved files are gone after the leader change"
    assert all(get_mount_path(1, f"scratch/{name}").read_text() == name for name in names)


def test_saved_files_survive_a_leader_change_after_the_removal_of_a_quota():
    check_after_leader_change(remove_quota_beside_open_files(BINARY))


def resynchronize_members():
    """Follows "Resynchronize the metadata members" in docs/operators/operations.md, with the previous release."""
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup", binary=OLD_BINARY)
    directory = get_mount_path(0, "upgrade")
    for _ in range(SNAPSHOT_ENTRY_COUNT // 2 + 100):
        directory.mkdir()
        directory.rmdir()
    for member in [member for member in list_members("metadata") if member["role"] != "leader"]:
        run_epochfs("member", "remove", "metadata", member["name"], binary=OLD_BINARY)
        stop_nodes([member["name"]], signal.SIGTERM)
        empty_directories([member["name"]])
        start_nodes([member["name"]])
        run_epochfs("member", "add", "metadata", member["address"], binary=OLD_BINARY)


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_diverged_members_of_the_previous_release_copy_the_state_of_the_leader():
    names = remove_quota_beside_open_files(OLD_BINARY)
    leader = find_leader("metadata")
    resynchronize_members()
    if find_leader("metadata") != leader:
        log_message("the leader has changed, so the documented steps restore the backup")
        restore_namespace(STATE_DIRECTORY / "backup")
    check_after_leader_change(names)
