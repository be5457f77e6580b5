"""After another mount has moved a directory that is in use, its `rename` gives ESTALE, and its path is "(deleted)".

With CONTROL=1 the mount that uses the directory moves it.
"""

import os

import pytest
from harness.cluster import get_mount_path, start_cluster
from harness.environment import IS_CONTROL
from harness.operations import mount_outside_pid_namespace


def move_open_directory():
    """Opens first/directory on mount 0, and moves it to second/directory. Returns the descriptor."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    for name in ["first", "second", "third", "first/directory"]:
        os.mkdir(get_mount_path(0, name))
    descriptor, mount_index = os.open(get_mount_path(0, "first/directory"), os.O_RDONLY), 0 if IS_CONTROL else 1
    os.rename(get_mount_path(mount_index, "first/directory"), get_mount_path(mount_index, "second/directory"))
    return descriptor


def test_rename_of_moved_directory_is_stale():
    move_open_directory()
    os.rename(get_mount_path(0, "second/directory"), get_mount_path(0, "third/directory"))
    assert os.listdir(get_mount_path(1, "third")) == ["directory"]


@pytest.mark.parametrize("target_parent", ["first", "second", "third"])
def test_relative_rename_of_moved_directory(target_parent):
    descriptor = move_open_directory()
    source, target = (os.open(get_mount_path(0, name), os.O_RDONLY) for name in ["second", target_parent])
    os.rename("directory", "renamed", src_dir_fd=source, dst_dir_fd=target)
    assert os.readlink(f"/proc/self/fd/{descriptor}") == str(get_mount_path(0, f"{target_parent}/renamed"))


@pytest.mark.xfail(reason="known issue")
def test_moved_directory_appears_deleted():
    descriptor = move_open_directory()
    assert not get_mount_path(0, "first/directory").exists()
    path = os.readlink(f"/proc/self/fd/{descriptor}")
    assert path == str(get_mount_path(0, "second/directory")), f"the path of the descriptor is {path}"


@pytest.mark.parametrize("is_open", [False, True])
def test_uninspected_rename_of_moved_directory(is_open):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    # Only the move of an entry that is in use needs the capability.
    mount_point = mount_outside_pid_namespace(wrapper=[] if is_open else ["setpriv", "--bounding-set=-dac_read_search"])
    for name in ["first", "second", "third", "first/directory"]:
        os.mkdir(f"{mount_point}/{name}")
    if is_open:
        os.open(f"{mount_point}/first/directory", os.O_RDONLY)
    os.rename(get_mount_path(0, "first/directory"), get_mount_path(0, "second/directory"))
    os.rename(f"{mount_point}/second/directory", f"{mount_point}/third/directory")
    assert os.listdir(get_mount_path(0, "third")) == ["directory"]
