"""A user with a capability uses root's inodes through a mount in another PID namespace, after another mount's chmod.

With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os
import subprocess
import sys

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace
from harness.processes import wait_until


def start_mount():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    return mount_outside_pid_namespace()


def run_with_capability(capability, *command):
    prefix = ["setpriv", "--reuid=1001", f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
    return subprocess.call([*prefix, *command])


def test_capability_ignored_after_remote_chmod():
    with open(path := f"{start_mount()}/file", "w"):
        os.chmod(get_mount_path(0, "file"), 0o600)
        assert run_with_capability("dac_read_search", "cat", path) == 0
        assert run_with_capability("kill", "cat", path) != 0
        os.chmod(get_mount_path(0, "file"), 0o400)
        assert run_with_capability("kill", "chmod", "700", path) != 0
        assert run_with_capability("fowner", "chmod", "700", path) == 0
        os.chown(get_mount_path(0, "file"), 1002, 1002)
        assert run_with_capability("dac_read_search", "cat", path) == 0


def test_capability_ignored_on_root_directory():
    mount_point = start_mount()
    os.chmod(get_mount_path(0, "."), 0o700)
    wait_until(lambda: os.stat(mount_point).st_mode & 0o7777 == 0o700, 60, "the expiry of the cached attributes")
    set_attribute = [sys.executable, "-c", f"import os; os.setxattr({mount_point!r}, 'user.name', b'value')"]
    assert run_with_capability("kill", "chmod", "755", mount_point) != 0
    assert run_with_capability("dac_override", *set_attribute) == 0
    assert run_with_capability("fowner", "chmod", "755", mount_point) == 0


@pytest.mark.xfail(reason="known issue")
def test_chmod_with_capability_after_remote_chown():
    with open(path := f"{start_mount()}/file", "w"):
        os.chown(get_mount_path(0, "file"), 1002, 1002)
        assert run_with_capability("fowner", "chmod", "700", path) == 0
