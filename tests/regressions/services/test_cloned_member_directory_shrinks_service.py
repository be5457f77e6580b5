"""A member that starts on a copy of another member's directory is silently removed from its service.

CONTROL=1 starts it with an empty directory.
"""

import os
import shutil
import signal
import time

from harness.cluster import get_status, list_members, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, log_message
from harness.processes import run_shell


def test_cloned_member_directory_shrinks_service():
    service = os.environ.get("SERVICE", "metadata")
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64)
    assert run_shell(f"echo saved > {CLUSTER_DIRECTORY}/mount-0/file")[0] == 0
    source, target = [member["name"] for member in list_members(service) if member["role"] == "follower"][:2]
    stop_nodes([target])
    shutil.rmtree(f"{CLUSTER_DIRECTORY}/data/{target}")
    stop_nodes([source], signal.SIGTERM)
    if not IS_CONTROL:
        shutil.copytree(f"{CLUSTER_DIRECTORY}/data/{source}", f"{CLUSTER_DIRECTORY}/data/{target}")
    run_epochfs("local", "start", CLUSTER_DIRECTORY, source)
    time.sleep(5)
    show_epochfs("local", "start", CLUSTER_DIRECTORY, target)
    time.sleep(20)
    show_epochfs("member", "list")
    status, members = get_status(), list_members(service)
    log_message(f"health: {status['health']}; diagnoses: {status['diagnoses']}; member_count: {len(members)}")
    if status["health"] != "ok":
        return
    killed_names = [member["name"] for member in members if member["name"] != target][-2:]
    log_message(f"the health is ok; killing {killed_names}")
    for name in killed_names:
        stop_nodes([name])
    exit_status, output = run_shell(f"mkdir {CLUSTER_DIRECTORY}/mount-0/directory", 45)
    log_message(f"mkdir: {'no result within 45 s' if exit_status == 137 else f'exit status {exit_status}'} {output}")
    assert len(members) >= 5 and not (exit_status), (
        f"the health was ok with {len(members)} members; after two crashes mkdir has exit status {exit_status}"
    )
