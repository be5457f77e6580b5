"""A save does not wait for a paused mount that has just opened a small file, whose sendfile then returns old data.

Mount 1 polls a small file, so that its opens are deferred under a directory lease. It is paused directly after an open.
Mount 0 then writes the file and calls fsync and close. With CONTROL=1, 200 ms lie between the open and the pause.
"""

import os
import signal
import threading
import time

import pytest
from harness.cluster import find_leader, get_mount_path, get_pid, start_cluster, start_nodes, stop_nodes
from harness.environment import IS_CONTROL
from harness.files import read_file, write_file
from harness.processes import signal_processes

PAUSE_SECONDS = 3
ROUND_COUNT = 5
NEW_DATA = b"NEW DATA"


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, 0, 100), 0)


def read_after_save(name, old_data, replaces_leader, move=None):
    leader_names = [find_leader("metadata")] if replaces_leader else []
    writer_path, reader_path, pid = get_mount_path(0, name), get_mount_path(1, name), get_pid("mount-1")
    write_file(writer_path, old_data)
    end_time = time.monotonic() + 2.5
    while time.monotonic() < end_time:
        read_file(reader_path)
        time.sleep(0.002)
    previous_descriptor = os.open(reader_path, os.O_RDONLY)
    assert read_with_sendfile(previous_descriptor) == old_data
    descriptor = os.open(reader_path, os.O_RDONLY)
    os.close(previous_descriptor)
    time.sleep(0.2 if IS_CONTROL else 0.008)
    signal_processes(signal.SIGSTOP, [pid])
    stop_nodes(leader_names)
    timer = threading.Timer(PAUSE_SECONDS * (1 + replaces_leader), os.kill, (pid, signal.SIGCONT))
    timer.start()
    if move:
        writer_path = get_mount_path(0, f"other/{name}")
        getattr(os, move)(get_mount_path(0, name), writer_path)
    write_file(writer_path, NEW_DATA)
    data = read_with_sendfile(descriptor)
    timer.join()
    os.close(descriptor)
    if replaces_leader:
        start_nodes(leader_names)
    return data


@pytest.mark.parametrize(("old_text", "replaces_leader"), [("", False), ("old data", False), ("", True)])
def test_save_skips_deferred_open(old_text, replaces_leader):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    results = [read_after_save(f"file-{index}", old_text.encode(), replaces_leader) for index in range(ROUND_COUNT)]
    assert set(results) == {NEW_DATA}, f"after the save of {NEW_DATA}, sendfile has returned {results}"


@pytest.mark.parametrize(("move", "replaces_leader"), [("rename", False), ("link", False), ("rename", True)])
def test_save_after_a_move_skips_deferred_open(move, replaces_leader):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "other").mkdir()
    results = [read_after_save(f"file-{index}", b"", replaces_leader, move) for index in range(ROUND_COUNT)]
    assert set(results) == {NEW_DATA}, f"after the save of {NEW_DATA}, sendfile has returned {results}"
