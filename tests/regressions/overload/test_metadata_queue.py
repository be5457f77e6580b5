"""A mount's requests wait on a slow connection to the metadata leader for longer than the timeout of one attempt."""

import math
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import list_names, start_cluster
from harness.environment import IS_CONTROL, KIB
from harness.metrics import sum_metric
from harness.processes import Call
from harness.proxy import mount_behind_proxy

VALUE = bytes(range(256)) * 16
SESSION_TIMEOUT_SECONDS = 20


def mount_with_rate_limit(*options):
    """Returns the mount point, and the shared value that limits the bytes per second of each connection."""
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4, *options)
    rate = multiprocessing.Value("d", math.inf)
    return mount_behind_proxy(list_names("metadata"), lambda _: 0, get_request_rate=lambda: rate.value), rate


def create_files(directory, count):
    paths = [directory / f"rank-{index}" for index in range(count)]
    for path in paths:
        path.touch()
    return paths


def set_attributes(paths, thread_count):
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda path: os.setxattr(path, "user.value", VALUE), paths))


def test_queued_requests_do_not_evict_mount():
    """The connection needs over 256 s for all requests. CONTROL=1 leaves the rate limit out."""
    mount_point, rate = mount_with_rate_limit("--session-timeout", f"{SESSION_TIMEOUT_SECONDS}s")
    paths = create_files(mount_point, 64)
    descriptor = os.open(mount_point / "output", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"unsaved")

    rate.value = math.inf if IS_CONTROL else KIB
    call = Call(set_attributes, paths, len(paths))
    time.sleep(SESSION_TIMEOUT_SECONDS + 15)
    rate.value = math.inf

    assert sum_metric("metadata", "epochfs_metadata_timed_out_sessions_total") == 0
    assert call.wait_for_end(120) and not call.error, call.describe_outcome()
    os.fsync(descriptor)
    assert [os.getxattr(path, "user.value") for path in paths] == [VALUE] * len(paths)


def test_queued_requests_make_progress():
    """The connection needs 17 s for all requests. CONTROL=1 sends half of them, one at a time."""
    mount_point, rate = mount_with_rate_limit()
    paths = create_files(mount_point, 8 if IS_CONTROL else 16)

    rate.value = 4 * KIB
    call = Call(set_attributes, paths, 1 if IS_CONTROL else len(paths))
    assert call.wait_for_end(45) and not call.error, call.describe_outcome()
