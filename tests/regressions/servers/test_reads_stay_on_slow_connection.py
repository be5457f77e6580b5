"""A mount's connections slow down to 200 KiB/s each. New ones would serve its reads at full speed.

With CONTROL=1 no connection is slow.
"""

import os

import pytest
from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.processes import run_forked_call
from harness.proxy import mount_behind_proxy


@pytest.mark.xfail(reason="known issue; the mount sometimes replaces its connections in time", strict=False)
def test_reads_stay_on_slow_connection():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    data, flag_path, was_open_before = os.urandom(64 * MIB), STATE_DIRECTORY / "slow", {}

    def get_delay(connection_index):
        is_slow = flag_path.exists() and not IS_CONTROL
        return 0.08 if was_open_before.setdefault(connection_index, not is_slow) and is_slow else 0

    for name in ("first", "second"):
        write_file(get_mount_path(0, name), data)
    mount_point = mount_behind_proxy(list_names("storage"), get_delay)
    check_file(mount_point / "first", data)
    flag_path.touch()
    assert run_forked_call(lambda: check_file(mount_point / "second", data), 40) == "ok"
