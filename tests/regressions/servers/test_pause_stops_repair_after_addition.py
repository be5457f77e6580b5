"""A paused migration stops the repair of data that was written since servers were added.

With CONTROL=1, the migration is not paused.
"""

import collections
import contextlib
import re

from harness.cluster import get_mount_path, get_status, run_epochfs, start_cluster, stop_nodes, wait_for_health
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.files import write_file
from harness.operations import wait_for_command
from harness.processes import poll_until, wait_until

FILE_COUNT, CHANGE_COUNT, LOST_NAME = 200, 2, "storage-5"


def count_files_by_copies():
    """Returns, for each number of copies in the segments of the remaining servers, the number of such files."""
    holders = collections.defaultdict(set)
    for directory in (CLUSTER_DIRECTORY / "data").glob("storage-*"):
        for path in directory.rglob("segment-*") if directory.name != LOST_NAME else ():
            with contextlib.suppress(FileNotFoundError):
                for marker in set(re.findall(rb"<marker \d+-\d+>", path.read_bytes())):
                    holders[marker].add(directory.name)
    return dict(collections.Counter(map(len, holders.values())))


def test_pause_stops_repair_after_addition():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 256, "--capacity", "256MiB")
    run_epochfs("migration", "set", "--repair-delay", "1s")
    for index in range(2 * FILE_COUNT):
        write_file(get_mount_path(0, f"old-{index}"), b"old" * 100)
    if not IS_CONTROL:
        run_epochfs("migration", "pause")
    for change_index in range(CHANGE_COUNT):
        run_epochfs("local", "add-server", CLUSTER_DIRECTORY, "--count", 3)
        wait_for_command("server", "drain", f"storage-{change_index}")
        wait_until(lambda: get_status()["groups"]["changing"] == 0, 60, "the new members")
        for index in range(FILE_COUNT):
            name = f"{change_index}-{index}"
            write_file(get_mount_path(0, name), f"<marker {name}>".encode() * 100)
    wait_for_health()
    stop_nodes([LOST_NAME])
    wait_for_command("server", "remove", "--lost", LOST_NAME)
    is_repaired = poll_until(lambda: min(count_files_by_copies()) >= 3, 60, 1)
    assert is_repaired, f"files by number of copies: {count_files_by_copies()}"
    wait_for_health()
