"""Calls of several requests keep their blocks and appended records whole, with both page limits and for all callers.

With CONTROL=1 each call is one request.
"""

import ctypes
import errno
import functools
import mmap
import os
import random
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.cluster import list_names, spawned_processes, start_cluster, start_nodes, stop_nodes
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import mount_with_options
from harness.processes import signal_processes, start_forked_call, start_process, wait_for_forked_call, wait_until

BLOCK_BYTES, CALL_COUNT = 64 * KIB, 40

with_each_limit = pytest.mark.parametrize("page_count", [256, 4096])
with_each_caller = pytest.mark.parametrize("is_inspected", [True, False])


def start_mounts(page_count, is_inspected):
    """Returns two mount points, and their maximum length of a request."""
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    prefix = [] if is_inspected else ["unshare", "--pid", "--fork"]
    mount_points = [mount_with_options(name, f"--max-pages={page_count}", prefix=prefix) for name in "ab"]
    with open("/proc/self/mounts") as table:
        fields = next(line for line in table if f" {mount_points[0]} " in line).split()[3].split(",")
    return mount_points, next(int(field.removeprefix("max_read=")) for field in fields if "max_read=" in field)


def list_mixed_blocks(data):
    blocks = (data[offset : offset + BLOCK_BYTES] for offset in range(0, len(data), BLOCK_BYTES))
    return [index for index, block in enumerate(blocks) if block.count(block[:1]) != len(block)]


def check_split_block(mount_points, request_bytes, open_flags, other_index):
    """A call at an unaligned offset overwrites a block in two requests, beside other reads and writes of that block."""
    name, length = f"file-{open_flags}-{other_index}", 1000 if IS_CONTROL else request_bytes + 2 * BLOCK_BYTES
    write_file(f"{mount_points[0]}/{name}", bytes(2 * request_bytes))
    writer = os.open(f"{mount_points[0]}/{name}", os.O_WRONLY | open_flags)
    other = os.open(f"{mount_points[other_index]}/{name}", os.O_RDWR)

    def write_calls():
        for value in range(1, 1 + CALL_COUNT):
            assert os.pwrite(writer, bytes([value]) * length, 30_000) == length

    with ThreadPoolExecutor() as executor:
        calls, read_count = executor.submit(write_calls), 0
        while not calls.done():
            read_count += 1
            if read_count % 8 == 0:
                os.pwrite(other, b"\xff" * BLOCK_BYTES, request_bytes)
            assert not list_mixed_blocks(os.pread(other, BLOCK_BYTES, request_bytes)), f"{name}: read {read_count}"
    calls.result()
    for descriptor in writer, other:
        os.close(descriptor)


@with_each_limit
@with_each_caller
def test_block_between_two_requests_never_mixes(page_count, is_inspected):
    mount_points, request_bytes = start_mounts(page_count, is_inspected)
    for open_flags in 0, os.O_DSYNC:
        for other_index in 0, 1:
            check_split_block(mount_points, request_bytes, open_flags, other_index)


@with_each_limit
@with_each_caller
def test_call_that_ends_with_a_full_request_delays_no_other(page_count, is_inspected):
    """No later request shows the end of the call. Only a call barrier ends the protection of its last block."""
    mount_points, request_bytes = start_mounts(page_count, is_inspected)
    for index, mount_point in enumerate(mount_points):
        writer = os.open(f"{mount_points[0]}/{index}", os.O_WRONLY | os.O_CREAT)
        for value in range(1, 4):
            data = bytes([value]) * request_bytes
            assert os.pwrite(writer, data, 100) == len(data)
            assert read_file(f"{mount_point}/{index}")[100:] == data
            # After a timeout, this request would be refused as the rest of that call.
            assert pwrite_once(writer, b"x", 100 + len(data)) == 1
            os.ftruncate(writer, 0)


def pwrite_once(descriptor, data, offset):
    """Unlike `os.pwrite`, it does not repeat the call after EINTR."""
    libc = ctypes.CDLL(None, use_errno=True)
    count = libc.pwrite(descriptor, data, ctypes.c_size_t(len(data)), ctypes.c_long(offset))
    return count if count >= 0 else errno.errorcode[ctypes.get_errno()]


@with_each_limit
def test_killed_block_aligned_write_leaves_whole_blocks(page_count):
    mount_points, request_bytes = start_mounts(page_count, True)
    buffers = [bytes([value]) * (BLOCK_BYTES if IS_CONTROL else 4 * request_bytes) for value in b"ab"]
    write_file(f"{mount_points[0]}/file", buffers[0])

    def write_forever():
        descriptor = os.open(f"{mount_points[0]}/file", os.O_WRONLY)
        while True:
            for buffer in buffers:
                os.pwrite(descriptor, buffer, 0)

    for round_index in range(20):
        pid = start_process(write_forever)
        time.sleep(0.05 + round_index / 1000)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        assert not list_mixed_blocks(read_file(f"{mount_points[1]}/file")), f"round {round_index}"


@with_each_limit
@with_each_caller
def test_appends_of_several_requests_are_whole(page_count, is_inspected):
    mount_points, request_bytes = start_mounts(page_count, is_inspected)
    # The second length ends each call with a full request.
    for index, length in enumerate([1000] if IS_CONTROL else [2 * request_bytes + 1000, 2 * request_bytes]):
        open_flags = [os.O_WRONLY | os.O_CREAT | os.O_APPEND | flag for flag in (0, os.O_DSYNC)]
        descriptors = [os.open(f"{path}/{index}", flags) for path in mount_points for flags in open_flags]

        def append_records(value, descriptor, length=length):
            return [os.write(descriptor, bytes([value]) * length) for _ in range(3)]

        with ThreadPoolExecutor() as executor:
            assert list(executor.map(append_records, range(4), descriptors)) == [[length] * 3] * 4
        data = read_file(f"{mount_points[0]}/{index}")
        records = [data[offset : offset + length] for offset in range(0, len(data), length)]
        assert sorted(record[0] for record in records if record.count(record[:1]) == length) == sorted([*range(4)] * 3)


