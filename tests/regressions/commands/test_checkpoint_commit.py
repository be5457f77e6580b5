"""`checkpoint commit` works for an ordinary user, and never makes a partial checkpoint the latest."""

import errno
import json
import os

import pytest
from harness.access import use_identity
from harness.cluster import find_leader, get_mount_path, get_mount_point, list_session_ids, run_epochfs, stop_nodes
from harness.commands import send_command
from harness.environment import MIB, STATE_DIRECTORY
from harness.files import get_outcome, write_with_flags
from harness.processes import Worker, run_program, wait_until
from harness.users import OTHER_ID, USER_ID, run_as_user, start_shared_cluster

CONTENTS = b"contents"


def start_run():
    start_shared_cluster()
    get_mount_path(0, "run").mkdir()
    get_mount_path(0, "run").chmod(0o777)


def write_checkpoint(name, user_id=USER_ID):
    directory = get_mount_path(1, f"run/{name}")
    with use_identity(user_id):
        (directory / "inner").mkdir(parents=True)
        for path in ("0", "inner/1"):
            (directory / path).write_bytes(CONTENTS)
    return get_mount_path(0, f"run/{name}")


def run_commit(*arguments):
    """On a loaded machine, a closed file can keep its handle for longer than the command waits."""

    def try_commit():
        result = run_as_user("checkpoint", "commit", "--json", *arguments)
        return None if "still open" in result.stderr else [result]

    return wait_until(try_commit, 120, "the close of all files")[0]


def commit_checkpoint(*arguments):
    result = run_commit(*arguments)
    assert result.returncode == 0, result
    return json.loads(result.stdout)


def expect_refusal(expected_text, *arguments):
    result = run_commit(*arguments)
    assert result.returncode != 0 and expected_text in result.stderr, result


def list_run():
    return sorted(os.listdir(get_mount_path(1, "run")))


def test_commit_seals_links_and_removes():
    start_run()
    write_checkpoint("partial")
    foreign = write_checkpoint("foreign", OTHER_ID)
    wait_until(lambda: run_epochfs("checkpoint", "commit", foreign, check=False).returncode == 0, 120, "a commit")
    latest = get_mount_path(1, "run/latest")
    for name, expected_removed_count in (("c", 0), ("b", 0), ("a", 1)):
        report = commit_checkpoint(write_checkpoint(name), "--expect-files", 2, "--keep-last", 2)
        assert (report["file_count"], report["bytes"], report["removed_count"]) == (2, 16, expected_removed_count)
        assert report["slowest_node"]["name"].endswith("mount-1") and report["duration_seconds"] > 0
        assert os.readlink(latest) == name
    assert commit_checkpoint(get_mount_path(0, "run/b"), "--expect-files", 2, "--keep-last", 1)["is_repetition"]
    assert (list_run(), os.readlink(latest)) == (["a", "b", "foreign", "latest", "partial"], "a")

    for change in (
        lambda: (latest / "inner/1").open("a"),
        (latest / "inner/new").touch,
        (latest / "0").unlink,
        lambda: get_mount_path(1, "run/a").rename(get_mount_path(1, "run/renamed")),
    ):
        with pytest.raises(PermissionError):
            change()
    assert (latest / "inner/1").read_bytes() == CONTENTS
    assert "i" in run_program("lsattr", latest / "0").stdout.split()[0]
    assert "committed checkpoint" in run_as_user("remove-tree", foreign).stderr
    assert "committed checkpoint" in run_as_user("remove-tree", get_mount_path(0, "run/a/inner")).stderr
    assert run_as_user("remove-tree", get_mount_path(0, "run/a")).returncode == 0
    assert os.readlink(latest) == "b"


def test_refused_commit_changes_nothing():
    start_run()
    directory, foreign = write_checkpoint("a"), write_checkpoint("foreign", OTHER_ID)
    with use_identity(USER_ID):
        get_mount_path(0, "run/empty").mkdir()
    expect_refusal("it has 2 files; expected 3", directory, "--expect-files", 3)
    expect_refusal("--expect-files", directory, "--keep-last", 1)
    expect_refusal("invalid value '0'", directory, "--expect-files", 2, "--keep-last", 0)
    expect_refusal("it is empty", get_mount_path(0, "run/empty"))
    expect_refusal("only its owner", foreign)
    expect_refusal("not a directory", directory / "0")
    expect_refusal("No such file", directory / "missing")
    expect_refusal("root directory", get_mount_point(0))
    expect_refusal("not in an epochfs mount", STATE_DIRECTORY)
    with get_mount_path(1, "run/a/inner/1").open("a"):
        result = run_as_user("checkpoint", "commit", directory)
        assert result.returncode != 0 and "it is still open for writing" in result.stderr
    os.link(directory / "0", get_mount_path(0, "link"))
    expect_refusal(f"{directory}/0: it has a hard link outside", directory)
    get_mount_path(0, "link").rename(get_mount_path(0, "run/latest"))
    expect_refusal("not a symbolic link", directory)
    get_mount_path(0, "run/latest").unlink()
    view = STATE_DIRECTORY / "view"
    view.mkdir()
    run_program("mount", "--bind", "-o", "ro", get_mount_point(0), view)
    expect_refusal("Read-only file system", view / "run/a")
    run_program("umount", view)
    (directory / "0").write_bytes(CONTENTS)
    assert list_run() == ["a", "empty", "foreign"]
    commit_checkpoint(directory)


