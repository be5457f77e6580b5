"""A steady stream of small changes keeps a metadata leader whose large packets are dropped. CONTROL=1 makes none."""

import itertools
import os
import time

from harness.cluster import find_leader_of_complete_service, get_mount_path, list_names, read_log
from harness.environment import IS_CONTROL, log_message
from harness.files import write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import run_forked_call, start_forked_call

FILE_COUNT, TIMEOUT_SECONDS = 200, 120


def update_times():
    for index in itertools.count():
        os.utime(get_mount_path(0, "progress"), (index, index))
        time.sleep(0.2)


def test_small_commits_keep_faulty_leader():
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    leader = find_leader_of_complete_service("metadata")
    os.mkdir(get_mount_path(0, "directory"))
    for name in ["progress", *(f"directory/file-{index}" for index in range(FILE_COUNT))]:
        write_file(get_mount_path(0, name), b"data")
    if not IS_CONTROL:
        start_forked_call(update_times)
    time.sleep(3)
    block_links([(leader, peer) for peer in list_names("map", "metadata", "storage", "mount")], 1500)
    time.sleep(0.5)
    start_time = time.monotonic()
    result = run_forked_call(lambda: os.listdir(get_mount_path(1, "directory")), TIMEOUT_SECONDS)
    log_message(f"listdir gave {result} after {time.monotonic() - start_time:.1f} s", read_log(leader)[-300:])
    assert result == "ok"
