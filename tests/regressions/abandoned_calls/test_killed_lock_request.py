"""A process that is killed during F_SETLK gets its lock after it has exited, and keeps it while its parent has the
file open.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import time

from harness.cluster import find_leader_of_complete_service, get_mount_point, get_pid, start_cluster, start_nodes
from harness.environment import IS_CONTROL
from harness.files import try_lock

ROUND_COUNT = 4


def test_killed_lock_request():
    start_cluster("--servers", 6, "--mounts", 2)
    leak_count = 0
    for round_index in range(ROUND_COUNT):
        inherited = os.open(f"{get_mount_point(0)}/state-{round_index}", os.O_CREAT | os.O_RDWR)
        leader_name = find_leader_of_complete_service("metadata")
        os.kill(get_pid(leader_name), signal.SIGKILL)
        if (worker_pid := os.fork()) == 0:
            # The call waits for the election.
            try_lock(inherited)
            os._exit(0)
        if not IS_CONTROL:
            time.sleep(0.1)
            os.kill(worker_pid, signal.SIGKILL)
        os.waitpid(worker_pid, 0)
        start_nodes([leader_name])
        find_leader_of_complete_service("metadata")
        time.sleep(3)

        other = os.open(f"{get_mount_point(1)}/state-{round_index}", os.O_RDWR)
        deadline = time.monotonic() + 15
        while not (is_locked := try_lock(other)) and time.monotonic() < deadline:
            time.sleep(0.5)
        leak_count += not is_locked
        print(f"round {round_index}: the other mount {'gets' if is_locked else 'cannot get'} the lock", flush=True)
        os.close(other)
        os.close(inherited)
    assert leak_count == 0, (
        f"in {leak_count} of {ROUND_COUNT} rounds, a process that has ended still held an fcntl lock"
    )
