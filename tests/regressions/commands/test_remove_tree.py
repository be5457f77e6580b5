"""`remove-tree` and `locate` work through a mount, with the caller's permissions and without a configuration file."""

import json
import os

import pytest
from harness.access import use_identity
from harness.cluster import (
    find_leader,
    get_json,
    get_mount_path,
    get_mount_point,
    get_status,
    run_epochfs,
    stop_nodes,
)
from harness.environment import MIB, STATE_DIRECTORY
from harness.processes import poll_until, run_program, wait_until
from harness.users import GROUP_ID, OTHER_ID, USER_ID, run_as_user, start_shared_cluster


def expect_refusal(path, expected_text):
    result = run_as_user("remove-tree", path)
    assert result.returncode != 0 and expected_text in result.stderr, f"{path}: {result}"


def get_complete_status():
    """`status` lacks the parts of a service that is electing a leader."""
    return wait_until(
        lambda: (status := get_status()).get("servers") and status.get("removal") and status, 60, "a status"
    )


def get_stored_bytes():
    servers = get_complete_status()["servers"]
    return sum(server["stored_bytes"] + server["coding"]["fragment_bytes"] for server in servers)


def test_removed_tree_is_gone_on_every_mount():
    start_shared_cluster()
    tree, other_tree = get_mount_path(0, "tree"), get_mount_path(1, "tree")
    with use_identity(USER_ID):
        (tree / "inner").mkdir(parents=True)
        for name in ("open", "linked", "cached"):
            (tree / "inner" / name).write_text(name)
        (tree / "large").write_bytes(os.urandom(8 * MIB))
        (tree / "symlink").symlink_to("../outside")
        get_mount_path(0, "outside").mkdir()
        os.link(tree / "inner/linked", get_mount_path(0, "outside/link"))
    assert poll_until(lambda: get_stored_bytes() > 8 * MIB, 60)
    directory = os.open(other_tree / "inner", os.O_RDONLY)
    descriptor = os.open("open", os.O_RDWR | os.O_APPEND, dir_fd=directory)
    assert len(os.listdir(directory)) == 3

    result = run_as_user("remove-tree", f"{tree}/")
    assert (result.returncode, result.stdout, result.stderr) == (0, "", "")
    assert not tree.exists() and not other_tree.exists()
    assert os.listdir(directory) == [] and os.fstat(directory).st_nlink == 0
    for name, flags in (("cached", os.O_RDONLY), ("new", os.O_CREAT)):
        with pytest.raises(FileNotFoundError):
            os.open(name, flags, dir_fd=directory)
    tree.mkdir()
    assert os.listdir(other_tree) == []

    assert poll_until(lambda: get_complete_status()["removal"]["tree_count"] == 0 and get_stored_bytes() < MIB, 100)
    os.write(descriptor, b" file")
    assert os.pread(descriptor, 100, 0) == b"open file" and os.fstat(descriptor).st_nlink == 0
    link = get_mount_path(1, "outside/link")
    assert (link.read_text(), link.stat().st_nlink) == ("linked", 1)


def test_refused_removal_changes_nothing():
    start_shared_cluster()
    tree, foreign_tree, view = get_mount_path(0, "tree"), get_mount_path(0, "foreign"), STATE_DIRECTORY / "view"
    with use_identity(USER_ID):
        (tree / "inner").mkdir(parents=True)
        get_mount_path(0, "symlink").symlink_to("tree")
    (tree / "inner/shared").mkdir()
    (tree / "inner/shared/file").touch()
    os.chown(tree / "inner/shared", OTHER_ID, GROUP_ID)
    (tree / "inner/shared").chmod(0o775)
    foreign_tree.mkdir()
    view.mkdir()
    expect_refusal(tree, f"permission denied for {tree}/inner/shared/file")
    expect_refusal(foreign_tree, "sticky")
    expect_refusal(f"{tree}/.", "must end with the name of a directory")
    expect_refusal(f"{get_mount_path(0, 'symlink')}/", "not a directory")
    expect_refusal(tree / "missing", "No such file")
    expect_refusal(get_mount_point(0), "mount point")
    expect_refusal(view, "not in an epochfs mount")
    run_program("mount", "--bind", "-o", "ro", get_mount_point(0), view)
    result = run_as_user("remove-tree", view / "tree", groups=f"--groups={GROUP_ID}")
    run_program("umount", view)
    assert "Read-only file system" in result.stderr
    assert (tree / "inner/shared/file").exists() and foreign_tree.exists()

    assert run_as_user("remove-tree", tree, groups=f"--groups={GROUP_ID}").returncode == 0
    assert not tree.exists()


def test_ordinary_user_locates_a_file():
    start_shared_cluster()
    path = get_mount_path(0, "file")
    path.touch()
    # Its stripes need several replies of the mount.
    os.truncate(path, 700 * get_json("locate", "/file")["stripe_size_bytes"])
    for options in ((), ("--offset", "1GiB", "--limit", 300)):
        result = run_as_user("locate", "--json", path, *options)
        location, expected = json.loads(result.stdout), get_json("locate", "/file", *options)
        assert (location["path"], location["stripes"]) == ("/file", expected["stripes"])
    assert "not a regular file" in run_as_user("locate", get_mount_point(0)).stderr


def test_removal_survives_a_kill_of_the_leader():
    start_shared_cluster()
    run_epochfs("bench", "metadata", "--files", 10000, "--size", 100, "--clients", 2, "--phase", "create")
    (name,) = os.listdir(get_mount_point(0))
    leader_name = find_leader("metadata")
    run_epochfs("remove-tree", get_mount_path(0, name))
    stop_nodes([leader_name])
    assert os.listdir(get_mount_point(1)) == []
    assert poll_until(lambda: get_stored_bytes() == 0, 100)
    assert poll_until(lambda: (usage := os.statvfs(get_mount_point(1))).f_files - usage.f_ffree == 1, 60)
