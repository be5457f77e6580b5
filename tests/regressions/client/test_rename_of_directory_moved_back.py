"""Mount 0 moves a directory, and mount 1 moves it back. Each further move on mount 0 then gets ESTALE.

CONTROL=1 moves it back on mount 0.
"""

import time

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL


@pytest.mark.xfail(reason="known issue; the case can miss its race", strict=False)
def test_rename_of_directory_moved_back():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    get_mount_path(1, "queued/job").mkdir(parents=True)
    get_mount_path(1, "running").mkdir()
    get_mount_path(0, "queued/job").rename(get_mount_path(0, "running/job"))
    mount_index = 0 if IS_CONTROL else 1
    get_mount_path(mount_index, "running/job").rename(get_mount_path(mount_index, "queued/job"))
    errors = []
    for _ in range(3):
        time.sleep(1)
        try:
            get_mount_path(0, "queued/job").rename(get_mount_path(0, "running/job"))
            break
        except OSError as error:
            errors.append(error.strerror)
    assert not errors, f"{len(errors)} of 3 attempts of the rename have failed: {errors}"
