"""A mount dies with many saved files open. After its eviction, a read of the newest one must not wait for the trims of all.

CONTROL=1 closes the files first.
"""

import multiprocessing
import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, list_session_ids, show_epochfs, start_cluster, stop_nodes
from harness.environment import IS_CONTROL, log_message
from harness.metrics import sum_metric
from harness.processes import Call, start_process

FILE_COUNT, FILE_BYTES = 2048, 512


def create_file(name):
    descriptor = os.open(get_mount_path(1, name), os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    os.fsync(descriptor)
    if IS_CONTROL:
        os.close(descriptor)


def hold_files(ready_event):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_COUNT, 2 * FILE_COUNT))
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(create_file, map(str, range(FILE_COUNT))))
    create_file("newest")
    ready_event.set()
    signal.pause()


def read_newest_file():
    """Returns the file's size, and the number of files that were trimmed by the end of the read."""
    return len(get_mount_path(0, "newest").read_bytes()), sum_metric("metadata", "epochfs_metadata_truncations")


def test_awaited_file_is_trimmed_first():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    [session_id] = list_session_ids("mount-1")
    start_process(hold_files, ready_event := multiprocessing.Event())
    assert ready_event.wait(180), f"{FILE_COUNT} files were not created within 180 s"
    initial_trim_count = sum_metric("metadata", "epochfs_metadata_truncations")
    stop_nodes(["mount-1"])

    call = Call(read_newest_file)
    show_epochfs("client", "evict", session_id, timeout=60)
    assert call.wait_for_end(120) and not call.error, call.describe_outcome()
    size, trim_count = call.result
    log_message(f"the read has waited for {trim_count - initial_trim_count:.0f} trims")
    assert size == FILE_BYTES and trim_count - initial_trim_count < FILE_COUNT / 2
