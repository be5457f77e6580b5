"""Page reads and appends on one mount do not wait for a truncation that a paused mount delays.

CONTROL=1 does not pause that mount.
"""

import os
import signal
import time

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import IS_CONTROL, KIB, MIB
from harness.files import write_file
from harness.processes import Call

# The paused mount is evicted after 60 s.
TIMEOUT_SECONDS = 30


def send_files(descriptors):
    for descriptor in descriptors:
        os.sendfile(os.memfd_create("copy"), descriptor, 0, 64 * KIB)


@pytest.mark.parametrize(
    ("call_name", "has_paused_mount_a_lease"),
    [("append", True), ("read", False), pytest.param("read", True, marks=pytest.mark.xfail(reason="known issue"))],
)
def test_call_does_not_wait_for_a_delayed_truncation(call_name, has_paused_mount_a_lease):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "shared"), b"a" * MIB)
    write_file(get_mount_path(0, "private"), b"line\n")
    reader = os.open(get_mount_path(1, "shared"), os.O_RDONLY)
    shared = os.open(get_mount_path(0, "shared"), os.O_RDWR)
    private = os.open(get_mount_path(0, "private"), os.O_RDWR | os.O_APPEND)
    os.read(reader, 1)
    if not has_paused_mount_a_lease:
        # A page read suspends the other mount, which must still confirm the new size.
        os.sendfile(os.memfd_create("copy"), shared, MIB - 1, 1)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])
    Call(os.ftruncate, shared, MIB // 2)
    time.sleep(0.5)
    read = Call(send_files, [private, shared])
    time.sleep(0.5)
    append = Call(os.write, private, b"line\n")
    call = {"append": append, "read": read}[call_name]
    assert call.wait_for_end(TIMEOUT_SECONDS) and not call.error, call.describe_outcome()
    signal_nodes(signal.SIGCONT, ["mount-1"])
