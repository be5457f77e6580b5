"""What drains and `coding convert` do with coded data, and what they report."""

import os
import re
import shutil
import signal
from statistics import mean

import pytest
from harness.cluster import (
    get_mount_path,
    get_status,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB, STATE_DIRECTORY, SetupError
from harness.processes import wait_until
from harness.storage_faults import get_data_directory, get_server, list_stripes, write_files

FILE_BYTES = 8 * MIB


def start_pool(server_count):
    start_cluster("--servers", server_count, "--mounts", 1, "--groups", 64, "--capacity", "256MiB")


def list_coded_stripes(names, holder=None):
    """Returns the file and the index of each stripe with a coded extent, if that names `holder`."""
    return {
        (name, stripe["index"])
        for name in names
        for stripe in list_stripes(name)
        if any(holder in (None, *extent["holders"]) for extent in stripe["coded_extents"])
    }


def write_archive(prefix):
    """Returns the names of new files, once the servers know that they stay coded."""
    os.makedirs(directory := get_mount_path(0, "archive"), exist_ok=True)
    run_epochfs("policy", "set", directory, "--redundancy", "coded")
    names = write_files(6, FILE_BYTES, prefix=f"archive/{prefix}")
    coded_bytes = len(list_coded_stripes(names)) * FILE_BYTES // 2
    wait_until(lambda: get_status()["coding"]["permanent_bytes"] >= coded_bytes > 0, 60, "the policy")
    return names


def wait_for_liveness(name, is_up):
    wait_until(lambda: get_server(name)["is_up"] == is_up, 60, f"is_up of {name} to be {is_up}")


def test_drain_of_a_returned_store_ends_with_three_copies():
    """The server has once started with an empty directory, and then with its own. It fails during its drain."""
    start_pool(13)
    write_files(12, FILE_BYTES, prefix="old")
    if not IS_CONTROL:
        directory, saved_directory = get_data_directory("storage-1"), STATE_DIRECTORY / "original"
        # The map keeps the original store while a group has a member that is down.
        other_names = [f"storage-{index}" for index in range(2, 13)]
        stop_nodes(["storage-1", *other_names], signal.SIGTERM)
        os.rename(directory, saved_directory)
        start_nodes(["storage-1"])
        wait_until(lambda: len(get_status()["servers"]) == 14, 60, "the empty store")
        stop_nodes(["storage-1"], signal.SIGTERM)
        shutil.rmtree(directory)
        os.rename(saved_directory, directory)
        start_nodes(["storage-1", *other_names])
    wait_for_health()
    run_epochfs("migration", "wait")
    names = write_files(6, FILE_BYTES)
    if not (stripes := list_coded_stripes(names, "storage-1")):
        raise SetupError("storage-1 holds no new fragment")

    run_epochfs("migration", "pause")
    run_epochfs("server", "drain", "storage-1")
    stop_nodes(["storage-1"])
    wait_for_liveness("storage-1", False)
    run_epochfs("migration", "resume")
    run_epochfs("server", "drain", "storage-1", "--wait", timeout=250)
    assert not stripes & list_coded_stripes(names)


def test_move_of_fragments_waits_for_a_spare_that_is_down():
    start_pool(10)
    names = write_archive("file")
    stripes = list_coded_stripes(names)
    spare_name = run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--standby").stdout.strip()
    run_epochfs("migration", "pause")
    run_epochfs("server", "add", spare_name, "--drain", "storage-1")
    if not IS_CONTROL:
        stop_nodes([spare_name], signal.SIGTERM)
        wait_for_liveness(spare_name, False)
    run_epochfs("migration", "resume")

    def has_reacted():
        is_blocked = any("policy `coded`" in diagnosis["message"] for diagnosis in get_status()["diagnoses"])
        return IS_CONTROL or is_blocked or list_coded_stripes(names) != stripes

    wait_until(has_reacted, 90, "an attempt to move the fragments")
    start_nodes([spare_name])
    run_epochfs("server", "drain", "storage-1", "--wait", timeout=250)
    assert list_coded_stripes(names) == stripes


def test_conversion_waits_for_files_that_have_just_left_the_policy():
    start_pool(12)
    for round_index in range(2):
        names = write_archive(round_index)
        run_epochfs("policy", "set", get_mount_path(0, "archive"), "--redundancy", "copies")
        if IS_CONTROL:
            wait_until(lambda: get_status()["coding"]["permanent_bytes"] == 0, 60, "the new policy")
        run_epochfs("coding", "convert", "--wait")
        assert not list_coded_stripes(names)


def preview_drain():
    """Returns the mean fill that the preview of a drain of storage-3 expects, in a pool with 200 MiB of coded data."""
    start_pool(13)
    write_files(25, FILE_BYTES)

    def get_reported_bytes():
        return sum(server["coding"]["unreserved_bytes"] + server["stored_bytes"] for server in get_status()["servers"])

    wait_until(lambda: get_reported_bytes() >= 3 * 25 * FILE_BYTES, 60, "the heartbeats")
    preview = run_epochfs("server", "drain", "storage-3", "--dry-run").stdout
    return mean(map(float, re.findall(r"(?m)^storage-(?!3 )\d+ .* ([\d.]+)%$", preview)))


def test_preview_of_a_drain_counts_coded_data():
    """The remaining servers store more than the files' bytes, whether those are converted or not."""
    assert preview_drain() >= 100 * 25 * FILE_BYTES / (12 * 256 * MIB)


@pytest.mark.xfail(strict=False, reason="known issue; the estimate is rarely lower, for an unknown reason")
def test_preview_of_a_drain_is_near_the_resulting_fill():
    expected_percentage = preview_drain()
    run_epochfs("server", "drain", "storage-3", "--wait")
    servers = [server for server in get_status()["servers"] if server["state"] == "active"]
    percentage = mean(100 * server["stored_bytes"] / server["capacity_bytes"] for server in servers)
    assert expected_percentage >= percentage - 5, f"the preview has {expected_percentage}%, the result {percentage}%"
