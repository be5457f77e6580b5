"""`upgrade finish` locks out an idle mount of c66a8388 that was evicted before the metadata members restarted.

With CONTROL=1 the mount is not evicted, so the command is refused.
"""

import pytest
from harness.cluster import get_mount_point, list_session_ids, run_epochfs, show_epochfs, start_cluster
from harness.environment import IS_CONTROL, KIB, OLD_BINARY
from harness.files import write_file
from harness.operations import upgrade_nodes
from harness.processes import Worker


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_mount_evicted_before_upgrade():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 16, binary=OLD_BINARY)
    path = f"{get_mount_point(0)}/saved"
    write_file(path, b"x" * KIB)
    if not IS_CONTROL:
        (session_id,) = list_session_ids("mount-0")
        run_epochfs("client", "evict", session_id, binary=OLD_BINARY)
    upgrade_nodes()
    finish = show_epochfs("upgrade", "finish")
    result = Worker().evaluate_expression(f"len(open('{path}').read())", 20)
    assert result == KIB, f"`upgrade finish` exited with {finish.returncode}, and the mount of c66a8388 gives {result}"
