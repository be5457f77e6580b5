"""`SEEK_END` beside an eviction returns the file's size, or fails. CONTROL=1 leaves the evictions out."""

import contextlib
import multiprocessing
import os
import time

from harness.cluster import get_mount_path, list_session_ids, run_epochfs, start_cluster
from harness.environment import IS_CONTROL
from harness.files import write_file

FILE_BYTES, PROCESS_COUNT, EVICTION_COUNT = 100_000, 4, 100


def repeat_seek(reported_size):
    while True:
        with contextlib.suppress(OSError), open(get_mount_path(1, "file"), "rb", buffering=0) as file:
            while (size := file.seek(0, os.SEEK_END)) == FILE_BYTES:
                pass
            reported_size.value = size


def test_seek_to_the_end_beside_an_eviction_returns_no_other_size():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    reported_size = multiprocessing.RawValue("q", FILE_BYTES)
    for _ in range(PROCESS_COUNT):
        multiprocessing.Process(target=repeat_seek, args=(reported_size,), daemon=True).start()
    for index in range(EVICTION_COUNT):
        time.sleep(0.2)
        for session_id in [] if IS_CONTROL else list_session_ids("mount-1"):
            run_epochfs("client", "evict", session_id)
        assert reported_size.value == FILE_BYTES, f"SEEK_END returns {reported_size.value} at eviction {index}"
