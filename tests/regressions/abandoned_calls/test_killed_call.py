"""The open(O_TRUNC) or unlink of a killed job takes effect after the restarted job, on the same mount, has saved the
file.

CONTROL=1 leaves the trigger out.
"""

import contextlib
import os
import signal
import time

import pytest
from harness.cluster import find_leader_of_complete_service, get_mount_point, get_pid, start_cluster, start_nodes
from harness.environment import IS_CONTROL

ROUND_COUNT = 20
CONTENTS = b"checkpoint that the restarted job has saved\n" * 100


def save_checkpoint(path, uses_unlink):
    if uses_unlink:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    with open(path, "wb") as file:
        file.write(CONTENTS)
        file.flush()
        os.fsync(file.fileno())


def run_round(round_index):
    """Returns the checkpoint's contents some seconds after the restarted job has saved it, or None if it is missing."""
    uses_unlink = round_index % 2 == 1
    os.mkdir(f"{get_mount_point(0)}/job-{round_index}")
    path, other_path = (f"{get_mount_point(index)}/job-{round_index}/checkpoint" for index in (0, 1))
    save_checkpoint(path, False)
    leader_name = find_leader_of_complete_service("metadata")
    leader_pid = get_pid(leader_name)
    time.sleep(0.5)

    if (job_pid := os.fork()) == 0:
        os.stat(path)
        # The leader crashes just before the job replaces its checkpoint.
        os.kill(leader_pid, signal.SIGKILL)
        time.sleep(0.02)
        save_checkpoint(path, uses_unlink)
        os._exit(0)
    if not IS_CONTROL:
        time.sleep(0.3)
        os.kill(job_pid, signal.SIGKILL)
    os.waitpid(job_pid, 0)

    # The first job has ended. The new one runs on the same mount.
    save_checkpoint(path, uses_unlink)
    time.sleep(2)
    start_nodes([leader_name])
    find_leader_of_complete_service("metadata")
    if not os.path.exists(other_path):
        return None
    with open(other_path, "rb") as file:
        return file.read()


@pytest.mark.slow
def test_killed_call():
    start_cluster("--servers", 6, "--mounts", 2)
    loss_count = 0
    for round_index in range(ROUND_COUNT):
        contents = run_round(round_index)
        loss_count += contents != CONTENTS
        outcome = (
            "is intact" if contents == CONTENTS else "is missing" if contents is None else f"has {len(contents)} bytes"
        )
        print(
            f"round {round_index}, {'unlink' if round_index % 2 else 'O_TRUNC'}: the saved file {outcome}", flush=True
        )
    assert loss_count == 0, f"{loss_count} of {ROUND_COUNT} saved checkpoints were lost"
