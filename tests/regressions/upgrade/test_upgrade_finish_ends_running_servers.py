"""`upgrade finish` ends running servers of c66a8388 if the operator's machine cannot connect to them.

Three servers still run c66a8388, and the health is `ok`. Only the operator's packets to them are dropped. Needs
nftables. CONTROL=1 drops no packet.
"""

import signal
import subprocess
import time

import pytest
from harness.cluster import (
    get_health,
    get_json,
    get_pid,
    list_names,
    mount_all,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import BINARY, IS_CONTROL, OLD_BINARY
from harness.operations import are_members_reachable, wait_for_command
from harness.processes import poll_until, wait_until


def upgrade_named_nodes(names):
    """Restarts `names` in turn with BINARY."""
    for name in names:
        if name.startswith("storage"):
            wait_for_command("server", "ok-to-stop", name)
        wait_until(are_members_reachable, 60, "all members")
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    wait_until(are_members_reachable, 60, "all members")


OPERATOR_GROUP_ID = 4242


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_upgrade_finish_ends_running_servers():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 64, binary=OLD_BINARY)
    storage_names = list_names("storage")
    old_names = storage_names[:3]
    upgrade_named_nodes(storage_names[3:] + list_names("map") + list_names("metadata"))
    unmount_all()
    mount_all()
    wait_for_health()
    if not IS_CONTROL:
        servers = get_json("status")["servers"]
        ports = ",".join(server["address"].split(":")[1] for server in servers if server["name"] in old_names)
        rule = f"meta skgid {OPERATOR_GROUP_ID} tcp dport {{ {ports} }} drop"
        rules = f"table inet test {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    for command in ["status", "finish"]:
        result = show_epochfs(
            f"--regid={OPERATOR_GROUP_ID}", "--clear-groups", BINARY, "upgrade", command, binary="setpriv"
        )
    if result.returncode == 0:
        poll_until(lambda: not any(map(get_pid, old_names)), 20)
        time.sleep(3)
        ended_names = [name for name in old_names if not get_pid(name)]
        pytest.fail(
            f"`upgrade finish` succeeded while {old_names} ran c66a8388; {ended_names} exited, and the health is {get_health()}"
        )
