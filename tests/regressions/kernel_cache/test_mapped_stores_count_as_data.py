"""`st_blocks`, `SEEK_DATA` and `SEEK_HOLE` include the stores to a mapping that the kernel has not written yet."""

import os

from harness.cluster import get_mount_path, get_mount_point, start_cluster
from harness.environment import GIB, MIB, STATE_DIRECTORY
from harness.files import read_file
from harness.processes import Worker, run_program


def start_writer(name, size, offset, length):
    """Makes the calls of `numpy.memmap`, in a process that keeps running."""
    writer = Worker()
    descriptor = writer.evaluate_expression(f"os.open('{get_mount_path(0, name)}', os.O_RDWR | os.O_CREAT)")
    writer.evaluate_expression(f"os.ftruncate({descriptor}, {size})")
    writer.evaluate_expression(f"os.fsync({descriptor})")
    writer.evaluate_expression(f"globals().update(mapping=__import__('mmap').mmap({descriptor}, 0))")
    writer.evaluate_expression(f"mapping.seek({offset}) and None")
    writer.evaluate_expression(f"mapping.write(b'x' * {length})")
    return writer


def test_sparse_copies_have_mapped_stores():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    writers, archive_path = [], STATE_DIRECTORY / "archive.tar"
    for mount_index in range(2):
        writers += [start_writer(f"{tool}-{mount_index}", 4 * MIB, 0, 4 * MIB) for tool in ("tar", "cp")]
        statuses = [os.stat(get_mount_path(index, f"tar-{mount_index}")) for index in range(2)]
        assert [status.st_blocks * 512 for status in statuses] == [4 * MIB] * 2
        assert statuses[0].st_mtime_ns == statuses[1].st_mtime_ns
        run_program("tar", "--sparse", "-C", get_mount_point(mount_index), "-cf", archive_path, f"tar-{mount_index}")
        run_program("tar", "-C", STATE_DIRECTORY, "-xf", archive_path)
        run_program("cp", get_mount_path(mount_index, f"cp-{mount_index}"), STATE_DIRECTORY)
        for tool in ("tar", "cp"):
            assert read_file(STATE_DIRECTORY / f"{tool}-{mount_index}") == b"x" * 4 * MIB, tool

    # The pages that were never mapped stay holes.
    descriptor = os.open(get_mount_path(0, "sparse"), os.O_RDONLY | os.O_CREAT)
    writers.append(start_writer("sparse", GIB, 512 * MIB, MIB))
    assert MIB <= os.fstat(descriptor).st_blocks * 512 < 256 * MIB
    start_offset = os.lseek(descriptor, 0, os.SEEK_DATA)
    assert 256 * MIB < start_offset <= 512 * MIB
    assert 513 * MIB <= os.lseek(descriptor, start_offset, os.SEEK_HOLE) < 768 * MIB
    assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 0
