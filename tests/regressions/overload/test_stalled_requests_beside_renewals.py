"""A mount whose requests to the metadata service stall, while its renewals pass, must not block other mounts.

With CONTROL=1, the link stays intact.
"""

import os
import time

from harness.cluster import get_mount_path, list_names
from harness.environment import IS_CONTROL, KIB
from harness.files import get_outcome, write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import run_forked_call, start_process

SESSION_TIMEOUT_SECONDS = 10
MAX_PACKET_BYTES = 600


def test_link_that_drops_large_packets_blocks_no_other_mount():
    timeout_option = ["--session-timeout", f"{SESSION_TIMEOUT_SECONDS}s"]
    start_filtered_cluster("--servers", 3, "--groups", 4, "--mounts", 2, *timeout_option)
    paths = [get_mount_path(0, f"rank-{index}") for index in range(4)]
    for path in paths:
        path.touch()
    descriptor = os.open(get_mount_path(0, "output"), os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"first")
    os.fsync(descriptor)
    if not IS_CONTROL:
        block_links([("mount-0", name) for name in list_names("metadata")], MAX_PACKET_BYTES)
    for path in paths:
        start_process(lambda path=path: get_outcome(os.setxattr, path, "user.value", os.urandom(4 * KIB)))
    time.sleep(3)
    outcome = run_forked_call(lambda: write_file(get_mount_path(1, "output"), b"second"), 7 * SESSION_TIMEOUT_SECONDS)
    assert outcome == "ok"
