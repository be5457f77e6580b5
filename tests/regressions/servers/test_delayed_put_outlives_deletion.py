"""A put that arrives after its file's deletion keeps its space for minutes. CONTROL=1 repairs the link before the deletion."""

import os
import time

from harness.cluster import get_mount_path, get_status
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import poll_until


def get_fragment_bytes():
    return sum(server["coding"]["fragment_bytes"] for server in get_status()["servers"])


def test_delayed_put_outlives_deletion():
    start_filtered_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    path = get_mount_path(0, "checkpoint")
    write_file(path, os.urandom(16 * MIB))
    block_links([("mount-0", "storage-0")])
    write_file(path, os.urandom(16 * MIB), 16 * MIB)
    if IS_CONTROL:
        restore_links()
        time.sleep(10)
    os.unlink(path)
    time.sleep(1)
    restore_links()
    time.sleep(10)
    poll_until(lambda: not get_fragment_bytes(), 70, 1)
    log_message("RESULT", get_fragment_bytes())
    assert not get_fragment_bytes(), "fragments remain 80 s after the deletion of all files"
