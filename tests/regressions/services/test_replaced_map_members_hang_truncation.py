"""After all five map members were replaced as documented, every truncation that shrinks a file hangs.

So does a read of a file that an evicted mount had open for writing. CONTROL=1 replaces only four members.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import get_pid, get_status, list_names, show_epochfs, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.operations import replace_member
from harness.processes import run_shell


@pytest.mark.slow
def test_replaced_map_members_hang_truncation():

    start_cluster("--servers", 5, "--mounts", 3, "--groups", 64, "--session-timeout", "10s")
    mount = f"{CLUSTER_DIRECTORY}/mount-"
    status, output = run_shell(
        f"head -c 8M /dev/urandom > {STATE_DIRECTORY}/data && cp {STATE_DIRECTORY}/data {mount}0/a && "
        f"cp {STATE_DIRECTORY}/data {mount}0/b"
    )
    assert status == 0, output
    for index, name in enumerate(list_names("map")[: 4 if IS_CONTROL else 5]):
        replace_member("map", name, index)
    time.sleep(5)
    assert get_status()["health"] == "ok"
    commands = {
        "truncation through mount-0": f"truncate -s 1M {mount}0/a",
        "read of a dead mount's file": f"exec 3>> {mount}2/b; echo line >&3; kill -9 {get_pid('mount-2')}; cat {mount}1/b > /dev/null",
    }
    with ThreadPoolExecutor() as executor:
        results = dict(zip(commands, executor.map(lambda command: run_shell(command, 90), commands.values())))
    for name, (status, output) in results.items():
        log_message(f"{name}: {'no result within 90 s' if status == 137 else f'exit status {status}'} {output}")
    show_epochfs("status")
    failures = [name for name, (status, _) in results.items() if status]
    assert not (failures), f"after the replacement of the map members, these calls hang or fail: {', '.join(failures)}"
