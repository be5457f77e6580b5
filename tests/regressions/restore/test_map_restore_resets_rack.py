"""After `restore map`, the next restart of a server that is newer than the backup undoes `server set --rack`.

`epochfs init` writes each server's host as `failure_domain`. The operator has moved three new servers into one
rack with `server set --rack`. With CONTROL=1, the map service is not lost and restored.
"""

import signal
import time

from harness.cluster import (
    get_health,
    get_json,
    get_status,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.files import read_file
from harness.operations import reset_service, wait_for_command
from harness.processes import wait_until


def get_racks(names):
    return [server["failure_domain"] for server in get_status()["servers"] if server["name"] in names]


def test_map_restore_resets_rack():
    start_cluster("--servers", 4, "--mounts", 0, "--groups", 64)
    backup_path = f"{STATE_DIRECTORY}/backup"
    run_epochfs("backup", "map", backup_path)
    names = get_json("local", "add-server", CLUSTER_DIRECTORY, "--count", 3, "--standby")
    stop_nodes(names, signal.SIGTERM)
    for name in names:
        path = f"{CLUSTER_DIRECTORY}/{name}.toml"
        text = read_file(path).decode().replace("[storage]\n", f'[storage]\nfailure_domain = "host-of-{name}"\n')
        with open(path, "w") as file:
            file.write(text)
    start_nodes(names)
    wait_until(lambda: get_racks(names) == [f"host-of-{name}" for name in names], 30, "the configured racks")
    run_epochfs("server", "set", *names, "--rack", "rack-9")
    run_epochfs("server", "add", *names)
    run_epochfs("migration", "wait")
    if not IS_CONTROL:
        reset_service("map")
        show_epochfs("restore", "map", backup_path).check_returncode()
    wait_for_health()
    log_message("racks before the restarts:", get_racks(names))
    for name in names:
        wait_for_command("server", "ok-to-stop", name)
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
        time.sleep(1)
    run_epochfs("migration", "wait")
    racks = get_racks(names)
    log_message("racks after the restarts:", racks, "health:", get_health())
    assert racks == ["rack-9"] * 3, f"a restart has moved the servers of rack-9 to {racks}"
