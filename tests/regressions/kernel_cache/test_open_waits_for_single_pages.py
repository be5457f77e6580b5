"""For another mount's open, the kernel writes the dirty mapped pages in large requests, and not one by one.

No node fails. With CONTROL=1, msync precedes the open.
"""

import mmap
import os
from pathlib import Path

from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL

FILE_BYTES = 64 << 20


def count_read_calls():
    """Returns a count that rises with each request that mount 0 reads from the kernel."""
    fields = dict(line.split(": ") for line in Path(f"/proc/{get_pid('mount-0')}/io").read_text().splitlines())
    return int(fields["syscr"])


def test_open_waits_for_single_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    descriptor = os.open(get_mount_path(0, "data"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    for _ in range(FILE_BYTES >> 20):
        mapping.write(b"x" * (1 << 20))
    initial_count = count_read_calls()
    if IS_CONTROL:
        mapping.flush()
    reader = os.open(get_mount_path(1, "data"), os.O_RDONLY)
    assert os.pread(reader, 1, FILE_BYTES - 1) == b"x"
    request_count, page_count = count_read_calls() - initial_count, FILE_BYTES // mmap.PAGESIZE
    assert request_count < page_count // 2, f"{request_count=} for {page_count=}"