@with_each_limit
@with_each_caller
def test_unaligned_records_of_two_writers_keep_their_bytes(page_count, is_inspected):
    """Only writers have the file open, so claims can protect the blocks."""
    mount_points, request_bytes = start_mounts(page_count, is_inspected)
    length, record_count = 1000 if IS_CONTROL else request_bytes + 47_008, 12
    descriptors = [os.open(f"{mount_point}/file", os.O_WRONLY | os.O_CREAT) for mount_point in mount_points]

    def write_records(rank):
        for index in range(rank, record_count, 2):
            assert os.pwrite(descriptors[rank], bytes([index]) * length, index * length) == length
        os.close(descriptors[rank])

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_records, range(2)))
    assert read_file(f"{mount_points[0]}/file") == b"".join(bytes([index]) * length for index in range(record_count))


@with_each_limit
def test_stalled_call_shows_only_whole_blocks(page_count):
    """The buffer of the second request is a mapping of a stopped mount."""
    mount_points, request_bytes = start_mounts(page_count, True)
    length, source_mount_point = 3 * request_bytes + 1000, mount_with_options("source-mount")
    write_file(f"{mount_points[0]}/source", b"s" * length)
    write_file(f"{mount_points[0]}/file", bytes(2 * length))
    writer, other = (os.open(f"{mount_point}/file", os.O_RDWR) for mount_point in mount_points)
    assert os.pread(other, 1, 0) == b"\0"
    buffer = mmap.mmap(os.open(f"{source_mount_point}/source", os.O_RDONLY), length, prot=mmap.PROT_READ)
    buffer.madvise(mmap.MADV_RANDOM)
    assert buffer[: request_bytes + BLOCK_BYTES].count(b"s") == request_bytes + BLOCK_BYTES
    source_pid = spawned_processes["source-mount"].pid
    signal_processes(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP, [source_pid])

    def write_buffer():
        assert os.pwrite(writer, buffer, 30_000) == length

    # The stalled page fault holds its process's address space lock.
    call = start_forked_call(write_buffer)
    wait_until(lambda: os.pread(other, 1, request_bytes) == b"s", 60, "the first request")
    assert os.pread(other, BLOCK_BYTES, request_bytes) == b"s" * BLOCK_BYTES
    os.pwrite(other, b"o" * BLOCK_BYTES, request_bytes)
    os.kill(source_pid, signal.SIGCONT)
    assert wait_for_forked_call(call, 60) == "ok"
    assert os.pread(other, 2 * BLOCK_BYTES, request_bytes) == b"o" * BLOCK_BYTES + b"s" * BLOCK_BYTES


@with_each_caller
def test_split_block_stays_whole_while_servers_restart(is_inspected):
    """Each restart changes the configuration of all groups, which ends the locks on the servers."""
    mount_points, request_bytes = start_mounts(256, is_inspected)

    def check_until_stopped():
        while not os.path.exists(STATE_DIRECTORY / "stop"):
            check_split_block(mount_points, request_bytes, 0, 1)

    # A restarted server must not inherit a descriptor with unsaved writes.
    checks = start_forked_call(check_until_stopped)
    for name in list_names("storage"):
        write_file(f"{mount_points[1]}/{name}", bytes(4 * request_bytes))
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    (STATE_DIRECTORY / "stop").touch()
    assert wait_for_forked_call(checks, 120) == "ok"


@with_each_limit
def test_call_that_ends_after_a_full_request_writes_no_further_byte(page_count):
    """`RLIMIT_FSIZE` or an unreadable page ends the call at the end of its first request, or shortly after it."""
    mount_points, request_bytes = start_mounts(page_count, True)
    buffer = mmap.mmap(-1, 2 * request_bytes)
    buffer.write(b"w" * len(buffer))

    def write_with_limit(path, length):
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100 + length, 100 + length))
        assert os.pwrite(os.open(path, os.O_WRONLY), buffer, 100) == length

    def write_with_unreadable_page(path, length):
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + length
        assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address), ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
        assert os.pwrite(os.open(path, os.O_WRONLY), buffer, 100) == length

    for write in write_with_limit, write_with_unreadable_page:
        for length in request_bytes, request_bytes + mmap.PAGESIZE:
            write_file(path := f"{mount_points[0]}/{write.__name__}-{length}", b"")
            assert wait_for_forked_call(start_forked_call(functools.partial(write, path, length)), 60) == "ok"
            assert read_file(f"{mount_points[1]}/{write.__name__}-{length}") == bytes(100) + b"w" * length


@with_each_limit
def test_unaligned_calls_of_each_kind_write_their_own_bytes(page_count):
    mount_points, request_bytes = start_mounts(page_count, True)
    data = random.Random(1).randbytes(2 * request_bytes + 1000)
    segments = [data[offset : offset + len(data) // 1000] for offset in range(0, len(data), len(data) // 1000)]
    descriptor = os.open(f"{mount_points[0]}/file", os.O_WRONLY | os.O_CREAT)
    counts = [os.write(descriptor, b"x"), os.write(descriptor, data), os.write(descriptor, data)]
    counts += [os.writev(descriptor, segments), os.pwritev(descriptor, segments, 1 + 3 * len(data))]
    assert counts == [1] + [len(data)] * 4
    assert read_file(f"{mount_points[1]}/file") == b"x" + data * 4
