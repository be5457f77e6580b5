"""Before `upgrade finish`, a mapping on an upgraded mount waits while an older mount has the file open for writing.

With CONTROL=1, the older mount closes the file first.
"""

import os
import signal

import pytest
from harness.cluster import get_mount_path, start_cluster, start_nodes, stop_nodes
from harness.environment import IS_CONTROL, OLD_BINARY
from harness.processes import Worker


@pytest.mark.xfail(reason="known issue")
@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_mapping_waits_before_upgrade_finish():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, binary=OLD_BINARY)
    stop_nodes(["mount-1"], signal.SIGTERM)
    start_nodes(["mount-1"])
    worker = Worker()
    descriptor = os.open(get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    os.fsync(descriptor)
    if IS_CONTROL:
        os.close(descriptor)
    mapping = f"__import__('mmap').mmap(os.open('{get_mount_path(1, 'file')}', os.O_RDONLY), 1, prot=1)"
    result = worker.evaluate_expression(f"{mapping}[0]", 20)
    if not IS_CONTROL:
        os.close(descriptor)
    assert result == ord("x"), f"the read of the mapping gives {result}"
