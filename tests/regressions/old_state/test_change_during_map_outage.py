"""A change is saved while the map service is down, and two of the metadata members that have it return on old disks.

The other members that have it are missing, and the operator continues without them. CONTROL=1 keeps the current disks.
"""

import os
import signal
import time

import pytest
from harness.cluster import (
    find_leader,
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.disks import copy_directory, detach_mount, overwrite_directory, restore_directory, restore_with_rsync
from harness.environment import IS_CONTROL, STATE_DIRECTORY, log_message
from harness.files import check_file, write_file
from harness.operations import restore_namespace
from harness.processes import call_with_timeout, wait_until

PATH, DATA = get_mount_path(0, "file"), b"x" * 200_000
CONSENT_FLAGS = ("--accept-loss-if-restored",)


def is_continuation_offered(names):
    result = run_epochfs("status", "--request-timeout", "3s", check=False)
    output = result.stdout + result.stderr
    return f"continue-without metadata {' '.join(names)} --accept-" in output


def lose_change(change, holder_count, restore_copy=restore_directory):
    """Calls `change(PATH)` during the outage, and returns whether it has succeeded."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    names, map_names, path = list_names("metadata"), list_names("map"), PATH
    write_file(path, DATA)
    os.mkdir(get_mount_path(0, "first"))
    time.sleep(2)
    stop_nodes(map_names, signal.SIGTERM)
    for name in names[:2]:
        copy_directory(name)
    stop_nodes(names[holder_count:])
    is_saved = call_with_timeout(lambda: change(path), 10) is None
    log_message("is_saved:", is_saved)
    signal_nodes(signal.SIGSTOP, names)
    stop_nodes([*names, "mount-0"])
    detach_mount(path.parent)
    for name in [] if IS_CONTROL else names[:2]:
        restore_copy(name)

    start_nodes(map_names)
    missing_names = names[2:holder_count]
    for name in names[:2] + names[holder_count:]:
        serve_node("metadata", name)
    wait_until(lambda: is_continuation_offered(missing_names), 90, "the advice to continue")
    return is_saved


def continue_or_start_members(holder_count, flags=CONSENT_FLAGS):
    missing_names = list_names("metadata")[2:holder_count]
    if show_epochfs("member", "continue-without", "metadata", *missing_names, *flags).returncode:
        start_nodes(missing_names)
    find_leader("metadata")
    mount_all()


@pytest.mark.parametrize("holder_count", [3, 4])
def test_change_during_map_outage(holder_count, restore_copy=restore_directory, flags=CONSENT_FLAGS):
    is_saved = lose_change(lambda path: os.mkdir(path.with_name("directory")), holder_count, restore_copy)
    continue_or_start_members(holder_count, flags)
    assert PATH.with_name("directory").exists() or not is_saved, "a directory whose mkdir has returned is missing"


def test_snapshots_hide_change_during_map_outage():
    """A snapshot has the same bytes as a disk that has lost power, so only the missing flag prevents the loss."""
    test_change_during_map_outage(4, overwrite_directory, flags=())


def test_rsync_copy_passes_as_current():
    test_change_during_map_outage(4, restore_with_rsync)


def test_copy_from_before_upgrade():
    def restore_without_identity(name):
        (STATE_DIRECTORY / name / "raft-identity").unlink(missing_ok=True)
        restore_directory(name)

    test_change_during_map_outage(4, restore_without_identity, flags=())


def test_accepted_loss_of_unrecorded_deletion():
    lose_change(os.unlink, 4)
    arguments = ["member", "continue-without", "metadata", *list_names("metadata")[2:4], "--accept-data-loss"]
    message = show_epochfs(*arguments).stderr
    assert IS_CONTROL or "does not have the cluster's current namespace" in message, "the older namespace serves"
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    restore_namespace(STATE_DIRECTORY / "backup")
    assert get_mount_path(0, "first").exists()
    if PATH.exists():
        check_file(PATH, DATA)


def test_deletion_during_map_outage():
    lose_change(os.unlink, 3)
    continue_or_start_members(3)
    if PATH.exists():
        check_file(PATH, DATA)
