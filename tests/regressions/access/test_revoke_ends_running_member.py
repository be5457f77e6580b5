"""`credential revoke` without --force ends a running member that shares the credential of a replaced one.

CONTROL=1 creates the new member's file with `init`.
"""

import re
import signal
import time
from pathlib import Path

from harness.cluster import get_status, run_epochfs, serve_node, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL


def test_revoke_ends_running_member():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 64)
    if IS_CONTROL:
        run_epochfs(
            "init", CLUSTER_DIRECTORY, "--map", "map-5=127.0.0.1:7100", "--data-directory", f"{CLUSTER_DIRECTORY}/data"
        )
    else:
        text = Path(f"{CLUSTER_DIRECTORY}/map-4.toml").read_text().replace('map-4"', 'map-5"')
        text = re.sub(
            r"(?m)^metrics_address = .*", "", re.sub(r"(?m)^address = .*", 'address = "127.0.0.1:7100"', text)
        )
        Path(f"{CLUSTER_DIRECTORY}/map-5.toml").write_text(
            text.replace("join_existing = false", "join_existing = true")
        )
    member = serve_node("map", "map-5")
    time.sleep(3)
    run_epochfs("member", "add", "map", "127.0.0.1:7100", "--replace", "map-4")
    stop_nodes(["map-4"], signal.SIGTERM)
    time.sleep(3)
    assert member.poll() is None
    show_epochfs("credential", "revoke", "map-4")
    time.sleep(8)
    show_epochfs("member", "list")
    assert member.poll() is None and get_status()["health"] == "ok", (
        f"the revocation needed no --force, and the running member map-5 has exit status {member.poll()}"
    )
