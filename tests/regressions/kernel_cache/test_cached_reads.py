"""The kernel serves the reads of an immutable file, which therefore stays immutable until those descriptors are closed."""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import signal
import struct
import subprocess

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import KIB
from harness.files import read_file, write_file
from harness.processes import Call, Worker, poll_until, run_program
from harness.replacement import replace_first_mount

OLD_DATA, NEW_DATA = (random.Random(seed).randbytes(size) for seed, size in [(1, 300 * KIB + 7), (2, 400 * KIB)])
FS_IOC_SETFLAGS = 0x40086602
LIBC = ctypes.CDLL(None)


def create_immutable_file(*options):
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 4, *options)
    write_file(get_mount_path(2, "file"), OLD_DATA)
    assert poll_until(lambda: run_program("chattr", "+i", get_mount_path(2, "file"), check=False).returncode == 0, 60)


def start_clearing(mount_index):
    return subprocess.Popen(["chattr", "-i", get_mount_path(mount_index, "file")])


def try_clear_flag(path, flags=os.O_NONBLOCK):
    """Returns False after `ETXTBSY`."""
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        fcntl.ioctl(descriptor, FS_IOC_SETFLAGS, struct.pack("l", 0))
    except OSError as error:
        assert error.errno == errno.ETXTBSY, error
        return False
    finally:
        os.close(descriptor)
    return True


def expect_immutable_file(processes):
    with pytest.raises(subprocess.TimeoutExpired):
        processes[0].wait(2)
    assert all(process.poll() is None for process in processes)
    with pytest.raises(PermissionError):
        write_file(get_mount_path(1, "file"), NEW_DATA)


def start_reader(mount_index):
    """Another process has the descriptor, because each `fork` and `execve` of this one would close a copy."""
    reader = Worker()
    path = str(get_mount_path(mount_index, "file"))
    assert reader.evaluate_expression(f"os.read(descriptor := os.open({path!r}, os.O_RDONLY), 8)") == OLD_DATA[:8]
    return reader


def caches_first_page(descriptor):
    assert os.pread(descriptor, 720, 0) == OLD_DATA[:720]
    with mmap.mmap(descriptor, mmap.PAGESIZE, flags=mmap.MAP_PRIVATE) as mapping:
        address, status = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.c_ubyte()
        assert LIBC.mincore(ctypes.c_void_p(address), ctypes.c_size_t(mmap.PAGESIZE), ctypes.byref(status)) == 0
    return bool(status.value & 1)


@pytest.mark.parametrize("reader_index", [0, 2], ids=["other_mount", "mount_of_chattr"])
def test_only_a_plain_descriptor_fills_the_page_cache(reader_index):
    create_immutable_file()
    path = get_mount_path(reader_index, "file")
    for flags in (os.O_NONBLOCK, os.O_DIRECT):
        assert not caches_first_page(os.open(path, os.O_RDONLY | flags))
    descriptor = os.open(path, os.O_RDONLY)
    assert poll_until(lambda: caches_first_page(descriptor), 60)
    assert b"".join(iter(lambda: os.read(descriptor, 720), b"")) == OLD_DATA
    assert os.lseek(descriptor, 0, os.SEEK_END) == len(OLD_DATA)


def test_clearing_waits_for_the_close_on_another_mount():
    """The two calls of `chattr` wait neither for each other, nor for a descriptor with direct reads."""
    create_immutable_file()
    reader = start_reader(1)
    reader.evaluate_expression(f"os.open({str(get_mount_path(1, 'file'))!r}, os.O_RDONLY | os.O_NONBLOCK)")
    processes = [start_clearing(0), start_clearing(2)]
    expect_immutable_file(processes)
    reader.evaluate_expression("os.close(descriptor)")
    assert [process.wait() for process in processes] == [0, 0]
    write_file(get_mount_path(2, "file"), NEW_DATA)
    assert read_file(get_mount_path(1, "file")) == NEW_DATA


def test_clearing_waits_for_another_process_on_its_mount():
    create_immutable_file()
    reader, process = start_reader(0), start_clearing(0)
    expect_immutable_file([process])
    process.kill()
    process.wait()
    reader.evaluate_expression("os.close(descriptor)")
    assert start_clearing(0).wait() == 0
    write_file(get_mount_path(2, "file"), NEW_DATA)
    assert read_file(get_mount_path(0, "file")) == NEW_DATA


def test_own_cached_descriptor_prevents_the_clearing():
    create_immutable_file()
    path = get_mount_path(0, "file")
    assert not try_clear_flag(path, flags=0)
    with pytest.raises(PermissionError):
        write_file(get_mount_path(1, "file"), NEW_DATA)
    assert poll_until(lambda: try_clear_flag(path), 120)
    write_file(get_mount_path(1, "file"), NEW_DATA)
    assert read_file(path) == NEW_DATA


def test_replaced_mount_keeps_the_file_immutable():
    create_immutable_file()
    reader = start_reader(0)
    for _ in range(2):
        replace_first_mount()
    process = start_clearing(2)
    expect_immutable_file([process])
    assert reader.evaluate_expression(f"os.pread(descriptor, 100, {len(OLD_DATA) - 8})") == OLD_DATA[-8:]
    reader.evaluate_expression("os.close(descriptor)")
    assert process.wait() == 0


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["stopped", "killed"])
def test_evicted_mount_returns_no_old_data(signal_number):
    create_immutable_file("--session-timeout", "30s")
    descriptor = os.open(get_mount_path(0, "file"), os.O_RDONLY)
    assert os.read(descriptor, len(NEW_DATA)) == OLD_DATA
    signal_nodes(signal_number, ["mount-0"])
    # `chattr` would wait for the stopped mount when it closes its copy of `descriptor`.
    assert poll_until(lambda: try_clear_flag(get_mount_path(2, "file")), 120)
    write_file(get_mount_path(2, "file"), NEW_DATA)
    reads = {offset: Call(os.pread, descriptor, 8, offset) for offset in (0, len(OLD_DATA) - 4, len(OLD_DATA))}
    for read in reads.values():
        read.wait_for_end(1)
    signal_nodes(signal.SIGCONT, ["mount-0"])
    for offset, read in reads.items():
        assert read.wait_for_end(120)
        assert isinstance(read.error, OSError) or read.result == NEW_DATA[offset : offset + 8], read.describe_outcome()
