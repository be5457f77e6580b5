"""`st_blocks` must be an upper bound of the bytes outside holes, also after the writer's mount has died.

A program sets and saves the size of a file, and writes 8 MiB. Its mount is killed and evicted. CONTROL=1 calls
`fsync` first.
"""

import os
import signal
import subprocess
import time

from harness.cluster import get_mount_path, get_pid, list_session_ids, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB


def test_blocks_after_eviction():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 64)
    # No child process may start while the descriptor is open, because its `close` would save the file.
    session_id = list_session_ids("mount-0")[0]
    descriptor = os.open(get_mount_path(0, "data"), os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 8 * MIB)
    os.fsync(descriptor)
    os.pwrite(descriptor, b"x" * 8 * MIB, 0)
    if IS_CONTROL:
        os.fsync(descriptor)
    time.sleep(2)
    os.kill(get_pid("mount-0"), signal.SIGKILL)
    run_epochfs("client", "evict", session_id)
    path = get_mount_path(1, "data")
    data_byte_count, allocated_byte_count = path.read_bytes().count(b"x"), path.stat().st_blocks * 512
    archive = subprocess.run(
        ["tar", "--sparse", "-cf", "-", "-C", path.parent, path.name], capture_output=True, check=True
    ).stdout
    extracted = subprocess.run(["tar", "-xOf", "-"], input=archive, capture_output=True, check=True).stdout
    print(
        f"read returns {data_byte_count} data bytes; st_blocks covers {allocated_byte_count}; tar --sparse archives {extracted.count(b'x')}"
    )
    assert allocated_byte_count >= data_byte_count, (
        f"st_blocks covers {allocated_byte_count} bytes of a file with {data_byte_count} data bytes"
    )
