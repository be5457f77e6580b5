"""An eviction blocks a healthy mount's writes for 10 s, beside uninspected `SEEK_END` and `fsync`. CONTROL=1 omits the seeks."""

import os
import time

import pytest
from harness import operations
from harness.cluster import get_json, get_mount_path, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.processes import Call, start_process

# The control also needs a mount that cannot inspect this process.
operations.IS_CONTROL = False


def repeat_call(path, should_seek):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        try:
            if should_seek:
                os.lseek(descriptor, 0, os.SEEK_END)
            else:
                os.pwrite(descriptor, b"x" * 100, 10)
                os.fsync(descriptor)
        except OSError:
            return


@pytest.mark.xfail(reason="known issue")
def test_eviction_beside_seeks():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    path = f"{operations.mount_outside_pid_namespace()}/file"
    get_mount_path(0, "file").write_bytes(bytes(8192))
    [session_id] = [entry["session_id"] for entry in get_json("client", "list") if entry["name"] != "mount-0"]
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR)
    for should_seek in [False] * 2 + [True] * (0 if IS_CONTROL else 3):
        start_process(repeat_call, path, should_seek)
    time.sleep(2)
    eviction, durations = Call(run_epochfs, "client", "evict", session_id), []
    while eviction.is_alive():
        start_time = time.monotonic()
        os.pwrite(descriptor, b"y", 8192 + len(durations))
        durations.append(time.monotonic() - start_time)
    log_message(f"the longest write took {max(durations):.1f} s")
    assert max(durations) < 5
