"""Coded data with three corrupt fragments blocks drains and keeps the health `unavailable` after `discard-lost-data`.

With CONTROL=1, only two fragments are corrupt.
"""

import errno
import os
import signal

from harness.cluster import (
    get_health,
    get_json,
    get_mount_path,
    get_status,
    list_names,
    mount_all,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, MIB
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import wait_until

SERVER_COUNT, BLOCK_BYTES, FRAGMENT_BYTES = 6, 64 * KIB, 256 * KIB


def write_coded_file():
    """Returns the data, once the mount has coded it over all servers."""
    data = bytearray()

    def has_full_width():
        data[:] = os.urandom(MIB)
        write_file(get_mount_path(0, "file"), bytes(data))
        extents = get_json("locate", "/file")["stripes"][0]["coded_extents"] or []
        return [(len(extent["holders"]), extent["ranges"]) for extent in extents] == [
            (SERVER_COUNT, [{"start": 0, "end": MIB}])
        ]

    wait_until(has_full_width, 60, "one coded extent on all servers")
    return bytes(data)


def corrupt_fragment(prefix):
    for path in (CLUSTER_DIRECTORY / "data").glob("storage-*/**/segment-*"):
        if (offset := path.read_bytes().find(prefix)) >= 0:
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([prefix[0] ^ 1]), offset)


def list_unreadable_offsets(data):
    """Reads each block through a new mount."""
    unmount_all()
    mount_all()
    offsets = []
    with open(get_mount_path(0, "file"), "rb", buffering=0) as file:
        for offset in range(0, len(data), BLOCK_BYTES):
            try:
                block = os.pread(file.fileno(), BLOCK_BYTES, offset)
                assert block == data[offset : offset + BLOCK_BYTES], f"wrong bytes at offset {offset}"
            except OSError as error:
                assert error.errno == errno.EIO, error
                offsets.append(offset)
    return offsets


def get_fragment_bytes():
    return sum(server["coding"]["fragment_bytes"] for server in get_status()["servers"])


def test_corrupt_coded_data_after_discard():
    start_cluster(
        "--servers", SERVER_COUNT, "--mounts", 1, "--groups", 4, "--stripe-size", "1MiB", "--capacity", "256MiB"
    )
    data = write_coded_file()
    offsets = [index * FRAGMENT_BYTES for index in range(2 if IS_CONTROL else 3)]
    for offset in offsets:
        corrupt_fragment(data[offset : offset + 64])
    expected_offsets = [] if IS_CONTROL else offsets
    assert list_unreadable_offsets(data) == expected_offsets
    wait_until(lambda: IS_CONTROL or get_health() == "unavailable", 60, "the report of the damage")

    run_epochfs("discard-lost-data")
    wait_for_command("server", "drain", "--wait", "storage-0", "storage-1", "storage-2")
    wait_for_health()
    assert ("/file" in run_epochfs("locate", "--damaged").stdout) != IS_CONTROL
    wait_until(lambda: get_fragment_bytes() == 0, 150, "the release of the fragments")
    names = list_names("storage")
    stop_nodes(names, signal.SIGTERM)
    start_nodes(names[3:])
    wait_for_health()
    assert list_unreadable_offsets(data) == expected_offsets
