"""A quota counts what its tree stores, and refuses only what does not fit."""

import os
import signal

from harness.cluster import get_json, get_mount_path, list_session_ids, run_epochfs, stop_nodes
from harness.commands import create_quota_tree, get_quota
from harness.environment import GIB, MIB
from harness.files import get_outcome, write_file
from harness.processes import Worker, wait_until
from harness.users import start_shared_cluster


def test_reservation_lifts_the_enclosing_limit_only_for_its_size():
    start_shared_cluster()
    scratch = create_quota_tree("scratch", "--bytes", "4MiB")
    forecast = create_quota_tree("scratch/forecast", "--reserve", "1MiB")
    write_file(source := get_mount_path(0, "file"), b"x" * 8 * MIB)
    descriptor = os.open(forecast / "file", os.O_WRONLY | os.O_CREAT)
    assert get_outcome(os.posix_fallocate, descriptor, 0, 8 * MIB) == "EDQUOT"
    assert get_outcome(os.rename, source, forecast / "moved") == "EDQUOT"
    write_file(scratch / "filler", b"x" * 4 * MIB)
    os.posix_fallocate(descriptor, 0, MIB)
    assert get_quota(scratch)["used_bytes"] == 5 * MIB


def test_file_counts_after_the_move_of_a_directory_with_its_other_name():
    start_shared_cluster()
    tree, other = (create_quota_tree(name, "--bytes", "4MiB") for name in ("tree", "other"))
    write_file(tree / "file", b"x" * 3 * MIB)
    (tree / "snapshot").mkdir()
    os.link(tree / "file", tree / "snapshot/file")
    assert get_outcome(os.rename, tree / "snapshot", other / "snapshot") == "EXDEV"
    os.rename(tree / "snapshot", get_mount_path(0, "snapshot"))
    assert get_quota(tree)["used_bytes"] == 3 * MIB
    assert get_outcome(write_file, tree / "file", b"x" * 16 * MIB) == "EDQUOT"


def test_rename_over_a_larger_file_succeeds():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "4MiB")
    for _ in range(20):
        write_file(source := get_mount_path(0, "state.new"), b"y" * 2 * MIB)
        write_file(tree / "state", b"x" * 3 * MIB)
        os.rename(source, tree / "state")
        assert get_quota(tree)["used_bytes"] == 2 * MIB


def test_deleted_file_does_not_count_for_a_failed_reader_of_its_directory():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "4MiB")
    for index in range(6):
        write_file(tree / f"namelist-{index}", b"x")
    write_file(tree / "restart", b"x" * 3 * MIB)
    wait_until(lambda: get_quota(tree)["used_bytes"] == 3 * MIB + 6, 30, "the commits")
    # These opens get a retention lease.
    for _ in range(50):
        for index in range(6):
            get_mount_path(1, f"tree/namelist-{index}").read_bytes()
    stop_nodes(["mount-1"], signal.SIGKILL)
    (tree / "restart").unlink()
    assert get_outcome(write_file, tree / "restart", b"x" * 3 * MIB) == "ok"


def wait_for_usage(tree, expected_bytes):
    wait_until(lambda: get_quota(tree)["used_bytes"] == expected_bytes, 60, f"a usage of {expected_bytes} bytes")


def test_overwritten_and_truncated_bytes_of_a_sparse_file_use_no_quota():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "8MiB")
    write_file(tree / "image", b"x" * 6 * MIB, 1024 * GIB)
    os.truncate(tree / "image", 512 * GIB)
    write_file(get_mount_path(1, "tree/other"), b"x" * 5 * MIB)
    write_file(tree / "image", b"x", 256 * GIB + 5)
    descriptor = os.open(tree / "image", os.O_WRONLY)
    for _ in range(20):
        os.pwrite(descriptor, os.urandom(MIB), 0)
        os.fsync(descriptor)
    write_file(get_mount_path(1, "tree/last"), b"x" * MIB)
    wait_for_usage(tree, 7 * MIB + 1)
    assert get_outcome(write_file, tree / "image", b"x" * MIB, GIB) == "EDQUOT"


def test_sparse_file_of_an_evicted_writer_counts_with_its_stored_bytes():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "8MiB")
    write_file(tree / "image", b"x" * MIB, GIB)
    wait_until(lambda: not any(client["open_file_count"] for client in get_json("client", "list")), 60, "the close")
    rank = Worker()
    rank.evaluate_expression(f"os.write(os.open('{get_mount_path(1, 'tree/image')}', os.O_WRONLY), b'')")
    stop_nodes(["mount-1"])
    run_epochfs("client", "evict", *list_session_ids("mount-1"))
    wait_until(lambda: not list_session_ids("mount-1"), 60, "the eviction")
    write_file(tree / "other", b"x" * 7 * MIB)
    wait_for_usage(tree, 8 * MIB)


def test_deletion_releases_many_allocated_ranges():
    start_shared_cluster("--capacity", "1GiB")
    descriptor = os.open(path := get_mount_path(0, "file"), os.O_WRONLY | os.O_CREAT)
    piece_count, piece_bytes = 0, 16 * MIB
    while (outcome := get_outcome(os.posix_fallocate, descriptor, piece_count * GIB, piece_bytes)) == "ok":
        piece_count += 1
    # A deletion removes up to 16 pieces at once.
    assert outcome == "ENOSPC" and piece_count > 16
    length = piece_count * piece_bytes // 2
    other_descriptor = os.open(get_mount_path(1, "other"), os.O_WRONLY | os.O_CREAT)
    os.close(descriptor)
    path.unlink()
    wait_until(lambda: get_outcome(os.posix_fallocate, other_descriptor, 0, length) == "ok", 60, "the release")
