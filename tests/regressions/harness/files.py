"""Calls on files."""

import ctypes
import errno
import fcntl
import os

KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 1, 2, 16
LIBC = ctypes.CDLL(None, use_errno=True)


def write_file(path, data, offset=0):
    """Creates the file if necessary, and writes and saves `data`. It does not truncate the file."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        view = memoryview(data)
        while view:
            view = view[os.pwrite(descriptor, view, offset + len(data) - len(view)) :]
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_with_flags(path, flags, data):
    """Opens the file for writing with `flags`, writes `data` and closes it."""
    descriptor = os.open(path, os.O_WRONLY | flags)
    try:
        while data:
            data = data[os.write(descriptor, data) :]
    finally:
        os.close(descriptor)


def create_empty_files(directory, count, prefix="file"):
    for index in range(count):
        os.mknod(directory / f"{prefix}-{index}")


def call_fallocate(descriptor, offset, length, mode=0):
    """`os.posix_fallocate` would write zeros after `EOPNOTSUPP`."""
    if LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def get_outcome(function, *arguments):
    """Returns "ok", or the name of the errno."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def check_file(path, expected_data):
    """Raises EBADMSG if the file has other contents."""
    if read_file(path) != expected_data:
        raise OSError(errno.EBADMSG, f"{path} has wrong bytes")


def try_lock(descriptor):
    """Returns whether a non-blocking, exclusive fcntl lock is granted."""
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        return False
    return True
