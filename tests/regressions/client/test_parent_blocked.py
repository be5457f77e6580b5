"""One lookup below a dead mount's removal directory blocks the ancestors of that directory, up to the root, on
another mount.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import threading
import time

import pytest
from harness.cluster import get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL

FILE_COUNT = 3000
SESSION_TIMEOUT_SECONDS = 60
MAX_DELAY_SECONDS = 10


def start_call(function, *arguments):
    """Runs the call in a thread, and returns a list that receives its duration in seconds."""
    durations, start_time = [], time.monotonic()

    def run_call():
        try:
            function(*arguments)
        finally:
            durations.append(time.monotonic() - start_time)

    threading.Thread(target=run_call, daemon=True).start()
    return durations


def save_file(path):
    with open(path, "w") as file:
        file.write("data")


@pytest.mark.slow
def test_parent_blocked():
    start_cluster("--servers", 6, "--mounts", 3)
    remover, observer, other = (get_mount_point(index) for index in range(3))
    os.makedirs(f"{remover}/runs/forecast/checkpoint-1")
    os.mkdir(f"{remover}/home")
    save_file(f"{remover}/home/input")
    for index in range(FILE_COUNT):
        save_file(f"{remover}/runs/forecast/checkpoint-1/rank-{index}")
    time.sleep(1)

    # A node crashes while it removes an old checkpoint.
    for name in os.listdir(f"{remover}/runs/forecast/checkpoint-1")[: FILE_COUNT // 2]:
        os.unlink(f"{remover}/runs/forecast/checkpoint-1/{name}")
    os.kill(get_pid("mount-0"), signal.SIGKILL)

    if not IS_CONTROL:
        # This call needs the removal directory, so it may wait until the eviction.
        start_call(os.listdir, f"{observer}/runs/forecast/checkpoint-1")
    time.sleep(1)
    calls = {"create /log on mount 1": start_call(save_file, f"{observer}/log")}
    time.sleep(1)
    calls["stat /home/input on mount 1"] = start_call(os.stat, f"{observer}/home/input")
    calls["mkdir /runs/forecast/checkpoint-2 on mount 1"] = start_call(
        os.mkdir, f"{observer}/runs/forecast/checkpoint-2"
    )
    calls["create /other-log on mount 2"] = start_call(save_file, f"{other}/other-log")
    deadline = time.monotonic() + SESSION_TIMEOUT_SECONDS + 30
    while not all(calls.values()) and time.monotonic() < deadline:
        time.sleep(0.1)
    for name, durations in calls.items():
        print(f"{name}: {f'{durations[0]:.2f} s' if durations else 'has not returned'}")
    blocked_count = sum(not durations or durations[0] > MAX_DELAY_SECONDS for durations in calls.values())
    assert blocked_count == 0, f"{blocked_count} calls outside the removal directory took over {MAX_DELAY_SECONDS} s"