def test_commit_without_a_passed_check_has_the_errno_that_the_command_repeats():
    start_run()
    directory = write_checkpoint("a")
    command = {"commit_checkpoint": {"name": list(b"a"), "directory_id": directory.stat().st_ino, "keep_count": None}}
    with pytest.raises(OSError) as failure:
        os.setxattr(directory.parent, "system.epochfs.command", json.dumps(command).encode())
    assert (failure.value.errno, list_run()) == (errno.EBUSY, ["a"])


def test_file_of_a_killed_mount_is_refused_and_the_commit_survives_the_leader():
    start_run()
    commit_checkpoint(write_checkpoint("a"))
    directory = write_checkpoint("b")
    worker = Worker()
    worker.evaluate_expression(
        f"os.write(os.open({str(get_mount_path(1, 'run/b/0'))!r}, os.O_WRONLY | os.O_APPEND), b'unsaved')"
    )
    (session,) = [
        session
        for session in json.loads(run_epochfs("client", "list", "--json").stdout)
        if session["name"].endswith("mount-1")
    ]
    stop_nodes(["mount-1", find_leader("metadata")])
    wait_until(
        lambda: run_epochfs("client", "evict", session["session_id"], check=False).returncode == 0, 120, "the eviction"
    )
    expect_refusal(f"{directory}/0: it has lost a write", directory, "--expect-files", 2, "--keep-last", 1)
    assert get_mount_path(0, "run/latest/0").read_bytes() == CONTENTS
    (directory / "0").write_bytes(CONTENTS)
    commit_checkpoint(directory, "--expect-files", 2, "--keep-last", 1)
    assert sorted(os.listdir(get_mount_path(0, "run"))) == ["b", "latest"]


def rewrite_file(path):
    with use_identity(USER_ID):
        path.write_bytes(CONTENTS)


def test_checkpoint_with_a_refused_write_is_refused_until_rewritten():
    start_run()
    commit_checkpoint(write_checkpoint("good"))
    run_epochfs("quota", "set", get_mount_path(0, "run"), "--bytes", "1MiB")
    directory = write_checkpoint("short")
    rewrite_file(directory / "0")
    (directory / "inner/1").write_bytes(b"")
    # The job ignores the errors. One file keeps a part of its data, and one stays empty.
    for name, flags in (("0", os.O_APPEND), ("inner/1", 0)):
        assert get_outcome(write_with_flags, directory / name, flags, bytes(4 * MIB)) == "EDQUOT"
    assert (directory / "inner/1").stat().st_mtime >= directory.stat().st_mtime
    for name in ("0", "inner/1"):
        expect_refusal("had no space", directory, "--expect-files", 2, "--keep-last", 1)
        assert list_run() == ["good", "latest", "short"]
        rewrite_file(directory / name)
    assert commit_checkpoint(directory, "--expect-files", 2, "--keep-last", 1)["removed_count"] == 1


def test_files_of_a_failed_node_are_committed_once_rewritten():
    start_shared_cluster("--session-timeout", "10s", mount_count=3)
    with use_identity(USER_ID):
        (directory := get_mount_path(0, "step")).mkdir()
        for name in ("empty", "shared"):
            (directory / name).touch()
    rank = Worker()
    for mount_index, name in ((1, "empty"), (1, "shared"), (2, "shared")):
        descriptor = rank.evaluate_expression(f"os.open('{get_mount_path(mount_index, 'step')}/{name}', os.O_WRONLY)")
        if name == "shared":
            rank.evaluate_expression(f"os.pwrite({descriptor}, b'x' * 1000, {mount_index * 1000})")
            rank.evaluate_expression(f"os.fsync({descriptor})")
    # The reader ends the writers' leases.
    (directory / "shared").read_bytes()
    stop_nodes(["mount-1"])
    rank.process.kill()
    rewrite_file(directory / "shared")
    wait_until(lambda: not list_session_ids("mount-1"), 90, "the eviction")
    expect_refusal(f"{directory}/empty: it has lost a write", directory)
    rewrite_file(directory / "empty")
    assert commit_checkpoint(directory)["bytes"] == 2 * len(CONTENTS)


def test_checkpoints_with_an_immutable_entry_or_a_mount_point_stay():
    start_run()
    flagged, mounted = write_checkpoint("flagged"), write_checkpoint("mounted")
    commit_checkpoint(flagged)
    identity = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
    assert run_program(*identity, "chattr", "+i", flagged / "inner/1", check=False).returncode != 0
    run_program("chattr", "+i", flagged / "inner/1")
    for path in (flagged, flagged.parent):
        assert "immutable" in run_epochfs("remove-tree", path, check=False).stderr
    assert commit_checkpoint(mounted, "--expect-files", 2, "--keep-last", 1)["removed_count"] == 0
    run_program("chattr", "-i", flagged / "inner/1")

    run_program("mount", "--types", "tmpfs", "tmpfs", mounted / "inner")
    assert f"{mounted}/inner: another file system" in run_as_user("remove-tree", mounted).stderr
    command = {"remove_tree": {"name": list(b"mounted"), "directory_id": mounted.stat().st_ino}}
    assert get_outcome(send_command, mounted.parent, command) == "EPERM"
    assert commit_checkpoint(write_checkpoint("next"), "--expect-files", 2, "--keep-last", 1)["removed_count"] == 0
    run_program("umount", mounted / "inner")
    assert commit_checkpoint(write_checkpoint("last"), "--expect-files", 2, "--keep-last", 1)["removed_count"] == 3
