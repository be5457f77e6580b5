"""`chattr +i` holds on every mount, and needs the privilege."""

import os

import pytest
from harness.cluster import get_mount_path
from harness.processes import poll_until, run_program
from harness.users import USER_ID, start_shared_cluster


def is_immutable(path):
    return "i" in run_program("lsattr", "-d", path).stdout.split()[0]


def set_immutable(path):
    """On a loaded machine, a closed file can keep its handle for longer than `chattr` waits."""
    assert poll_until(lambda: run_program("chattr", "+i", path, check=False).returncode == 0, 60)


def test_immutable_file_refuses_changes_on_every_mount():
    start_shared_cluster()
    path, other_path = get_mount_path(0, "file"), get_mount_path(1, "file")
    path.write_text("contents")
    os.chown(path, USER_ID, USER_ID)
    as_owner = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
    assert "not permitted" in run_program(*as_owner, "chattr", "+i", path, check=False).stderr
    assert "not supported" in run_program("chattr", "+a", path, check=False).stderr
    with other_path.open("a"):
        assert "Text file busy" in run_program("chattr", "+i", path, check=False).stderr
    assert not is_immutable(other_path)

    set_immutable(path)
    assert is_immutable(other_path)
    for change in (
        lambda: other_path.open("a"),
        lambda: os.truncate(other_path, 0),
        lambda: other_path.chmod(0o600),
        lambda: os.utime(other_path),
        lambda: os.setxattr(other_path, "user.name", b"value"),
        lambda: other_path.rename(get_mount_path(1, "renamed")),
        lambda: os.link(other_path, get_mount_path(1, "link")),
        other_path.unlink,
    ):
        with pytest.raises(PermissionError):
            change()
    assert "not permitted" in run_program(*as_owner, "chattr", "-i", path, check=False).stderr
    assert other_path.read_text() == "contents"

    run_program("chattr", "-i", other_path)
    path.write_text("new")
    assert other_path.read_text() == "new"


def test_immutable_directory_keeps_its_entries():
    start_shared_cluster()
    directory, other_directory = get_mount_path(0, "directory"), get_mount_path(1, "directory")
    directory.mkdir()
    (directory / "file").touch()
    set_immutable(directory)
    assert is_immutable(other_directory) and not is_immutable(other_directory / "file")
    for change in ((other_directory / "new").touch, (other_directory / "new").mkdir, (other_directory / "file").unlink):
        with pytest.raises(PermissionError):
            change()
    (other_directory / "file").write_text("contents")
    assert os.listdir(directory) == ["file"]
