"""After a chown on another mount, the former owner can still change the mode, group and times through a descriptor.

User 1001 opens its file and its directory read-only on mount 0. Root gives them to user 1002 with mode 0700 on
mount 1. Two seconds later user 1001 calls fchmod, fchown or futimens. With CONTROL=1 root uses mount 0.
"""

import contextlib
import errno
import os
import time

from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL

OLD_USER_ID, NEW_USER_ID = 1001, 1002
CALLS = {
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o777),
    "fchown": lambda descriptor: os.fchown(descriptor, OLD_USER_ID, OLD_USER_ID),
    "futimens": lambda descriptor: os.utime(descriptor, (1, 1)),
}


@contextlib.contextmanager
def use_old_user():
    os.setegid(OLD_USER_ID)
    os.seteuid(OLD_USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def test_former_owner_changes_mode():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    cases = []
    for call_name in CALLS:
        for kind, create_node in [("file", os.mknod), ("directory", os.mkdir)]:
            create_node(path := get_mount_path(0, name := f"{kind}-{call_name}"), 0o700)
            os.chown(path, OLD_USER_ID, OLD_USER_ID)
            with use_old_user():
                cases.append((name, call_name, os.open(path, os.O_RDONLY)))
            os.chown(get_mount_path(0 if IS_CONTROL else 1, name), NEW_USER_ID, NEW_USER_ID)
    time.sleep(2)
    failure_count = 0
    for name, call_name, descriptor in cases:
        try:
            with use_old_user():
                CALLS[call_name](descriptor)
            result, failure_count = "succeeded", failure_count + 1
        except OSError as error:
            result = errno.errorcode[error.errno]
        status = os.stat(get_mount_path(1, name))
        print(
            f"{name}: {result}; now owner {status.st_uid}, mode {status.st_mode & 0o7777:o}, mtime {status.st_mtime:.0f}"
        )
    assert failure_count == 0, f"{failure_count} of {len(cases)} calls of the former owner succeeded"
