"""Without `release-data`, a restore of an older backup deletes nothing. CONTROL=1 omits that restore."""

import os
import random
import signal
import time

from harness.cluster import get_mount_point, list_names, run_epochfs, start_cluster, start_nodes, stop_nodes
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import restore_namespace
from harness.processes import call_with_timeout


def test_second_restore_deletes_data():

    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64)
    mount, older_path, newer_path = get_mount_point(0), f"{STATE_DIRECTORY}/older", f"{STATE_DIRECTORY}/newer"
    write_file(f"{mount}/old", b"o" * KIB)
    run_epochfs("backup", "namespace", older_path)
    restore_namespace(older_path)
    contents = {f"file-{index}": random.randbytes(100 * KIB) for index in range(10)}
    for name, data in contents.items():
        write_file(f"{mount}/{name}", data)
    run_epochfs("backup", "namespace", newer_path)
    if not IS_CONTROL:
        restore_namespace(older_path)
    for index in range(12):
        os.mkdir(f"{mount}/directory-{index}")
    names = list_names("storage")
    stop_nodes(names, signal.SIGTERM)
    start_nodes(names)
    time.sleep(3)
    restore_namespace(newer_path)
    lost_count = sum(
        call_with_timeout(lambda name=name: read_file(f"{mount}/{name}"), 5) != data for name, data in contents.items()
    )
    assert not (lost_count), (
        f"{lost_count} of {len(contents)} files of the newer backup were deleted without `release-data`"
    )
