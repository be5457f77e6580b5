"""An empty map service accepts a revoked credential. With CONTROL=1, it restarts with its directories."""

import os
import time

from harness.cluster import (
    empty_directories,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY


def test_empty_map_accepts_revoked_credential():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    backup_path, names = f"{STATE_DIRECTORY}/backup", list_names("map")
    os.chdir(CLUSTER_DIRECTORY)
    run_epochfs("credential", "issue", "alice", "--role", "administrator")
    option = ["--config", f"{CLUSTER_DIRECTORY}/alice.toml"]
    run_epochfs("backup", "map", backup_path, *option)
    run_epochfs("credential", "revoke", "alice")
    time.sleep(2)
    stop_nodes(names)
    if not IS_CONTROL:
        empty_directories(names)
    start_nodes(names)
    assert show_epochfs("restore", "map", backup_path, *option, timeout=20).returncode != 0, (
        "`restore map` succeeds with a revoked credential"
    )
