""" "While the map service is down, I/O continues."

All five map members are killed. Storage servers, metadata members and mounts keep running. An append to a file
that two mounts have open, a stat of that file, and a shrinking ftruncate of a private file must still return.
CONTROL=1 leaves one map member running, which is still no majority.
"""

import os
import time

import pytest
from harness.cluster import get_mount_point, get_pid, list_names, start_cluster, start_nodes, stop_nodes
from harness.environment import IS_CONTROL, MIB
from harness.files import write_file
from harness.processes import Call

TIMEOUT_SECONDS = 45


def test_map_outage_blocks_shared_files():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB")
    first_mount, second_mount = map(get_mount_point, range(2))
    for name in ("log", "private", "input"):
        write_file(f"{first_mount}/{name}", b"a" * 100000)
    write_file(f"{second_mount}/other", b"b" * 100000)
    stop_nodes(list_names("map")[: 4 if IS_CONTROL else 5])
    time.sleep(5)

    plain_write = Call(write_file, f"{second_mount}/new", b"c" * MIB)
    assert plain_write.wait_for_end(TIMEOUT_SECONDS) and not (plain_write.error), (
        f"a write and fsync of a new file: {plain_write.describe_outcome()}"
    )
    print("write and fsync of a new file:", plain_write.describe_outcome())
    append_descriptor = os.open(f"{first_mount}/log", os.O_WRONLY | os.O_APPEND)
    read_descriptor = os.open(f"{second_mount}/log", os.O_RDONLY)
    private_descriptor = os.open(f"{first_mount}/private", os.O_RDWR)
    calls = {
        "append to a shared file": Call(os.write, append_descriptor, b"line\n"),
        "read to the end of a shared file": Call(lambda: len(os.pread(read_descriptor, 200000, 0))),
        "stat of a shared file": Call(lambda: os.stat(f"{second_mount}/log").st_size),
        "shrinking ftruncate of a private file": Call(os.ftruncate, private_descriptor, 50000),
    }
    deadline = time.monotonic() + TIMEOUT_SECONDS
    failed_names = [
        name for name, call in calls.items() if not call.wait_for_end(deadline - time.monotonic()) or call.error
    ]
    for name, call in calls.items():
        print(f"{name}: {call.describe_outcome()}")
    if not failed_names:
        return
    start_nodes([name for name in list_names("map") if not get_pid(name)])
    for name, call in calls.items():
        call.wait_for_end(30)
        print(f"after the restart of the map members, {name}: {call.describe_outcome()}")
    pytest.fail(
        f"{len(failed_names)} of {len(calls)} calls did not return within {TIMEOUT_SECONDS} s while the map service was down"
    )
