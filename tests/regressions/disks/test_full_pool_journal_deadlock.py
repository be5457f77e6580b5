"""Fills a pool whose servers have 12 equal, dedicated file systems each, and then deletes the files.

Expected: writes work after the deletion, and the servers can restart. With CONTROL=1, each server has one file
system of the same total size.
"""

import os
import shutil
import subprocess
import time

import pytest
from harness.cluster import get_status, run_epochfs, start_cluster, stop_nodes
from harness.disks import get_free_bytes, mount_small_file_system
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, KIB, MIB, STATE_DIRECTORY, log_message
from harness.files import check_file, write_file
from harness.processes import poll_until, run_forked_call, run_program, start_forked_call, wait_for_forked_call

SERVER_NAMES = [f"storage-{index}" for index in range(3)]
DIRECTORY_COUNT = 1 if IS_CONTROL else int(os.environ.get("DIRECTORY_COUNT", "12"))
SERVER_BYTES, WRITER_COUNT = 384 * MIB, 4
MOUNT = f"{CLUSTER_DIRECTORY}/mount-0"


def log_first_directories():
    for name in SERVER_NAMES:
        paths = (
            [f"{CLUSTER_DIRECTORY}/data/{name}"]
            if IS_CONTROL
            else [f"{CLUSTER_DIRECTORY}/data/{name}/{i}" for i in range(DIRECTORY_COUNT)]
        )
        log_message(name, "free KiB:", [get_free_bytes(path) // KIB for path in paths])


def fill_directory(path, data):
    os.mkdir(path)
    for index in range(100_000):
        write_file(f"{path}/{index}", data)


@pytest.mark.slow
def test_full_pool_journal_deadlock():
    start_cluster("--servers", 3, "--mounts", 1, "--directories", DIRECTORY_COUNT)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    for name in SERVER_NAMES:
        for index in range(DIRECTORY_COUNT):
            path = f"{CLUSTER_DIRECTORY}/data/{name}" + ("" if IS_CONTROL else f"/{index}")
            mount_small_file_system(path, SERVER_BYTES // DIRECTORY_COUNT)
    start_cluster()
    saved_data, data = os.urandom(MIB), os.urandom(16 * KIB)
    write_file(f"{MOUNT}/saved", saved_data)
    writers = [
        start_forked_call(lambda index=index: fill_directory(f"{MOUNT}/d{index}", data))
        for index in range(WRITER_COUNT)
    ]
    deadline = time.time() + 170
    results = [wait_for_forked_call(writer, deadline - time.time()) for writer in writers]
    log_message("writers ended with", results)
    log_first_directories()

    def remove_files():
        return [shutil.rmtree(f"{MOUNT}/d{index}") for index in range(WRITER_COUNT)]

    log_message("deletion of all but 1 MiB:", run_forked_call(remove_files, 40))
    deadline, write_result = time.time() + 60, None
    time.sleep(20)
    while write_result != "ok" and time.time() < deadline:
        write_result = run_forked_call(lambda: write_file(f"{MOUNT}/new-{time.time()}", data), 20)
        time.sleep(1)
    log_message("write of 16 KiB, up to 60 s after the deletion:", write_result, "; health:", get_status()["health"])
    log_first_directories()
    for name in SERVER_NAMES:
        stop_nodes([name])
    subprocess.Popen(
        [BINARY, "local", "start", CLUSTER_DIRECTORY, *SERVER_NAMES],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    poll_until(
        lambda: all(server["is_up"] for server in get_status()["servers"]) and get_status()["health"] == "ok", 20, 1
    )
    # A new mount has nothing in its cache.
    os.mkdir(f"{STATE_DIRECTORY}/new-mount")
    run_epochfs("mount", "--config", f"{CLUSTER_DIRECTORY}/client.toml", f"{STATE_DIRECTORY}/new-mount")
    read_result = run_forked_call(lambda: check_file(f"{STATE_DIRECTORY}/new-mount/saved", saved_data), 20)
    log_message(
        "read of the saved file after a restart of the servers:", read_result, "; health:", get_status()["health"]
    )
    print(run_program("tail", "-n", 2, f"{CLUSTER_DIRECTORY}/logs/storage-0.log").stdout)
    assert write_result == "ok" and read_result == "ok", (
        f"after the deletion, a write gives {write_result}; after a restart, a read gives {read_result}"
    )
