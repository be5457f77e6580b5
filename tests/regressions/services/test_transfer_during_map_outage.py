"""Reads of an open file continue while the map service and two metadata members are down. CONTROL=1 stops one member."""

import os
import time

from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    list_names,
    read_log,
    start_cluster,
    stop_nodes,
)
from harness.environment import IS_CONTROL, log_message
from harness.files import write_file
from harness.processes import Call

DATA = b"x" * 200_000


def test_transfer_during_map_outage():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    write_file(path := get_mount_path(0, "file"), DATA)
    write_file(other_path := get_mount_path(0, "other"), DATA)
    leader, map_names, names = find_leader_of_complete_service("metadata"), list_names("map"), list_names("metadata")
    stopped_names = [name for name in names if name != leader][: 1 if IS_CONTROL else 2]
    stop_nodes(stopped_names)
    reader, writer = os.open(path, os.O_RDONLY), os.open(get_mount_path(0, "new"), os.O_WRONLY | os.O_CREAT)
    os.fsync(writer)
    time.sleep(3)
    stop_nodes(map_names)
    blocked_names, deadline = set(), time.monotonic() + 55
    functions = {
        "read": lambda: len(os.pread(reader, len(DATA), 0)),
        "write": lambda: os.write(writer, b"x"),
        "stat": lambda: os.stat(other_path).st_size,
    }
    while time.monotonic() < deadline and len(blocked_names) < len(functions):
        calls = {name: Call(function) for name, function in functions.items() if name not in blocked_names}
        for name, call in calls.items():
            if not call.wait_for_end(6) or call.error:
                log_message(name, call.describe_outcome())
                blocked_names.add(name)
        time.sleep(1)
    for name in names:
        log_message(name, read_log(name)[-500:])
    assert not blocked_names, blocked_names
