"""A write that reaches a limit has stored exactly the bytes that it counts."""

import os

from harness.cluster import get_mount_path
from harness.commands import create_quota_tree
from harness.environment import MIB
from harness.files import get_outcome, read_file
from harness.users import start_shared_cluster


def test_unaligned_write_ends_at_its_count():
    start_shared_cluster()
    descriptor = os.open(create_quota_tree("run", "--bytes", "10MiB") / "state", os.O_WRONLY | os.O_CREAT)
    # A Fortran record starts with a marker of 4 bytes.
    os.write(descriptor, b"head")
    count = os.write(descriptor, b"x" * 20 * MIB)
    assert 0 < count < 10 * MIB
    assert get_outcome(os.write, descriptor, b"x" * (20 * MIB - count)) == "EDQUOT"
    os.close(descriptor)
    assert read_file(get_mount_path(1, "run/state")) == b"head" + b"x" * count
