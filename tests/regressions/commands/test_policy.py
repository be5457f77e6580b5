"""`policy set` is for root, and `policy show` follows renames and hard links."""

import os

import pytest
from harness.access import use_identity
from harness.cluster import get_json, get_mount_path, run_epochfs, start_cluster
from harness.environment import STATE_DIRECTORY


def get_policy(name):
    policy = get_json("policy", "show", get_mount_path(1, name))
    return policy["redundancy"], policy["redundancy_source"]


def set_redundancy(path, redundancy):
    return run_epochfs("policy", "set", path, "--redundancy", redundancy, check=False)


def test_policy_follows_names():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    archive, path, link = (get_mount_path(0, name) for name in ("archive", "archive/inner/file", "link"))
    path.parent.mkdir(parents=True)
    path.touch()
    assert get_policy("archive/inner/file") == ("copies", "default")
    assert "You give up" in set_redundancy(archive, "coded").stderr
    assert (get_policy("archive"), get_policy("archive/inner/file")) == (("coded", "own"), ("coded", "inherited"))
    os.link(path, link)
    assert get_policy("archive/inner/file") == ("copies", "mixed_names")
    link.unlink()
    assert get_policy("archive/inner/file") == ("coded", "inherited")
    path.parent.rename(get_mount_path(0, "inner"))
    assert get_policy("inner/file") == ("copies", "default")
    assert "not a directory" in set_redundancy(get_mount_path(0, "inner/file"), "coded").stderr
    assert "not in an epochfs mount" in set_redundancy(STATE_DIRECTORY, "coded").stderr


def test_owner_may_not_set_a_policy():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "own").mkdir()
    os.chown(get_mount_path(0, "own"), 1000, 1000)
    directory = os.open(get_mount_path(0, "own"), os.O_RDONLY)
    with use_identity(1000), pytest.raises(PermissionError):
        os.setxattr(directory, "system.epochfs.command", b'{"set_policy": {"redundancy": "coded"}}')
    assert get_policy("own") == ("copies", "default")
