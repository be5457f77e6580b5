"""A server gets its first read while it has 20 free file descriptors.

Expected: the server keeps running, as it does when its store lacks descriptors.
With CONTROL=1, it has served a read before the shortage.
"""

import os
import resource

from harness.cluster import get_pid, read_log, start_cluster
from harness.environment import IS_CONTROL
from harness.storage_faults import read_files, write_files

FREE_DESCRIPTOR_COUNT = 20


def test_first_read_during_a_shortage_of_descriptors():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64)
    pid, file_names = get_pid("storage-0"), write_files(40)
    if IS_CONTROL:
        read_files(file_names[:20])
    limit = len(os.listdir(f"/proc/{pid}/fd")) + FREE_DESCRIPTOR_COUNT
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    read_files(file_names[20:], timeout=15)
    assert "panicked" not in read_log("storage-0")
