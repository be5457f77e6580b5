"""Coded data with too few fragments keeps the health `unavailable` after `discard-lost-data`, until its file is deleted.

With CONTROL=1, the file is deleted.
"""

import errno
import os
import random

import pytest
from harness.cluster import (
    get_health,
    get_json,
    get_mount_path,
    mount_all,
    run_epochfs,
    start_cluster,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import poll_until, wait_until


def test_damaged_coded_data_after_discard():
    start_cluster("--servers", 10, "--mounts", 1, "--groups", 4)
    data = random.randbytes(32 * MIB)
    write_file(get_mount_path(0, "file"), data)
    wait_until(lambda: get_json("coding", "show")["coded_bytes"] > 0, 30, "coded data")
    stripes = get_json("locate", "/file")["stripes"]
    names = next(extent for stripe in stripes for extent in stripe["coded_extents"] or [])["holders"]
    drained_name, names = names[3], names[:3]
    stop_nodes(names)
    wait_for_command("server", "remove", *names, "--lost", "--accept-data-loss")
    run_epochfs("discard-lost-data")
    if IS_CONTROL:
        os.unlink(get_mount_path(0, "file"))
    assert poll_until(lambda: get_health() == "ok", 30)
    if IS_CONTROL:
        return
    wait_for_command("server", "drain", "--wait", drained_name)
    assert "/file" in run_epochfs("locate", "--damaged").stdout
    unmount_all()
    mount_all()
    with pytest.raises(OSError) as error, open(get_mount_path(0, "file"), "rb") as file:
        while chunk := file.read(MIB):
            assert chunk == data[file.tell() - len(chunk) : file.tell()]
    assert error.value.errno == errno.EIO
