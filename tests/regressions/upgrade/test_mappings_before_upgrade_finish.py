"""Before `upgrade finish`, mappings on upgraded mounts work beside other mounts that keep the file open."""

import os
import struct
import subprocess
import sys

import pytest
from harness.cluster import get_mount_path, start_cluster, start_nodes, stop_nodes
from harness.environment import OLD_BINARY
from harness.processes import Worker

pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")

INCREMENT = """
import fcntl, mmap, os, struct, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping, own_offset = mmap.mmap(descriptor, 4096), int(sys.argv[2])
for step_index in range(100):
    mapping[own_offset] = step_index + 1
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    struct.pack_into("Q", mapping, 0, struct.unpack_from("Q", mapping)[0] + 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
"""

# The first page is mapped, and stays. The file's tail has no zeros, and one mount at a time changes its size.
CHANGE_SIZE = """
import fcntl, mmap, os, sys
descriptor, own_offset = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND), int(sys.argv[2])
mapping, (reader, writer) = mmap.mmap(descriptor, 4096), os.pipe()
for step_index in range(100):
    mapping[own_offset] = step_index + 1
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if step_index % 10 == 0:
        os.ftruncate(descriptor, 4100)
    os.write(descriptor, b"x" * 100)
    os.fsync(descriptor)
    size = os.fstat(descriptor).st_size
    assert os.sendfile(writer, descriptor, 4096, 65536) == size - 4096, size
    assert os.read(reader, 65536) == b"x" * (size - 4096), size
    fcntl.flock(descriptor, fcntl.LOCK_UN)
"""


def start_mixed_cluster(new_mount_names):
    start_cluster("--servers", 3, "--mounts", 1 + len(new_mount_names), "--groups", 16, binary=OLD_BINARY)
    stop_nodes(new_mount_names)
    start_nodes(new_mount_names)


def run_on_three_mounts(source):
    commands = [[sys.executable, "-c", source, get_mount_path(index, "file"), str(8 + index)] for index in range(3)]
    processes = [subprocess.Popen(command) for command in commands]
    assert [process.wait() for process in processes] == [0, 0, 0]


def test_mapping_beside_an_older_writer():
    start_mixed_cluster(["mount-1"])
    worker = Worker()
    descriptor = os.open(get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    os.fsync(descriptor)
    mapping = f"__import__('mmap').mmap(os.open('{get_mount_path(1, 'file')}', os.O_RDONLY), 1, prot=1)"
    result = worker.evaluate_expression(f"{mapping}[0]", 20)
    os.close(descriptor)
    assert result == ord("x"), f"the read of the mapping gives {result}"


def test_stores_of_old_and_new_mounts_to_one_page():
    start_mixed_cluster(["mount-1", "mount-2"])
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    run_on_three_mounts(INCREMENT)
    assert struct.unpack("Q3B", os.pread(descriptor, 11, 0)) == (300, 100, 100, 100)
    os.close(descriptor)


def test_size_changes_beside_mappings_of_old_and_new_mounts():
    start_mixed_cluster(["mount-1", "mount-2"])
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x" * 4100)
    run_on_three_mounts(CHANGE_SIZE)
    assert os.pread(descriptor, 5, 7) == b"x" + bytes([100] * 3) + b"x"
    os.close(descriptor)
