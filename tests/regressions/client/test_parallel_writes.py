"""The preloaded library's writes bypass the kernel's inode lock, and keep the guarantees of the system call."""

import ctypes
import errno
import mmap
import os
import resource
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.access import use_identity
from harness.cluster import get_json, get_mount_path, get_mount_point, list_names, signal_nodes, start_cluster
from harness.commands import create_quota_tree
from harness.environment import MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.processes import poll_until, run_program, start_process, wait_until
from harness.replacement import replace_first_mount

LIBRARY_PATH = STATE_DIRECTORY / "libepochfs_preload.so"


def start_mounts():
    """Returns the library's `pwrite`. Its data can be an address."""
    source_path = Path(__file__).parents[3] / "preload/epochfs_preload.c"
    run_program("gcc", "-O2", "-shared", "-fPIC", "-o", LIBRARY_PATH, source_path, "-ldl")
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    function = ctypes.CDLL(str(LIBRARY_PATH), use_errno=True).pwrite
    function.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int64]
    function.restype = ctypes.c_ssize_t

    def pwrite(descriptor, data, offset):
        count = function(descriptor, data, 10 if isinstance(data, int) else len(data), offset)
        return count if count >= 0 else -ctypes.get_errno()

    return pwrite


def count_write_calls():
    return int(Path("/proc/thread-self/io").read_text().split("syscw: ")[1].split()[0])


def open_file(pwrite, mount_index=0, flags=os.O_RDWR):
    """The first write is a system call."""
    descriptor = os.open(get_mount_path(mount_index, "file"), flags | os.O_CREAT, 0o666)
    assert pwrite(descriptor, b"\0", 0) == 1
    return descriptor


@pytest.mark.parametrize("mount_count", [1, 2])
def test_records_need_no_write_call_and_raise_the_kernel_size(mount_count):
    pwrite, record_bytes, rank_count = start_mounts(), 47_008, 8
    descriptors = [open_file(pwrite, rank % mount_count) for rank in range(rank_count)]
    records = [os.urandom(record_bytes) for _ in range(20 * rank_count)] + [os.urandom(9 * MIB + 1)]

    def write_records(rank):
        initial_count = count_write_calls()
        for index in range(rank, len(records), rank_count):
            assert pwrite(descriptors[rank], records[index], index * record_bytes) == len(records[index])
        return count_write_calls() - initial_count

    with ThreadPoolExecutor(rank_count) as executor:
        assert list(executor.map(write_records, range(rank_count))) == [0] * rank_count
    # At the kernel's size, this call returns 0 without a request.
    data, target = b"".join(records), os.open(get_mount_path(0, "copy"), os.O_WRONLY | os.O_CREAT)
    assert os.copy_file_range(descriptors[0], target, 10, len(data) - 10) == 10
    assert read_file(get_mount_path(1, "file")) == data


def test_declined_writes_have_the_result_of_the_system_call():
    pwrite, path = start_mounts(), get_mount_path(0, "file")
    descriptor = open_file(pwrite)
    assert pwrite(os.open(path, os.O_RDONLY), b"1", 0) == -errno.EBADF
    assert pwrite(descriptor, 4096, 0) == -errno.EFAULT
    assert pwrite(descriptor, b"1", -1) == -errno.EINVAL
    assert pwrite(descriptor, b"", 100) == 0
    assert pwrite(os.open(path, os.O_WRONLY | os.O_APPEND), b"ab", 0) == 2
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (5, limits[1]))
    count = pwrite(descriptor, b"cdef", 3)
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (count, read_file(path)) == (2, b"\0abcd")

    local_descriptor = os.open(STATE_DIRECTORY / "local", os.O_RDWR | os.O_CREAT)
    assert [pwrite(local_descriptor, b"xy", offset) for offset in (0, 2)] == [2, 2]
    assert os.pread(local_descriptor, 10, 0) == b"xyxy"


def test_write_of_another_user_clears_the_setuid_bit():
    pwrite = start_mounts()
    descriptor = open_file(pwrite)
    os.fchmod(descriptor, 0o4777)
    with use_identity(1000):
        assert pwrite(descriptor, b"1", 0) == 1
    assert os.stat(get_mount_path(1, "file")).st_mode & 0o7777 == 0o777


def test_setuid_bit_is_cleared_before_the_write_unless_the_caller_has_cap_fsetid():
    pwrite = start_mounts()
    descriptor = os.open(create_quota_tree("tree", "--bytes", "1MiB") / "file", os.O_RDWR | os.O_CREAT)
    assert pwrite(descriptor, b"1", 0) == 1
    os.fchmod(descriptor, 0o4777)
    assert pwrite(descriptor, b"2", 0) == 1
    assert os.fstat(descriptor).st_mode & 0o7777 == 0o4777
    # A refused write shows the order.
    with use_identity(1000):
        assert pwrite(descriptor, bytes(2 * MIB), 0) == -errno.EDQUOT
    assert os.fstat(descriptor).st_mode & 0o7777 == 0o777

    for statement in ("os.pwrite(descriptor, b'3', 0)", "os.posix_fallocate(descriptor, 0, 10)"):
        os.fchmod(descriptor, 0o4777)
        script = f"import os; descriptor = os.open('{get_mount_path(0, 'tree/file')}', os.O_RDWR); {statement}"
        options = ["--bounding-set=-fsetid", "--inh-caps=-fsetid", "env", f"LD_PRELOAD={LIBRARY_PATH}"]
        run_program("setpriv", *options, sys.executable, "-c", script)
        assert os.fstat(descriptor).st_mode & 0o7777 == 0o777, statement


