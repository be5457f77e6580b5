"""A refused, unbuffered write changes no byte beyond its count. With CONTROL=1 the pool has space."""

import os

import pytest
from harness.cluster import get_mount_path, run_epochfs, start_cluster
from harness.environment import IS_CONTROL, KIB, MIB, SetupError, log_message
from harness.files import call_fallocate, get_outcome, write_file

STRIPE_BYTES, PIECE_BYTES = 4 * MIB, 512 * KIB


def fill_pool():
    for length in (4 * MIB, 256 * KIB):
        for index in range(200):
            if get_outcome(write_file, get_mount_path(0, f"filler-{length}-{index}"), bytes(length)) == "ENOSPC":
                break
        else:
            raise SetupError("the pool is not full after 200 files")


@pytest.mark.xfail(reason="known issue", strict=False)
def test_refused_write_changes_no_later_stripe():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8, "--capacity", "128MiB")
    run_epochfs("coding", "off")
    descriptor = os.open(get_mount_path(0, "table"), os.O_RDWR | os.O_CREAT)
    # The servers refuse a write to the first stripe, which is a hole, and admit one to the allocated second stripe.
    call_fallocate(descriptor, STRIPE_BYTES, STRIPE_BYTES)
    if not IS_CONTROL:
        fill_pool()
    # A read on another mount, between two writes, makes the later ones unbuffered.
    reader = os.open(get_mount_path(1, "table"), os.O_RDWR)
    for _ in range(2):
        os.pwrite(descriptor, b"h", 2 * STRIPE_BYTES - 1)
        os.pread(reader, 1, 2 * STRIPE_BYTES - 1)
    offset, data = STRIPE_BYTES - PIECE_BYTES, b"x" * 2 * PIECE_BYTES
    try:
        count = os.pwrite(descriptor, data, offset)
    except OSError as error:
        log_message("the write failed:", error)
        count = 0
    if get_outcome(os.fsync, descriptor) != "ok" and count == len(data):
        raise SetupError("the write was buffered")
    stored_count = os.pread(reader, len(data), offset).count(b"x")
    assert stored_count == count, f"the write has reported {count} bytes, and stored {stored_count}"
