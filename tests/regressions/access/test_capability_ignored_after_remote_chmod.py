"""A user with a capability reads root's file through a mount in another PID namespace, after another mount's chmod.

With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os
import subprocess

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace


@pytest.mark.xfail(reason="known issue")
def test_capability_ignored_after_remote_chmod():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    with open(path := f"{mount_outside_pid_namespace()}/file", "w"):
        os.chmod(get_mount_path(0, "file"), 0o600)
        prefix = ["setpriv", "--reuid=1001", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        subprocess.run([*prefix, "cat", path], check=True)
