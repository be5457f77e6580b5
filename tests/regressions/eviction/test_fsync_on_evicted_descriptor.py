"""A successful `fsync` saves all of the mount's writes to the file. After an eviction it may fail instead.

One descriptor is open across an eviction, like that of a database's checkpointer. A second one, opened
afterwards, writes 1 MiB. `fsync` is called on the first. The mount's process is then killed, as in a crash of the
compute node. CONTROL=1 leaves the first eviction out.
"""

import os
import signal
import time

from harness.cluster import get_mount_path, get_pid, list_session_ids, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB


def test_fsync_on_evicted_descriptor():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 64)
    path, data = get_mount_path(0, "table"), os.urandom(MIB)
    sync_descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    if not IS_CONTROL:
        run_epochfs("client", "evict", list_session_ids("mount-0")[0])
    write_descriptor = os.open(path, os.O_RDWR)
    # No child process may start after the write, because its `close` would save the file.
    session_id = list_session_ids("mount-0")[0]
    assert os.write(write_descriptor, data) == MIB
    try:
        os.fsync(sync_descriptor)
    except OSError as error:
        print(f"fsync failed with {error}, which is correct")
        return
    time.sleep(3)
    os.kill(get_pid("mount-0"), signal.SIGKILL)
    # This only shortens the session timeout of 60 s.
    run_epochfs("client", "evict", session_id)
    contents = get_mount_path(1, path.name).read_bytes()
    print(f"write returned {MIB}, and fsync succeeded; after the crash the file has {len(contents)} bytes")
    assert contents == data, "a write was lost although a later fsync of the file on the same mount had succeeded"
