"""Running processes do not learn new members. After four followers were replaced, one crash disconnects them
permanently.

SERVICE=metadata (default) or SERVICE=map. CONTROL=1 replaces only three followers before the leader crashes.
TRIGGER=one-address replaces nothing: a mount starts with only the leader's address, or in the control with a
follower's.
"""

import os
import re
import time
from pathlib import Path

import pytest
from harness.cluster import get_status, list_members, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.operations import replace_member
from harness.processes import run_shell


def list_member_names(service):
    """Returns the names of the members of `service`, with the leader last."""
    return [member["name"] for member in sorted(list_members(service), key=lambda member: member["role"] == "leader")]


@pytest.mark.slow
def test_new_members_not_learned():
    service = os.environ.get("SERVICE", "metadata")
    start_cluster("--servers", 5, "--mounts", 2, "--groups", 64)
    mount = f"{CLUSTER_DIRECTORY}/mount-"
    status, output = run_shell(
        f"head -c 8M /dev/urandom > {STATE_DIRECTORY}/data && cp {STATE_DIRECTORY}/data {mount}0/a && "
        f"cmp {STATE_DIRECTORY}/data {mount}1/a"
    )
    assert status == 0, output
    *followers, leader = list_member_names(service)
    if os.environ.get("TRIGGER") == "one-address":
        name = followers[0] if IS_CONTROL else leader
        address = next(member["address"] for member in get_status()["members"] if member["name"] == name)
        text = re.sub(
            rf"(?m)^{service}_addresses = .*",
            f'{service}_addresses = ["{address}"]',
            Path(f"{CLUSTER_DIRECTORY}/client.toml").read_text(),
        )
        Path(f"{STATE_DIRECTORY}/client.toml").write_text(text)
        mount = f"{STATE_DIRECTORY}/mount-"
        for index in range(2):
            os.mkdir(f"{mount}{index}")
            run_epochfs("mount", f"{mount}{index}", "--config", f"{STATE_DIRECTORY}/client.toml")
    else:
        for index, name in enumerate(followers[: 3 if IS_CONTROL else 4]):
            replace_member(service, name, index)
    # A mount refreshes its standby connections within 45 s, so a periodic refresh of the members has time too.
    time.sleep(50)
    assert get_status()["health"] == "ok" and list_member_names(service)[-1] == leader, "the leader has changed"
    log_message(f"killing {leader}; the other four members run")
    stop_nodes([leader])
    time.sleep(20)
    status, output = run_shell(f"cp {STATE_DIRECTORY}/data {mount}0/b && cmp {STATE_DIRECTORY}/data {mount}1/b", 60)
    log_message(f"write and read: {'no result within 60 s' if status == 137 else f'exit status {status}'} {output}")
    show_epochfs("status")
    down_names = [server["name"] for server in get_status()["servers"] if not server["is_up"]]
    assert not (status) and not (down_names), (
        f"after one crash in the {service} service, I/O has exit status {status}, and "
        f"{len(down_names)} running storage servers are down"
    )
