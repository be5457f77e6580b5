"""The write of a killed lock holder lands after its lock is released, and overwrites what the next holder has saved.

CONTROL=1 leaves the trigger out.
"""

import fcntl
import os
import signal
import time

from harness.cluster import get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import start_process

ROUND_COUNT = 4
RANK_COUNT = 32
RECORD_BYTES = 4 << 20


def write_checkpoint(path):
    """Writes until the process is killed. Together, the ranks keep their mount's write buffer full."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    for index in range(1000):
        os.pwrite(descriptor, b"c" * RECORD_BYTES, index % 2 * RECORD_BYTES)


def update_record(path, record, lock_signal=None):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    if lock_signal:
        os.write(lock_signal, b"x")
    os.pwrite(descriptor, record, 0)
    os.fsync(descriptor)
    os.close(descriptor)


def test_killed_lock_holder():
    start_cluster("--servers", 6, "--mounts", 2, "--disk-bandwidth", "6MiB")
    paths = [[f"{get_mount_point(index)}/state-{number}" for index in (0, 1)] for number in range(ROUND_COUNT)]
    for path, _ in paths:
        with open(path, "wb") as file:
            file.write(b"initial")
    rank_pids = [start_process(write_checkpoint, f"{get_mount_point(0)}/rank-{rank}") for rank in range(RANK_COUNT)]
    time.sleep(5)

    loss_count = 0
    for round_index, (first_path, second_path) in enumerate(paths):
        reader = os.open(second_path, os.O_RDONLY)
        lock_receiver, lock_signal = os.pipe()
        holder_pid = start_process(update_record, first_path, b"killed.", lock_signal)
        os.read(lock_receiver, 1)
        time.sleep(0.1)
        if not IS_CONTROL:
            os.kill(holder_pid, signal.SIGKILL)
        os.waitpid(holder_pid, 0)

        # The first holder has ended, and its lock with it.
        update_record(second_path, b"second.")
        records = [os.pread(reader, 100, 0)]
        deadline = time.monotonic() + 12
        while records[-1] == b"second." and time.monotonic() < deadline:
            time.sleep(0.2)
            records.append(os.pread(reader, 100, 0))
        loss_count += records[-1] != b"second."
        print(f"round {round_index}: {records[0]} after the second holder's close, then {records[-1]}", flush=True)
        os.close(reader)
    for pid in rank_pids:
        os.kill(pid, signal.SIGKILL)
    os.kill(get_pid("mount-0"), signal.SIGKILL)
    assert loss_count == 0, (
        f"in {loss_count} of {ROUND_COUNT} rounds, the dead holder's write replaced the saved record"
    )
