"""A process that is killed in `msync` makes the mount discard another process's stores to the same file.

With CONTROL=1, the process is not killed.
"""

import mmap
import os
import signal
import time

from harness.cluster import get_mount_path, get_pid, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import signal_processes, start_process


def test_killed_msync_discards_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, "--stripe-size", "64KiB")
    server_names, expected_data = list_names("storage"), b"n" * MIB
    write_file(get_mount_path(0, "file"), b"o" * MIB)
    descriptors = [os.open(get_mount_path(index, "file"), os.O_RDWR) for index in range(2)]
    os.pwrite(descriptors[1], b"o", 0)
    os.fsync(descriptors[1])
    mapping = mmap.mmap(descriptors[0], MIB)
    server_pids = [get_pid(name) for name in server_names]
    mapping[:] = expected_data
    signal_processes(signal.SIGSTOP, server_pids)
    caller_pid = start_process(mapping.flush)
    time.sleep(0.3)
    if not IS_CONTROL:
        os.kill(caller_pid, signal.SIGKILL)
    time.sleep(1)
    signal_nodes(signal.SIGCONT, server_names)
    os.waitpid(caller_pid, 0)

    mapping.flush()
    stored_count = os.pread(descriptors[1], MIB, 0).count(b"n")
    assert stored_count == MIB, f"the file has {stored_count} of {MIB} stored bytes"
