"""A drained server keeps fragments of converted data for minutes. CONTROL=1 turns coding off."""

import os

from harness.cluster import get_mount_path, get_status, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import poll_until


def get_used_bytes():
    server = next(server for server in get_status()["servers"] if server["name"] == "storage-0")
    return server["stored_bytes"] + server["coding"]["fragment_bytes"]


def test_drained_server_keeps_fragments():
    start_cluster("--servers", 7, "--mounts", 1, "--groups", 256, "--capacity", "2GiB")
    if IS_CONTROL:
        run_epochfs("coding", "off")
        # The mount learns the new map from this write.
        write_file(get_mount_path(0, "small"), b"x")
    write_file(get_mount_path(0, "checkpoint"), os.urandom(100 * MIB))
    run_epochfs("coding", "off")
    write_file(get_mount_path(0, "second"), os.urandom(100 * MIB))
    run_epochfs("server", "drain", "storage-0", "--wait")
    poll_until(get_used_bytes, 3)
    poll_until(lambda: not get_used_bytes(), 85, 1)
    log_message("RESULT", get_used_bytes())
    assert not get_used_bytes(), "the drained server has data 85 s after the drain"
