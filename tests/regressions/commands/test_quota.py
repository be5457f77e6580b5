"""Quotas end writers with `EDQUOT` at their limits, and a reservation holds in a full pool."""

import errno
import json
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.access import use_identity
from harness.cluster import find_leader, get_json, get_mount_path, run_epochfs, stop_nodes
from harness.commands import create_quota_tree
from harness.environment import KIB, MIB, STATE_DIRECTORY
from harness.processes import poll_until
from harness.users import OTHER_ID, USER_ID, run_as_user, start_shared_cluster

WRITE_BYTES = 256 * KIB
CHUNK = os.urandom(WRITE_BYTES)


def write_until_refused(descriptor, expected_errno=errno.EDQUOT, syncs=False):
    """Returns the number of written bytes."""
    written_bytes = 0
    with pytest.raises(OSError) as failure:
        while written_bytes < 1024 * MIB:
            written_bytes += os.write(descriptor, CHUNK)
            if syncs:
                os.fsync(descriptor)
    assert failure.value.errno == expected_errno
    return written_bytes


def fill_file(path):
    with path.open("wb", buffering=0) as file:
        return write_until_refused(file.fileno())


def expect_errno(expected_errno, function, *arguments):
    with pytest.raises(OSError) as failure:
        function(*arguments)
    assert failure.value.errno == expected_errno


def test_writers_end_at_the_limit_and_keep_their_data():
    start_shared_cluster()
    tree = create_quota_tree("tree", "--bytes", "16MiB", "--files", 5)
    paths = [get_mount_path(index % 2, f"tree/{index}") for index in range(4)]
    with ThreadPoolExecutor() as executor:
        sizes = list(executor.map(fill_file, paths))
    assert 16 * MIB <= sum(sizes) <= 16 * MIB + len(paths) * WRITE_BYTES
    for index, size in enumerate(sizes):
        assert get_mount_path(1 - index % 2, f"tree/{index}").read_bytes() == CHUNK * (size // WRITE_BYTES)
    stop_nodes([find_leader("metadata")])
    usage = json.loads(run_as_user("quota", "show", "--json", paths[1]).stdout)
    expected = {"used_bytes": sum(sizes), "used_files": 4, "limit_bytes": 16 * MIB, "limit_files": 5}
    assert {name: usage[name] for name in expected} == expected
    space = os.statvfs(tree)
    assert (space.f_blocks * space.f_frsize, space.f_bavail, space.f_files, space.f_ffree) == (16 * MIB, 0, 5, 1)

    largest = paths[sizes.index(max(sizes))]
    with largest.open("r+b", buffering=0) as file:
        assert file.write(b"an overwrite needs no room") > 0
        expect_errno(errno.EDQUOT, os.posix_fallocate, file.fileno(), max(sizes), MIB)
    with (tree / "sparse").open("w+b", buffering=0) as file:
        file.truncate(MIB)
        mapping = mmap.mmap(file.fileno(), MIB)
        mapping[0] = 1
        expect_errno(errno.EDQUOT, mapping.flush)
        mapping.close()
        expect_errno(errno.EDQUOT, file.close)
    expect_errno(errno.EDQUOT, (tree / "new").touch)
    expect_errno(errno.EXDEV, os.link, largest, largest.parent.parent / "link")
    largest.rename(largest.parent.parent / "moved")
    (tree / "new").write_bytes(CHUNK)
    expect_errno(errno.EDQUOT, get_mount_path(0, "moved").rename, tree / "returned")


def test_limit_of_a_user_also_ends_an_open_file():
    start_shared_cluster()
    tree = get_mount_path(0, "tree")
    tree.mkdir()
    tree.chmod(0o777)
    with use_identity(USER_ID):
        descriptor = os.open(get_mount_path(1, "tree/own"), os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CHUNK)
    run_epochfs("quota", "set", tree, "--user", USER_ID, "--bytes", "2MiB")
    # The mount learns of the quota a moment later, so the size has no upper bound.
    write_until_refused(descriptor, syncs=True)
    os.close(descriptor)
    with use_identity(OTHER_ID):
        (tree / "other").write_bytes(CHUNK * 16)
    usage, size = json.loads(run_as_user("quota", "show", "--json", tree).stdout), (tree / "own").stat().st_size
    assert (usage["used_bytes"], usage["limit_bytes"]) == (size + 4 * MIB, None)
    assert (usage["user"]["used_bytes"], usage["user"]["limit_bytes"]) == (size, 2 * MIB)
    run_epochfs("quota", "set", tree, "--user", USER_ID, "--bytes", "unlimited")
    (tree / "own").write_bytes(CHUNK * 16)


def test_bad_commands_change_nothing():
    start_shared_cluster()
    tree = get_mount_path(0, "tree")
    with use_identity(USER_ID):
        tree.mkdir()
        (tree / "file").touch()
    assert "only root" in run_as_user("quota", "set", tree, "--bytes", "1MiB").stderr
    assert "only root" in run_as_user("quota", "show", tree, "--user", OTHER_ID).stderr
    for arguments, expected_text in (
        ((tree,), "required"),
        ((tree, "--bytes", "much"), "expected a size"),
        ((tree, "--files", "1.5"), "expected a whole number"),
        ((tree, "--files", 1, "--user", "no-such-user"), "no such user"),
        ((tree, "--reserve", "1MiB", "--user", "root"), "cannot be used with"),
        ((tree, "--files", 1, "--reserve", "1PiB"), "too little free space"),
        ((tree / "file", "--files", 1), "not a directory"),
        ((STATE_DIRECTORY, "--files", 1), "not in an epochfs mount"),
    ):
        result = run_epochfs("quota", "set", *arguments, check=False)
        assert result.returncode != 0 and expected_text in result.stderr, result
    assert "no directory above it has a quota" in run_as_user("quota", "show", tree).stderr


def test_reserved_tree_is_writable_in_a_full_pool():
    start_shared_cluster("--capacity", "128MiB", "--stripe-size", "1MiB")
    assert poll_until(lambda: os.statvfs(get_mount_path(0, "")).f_bavail * 4096 > 64 * MIB, 60)
    tree = create_quota_tree("forecast", "--reserve", "32MiB")
    write_until_refused(os.open(get_mount_path(1, "filler"), os.O_WRONLY | os.O_CREAT), errno.ENOSPC, syncs=True)
    for index in range(4):
        (tree / str(index)).write_bytes(CHUNK * 32)
    assert get_json("quota", "show", tree)["used_bytes"] == 32 * MIB
