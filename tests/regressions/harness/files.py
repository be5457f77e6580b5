"""Calls on files."""

import errno
import fcntl
import os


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
