"""`purge` removes only what its policy finds unused, with the caller's permissions."""

import json
import os

from harness.access import use_identity
from harness.cluster import find_leader_of_complete_service, get_json, get_mount_path, get_pid, run_epochfs
from harness.environment import STATE_DIRECTORY
from harness.processes import poll_until, run_program, wait_until
from harness.users import OTHER_ID, USER_ID, run_as_user, start_shared_cluster

DAY_SECONDS = 86400
SKIP_PATH = STATE_DIRECTORY / "days-have-passed"
# The wall clock is three days ahead while SKIP_PATH exists, and in a process whose ID names a file beside it.
CLOCK_SOURCE = f"""
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {{
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock != CLOCK_REALTIME) return result;
    char own_path[256];
    snprintf(own_path, sizeof own_path, "{SKIP_PATH}-%d", getpid());
    if (access("{SKIP_PATH}", F_OK) == 0 || access(own_path, F_OK) == 0) time->tv_sec += {3 * DAY_SECONDS};
    return result;
}}
"""


def start_cluster_with_clock():
    (source := STATE_DIRECTORY / "clock.c").write_text(CLOCK_SOURCE)
    run_program("gcc", "-shared", "-fPIC", "-o", source.with_suffix(".so"), source)
    os.environ["LD_PRELOAD"] = str(source.with_suffix(".so"))
    start_shared_cluster()
    del os.environ["LD_PRELOAD"]


def skip_days():
    """A mount takes the time from the attributes of a new file."""
    SKIP_PATH.touch()
    for index in range(2):
        get_mount_path(index, f"clock-{index}").touch()


def list_paths(result):
    assert result.returncode == 0, result
    return sorted(result.stdout.splitlines())


def test_purge_removes_only_unused_files():
    start_cluster_with_clock()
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
    wait_until(lambda: not get_json("purge", tree, "--dry-run")["is_suspended"], 60, "the first check of the clocks")
    assert list_paths(run_as_user("purge", tree)) == []

    skip_days()
    descriptor = os.open(get_mount_path(1, "scratch/open"), os.O_RDONLY)
    assert get_mount_path(1, "scratch/read").read_text() == "read"
    expected = [f"{tree}/inner/old", f"{tree}/old"]
    # A closed file counts as open until its mount has released it.
    wait_until(lambda: len(list_paths(run_as_user("purge", tree, "--dry-run"))) >= len(expected), 60, "the releases")
    assert list_paths(run_as_user("purge", tree, "--dry-run")) == expected and (tree / "old").exists()
    assert list_paths(run_as_user("purge", tree)) == expected
    assert sorted(os.listdir(get_mount_path(1, "scratch"))) == ["foreign", "immutable", "inner", "open", "read"]
    wait_until(lambda: get_json("purge", tree)["file_count"] == 1, 60, "the removal of the other user's file")
    assert os.read(descriptor, 10) == b"open" and get_mount_path(1, "outside").exists()
    logged_files = json.loads(run_as_user("purge", tree, "--log", "--json").stdout)["files"]
    assert sorted(file["path"] for file in logged_files) == expected
    assert get_json("purge", tree, "--log")["file_count"] == 3


def test_wrong_clock_of_the_leader_purges_no_new_file():
    start_cluster_with_clock()
    tree = get_mount_path(0, "scratch")
    tree.mkdir()
    run_epochfs("policy", "set", tree, "--purge-unused-after", "2d")
    (tree / "new").write_text("new")
    leader_id = get_pid(find_leader_of_complete_service("metadata"))
    (leader_skip_path := SKIP_PATH.with_name(f"{SKIP_PATH.name}-{leader_id}")).touch()
    # A closed file counts as open until its mount has released it.
    assert not poll_until(lambda: get_json("purge", tree)["file_count"] > 0, 10), "the new file was removed"
    wait_until(lambda: get_json("purge", tree)["is_suspended"], 60, "the suspension")
    assert "clocks of the metadata members differ" in run_as_user("purge", tree).stderr

    leader_skip_path.unlink()
    wait_until(lambda: not get_json("purge", tree)["is_suspended"], 60, "the end of the suspension")
    assert (tree / "new").read_text() == "new"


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
