"""A mount has its own PID namespace and the host's /proc. A caller in that namespace has the PID of a host process.

With CONTROL=1 the mount is in the host's PID namespace.
"""

import ctypes
import os
import signal
from pathlib import Path

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import mount_outside_pid_namespace
from harness.processes import run_forked_call, start_process

OLD_USER_ID, NEW_USER_ID, MIN_PID, CLONE_NEWPID = 1001, 1002, 500, 0x20000000


def enter_pid_namespace_of_mount():
    """It applies to the children of this process."""
    own_namespace = os.readlink("/proc/self/ns/pid")
    for path in Path("/proc").glob("[0-9]*/ns/pid"):
        if path.exists() and os.readlink(path) != own_namespace:
            assert ctypes.CDLL(None).setns(os.open(path, os.O_RDONLY), CLONE_NEWPID) == 0
            return


def change_mode_with_pid(descriptor, pid):
    """Calls fchmod as OLD_USER_ID, in the first new process of the mount's namespace whose PID is at least `pid`."""
    enter_pid_namespace_of_mount()
    skipped_status = status = 255
    while status == skipped_status:
        if (child_pid := os.fork()) == 0:
            if os.getpid() < pid:
                os._exit(skipped_status)
            os.setuid(OLD_USER_ID)
            try:
                os.fchmod(descriptor, 0o777)
            except OSError as error:
                os._exit(error.errno)
            os._exit(0)
        status = os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1])
    os._exit(status)


@pytest.mark.parametrize("new_user_id, expected_outcome", [(NEW_USER_ID, "EPERM"), (OLD_USER_ID, "ok")])
def test_foreign_proc_grants_capabilities(new_user_id, expected_outcome):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    os.mknod(path := f"{mount_outside_pid_namespace()}/file", 0o600)
    os.chown(path, OLD_USER_ID, OLD_USER_ID)
    # The mount's threads have the lowest PIDs of its namespace.
    while os.waitpid(start_process(int), 0)[0] < MIN_PID:
        pass
    pid, descriptor = start_process(signal.pause), os.open(path, os.O_RDONLY)
    os.chown(get_mount_path(0, "file"), new_user_id, new_user_id)
    assert run_forked_call(lambda: change_mode_with_pid(descriptor, pid), 120) == expected_outcome
