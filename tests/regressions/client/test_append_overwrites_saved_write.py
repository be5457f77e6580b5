"""An O_APPEND write goes to the end of the file, so it never replaces bytes that another call has written.

One process writes each record once, at the offset that SEEK_END gives, through an O_DSYNC descriptor. Another
appends with O_APPEND. In any order of the calls, all records of the first process are intact at the end: it may
overwrite an append, but no append may overwrite it. The processes use two mounts; with CONTROL=1 they use the
same one.
"""

import os
import threading

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

RECORD_BYTES, RECORD_COUNT = 512, 1000


def count_overwritten_records(writer_path, appender_path):
    writer = os.open(writer_path, os.O_RDWR | os.O_CREAT | os.O_DSYNC)
    appender, is_finished = os.open(appender_path, os.O_WRONLY | os.O_APPEND), threading.Event()

    def append_records():
        while not is_finished.wait(0.001):
            os.write(appender, b"a" * RECORD_BYTES)

    (thread := threading.Thread(target=append_records)).start()
    offsets = []
    for _ in range(RECORD_COUNT):
        offsets.append(os.lseek(writer, 0, os.SEEK_END))
        assert os.write(writer, b"w" * RECORD_BYTES) == RECORD_BYTES
    is_finished.set()
    thread.join()
    os.close(appender)
    os.close(writer)
    contents = writer_path.read_bytes()
    return sum(contents[offset : offset + RECORD_BYTES] != b"w" * RECORD_BYTES for offset in offsets)


def test_append_overwrites_saved_write():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 64)
    local_count = count_overwritten_records(CLUSTER_DIRECTORY / "local-log", CLUSTER_DIRECTORY / "local-log")
    assert local_count == 0, f"the local file system has overwritten {local_count} records"
    count = count_overwritten_records(get_mount_path(0, "log"), get_mount_path(0 if IS_CONTROL else 1, "log"))
    print(f"overwritten records of {RECORD_COUNT}: {local_count} on the local file system, {count} on epochfs")
    assert not (count), f"O_APPEND writes replaced {count} of {RECORD_COUNT} saved records"
