"""A process is killed in an `ftruncate` that waits for a paused server. CONTROL=1 does not kill it."""

import mmap
import os
import signal
import time

from harness.cluster import get_mount_path, list_names, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB
from harness.files import read_file, write_file
from harness.processes import start_process

NEW_SIZE, OFFSET = 4096, 65536


def test_mapping_has_no_bytes_from_before_a_truncation():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    paused_names = list_names("storage")[:1]
    write_file(get_mount_path(0, "file"), b"a" * MIB)
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR)
    mapping = mmap.mmap(descriptor, MIB)
    assert mapping[:] == b"a" * MIB

    signal_nodes(signal.SIGSTOP, paused_names)
    pid = start_process(os.ftruncate, descriptor, NEW_SIZE)
    time.sleep(0.2)
    if not IS_CONTROL:
        os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    signal_nodes(signal.SIGCONT, paused_names)
    os.waitpid(pid, 0)
    if os.pread(descriptor, 1, OFFSET):
        # The process was killed before its truncation had started.
        os.ftruncate(descriptor, NEW_SIZE)

    sent_bytes = os.sendfile(os.memfd_create("copy"), descriptor, 0, MIB)
    os.ftruncate(descriptor, MIB)
    os.fsync(descriptor)
    assert os.pread(descriptor, 4, OFFSET) == bytes(4)
    mapped_data = mapping[OFFSET : OFFSET + 4]
    mapping[OFFSET] = ord("b")
    mapping.flush()
    saved_data = read_file(get_mount_path(1, "file"))[OFFSET : OFFSET + 4]
    results = (sent_bytes, mapped_data, saved_data)
    assert results == (NEW_SIZE, bytes(4), b"b\0\0\0"), f"sendfile count, mapped bytes and saved bytes: {results}"
