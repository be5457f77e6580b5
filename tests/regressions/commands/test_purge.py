"""`purge` removes only what its policy finds unused, with the caller's permissions."""

import json
import os
import signal

from harness.access import use_identity
from harness.clocks import DAY_SECONDS, set_clock_offset, set_passed_time, start_cluster_with_clock_offsets
from harness.cluster import (
    find_leader,
    get_json,
    get_mount_path,
    list_names,
    list_session_ids,
    run_epochfs,
    stop_nodes,
)
from harness.environment import STATE_DIRECTORY
from harness.files import write_file
from harness.operations import mount_with_options
from harness.processes import run_program, wait_until
from harness.users import OTHER_ID, USER_ID, run_as_user, start_shared_cluster


def wait_for_releases():
    """A closed file counts as open until its mount has released it."""
    wait_until(lambda: not any(client["open_file_count"] for client in get_json("client", "list")), 60, "the releases")


def create_scratch_tree(*names):
    start_cluster_with_clock_offsets()
    (tree := get_mount_path(0, "scratch")).mkdir()
    for name in names:
        write_file(tree / name, name.encode())
    wait_for_releases()
    run_epochfs("policy", "set", tree, "--purge-unused-after", "2d")
    return tree


def purge_tree(tree):
    """Returns the names of the removed files."""
    return sorted(os.path.relpath(file["path"], tree) for file in get_json("purge", tree)["files"])


def list_paths(result):
    assert result.returncode == 0, result
    return sorted(result.stdout.splitlines())


def test_purge_removes_only_unused_files():
    start_cluster_with_clock_offsets()
    tree = get_mount_path(0, "scratch")
    with use_identity(USER_ID):
        (tree / "inner").mkdir(parents=True)
        for name in ("old", "inner/old", "read", "open", "immutable", "../outside"):
            (tree / name).write_text(name)
    (tree / "foreign").mkdir()
    (tree / "foreign/old").touch()
    os.chown(tree / "foreign/old", OTHER_ID, OTHER_ID)
    run_epochfs("policy", "set", tree, "--purge-unused-after", "2d")
    assert get_json("policy", "show", tree / "inner/old")["purge_unused_after_seconds"] == 2 * DAY_SECONDS
    wait_until(lambda: run_program("chattr", "+i", tree / "immutable", check=False).returncode == 0, 60, "the flag")
    wait_for_releases()
    assert list_paths(run_as_user("purge", tree)) == []

    set_passed_time(3 * DAY_SECONDS)
    descriptor = os.open(get_mount_path(1, "scratch/open"), os.O_RDONLY)
    assert get_mount_path(1, "scratch/read").read_text() == "read"
    expected = [f"{tree}/inner/old", f"{tree}/old"]
    assert list_paths(run_as_user("purge", tree, "--dry-run")) == expected and (tree / "old").exists()
    assert list_paths(run_as_user("purge", tree)) == expected
    assert sorted(os.listdir(get_mount_path(1, "scratch"))) == ["foreign", "immutable", "inner", "open", "read"]
    assert purge_tree(tree) == ["foreign/old"]
    assert os.read(descriptor, 10) == b"open" and get_mount_path(1, "outside").exists()
    logged_files = json.loads(run_as_user("purge", tree, "--log", "--json").stdout)["files"]
    assert sorted(file["path"] for file in logged_files) == expected
    assert get_json("purge", tree, "--log")["file_count"] == 3


def test_clocks_that_are_ahead_purge_no_new_file():
    tree = create_scratch_tree("new")
    for name in [find_leader("metadata"), *list_names("metadata", "mount")]:
        set_clock_offset(3 * DAY_SECONDS, name)
        assert purge_tree(tree) == []
    set_passed_time(3 * DAY_SECONDS)
    assert purge_tree(tree) == ["new"]


def test_files_that_were_used_under_clocks_that_are_behind_stay():
    tree = create_scratch_tree("old", "read")
    set_passed_time(5 * DAY_SECONDS)
    set_clock_offset(0)
    # The timestamps of a mount never decrease, so this one starts with the wrong time.
    mount_point = mount_with_options("new-mount")
    write_file(f"{mount_point}/scratch/new", b"new")
    assert (tree / "read").read_text() == "read"
    wait_for_releases()
    stop_nodes([find_leader("metadata")], signal.SIGTERM)
    set_clock_offset(5 * DAY_SECONDS)
    assert purge_tree(tree) == ["old"]


def test_each_read_is_a_use():
    """Small files of a listed directory are opened without a request, from about the third one on."""
    names = [f"{kind}-{index}" for kind in ("flag", "option") for index in range(20)]
    tree = create_scratch_tree("old", *names)
    (tree / "inner").mkdir()
    for name in names:
        write_file(tree / "inner" / name, name.encode())
    mount_point = mount_with_options("noatime-mount", "--noatime")
    wait_for_releases()
    set_passed_time(3 * DAY_SECONDS)

    def read_files(directory, prefix, flags=0):
        for name in sorted(name for name in os.listdir(directory) if name.startswith(prefix)):
            with open(os.open(f"{directory}/{name}", os.O_RDONLY | flags)) as file:
                assert file.read() == name

    read_files(tree, "flag", os.O_NOATIME)
    read_files(f"{mount_point}/scratch", "option")
    read_files(get_mount_path(1, "scratch/inner"), "")
    stop_nodes(["mount-1"])
    run_epochfs("client", "evict", *list_session_ids("mount-1"))
    wait_until(lambda: not list_session_ids("mount-1"), 60, "the eviction")
    wait_for_releases()
    assert purge_tree(tree) == ["old"]


def test_bad_commands_change_nothing():
    start_shared_cluster()
    own, foreign = get_mount_path(0, "own"), get_mount_path(0, "foreign")
    foreign.mkdir()
    with use_identity(USER_ID):
        own.mkdir()
        (own / "file").touch()
    for arguments, expected_text in (
        (("policy", "set", own, "--purge-unused-after", "47h"), "at least 2d"),
        (("policy", "set", own, "--purge-unused-after", "soon"), "expected a period"),
        (("policy", "set", own, "--purge-unused-after", "30d", "--redundancy", "coded"), "only root"),
        (("policy", "set", foreign, "--purge-unused-after", "30d"), "only root and the owner"),
        (("policy", "set", own / "file", "--purge-unused-after", "30d"), "not a directory"),
        (("purge", own), "no purge policy"),
        (("purge", own / "file"), "not a directory"),
        (("purge", STATE_DIRECTORY), "not in an epochfs mount"),
    ):
        result = run_as_user(*arguments)
        assert result.returncode != 0 and expected_text in result.stderr, result
    assert "the owner's files" in run_as_user("policy", "set", own, "--purge-unused-after", "30d").stdout
    assert "purge: off" in run_as_user("policy", "set", own, "--purge-unused-after", "off").stdout
