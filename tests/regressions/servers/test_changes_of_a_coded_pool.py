"""Servers are emptied, added and lost in a pool whose coded data has no room for three copies."""

import itertools
import os
import re
import signal
import time

import pytest
from harness.cluster import (
    empty_directories,
    get_mount_path,
    get_status,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, MIB
from harness.files import write_file
from harness.metrics import sum_node_metric
from harness.processes import poll_while_progressing, run_forked_call, wait_until
from harness.storage_faults import SMALL_FILE_BYTES, get_server, read_files, write_files

FILE_BYTES = 8 * MIB


def start_pool(server_count=12):
    start_cluster("--servers", server_count, "--mounts", 2, "--groups", 256, "--capacity", "128MiB")
    run_epochfs("migration", "set", "--repair-delay", "2s")


def stop_servers(*names):
    stop_nodes(names)
    wait_until(lambda: not any(get_server(name)["is_up"] for name in names), 60, f"the failure of {names}")


def get_missing_redundancy():
    status = get_status()
    return status["coding"]["degraded_bytes"], status["coding"]["unreported_group_count"], status["groups"]["degraded"]


def require_repair():
    is_repaired = poll_while_progressing(lambda: not any(get_missing_redundancy()), get_missing_redundancy)
    assert is_repaired, show_epochfs("status").stdout


def require_writes(prefix="new"):
    result = run_forked_call(lambda: write_files(2, FILE_BYTES, prefix), 200)
    assert result == "ok", show_epochfs("status").stdout


def test_emptied_server_is_repaired_beside_writes():
    start_pool()
    write_files(90, FILE_BYTES)
    stop_servers("storage-1")
    if not IS_CONTROL:
        empty_directories(["storage-1"])
        start_nodes(["storage-1"])
    require_repair()
    require_writes()


def test_larger_servers_add_space():
    start_pool()
    file_names = write_files(88, FILE_BYTES)
    names = run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 2, "--standby").stdout.split()
    if not IS_CONTROL:
        stop_nodes(names, signal.SIGTERM)
        for path in (CLUSTER_DIRECTORY / f"{name}.toml" for name in names):
            path.write_text(re.sub(r"(?m)^capacity = .*", 'capacity = "384 MiB"', path.read_text()))
        start_nodes(names)
    wait_until(lambda: all(get_server(name)["is_up"] for name in names), 60, "the new servers")
    run_epochfs("server", "add", *names)
    run_epochfs("migration", "wait")
    require_writes()
    stop_servers("storage-1")
    require_repair()
    assert set(read_files(file_names[::8], FILE_BYTES)) == {"ok"}


def test_one_larger_server_stops_no_writes():
    start_pool()
    write_files(100, FILE_BYTES)
    name = run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--standby").stdout.strip()
    if not IS_CONTROL:
        stop_nodes([name], signal.SIGTERM)
        path = CLUSTER_DIRECTORY / f"{name}.toml"
        path.write_text(re.sub(r"(?m)^capacity = .*", 'capacity = "288 MiB"', path.read_text()))
        start_nodes([name])
    wait_until(lambda: get_server(name)["is_up"], 60, "the new server")
    run_epochfs("server", "add", name)
    require_writes()


def test_removal_of_a_lost_server_converts_no_data_under_the_policy():
    start_pool()
    os.mkdir(directory := get_mount_path(0, "archive"))
    run_epochfs("policy", "set", directory, "--redundancy", "coded")
    write_files(54, FILE_BYTES, prefix="archive/old")
    wait_until(lambda: get_status()["coding"]["permanent_bytes"] > 40 * FILE_BYTES, 60, "the policy")
    stop_servers("storage-1")
    if not IS_CONTROL:
        run_epochfs("server", "remove", "--lost", "storage-1")
    require_repair()
    require_writes("archive/new")
    names = set(list_names("storage")) - {"storage-1"}
    assert sum(sum_node_metric(name, "epochfs_storage_converted_bytes_total") for name in names) == 0


def test_repair_precedes_a_requested_conversion():
    start_pool()
    write_files(30, FILE_BYTES, prefix="old")
    # The pause stands for the time in which a conversion yields to clients.
    run_epochfs("migration", "pause")
    if not IS_CONTROL:
        run_epochfs("coding", "convert")
    assert run_forked_call(lambda: write_files(70, FILE_BYTES, prefix="new"), 180) in ("ok", "ENOSPC")
    stop_servers("storage-1", "storage-6")
    run_epochfs("migration", "resume")
    require_repair()


@pytest.mark.xfail(strict=False, raises=OSError, reason="known issue; the case rarely hits the remaining race")
def test_overwrites_of_coded_data_fit():
    """The live data does not grow, and `df` shows room for ten more files. The fragments of each overwrite are garbage."""
    start_pool()
    paths = [get_mount_path(0, name) for name in write_files(83, FILE_BYTES)[:8]]
    data, end_time = os.urandom(FILE_BYTES), time.monotonic() + 40
    for path in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.cycle(paths)):
        if IS_CONTROL:
            os.truncate(path, 0)
        write_file(path, data)
        time.sleep(0.05)


@pytest.mark.xfail(strict=False, reason="known issue; the weights that follow the space vary")
def test_twelfth_server_stops_no_writes():
    """The twelfth server turns on the repair reserve, although replicated data has taken that space."""
    start_pool(11)
    write_files(372 * MIB // SMALL_FILE_BYTES)
    if not IS_CONTROL:
        run_epochfs("local", "add-server", CLUSTER_DIRECTORY)
    run_epochfs("migration", "wait")
    result = run_forked_call(lambda: write_files(8 * MIB // SMALL_FILE_BYTES, prefix="new"), 130)
    assert result == "ok", show_epochfs("status").stdout
