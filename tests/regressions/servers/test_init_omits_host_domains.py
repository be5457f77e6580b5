"""`init` gives the servers of the first two hosts no failure domain, so one host can hold all three copies.

The operator runs `init` once per host, each with three servers. CONTROL=1 names all hosts in one command.
"""

import os
import time

import pytest
from harness.cluster import get_json, get_status, run_epochfs, serve_node, show_epochfs
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.processes import poll_until, run_shell, wait_until


def test_init_omits_host_domains():
    host_lists = [",".join([f"127.0.2.{index}"] * 3) for index in range(1, 5)]
    for hosts in [",".join(host_lists)] if IS_CONTROL else host_lists:
        result = run_epochfs(
            "init",
            CLUSTER_DIRECTORY,
            "--map",
            "127.0.1.1",
            "--storage",
            hosts,
            "--data-directory",
            f"{STATE_DIRECTORY}/data",
        )
        log_message(
            f"init --storage {hosts}:", [line for line in result.stderr.splitlines() if "warning: the storage" in line]
        )
    serve_node("map", "map-0")
    serve_node("metadata", "metadata-0")
    servers = [serve_node("storage", f"storage-{index}") for index in range(12)]
    run_epochfs("cluster", "create", CLUSTER_DIRECTORY)
    wait_until(lambda: len(get_status()["servers"]) == 12, 60, "the storage servers")
    run_epochfs("server", "add", "--wait", *(f"storage-{index}" for index in range(12)), timeout=120)
    for index in range(2):
        os.mkdir(f"{STATE_DIRECTORY}/mount-{index}")
        run_epochfs("mount", f"{STATE_DIRECTORY}/mount-{index}", "--config", f"{CLUSTER_DIRECTORY}/client.toml")
    for index in range(3000):
        with open(f"{STATE_DIRECTORY}/mount-0/file-{index}", "w") as file:
            file.write(f"saved {index}")
    show_epochfs("status")
    if not poll_until(lambda: get_status()["health"] == "ok", 20):
        return
    log_message("the host 127.0.2.1 fails")
    for server in servers[:3]:
        server.kill()
    time.sleep(5)
    files = get_json("locate", "--damaged")
    if not files:
        return
    status, output = run_shell(f"cat {STATE_DIRECTORY}/mount-1{files[0]['path']}", 90)
    log_message(f"read of {files[0]['path']}: exit status {status} {output}")
    pytest.fail(f"the health was ok, and after the failure of one host {len(files)} of 3000 files are unreadable")
