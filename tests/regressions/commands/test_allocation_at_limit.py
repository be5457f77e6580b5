"""At the limit of a quota, allocated and stored bytes are writable, and a refused call has no effect."""

import mmap
import os

from harness.cluster import get_json, get_mount_path, list_session_ids, run_epochfs, stop_nodes
from harness.commands import create_quota_tree, get_quota
from harness.environment import GIB, KIB, MIB
from harness.files import KEEP_SIZE, ZERO_RANGE, call_fallocate, get_outcome, read_file, write_file
from harness.processes import Worker, wait_until
from harness.users import start_shared_cluster


def set_limit_to_usage(tree):
    run_epochfs("quota", "set", tree, "--bytes", get_quota(tree)["used_bytes"])


def test_refused_zero_range_keeps_the_data():
    start_shared_cluster("--capacity", "1GiB")
    tree, data = create_quota_tree("tree", "--bytes", "100MiB"), os.urandom(4 * MIB)
    for name, length, expected_outcome in [("tree/file", 200 * MIB, "EDQUOT"), ("file", 16 * GIB, "ENOSPC")]:
        write_file(get_mount_path(0, name), data)
        descriptor = os.open(get_mount_path(0, name), os.O_WRONLY)
        for mode in (ZERO_RANGE, ZERO_RANGE | KEEP_SIZE):
            assert get_outcome(call_fallocate, descriptor, 0, length, mode) == expected_outcome
            assert read_file(get_mount_path(1, name)) == data

    # Stored bytes count already, and stay allocated as zeros.
    run_epochfs("quota", "set", tree, "--bytes", "3MiB")
    descriptor = os.open(tree / "file", os.O_WRONLY)
    for mode in (ZERO_RANGE, ZERO_RANGE | KEEP_SIZE):
        call_fallocate(descriptor, 0, len(data), mode)
        assert read_file(get_mount_path(1, "tree/file")) == bytes(len(data))
        assert get_quota(tree)["used_bytes"] == len(data)
        write_file(tree / "file", data)


def test_appends_fill_an_allocated_range():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "100MiB")
    write_file(tree / "log", b"header")
    descriptors = [os.open(get_mount_path(index, "tree/log"), os.O_WRONLY | os.O_APPEND) for index in range(2)]
    call_fallocate(descriptors[0], 6, 4 * KIB, KEEP_SIZE)
    set_limit_to_usage(tree)
    for index in range(4):
        assert os.write(descriptors[index % 2], bytes([index]) * KIB) == KIB
    assert get_outcome(os.write, descriptors[0], b"x") == "EDQUOT"
    assert read_file(tree / "log") == b"header" + b"".join(bytes([index]) * KIB for index in range(4))


def test_writes_and_stores_cover_data_and_allocated_ranges():
    start_shared_cluster()
    tree, length = create_quota_tree("tree", "--bytes", "100MiB"), 3 * MIB
    write_file(tree / "table", b"x" * (MIB + 10))
    write_file(tree / "table", b"x" * MIB, 2 * MIB)
    descriptor = os.open(tree / "table", os.O_RDWR)
    os.ftruncate(descriptor, GIB)
    call_fallocate(descriptor, MIB + 10, MIB - 10)
    call_fallocate(descriptor, 4 * MIB + 100, 100)
    os.fsync(descriptor)
    set_limit_to_usage(tree)

    assert os.pwrite(descriptor, b"y" * length, 0) == length
    assert get_outcome(os.pwrite, descriptor, b"ab", length - 1) == "EDQUOT"
    with mmap.mmap(descriptor, 5 * MIB) as mapping:
        mapping[:length] = b"z" * length
        mapping[4 * MIB + 100 : 4 * MIB + 200] = b"z" * 100
        mapping.flush()
    data = os.pread(os.open(get_mount_path(1, "tree/table"), os.O_RDONLY), 4 * MIB + 201, 0)
    assert data == b"z" * length + bytes(MIB + 100) + b"z" * 100 + b"\0"


def test_allocation_of_an_empty_file_survives_the_eviction_of_a_writer():
    start_shared_cluster()
    descriptor = os.open(path := get_mount_path(0, "output"), os.O_WRONLY | os.O_CREAT)
    call_fallocate(descriptor, 0, 64 * MIB, KEEP_SIZE)
    os.close(descriptor)
    wait_until(lambda: not any(client["open_file_count"] for client in get_json("client", "list")), 60, "the close")
    rank = Worker()
    rank.evaluate_expression(f"os.write(os.open('{get_mount_path(1, 'output')}', os.O_WRONLY), b'')")
    stop_nodes(["mount-1"])
    run_epochfs("client", "evict", *list_session_ids("mount-1"))
    wait_until(lambda: not list_session_ids("mount-1"), 60, "the eviction")
    assert path.stat().st_blocks * 512 == 64 * MIB
    write_file(path, b"record", 10)
    assert read_file(path) == bytes(10) + b"record"