def test_write_whose_later_part_fails_returns_its_count():
    pwrite = start_mounts()
    descriptor = os.open(create_quota_tree("tree", "--bytes", "10MiB") / "file", os.O_RDWR | os.O_CREAT)
    assert pwrite(descriptor, b"a", 0) == 1
    count = pwrite(descriptor, b"b" * 64 * MIB, 0)
    assert 0 < count <= 10 * MIB
    assert pwrite(descriptor, b"b" * (64 * MIB - count), count) == -errno.EDQUOT
    assert read_file(get_mount_path(1, "tree/file")) == b"b" * count


def test_write_is_a_cancellation_point():
    start_mounts()
    program_path = STATE_DIRECTORY / "cancelled_writer"
    run_program("gcc", "-O2", "-pthread", "-o", program_path, Path(__file__).with_name("cancelled_writer.c"))
    run_program("env", f"LD_PRELOAD={LIBRARY_PATH}", program_path, get_mount_path(0, "file"), timeout=60)


def test_killed_write_from_an_uncached_mapping_ends_during_an_outage():
    pwrite = start_mounts()
    write_file(get_mount_path(1, "input"), b"i" * 1000)
    (ready_reader, ready_writer), (start_reader, start_writer) = os.pipe(), os.pipe()

    def copy_input():
        descriptor = open_file(pwrite)
        os.fsync(descriptor)
        mapping = mmap.mmap(os.open(get_mount_path(0, "input"), os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
        os.write(ready_writer, b"1")
        os.read(start_reader, 1)
        pwrite(descriptor, ctypes.addressof(ctypes.c_char.from_buffer(mapping)), 1)

    server_names, pid = list_names("storage"), start_process(copy_input)
    os.close(ready_writer)
    assert os.read(ready_reader, 1)
    signal_nodes(signal.SIGSTOP, server_names)
    os.write(start_writer, b"1")
    # The second argument of the `ioctl` is the command.
    wait_until(lambda: " 0xc020ef01 " in Path(f"/proc/{pid}/syscall").read_text(), 60, "the write")
    os.kill(pid, signal.SIGKILL)
    assert poll_until(lambda: os.waitpid(pid, os.WNOHANG)[0] == pid, 40), "the process still exists after SIGKILL"


def test_stores_to_a_mapping_and_writes_keep_each_other():
    pwrite = start_mounts()
    descriptor, write_count = open_file(pwrite), 0
    os.ftruncate(descriptor, 4096)

    def store_bytes():
        for index in range(100):
            # The read on another mount ends the lease of the pages.
            with mmap.mmap(descriptor, 4096) as mapping:
                mapping[index] = 1
            read_file(get_mount_path(1, "file"))

    with ThreadPoolExecutor() as executor:
        stores = executor.submit(store_bytes)
        while not stores.done():
            write_count += 1
            assert pwrite(descriptor, write_count.to_bytes(8), 100) == 8
            assert os.pread(descriptor, 8, 100) == write_count.to_bytes(8)
        stores.result()
    assert read_file(get_mount_path(1, "file"))[:108] == b"\1" * 100 + write_count.to_bytes(8)


def test_append_follows_each_write_that_has_extended_the_file():
    pwrite = start_mounts()
    descriptor, counts, append_count = open_file(pwrite), [], 0
    with ThreadPoolExecutor() as executor:
        writes = executor.submit(lambda: [counts.append(pwrite(descriptor, b"w", n * MIB)) for n in range(1, 201)])
        while not writes.done() and append_count < 5000:
            # Each appended byte is the number of writes that had returned, plus 1.
            append_count += os.pwritev(descriptor, [bytes([len(counts) + 1])], 0, os.RWF_APPEND)
    assert counts == [1] * 200
    parts = [os.pread(descriptor, 5001, index * MIB).rstrip(b"\0") for index in range(201)]
    assert all(part[:1] == b"w" for part in parts[1:])
    assert all(max(part[1:], default=0) <= index + 1 for index, part in enumerate(parts))
    assert sum(len(part[1:]) for part in parts) == append_count


def test_preloaded_program_writes_slabs():
    start_mounts()
    os.environ["LD_PRELOAD"] = str(LIBRARY_PATH)
    options = ["--pattern", "slabs", "--ranks", 8, "--size", "8MiB", "--seed", 1, "--phase", "write,verify"]
    assert get_json("bench", "checkpoint", *map(get_mount_point, range(2)), *options)["verify"]["wrong_bytes"] == 0


def test_writes_continue_across_replacements_of_the_mount():
    pwrite, record_bytes, rank_count, should_stop = start_mounts(), 4700, 4, threading.Event()
    descriptors = [open_file(pwrite) for _ in range(rank_count)]

    def build_record(index):
        return index.to_bytes(4) * (record_bytes // 4)

    def write_records(rank):
        index = rank
        while not should_stop.wait(0.005):
            assert pwrite(descriptors[rank], build_record(index), index * record_bytes) == record_bytes
            index += rank_count
        return range(rank, index, rank_count)

    with ThreadPoolExecutor(rank_count) as executor:
        results = executor.map(write_records, range(rank_count))
        try:
            for _ in range(3):
                replace_first_mount()
        finally:
            should_stop.set()
        indexes = [index for rank_indexes in results for index in rank_indexes]
    initial_count, last_index = count_write_calls(), max(indexes) + 1
    assert pwrite(descriptors[0], build_record(last_index), last_index * record_bytes) == record_bytes
    assert count_write_calls() == initial_count, "the successor has declined the write"
    data = read_file(get_mount_path(1, "file"))
    assert len(data) == (last_index + 1) * record_bytes
    assert all(data.startswith(build_record(index), index * record_bytes) for index in [*indexes, last_index])
