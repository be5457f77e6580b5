"""Runs the command as an ordinary user, who has no configuration file."""

import shutil

from harness.cluster import start_cluster
from harness.environment import BINARY, CLUSTER_DIRECTORY, STATE_DIRECTORY
from harness.processes import run_program

USER_ID, OTHER_ID, GROUP_ID = 1000, 1001, 2000
USER_BINARY = STATE_DIRECTORY / "epochfs"


def start_shared_cluster(*options, server_count=3, mount_count=2, binary=BINARY):
    start_cluster("--servers", server_count, "--mounts", mount_count, "--groups", 16, *options, binary=binary)
    shutil.copy(BINARY, USER_BINARY)
    for directory in (STATE_DIRECTORY, CLUSTER_DIRECTORY):
        directory.chmod(0o711)


def run_as_user(*arguments, groups="--clear-groups"):
    identity = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", groups)
    return run_program(*identity, "env", "-u", "EPOCHFS_CONFIG", USER_BINARY, *arguments, check=False)
