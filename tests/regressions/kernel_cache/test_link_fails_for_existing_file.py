"""link fails with ENOENT for an existing file, while the same mount writes to it and calls fstat.

One process repeats link(file, alias) and unlink(alias). Two others on the same mount write to the file and call
fstat. The name `file` is never removed, and no node fails. With CONTROL=1 there is no fstat and no write.
"""

import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL

DURATION_SECONDS = 40


def test_link_fails_for_existing_file():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    path, alias_path = get_mount_path(0, "file"), get_mount_path(0, "alias")
    descriptor, end_time = os.open(path, os.O_RDWR | os.O_CREAT), time.monotonic() + DURATION_SECONDS
    for function in (
        []
        if IS_CONTROL
        else [lambda: (os.pwrite(descriptor, b"x", 0), time.sleep(0.0002)), lambda: os.fstat(descriptor)]
    ):
        if os.fork() == 0:
            while time.monotonic() < end_time:
                function()
            os._exit(0)
    call_count = failure_count = 0
    while time.monotonic() < end_time:
        call_count += 1
        try:
            os.link(path, alias_path)
        except FileNotFoundError:
            failure_count += 1
            continue
        os.unlink(alias_path)
    assert failure_count == 0, f"{failure_count} of {call_count} calls of link failed with ENOENT"
