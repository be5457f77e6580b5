"""A user with a capability uses root's file through a mount in another PID namespace.

With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os
import subprocess

from harness.cluster import start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace

COMMANDS = {"dac_read_search": ["cat"], "dac_override": ["touch"], "fowner": ["chmod", "400"], "chown": ["chown", "7"]}


def test_capability_ignored_outside_pid_namespace():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    os.mknod(path := f"{mount_outside_pid_namespace()}/file", 0o600)
    failed_capabilities = []
    for capability, command in COMMANDS.items():
        prefix = ["setpriv", "--reuid=1001", f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
        if subprocess.run([*prefix, *command, path], check=False).returncode != 0:
            failed_capabilities.append(capability)
    assert not failed_capabilities, f"the mount ignored {failed_capabilities}"
