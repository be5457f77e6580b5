"""The only running write fails with EINTR if its caller is uninspected and has received the descriptor.

The mount runs in its own PID namespace, where a launcher opens the file. CONTROL=1 lets the writer open it.
"""

import ctypes
import errno
import os
import socket
import time

import pytest
from harness.cluster import get_mount_path, spawned_processes, start_cluster
from harness.disks import list_fuse_mounts
from harness.environment import IS_CONTROL, log_message
from harness.operations import mount_outside_pid_namespace
from harness.processes import start_process

libc = ctypes.CDLL(None, use_errno=True)


def open_in_mount_namespace(path):
    sender, receiver = socket.socketpair()

    def run_launcher():
        libc.setns(os.open(f"/proc/{spawned_processes['extra-mount'].pid}/ns/pid_for_children", os.O_RDONLY), 0)
        os.waitpid(start_process(lambda: socket.send_fds(sender, [b"x"], [os.open(path, os.O_RDWR)])), 0)

    start_process(run_launcher)
    return socket.recv_fds(receiver, 1, 1)[1][0]


@pytest.mark.parametrize("is_saved", [True, False])
def test_inherited_descriptor_writes_header(is_saved):
    check_header_write(is_saved, has_earlier_call=True)


@pytest.mark.xfail(reason="known issue")
def test_descriptor_from_before_the_first_uninspected_call():
    # Unlike `ismount`, this check sends no request to the mount.
    os.path.ismount = lambda path: path in list_fuse_mounts()
    check_header_write(is_saved=True, has_earlier_call=False)


def check_header_write(is_saved, has_earlier_call):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    path = f"{mount_outside_pid_namespace()}/file"
    if has_earlier_call:
        assert not os.path.exists(path)
    other_descriptor = os.open(get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    descriptor = os.open(path, os.O_RDWR) if IS_CONTROL else open_in_mount_namespace(path)
    os.pwrite(other_descriptor, b"a" * 8192, 0)
    if is_saved:
        os.fsync(other_descriptor)
    time.sleep(2)
    count = libc.pwrite(descriptor, b"header", 6, ctypes.c_long(0))
    log_message(count, errno.errorcode.get(ctypes.get_errno()))
    assert count == 6, f"the write returns {count}"
