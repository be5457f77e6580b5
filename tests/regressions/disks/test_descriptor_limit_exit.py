"""Writes files while idle connections occupy the 7/8 of a storage server's descriptor limit (1,024) that it accepts.

Expected: the server keeps running. With CONTROL=1, there are no idle connections.
"""

import os
import resource
import socket
import time

import pytest
from harness.cluster import get_pid, get_status, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, log_message
from harness.files import write_file
from harness.processes import run_forked_call, run_program

DESCRIPTOR_LIMIT = 1024
MOUNT = f"{CLUSTER_DIRECTORY}/mount-0"


def write_files(prefix, file_count, file_bytes):
    for index in range(file_count):
        write_file(f"{MOUNT}/{prefix}-{index}", os.urandom(file_bytes))


def test_descriptor_limit_exit():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 1024, "--capacity", "64MiB")
    pid = get_pid("storage-0")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    # Establishes the connections of the mount and of the other servers.
    write_files("large", 10, 300 * KIB)
    write_files("small", 1000, 100)
    host, port = next(server["address"] for server in get_status()["servers"] if server["name"] == "storage-0").split(
        ":"
    )
    connections = [socket.create_connection((host, int(port))) for _ in range(0 if IS_CONTROL else DESCRIPTOR_LIMIT)]
    time.sleep(0.5)
    log_message(len(connections), "idle connections; storage-0 has", len(os.listdir(f"/proc/{pid}/fd")), "descriptors")
    result = run_forked_call(lambda: write_files("second", 160, 300 * KIB), 30)
    log_message("writing 47 MiB:", result)
    if get_pid("storage-0") != pid:
        print(run_program("tail", "-n", 1, f"{CLUSTER_DIRECTORY}/logs/storage-0.log").stdout)
        pytest.fail("storage-0 has exited")
