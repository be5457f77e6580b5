"""One thread maps a file while another one overwrites it. CONTROL=1 maps another file."""

import ctypes
import mmap
import os
import time
from pathlib import Path

import pytest
from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.files import write_file
from harness.processes import Call, poll_until, start_forked_call

LOAD_SECONDS, TIMEOUT_SECONDS = 3, 120
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def repeat_write(call, deadline):
    descriptor = os.open(get_mount_path(0, "file"), os.O_WRONLY)
    data = b"b" * (2 * MIB)
    while time.monotonic() < deadline:
        if call == "pwritev":
            os.pwritev(descriptor, [b"header", b"record"], 0)
        else:
            os.pwrite(descriptor, data, 0)


def repeat_mapping(deadline):
    while time.monotonic() < deadline:
        descriptor = os.open(get_mount_path(0, "other" if IS_CONTROL else "file"), os.O_RDONLY)
        address = libc.mmap(None, ctypes.c_size_t(MIB), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(MIB)) == 0
        os.close(descriptor)
        time.sleep(0.002)


def run_threads(call):
    deadline = time.monotonic() + LOAD_SECONDS
    for thread in [Call(repeat_write, call, deadline), Call(repeat_mapping, deadline)]:
        thread.join()
        assert not thread.error, thread.error


def log_blocked_threads(pid):
    for task in Path(f"/proc/{pid}/task").iterdir():
        if (task / "stat").read_text().rsplit(")", 1)[1].split()[0] == "D":
            log_message((task / "comm").read_text().strip(), (task / "stack").read_text())


@pytest.mark.parametrize("call", ["pwritev", "pwrite"])
def test_mmap_beside_a_write_of_another_thread_returns(call):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    for name in ["file", "other"]:
        write_file(get_mount_path(0, name), b"a" * (4 * MIB))
    process = start_forked_call(lambda: run_threads(call))
    if not poll_until(lambda: process.exitcode is not None, TIMEOUT_SECONDS):
        log_blocked_threads(process.pid)
        log_blocked_threads(get_pid("mount-0"))
        process.kill()
        has_ended = poll_until(lambda: process.exitcode is not None, 3)
        raise AssertionError(f"mmap and {call} are blocked after {TIMEOUT_SECONDS} s; ended by SIGKILL: {has_ended}")
    assert process.exitcode == 0
