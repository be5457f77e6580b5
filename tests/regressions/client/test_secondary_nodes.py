"""The first uninspected use of a name that another mount has renamed gets a secondary node, which must not show."""

import mmap
import os
import stat

from harness.cluster import get_mount_point, start_cluster
from harness.operations import mount_outside_pid_namespace


def start_mounts():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    return mount_outside_pid_namespace(), get_mount_point(0)


def rename_known_name(local, remote, old_name, new_name):
    """Returns the inode number."""
    inode_id = os.lstat(f"{local}/{old_name}").st_ino
    os.rename(f"{remote}/{old_name}", f"{remote}/{new_name}")
    return inode_id


def test_mappings_through_both_names_share_their_pages():
    local, remote = start_mounts()
    with open(f"{local}/old", "w+b") as old_file:
        old_file.truncate(4096)
        old_mapping = mmap.mmap(old_file.fileno(), 0)
        inode_id = rename_known_name(local, remote, "old", "new")
        with open(f"{local}/new", "r+b") as new_file:
            assert os.fstat(new_file.fileno()).st_ino == inode_id
            new_mapping = mmap.mmap(new_file.fileno(), 0)
            assert new_mapping[0] == 0
            old_mapping[0] = 7
            assert new_mapping[0] == 7


def test_both_names_of_a_fifo_open_one_pipe():
    local, remote = start_mounts()
    os.mkfifo(f"{local}/old")
    reader = os.open(f"{local}/old", os.O_RDONLY | os.O_NONBLOCK)
    rename_known_name(local, remote, "old", "new")
    os.write(os.open(f"{local}/new", os.O_WRONLY | os.O_NONBLOCK), b"message")
    assert os.read(reader, 100) == b"message"


def test_first_call_on_a_renamed_file_takes_effect():
    local, remote = start_mounts()
    os.mknod(f"{remote}/0")
    calls = [
        lambda path: os.truncate(path, 5),
        lambda path: os.chmod(path, 0o640),
        lambda path: os.setxattr(path, "user.name", b"value"),
        lambda path: os.utime(path, (1, 2)),
        lambda path: os.link(path, f"{local}/link"),
    ]
    for index, call in enumerate(calls):
        rename_known_name(local, remote, index, index + 1)
        call(f"{local}/{index + 1}")
    found = os.stat(f"{remote}/link")
    assert (found.st_size, stat.S_IMODE(found.st_mode), found.st_mtime, found.st_nlink) == (5, 0o640, 2, 2)
    assert os.getxattr(f"{remote}/link", "user.name") == b"value"


def test_renamed_symbolic_link_is_followed():
    local, remote = start_mounts()
    os.mknod(f"{remote}/target")
    os.symlink("target", f"{remote}/old")
    rename_known_name(local, remote, "old", "new")
    assert os.stat(f"{local}/new").st_ino == os.stat(f"{remote}/target").st_ino


def test_renamed_directory_works_as_the_working_directory():
    local, remote = start_mounts()
    os.makedirs(f"{remote}/old/child")
    os.stat(f"{local}/old/child")
    inode_id = rename_known_name(local, remote, "old", "new")
    os.chdir(f"{local}/new")
    assert os.stat(f"{local}/new").st_ino == os.stat(".").st_ino == inode_id
    assert os.getcwd() == f"{local}/new"
    os.mkdir("second")
    os.rename("child", "second/child")
    with open("file", "x") as file:
        file.write("content")
    os.link("file", "link")
    os.unlink("file")
    os.chmod(".", 0o750)
    os.setxattr(".", "user.name", b"value")
    os.fsync(os.open(".", os.O_RDONLY))
    assert (os.listxattr("."), os.getxattr(".", "user.name")) == (["user.name"], b"value")
    assert sorted(os.listdir(".")) == sorted(os.listdir(f"{remote}/new")) == ["link", "second"]
    assert stat.S_IMODE(os.stat(f"{remote}/new").st_mode) == 0o750
