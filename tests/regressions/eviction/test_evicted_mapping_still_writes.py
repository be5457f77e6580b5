"""After an eviction, a mapping of the old session still changes the file, and its msync succeeds without saving.

A process maps a file and locks it. Its mount is paused until it is evicted, and another mount takes the lock and
saves new contents. After the mount has resumed, a second descriptor on it maps the file. The old mapping then
stores 4 bytes, and calls msync and fsync. In round 0 the file is read after that; in round 1 the mount is killed
first. With CONTROL=1 there is no second mapping, and the store gets SIGBUS.
"""

import fcntl
import mmap
import os
import resource
import select
import signal
import time

from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import signal_processes


def store_and_save(descriptor, mapping):
    """Returns whether the store, msync and fsync have succeeded. The store can raise SIGBUS."""
    result_reader, result_writer = os.pipe()
    if os.fork() == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        mapping[0:4] = b"OLD!"
        mapping.flush()
        os.fsync(descriptor)
        os.write(result_writer, b"1")
        time.sleep(200)
    return bool(select.select([result_reader], [], [], 3)[0] and os.read(result_reader, 1))


def test_evicted_mapping_still_writes():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 16, "--session-timeout", "10s")
    failure_count = 0
    for round_index in range(2):
        mount_index, name = round_index + 1, f"file-{round_index}"
        old_descriptor = os.open(get_mount_path(mount_index, name), os.O_RDWR | os.O_CREAT)
        os.write(old_descriptor, b"x" * 8192)
        os.fsync(old_descriptor)
        fcntl.flock(old_descriptor, fcntl.LOCK_EX)
        old_mapping = mmap.mmap(old_descriptor, 8192)
        signal_processes(signal.SIGSTOP, [mount_pid := get_pid(f"mount-{mount_index}")])
        lock_holder = os.open(get_mount_path(0, name), os.O_RDWR)
        fcntl.flock(lock_holder, fcntl.LOCK_EX)
        os.write(lock_holder, b"y" * 8192)
        os.fsync(lock_holder)
        if round_index == 1:
            os.close(lock_holder)
        os.kill(mount_pid, signal.SIGCONT)
        time.sleep(3)
        if not IS_CONTROL:
            new_mapping = mmap.mmap(os.open(get_mount_path(mount_index, name), os.O_RDWR), 8192)
            assert new_mapping[0] == ord("y")
        is_confirmed = store_and_save(old_descriptor, old_mapping)
        if round_index == 1:
            os.kill(mount_pid, signal.SIGKILL)
        with open(get_mount_path(0, name), "rb") as file:
            data = file.read(4)
        print(f"round {round_index}: msync and fsync succeeded: {is_confirmed}; the file starts with {data}")
        failure_count += is_confirmed or data != b"yyyy"
    assert failure_count == 0, f"the evicted mapping wrote or confirmed a store in {failure_count} of 2 rounds"
