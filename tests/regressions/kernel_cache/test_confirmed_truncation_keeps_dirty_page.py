"""A dirty page replaces bytes that were saved after another mount's truncation to 0 had returned.

Mount 0 has a dirty page, and its growing `ftruncate` waits for the paused mount 3. Mount 1 truncates to 0, and mount 2 writes
one byte in another page. Mount 0 is then paused while mount 1 rewrites the file. CONTROL=1 leaves out the write of mount 2.
"""

import mmap
import os
import signal
import time

from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, log_message
from harness.files import read_file, write_file
from harness.processes import Call

FILE_BYTES, NEW_BYTES = 64 * KIB, 16 * KIB


def rewrite_file(descriptor):
    os.ftruncate(descriptor, 0)
    log_message("the truncation to 0 has returned")
    os.pwrite(descriptor, b"b" * NEW_BYTES, 0)
    os.fsync(descriptor)
    log_message("the new bytes are saved")


def test_save_after_a_returned_truncation_is_kept():
    start_cluster("--servers", 3, "--mounts", 4, "--groups", 8)
    write_file(get_mount_path(0, "file"), b"a" * FILE_BYTES)
    os.open(get_mount_path(3, "file"), os.O_RDONLY)
    descriptors = [os.open(get_mount_path(index, "file"), os.O_RDWR) for index in range(3)]
    mapping = mmap.mmap(descriptors[0], FILE_BYTES)
    mapping[8 * KIB] = ord("s")
    signal_nodes(signal.SIGSTOP, ["mount-3"])
    calls = [Call(os.ftruncate, descriptors[0], 2 * FILE_BYTES)]
    time.sleep(0.2)
    calls.append(Call(rewrite_file, descriptors[1]))
    time.sleep(0.3)
    if not IS_CONTROL:
        os.pwrite(descriptors[2], b"c", FILE_BYTES - 1)
        calls.append(Call(os.fsync, descriptors[2]))
    time.sleep(0.2)
    # Mount 0 learns the current size.
    Call(os.pread, descriptors[0], 1, FILE_BYTES - 1)
    Call(os.fstat, descriptors[0])
    time.sleep(3.5)
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    time.sleep(0.1)
    signal_nodes(signal.SIGCONT, ["mount-3"])
    time.sleep(0.5)
    log_message("mount 0 resumes")
    signal_nodes(signal.SIGCONT, ["mount-0"])
    for call in calls:
        assert call.wait_for_end(30) and not call.error, call.describe_outcome()
    os.fsync(descriptors[0])
    data = read_file(get_mount_path(3, "file"))[:NEW_BYTES]
    assert data == b"b" * NEW_BYTES, f"{data.count(b'a')} of {len(data)} bytes are from before the truncation"
