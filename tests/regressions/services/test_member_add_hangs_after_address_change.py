"""`member add --replace` neither succeeds nor fails for a member that has moved to a new address with its directory.

CONTROL=1 empties the directory.
"""

import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from harness.cluster import get_status, serve_node, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.processes import TIMEOUT_STATUS


@pytest.mark.slow
def test_member_add_hangs_after_address_change():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 64)
    followers = [
        member for member in get_status()["members"] if (member["service"], member["role"]) == ("map", "follower")
    ]
    name = followers[0]["name"]
    stop_nodes([name], signal.SIGTERM)
    text = re.sub(
        r"(?m)^address = .*", 'address = "127.0.0.1:7100"', Path(f"{CLUSTER_DIRECTORY}/{name}.toml").read_text()
    )
    Path(f"{CLUSTER_DIRECTORY}/{name}.toml").write_text(text.replace("join_existing = false", "join_existing = true"))
    if IS_CONTROL:
        shutil.rmtree(f"{CLUSTER_DIRECTORY}/data/{name}")
    serve_node("map", name)
    time.sleep(3)
    result = show_epochfs("member", "add", "map", "127.0.0.1:7100", "--replace", name, timeout=120)
    if result.returncode != TIMEOUT_STATUS:
        return
    start_time = time.monotonic()
    show_epochfs("member", "remove", "map", name, timeout=150)
    pytest.fail(
        f"no result within 120 s; after it was killed, the next change waited {time.monotonic() - start_time:.0f} s"
    )
