"""A healthy mount's mapping and sendfile return old bytes after another mount's save, while its write buffer is
full.

Mount 0 writes 16 other files at the disks' limit of 10 MiB/s. It has stored to pages 0 to 3 of a mapping, and has
read page 100. Mount 1 then overwrites page 100, appends, and calls fsync. No node is stopped or cut off. With
CONTROL=1 mount 0 does not store to the mapping.
"""

import mmap
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL, MIB

PAGE_BYTES, WRITER_COUNT, ROUND_COUNT = 4096, 16, 3
READ_OFFSET, FILE_BYTES = 100 * PAGE_BYTES, 100 * PAGE_BYTES + 100


def test_stale_mapping_behind_full_buffer():
    start_cluster(
        "--servers", 3, "--mounts", 2, "--groups", 64, "--disk-bandwidth", "10MiB", "--memory-limit", "128MiB"
    )
    files, memory_file, failure_count = [], os.memfd_create("target"), 0
    for round_index in range(ROUND_COUNT):
        writer = os.open(get_mount_path(1, f"file-{round_index}"), os.O_RDWR | os.O_CREAT)
        os.write(writer, b"o" * FILE_BYTES)
        os.fsync(writer)
        reader = os.open(get_mount_path(0, f"file-{round_index}"), os.O_RDWR)
        files.append((writer, reader, mmap.mmap(reader, FILE_BYTES)))
    progress = memoryview(mmap.mmap(-1, 8 * WRITER_COUNT)).cast("Q")
    for writer_index in range(WRITER_COUNT):
        if os.fork() == 0:
            descriptor = os.open(get_mount_path(0, f"checkpoint-{writer_index}"), os.O_WRONLY | os.O_CREAT)
            while progress[writer_index] < 48 * MIB:
                progress[writer_index] += os.write(descriptor, b"c" * (4 * MIB))
            os._exit(0)
    deadline = time.monotonic() + 60
    while sum(progress) < 248 * MIB:
        assert time.monotonic() < deadline, "the write buffer did not fill in 60 s"
        time.sleep(0.1)
    time.sleep(1)
    for round_index, (writer, reader, mapping) in enumerate(files):
        assert mapping[READ_OFFSET] == mapping[0] == ord("o")
        for page_index in range(0 if IS_CONTROL else 4):
            mapping[page_index * PAGE_BYTES] = ord("a")
        assert mapping[READ_OFFSET] == ord("o")
        os.pwrite(writer, b"n" * 200, READ_OFFSET)
        start_time = time.monotonic()
        os.fsync(writer)
        save_seconds, mapped_data = time.monotonic() - start_time, mapping[READ_OFFSET : READ_OFFSET + 4]
        os.lseek(memory_file, 0, os.SEEK_SET)
        sent_data = os.pread(memory_file, os.sendfile(memory_file, reader, FILE_BYTES - 2, 4), 0)
        print(
            f"round {round_index}: fsync took {save_seconds:.1f} s; expected b'nnnn'; the mapping has {mapped_data}, and sendfile returns {sent_data}"
        )
        failure_count += (mapped_data, sent_data) != (b"nnnn", b"nnnn")
    assert failure_count == 0, f"{failure_count} of {ROUND_COUNT} reads after a save returned old bytes"
