"""A mount that cannot inspect its callers refuses a former owner's fchmod after a chown on another mount."""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace

OLD_USER_ID, NEW_USER_ID = 1001, 1002


def test_former_owner_outside_pid_namespace():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    os.mknod(path := f"{mount_outside_pid_namespace()}/file", 0o600)
    os.chown(path, OLD_USER_ID, OLD_USER_ID)
    descriptor = os.open(path, os.O_RDONLY)
    os.chown(get_mount_path(0, "file"), NEW_USER_ID, NEW_USER_ID)
    os.seteuid(OLD_USER_ID)
    try:
        with pytest.raises(PermissionError):
            os.fchmod(descriptor, 0o777)
    finally:
        os.seteuid(0)
