"""`open_by_handle_at` opens an existing file, although the kernel has no copy of its inode, as for an NFS export."""

import ctypes
import errno
import os
import struct

import pytest
from harness.cluster import get_mount_path, get_mount_point, start_cluster

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, MAX_HANDLE_BYTES = -100, 128


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    check_result(LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0))
    return handle


def open_on_other_mount(handle, flags):
    """That mount's kernel has never had the inode."""
    return check_result(LIBC.open_by_handle_at(os.open(get_mount_point(1), os.O_RDONLY), handle, flags))


def test_handle_opens_a_renamed_file():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "file").write_text("content")
    handle = get_handle(get_mount_path(0, "file"))
    get_mount_path(0, "file").rename(get_mount_path(0, "renamed"))
    descriptor = open_on_other_mount(handle, os.O_RDWR)
    assert os.read(descriptor, 100) == b"content"
    os.write(descriptor, b" and more")
    assert get_mount_path(0, "renamed").read_text() == "content and more"


def test_handle_opens_a_nested_directory():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.makedirs(get_mount_path(0, "first/second/third"))
    descriptor = open_on_other_mount(get_handle(get_mount_path(0, "first/second")), os.O_RDONLY)
    assert os.listdir(descriptor) == ["third"]
    assert os.readlink(f"/proc/self/fd/{descriptor}") == str(get_mount_path(1, "first/second"))


def test_handle_of_a_deleted_file_is_stale():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.mknod(get_mount_path(0, "file"))
    handle = get_handle(get_mount_path(0, "file"))
    os.unlink(get_mount_path(0, "file"))
    with pytest.raises(OSError, check=lambda error: error.errno == errno.ESTALE):
        open_on_other_mount(handle, os.O_RDONLY)
