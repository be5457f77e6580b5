"""Uninspected calls on the two names of a hard-linked file fail with ESTALE while the file is written.

No name is changed, and there is one mount. With CONTROL=1 nobody writes to the file.
"""

import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import start_cluster
from harness.environment import IS_CONTROL
from harness.operations import mount_outside_pid_namespace


def test_hard_link_lookup_returns_estale():
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    paths = [f"{mount_point}/log", f"{mount_point}/latest"]
    writer = os.open(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.link(*paths)
    end_time = time.monotonic() + 5

    def open_repeatedly(path):
        outcomes = collections.Counter()
        while time.monotonic() < end_time:
            for name, call in [("stat", os.stat), ("open", lambda path: os.close(os.open(path, os.O_RDONLY)))]:
                try:
                    call(path)
                    outcomes["ok"] += 1
                except OSError as error:
                    outcomes[f"{name}: {errno.errorcode[error.errno]}"] += 1
        return outcomes

    with ThreadPoolExecutor() as executor:
        results = executor.map(open_repeatedly, paths)
        while time.monotonic() < end_time and not IS_CONTROL:
            os.write(writer, b"line\n")
        outcomes = sum(results, collections.Counter())
    print(dict(outcomes))
    assert set(outcomes) == {"ok"}, f"calls on existing names failed: {dict(outcomes)}"
