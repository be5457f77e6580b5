"""An empty map service executes no command of a revoked credential. With CONTROL=1, it keeps its state."""

import os
import time

from harness.cluster import (
    empty_directories,
    get_json,
    get_mount_path,
    get_status,
    list_names,
    read_log,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service, wait_for_command
from harness.processes import poll_until, wait_until


def assert_revoked_command_fails(*arguments, stops_servers, expected_text="revoked"):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    names = list_names("map")
    os.chdir(CLUSTER_DIRECTORY)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    option = ["--config", f"{CLUSTER_DIRECTORY}/alice.toml"]
    run_epochfs("backup", "map", STATE_DIRECTORY / "backup", *option)
    run_epochfs("credential", "revoke", "alice")
    time.sleep(2)
    # The metadata members would report the revocation.
    stop_nodes(names + list_names("metadata") + (list_names("storage") if stops_servers else []))
    if not IS_CONTROL:
        empty_directories(names)
    start_nodes(names)

    def is_refused():
        result = show_epochfs(*arguments, *option, timeout=20)
        assert result.returncode != 0, f"{arguments} succeeds with a revoked credential"
        return IS_CONTROL or expected_text in result.stderr

    # Before the election and the servers' offers, the command fails for another reason.
    assert poll_until(is_refused, 60), f"no error contains {expected_text!r}"


def test_empty_map_accepts_revoked_credential():
    assert_revoked_command_fails("restore", "map", STATE_DIRECTORY / "backup", stops_servers=False)


def test_revoked_administrator_removes_member():
    assert_revoked_command_fails(
        "member", "remove", "map", "map-4", stops_servers=True, expected_text="the map service is empty"
    )


def test_revoked_administrator_queries_empty_map():
    assert_revoked_command_fails("coding", "show", stops_servers=True, expected_text="the map service is empty")


def test_empty_map_takes_revocations_from_metadata_members():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    run_epochfs("credential", "revoke", "alice")
    paths = [CLUSTER_DIRECTORY / "data" / name / "revoked-credentials" for name in list_names("metadata")]
    wait_until(lambda: all(path.exists() for path in paths), 60, "the revocation on the metadata members")
    stop_nodes(list_names("storage"))
    reset_service("map")
    paths = [CLUSTER_DIRECTORY / "data" / name / "revoked-credentials" for name in list_names("map")]
    wait_until(lambda: all(path.exists() for path in paths), 60, "the revocation on the map members")

    def assert_refused(*arguments):
        result = show_epochfs(*arguments, "--config", CLUSTER_DIRECTORY / "alice.toml")
        assert result.returncode != 0 and "revoked" in result.stderr, f"{arguments} accepts a revoked credential"

    assert_refused("status")
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    assert_refused("coding", "off")


def test_emptied_map_is_not_created_again():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    write_file(get_mount_path(0, "file"), b"saved")
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    empty_directories(list_names("map"))
    start_nodes(list_names("map") + list_names("metadata"))
    wait_until(lambda: "epochfs cluster create" in "".join(map(read_log, list_names("map"))), 60, "the leader's log")
    assert list_diagnosis_kinds()[0] == "creation_awaited"

    result = show_epochfs("local", "up", CLUSTER_DIRECTORY)
    assert result.returncode != 0 and "restore map" in result.stderr
    wait_until(lambda: "creation_awaited" not in list_diagnosis_kinds(), 60, "the offers of the servers")
    result = show_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    assert result.returncode != 0 and "has lost its state" in result.stderr
    wait_for_command("restore", "map")
    run_epochfs("local", "up", CLUSTER_DIRECTORY)
    assert read_file(get_mount_path(0, "file")) == b"saved"
    assert get_json("cluster", "create", CLUSTER_DIRECTORY) == {"is_new": False}


def list_diagnosis_kinds():
    return [diagnosis["kind"] for diagnosis in get_status()["diagnoses"]]
