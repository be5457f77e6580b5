"""All map members return on old disks, and three servers that were stopped at that time start first.

Their clean shutdowns let them form every group without the data that the others have stored since. CONTROL=1 keeps the
members' current disks.
"""

import signal

import pytest
from harness.cluster import (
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
from harness.disks import copy_directory, overwrite_directory, restore_directory
from harness.environment import IS_CONTROL, KIB
from harness.files import read_file, write_file
from harness.processes import call_with_timeout, wait_until

EXPECTED_DATA = b"n" * 256 * KIB
PATHS = [get_mount_path(0, f"file-{index}") for index in range(16)]
AWAITED_NAMES = ["storage-3", "storage-4", "storage-5"]


def write_files():
    for path in PATHS:
        write_file(path, EXPECTED_DATA)
    unmount_all()


def check_files():
    mount_all()
    for path in PATHS:
        result = call_with_timeout(lambda path=path: read_file(path), 70)
        is_equal = result == EXPECTED_DATA
        assert is_equal, f"{path.name} reads as {repr(result)[:40]}"


def is_service_waiting():
    return any(
        "map service has restarted" in diagnosis["message"] and diagnosis["server_names"] == AWAITED_NAMES
        for diagnosis in get_status().get("diagnoses", [])
    )


def serve_storage_nodes(names):
    for name in names:
        serve_node("storage", name)


def start_outdated_nodes(restore_copy, copy_count=5):
    """The members after the first `copy_count` keep their directories, and miss the changes after the copies."""
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    member_names, outdated_names = list_names("map"), list_names("storage")[:3]
    run_epochfs("server", "set", *outdated_names, "--rack", "outdated")
    run_epochfs("migration", "wait")
    run_epochfs("migration", "set", "--repair-delay", "1s")
    stop_nodes(member_names, signal.SIGTERM)
    stop_nodes(outdated_names, signal.SIGTERM)
    for name in member_names[:copy_count]:
        copy_directory(name)
    start_nodes(member_names[:copy_count])
    run_epochfs("server", "continue-without", *outdated_names, "--accept-loss-if-restored")
    write_files()

    stop_nodes(member_names, signal.SIGTERM)
    stop_nodes(AWAITED_NAMES, signal.SIGTERM)
    for name in [] if IS_CONTROL else member_names[:copy_count]:
        restore_copy(name)
    start_nodes(member_names)
    serve_storage_nodes(outdated_names)
    wait_until(lambda: is_service_waiting() or get_status().get("health") == "degraded", 90, "a stable status")


def test_server_continuation_from_map_snapshots():
    """No running node has seen anything after the snapshots, so only the missing flag prevents the loss."""
    start_outdated_nodes(overwrite_directory)
    if run_epochfs("server", "continue-without", *AWAITED_NAMES, check=False).returncode or IS_CONTROL:
        serve_storage_nodes(AWAITED_NAMES)
    check_files()


@pytest.mark.parametrize("copy_count", [3, 5])
def test_three_outdated_servers_start_first(copy_count):
    start_outdated_nodes(restore_directory, copy_count)
    if wait_until(get_status, 60, "a status")["health"] == "degraded":
        check_files()
    if not IS_CONTROL:
        refusal = run_epochfs(
            "server", "continue-without", *AWAITED_NAMES, "--accept-loss-if-restored", check=False
        ).stderr
        assert "copies of its directories" in refusal, f"the service has not refused its old map: {refusal!r}"
    serve_storage_nodes(AWAITED_NAMES)
    wait_for_health()
    check_files()


def test_restarted_map_service_continues_without_a_rack():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    run_epochfs("server", "set", *AWAITED_NAMES, "--rack", "missing")
    run_epochfs("migration", "wait")
    write_files()
    stop_nodes(list_names("map"), signal.SIGTERM)
    stop_nodes(list_names("storage"), signal.SIGTERM)
    start_nodes(list_names("map"))
    serve_storage_nodes(list_names("storage")[:3])
    wait_until(is_service_waiting, 90, "the diagnosis")
    run_epochfs("server", "continue-without", *AWAITED_NAMES, "--accept-loss-if-restored")
    check_files()
