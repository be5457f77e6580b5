"""After two stopped servers' directories are swapped, both start, and one is drained without any command.

CONTROL=1 restarts them with their own directories.
"""

import signal
import time

from harness.cluster import get_status, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.processes import run_shell


def test_swapped_stores_drain_a_server():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 64)
    assert run_shell(f"head -c 32M /dev/urandom > {CLUSTER_DIRECTORY}/mount-0/saved")[0] == 0
    for index in range(6):
        run_epochfs("server", "set", f"storage-{index}", "--rack", f"rack-{index // 2}")
    run_epochfs("migration", "wait")
    racks = {server["address"]: server["failure_domain"] for server in get_status()["servers"]}
    names = ["storage-1", "storage-2"]
    run_epochfs("server", "ok-to-stop", *names)
    for name in names:
        stop_nodes([name], signal.SIGTERM)
    time.sleep(3)
    if not IS_CONTROL:
        assert (
            run_shell(f"cd {CLUSTER_DIRECTORY}/data && mv storage-1 old && mv storage-2 storage-1 && mv old storage-2")[
                0
            ]
            == 0
        )
    for name in names:
        show_epochfs("local", "start", CLUSTER_DIRECTORY, name)
    time.sleep(15)
    show_epochfs("status")
    status = get_status()
    servers = [server for server in status["servers"] if server["is_up"]]
    problems = [f"{server['name']} is {server['state']}" for server in servers if server["state"] != "active"]
    problems += [
        f"the machine of {server['name']} in {racks[server['address']]} counts as {server['failure_domain']}"
        for server in servers
        if server["failure_domain"] != racks[server["address"]]
    ]
    assert not (problems and not status["diagnoses"]), (
        f"the health is {status['health']} without a diagnosis, but {'; '.join(problems)}"
    )
