"""`local up` in a shared directory such as /tmp changes its mode from 1777 to 0700. CONTROL=1 uses a subdirectory."""

import os

from harness.cluster import show_epochfs
from harness.environment import IS_CONTROL, STATE_DIRECTORY


def test_local_up_closes_shared_directory():
    (directory := STATE_DIRECTORY / "shared").mkdir()
    directory.chmod(0o1777)
    (directory / "other-file").touch()
    os.chown(directory / "other-file", 65534, 65534)
    cluster_directory = directory / "cluster" if IS_CONTROL else directory
    show_epochfs("local", "up", cluster_directory, "--servers", 3, "--mounts", 0, "--groups", 4)
    mode = directory.stat().st_mode & 0o7777
    assert mode == 0o1777, f"a directory with another user's file now has mode {mode:04o}"
