"""An uninspected rename fails with ESTALE if another mount has earlier renamed both its source and its target.

No calls overlap. CONTROL=1 runs the mount in the caller's PID namespace.
"""

import collections
import errno
import os

from harness.cluster import get_mount_point, start_cluster
from harness.environment import log_message
from harness.operations import mount_outside_pid_namespace


def test_rename_of_two_moved_names():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    local, remote = mount_outside_pid_namespace(), get_mount_point(0)
    os.mkdir(f"{remote}/staging")
    os.mkdir(f"{remote}/output")
    results = collections.Counter()
    for index in range(20):
        source, target = f"staging/{index}", f"output/{index}"
        for name in [source, target]:
            os.mknod(f"{remote}/{name}.tmp")
            os.stat(f"{local}/{name}.tmp")
            os.rename(f"{remote}/{name}.tmp", f"{remote}/{name}")
        try:
            os.rename(f"{local}/{source}", f"{local}/{target}")
            results["ok"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
    log_message(results)
    assert set(results) == {"ok"}, results
