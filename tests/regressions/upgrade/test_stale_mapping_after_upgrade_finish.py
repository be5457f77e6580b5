"""After `upgrade finish` has returned, a mapping still misses another mount's saved writes.

Both mounts run the new release. CONTROL=1 waits 10 s after the command.
"""

import mmap
import os
import signal
import time

import pytest
from harness.cluster import (
    get_mount_point,
    list_names,
    mount_all,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, OLD_BINARY
from harness.operations import are_members_reachable, wait_for_command
from harness.processes import wait_until


def upgrade_named_nodes(names):
    """Restarts `names` in turn with BINARY."""
    for name in names:
        if name.startswith("storage"):
            wait_for_command("server", "ok-to-stop", name)
        wait_until(are_members_reachable, 60, "all members")
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    wait_until(are_members_reachable, 60, "all members")


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_stale_mapping_after_upgrade_finish():
    start_cluster("--servers", 4, "--mounts", 2, "--groups", 64, binary=OLD_BINARY)
    unmount_all()
    upgrade_named_nodes(list_names("storage") + list_names("map") + list_names("metadata"))
    mount_all()
    writer = os.open(f"{get_mount_point(0)}/file", os.O_RDWR | os.O_CREAT)
    os.pwrite(writer, bytes(8192), 0)
    os.fsync(writer)
    reader = os.open(f"{get_mount_point(1)}/file", os.O_RDONLY)
    mapping = mmap.mmap(reader, 8192, prot=mmap.PROT_READ)
    time.sleep(1)
    run_epochfs("upgrade", "finish")
    time.sleep(10 if IS_CONTROL else 0)
    start_time, stale_times, index = time.monotonic(), [], 0
    while time.monotonic() - start_time < 10:
        index += 1
        mapping[:8]
        os.pwrite(writer, b"%8d" % index, 0)
        os.fsync(writer)
        if mapping[:8] != b"%8d" % index:
            stale_times.append(time.monotonic() - start_time)
        time.sleep(0.02)
    if stale_times:
        pytest.fail(
            f"{len(stale_times)} of {index} reads missed a saved write, the last {stale_times[-1]:.1f} s after `upgrade finish`"
        )
