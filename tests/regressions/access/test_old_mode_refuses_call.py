"""Another mount gives an open file to a user, who then changes its mode through the descriptor.

With CONTROL=1 the user's own mount changes the owner.
"""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


@pytest.mark.xfail(reason="known issue", raises=OSError)
def test_old_mode_refuses_call():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    descriptor = os.open(get_mount_path(0, "file"), os.O_CREAT | os.O_RDWR)
    os.fsync(descriptor)
    os.chown(get_mount_path(0 if IS_CONTROL else 1, "file"), 1001, -1)
    os.seteuid(1001)
    try:
        os.fchmod(descriptor, 0o600)
    finally:
        os.seteuid(0)
    assert os.fstat(descriptor).st_mode & 0o777 == 0o600
