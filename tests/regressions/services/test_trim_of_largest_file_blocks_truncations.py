"""The eviction of a mount that has a file of 2^63 - 1 bytes open for writing blocks, for ever, all later trims and
all truncations of large files.

With CONTROL=1, the file is one byte shorter.
"""

import signal
import subprocess
import sys
import time

import pytest
from harness.cluster import get_json, get_status, start_cluster, start_nodes, stop_nodes
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, log_message

CALL_TIMEOUT_SECONDS = 45


def start_writer(path, size):
    """Starts a process that saves a file of `size` bytes, and keeps it open."""
    code = (
        "import os, sys, time; descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(descriptor, b'saved');"
        "os.ftruncate(descriptor, int(sys.argv[2])); os.fsync(descriptor); print(flush=True); time.sleep(1000)"
    )
    process = subprocess.Popen([sys.executable, "-c", code, path, str(size)], stdout=subprocess.PIPE)
    assert process.stdout.readline(), f"cannot create {path} with {size} bytes"


def evict_mount(name):
    session = next(session for session in get_json("client", "list") if name in session["name"])
    subprocess.Popen(
        [BINARY, "--config", CLUSTER_DIRECTORY / "admin.toml", "client", "evict", str(session["session_id"])],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(5)


def list_blocked_commands(processes):
    deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
    while time.monotonic() < deadline and any(process.poll() is None for process in processes.values()):
        time.sleep(0.3)
    return [description for description, process in processes.items() if process.poll() != 0]


def test_trim_of_largest_file_blocks_truncations():
    start_cluster("--servers", 4, "--mounts", 3, "--groups", 64, "--capacity", "512MiB")
    mounts = [CLUSTER_DIRECTORY / f"mount-{index}" for index in range(3)]
    for name in ["user", "victim", "large"]:
        (mounts[2] / name).mkdir()
    start_writer(mounts[0] / "user" / "sparse", (1 << 63) - 1 - IS_CONTROL)
    start_writer(mounts[1] / "victim" / "output", 5)
    subprocess.run(
        f"echo data > {mounts[2]}/large/file && truncate -s 2G {mounts[2]}/large/file", shell=True, check=True
    )
    evict_mount("mount-0")
    evict_mount("mount-1")
    log_message("mount-0 and mount-1 are evicted")

    commands = {
        "reading the sparse file": ["head", "-c", "5", mounts[2] / "user" / "sparse"],
        "reading the other mount's saved 5-byte file": ["cat", mounts[2] / "victim" / "output"],
        "shrinking an unrelated 2 GiB file": ["truncate", "-s", "1G", mounts[2] / "large" / "file"],
    }
    processes = {
        description: subprocess.Popen(command, stdout=subprocess.DEVNULL) for description, command in commands.items()
    }
    if not (blocked_commands := list_blocked_commands(processes)):
        return
    status = get_status()
    log_message(
        f"blocked for {CALL_TIMEOUT_SECONDS} s: {blocked_commands}; health {status['health']}, diagnoses {status['diagnoses']}"
    )
    log_lines = [
        line
        for path in CLUSTER_DIRECTORY.glob("logs/metadata-*.log")
        for line in path.read_text().splitlines()
        if "refused" in line
    ]
    log_message(f"metadata log: {log_lines[-1:]}")

    remove = subprocess.Popen(["rm", mounts[2] / "user" / "sparse"])
    time.sleep(3)
    names = [f"metadata-{index}" for index in range(5)]
    stop_nodes(names, signal.SIGTERM)
    start_nodes(names)
    blocked_commands = list_blocked_commands(processes)
    log_message(
        f"after `rm` of the sparse file (exit status {remove.poll()}) and a restart of the metadata service: {blocked_commands}"
    )
    pytest.fail(f"calls on other files are blocked after the eviction; still blocked at the end: {blocked_commands}")
