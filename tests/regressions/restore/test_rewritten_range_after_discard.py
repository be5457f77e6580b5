"""After `discard-lost-data`, a rewritten and saved range gives EIO if it is not aligned.

With CONTROL=1, the rewritten range is one aligned block.
"""

import os
import random
import re

from harness.cluster import (
    get_mount_point,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, KIB
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import call_with_timeout


def test_rewritten_range_after_discard():
    start_cluster("--servers", 6, "--mounts", 2, "--groups", 16)
    write_file(f"{get_mount_point(0)}/file", random.randbytes(256 * KIB))
    unmount_all()
    holder_names = sorted(set(re.findall(r"storage-\d+", run_epochfs("locate", "/file").stdout)))
    stop_nodes(holder_names)
    wait_for_command("server", "remove", *holder_names, "--lost", "--accept-data-loss", timeout=30)
    show_epochfs("discard-lost-data").check_returncode()
    mount_all()
    data = random.randbytes(64 * KIB if IS_CONTROL else 1000)
    write_file(f"{get_mount_point(0)}/file", data)
    descriptor = os.open(f"{get_mount_point(1)}/file", os.O_RDONLY)
    result = call_with_timeout(lambda: os.pread(descriptor, len(data), 0), 70)
    assert result == data, f"a read of exactly the {len(data)} rewritten bytes gives {result!r:.60}"
