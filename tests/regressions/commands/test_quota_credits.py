"""Under a quota, a call succeeds or gets EDQUOT, also while other processes keep writing in the tree."""

import os
import time
from functools import partial

from harness.cluster import get_mount_path, run_epochfs, stop_nodes
from harness.commands import create_quota_tree
from harness.environment import KIB, MIB
from harness.files import write_file
from harness.processes import run_forked_call, start_forked_call
from harness.users import start_shared_cluster

LIMIT_BYTES, TABLE_BYTES = 16 * MIB, MIB
# Without the queue, a call can succeed by chance.
TIMEOUT_SECONDS, CALL_COUNT, WRITER_COUNT = 60, 10, 2


def overwrite_table(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"y" * 64 * KIB, 0)


def append_lines(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"line\n")
        time.sleep(0.001)


def check_calls(write_function, free_bytes, function, expected_outcome, option="--bytes"):
    """Calls `function` in a tree with `free_bytes`, in which processes on the first mount run `write_function`."""
    start_shared_cluster()
    tree = create_quota_tree("tree", option, LIMIT_BYTES)
    paths = [tree / f"table-{index}" for index in range(WRITER_COUNT)]
    for path in paths:
        write_file(path, b"x" * TABLE_BYTES)
    write_file(tree / "other", b"x" * (LIMIT_BYTES - WRITER_COUNT * TABLE_BYTES - free_bytes))
    writers = [start_forked_call(partial(write_function, path)) for path in paths]
    for index in range(CALL_COUNT):
        assert run_forked_call(function, TIMEOUT_SECONDS) == expected_outcome, f"call {index}"
    assert all(writer.is_alive() for writer in writers)


def write_output(length):
    write_file(get_mount_path(1, "tree/output"), b"x" * length)
    os.truncate(get_mount_path(1, "tree/output"), 0)


def allocate_output():
    # It recalls the smaller credit that the log may have got during the previous call.
    run_epochfs("quota", "set", get_mount_path(0, "tree"), "--bytes", LIMIT_BYTES)
    descriptor = os.open(get_mount_path(1, "tree/output"), os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, 10 * MIB)
    os.ftruncate(descriptor, 0)


def test_write_beyond_the_limit_gets_edquot_beside_overwrites():
    check_calls(overwrite_table, 0, lambda: write_file(get_mount_path(0, "tree/log"), b"line\n"), "EDQUOT")


def test_write_that_fits_returns_beside_overwrites():
    check_calls(overwrite_table, MIB, partial(write_output, 768 * KIB), "ok")


def test_fallocate_that_fits_returns_beside_a_log():
    check_calls(append_lines, 14 * MIB, allocate_output, "ok")


def test_write_across_the_end_of_a_reservation_returns_beside_a_log():
    check_calls(append_lines, 2 * MIB, partial(write_output, 4 * MIB), "ok", "--reserve")


def test_write_within_a_reservation_returns_beside_a_waiting_write_of_the_enclosing_tree():
    start_shared_cluster("--session-timeout", "600s", mount_count=3)
    scratch = create_quota_tree("scratch", "--bytes", LIMIT_BYTES)
    create_quota_tree("scratch/reserved", "--reserve", LIMIT_BYTES // 2)
    write_file(scratch / "old", bytes(LIMIT_BYTES - MIB))
    # This mount fails while it has credit, and the write on the next one needs that credit.
    write_file(get_mount_path(2, "scratch/log"), b"line\n")
    stop_nodes(["mount-2"])
    start_forked_call(partial(write_file, get_mount_path(1, "scratch/output"), bytes(MIB - 4 * KIB)))
    # Nothing shows that the write waits. The small writes leave it its room, and the later ones follow its request.
    for index in range(CALL_COUNT):
        time.sleep(0.3)
        write_line = partial(write_file, scratch / f"reserved/{index}", b"line\n")
        assert run_forked_call(write_line, TIMEOUT_SECONDS) == "ok", f"call {index}"
