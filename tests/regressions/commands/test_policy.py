"""`policy set` is for root, and `policy show` follows renames and hard links."""

import os

import pytest
from harness.access import use_identity
from harness.cluster import get_json, get_mount_path, get_status, run_epochfs, start_cluster, stop_nodes
from harness.environment import STATE_DIRECTORY
from harness.processes import wait_until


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


def test_coded_data_is_moved_and_rebuilt_by_the_fragment():
    start_cluster("--servers", 12, "--mounts", 2, "--groups", 16)
    data = os.urandom(32 << 20)
    get_mount_path(0, "archive").mkdir()
    set_redundancy(get_mount_path(0, "archive"), "coded").check_returncode()
    get_mount_path(0, "archive/file").write_bytes(data)

    def is_all_permanent():
        coding = get_status()["coding"]
        return coding["permanent_bytes"] == coding["coded_bytes"] == get_json("verify")["coded_bytes"] > 0

    wait_until(is_all_permanent, 60, "the reports of the policy")
    coded_bytes = get_status()["coding"]["coded_bytes"]
    run_epochfs("coding", "set", "--replicate-after", "1s")
    run_epochfs("server", "drain", "storage-0", "--wait")
    stop_nodes(["storage-0", "storage-1"])
    removal = ("server", "remove", "--lost", "storage-1")
    wait_until(lambda: run_epochfs(*removal, check=False).returncode == 0, 60, "the removal")
    run_epochfs("migration", "wait")
    assert get_json("verify")["coded_bytes"] == coded_bytes
    stop_nodes(["storage-2", "storage-3"])
    assert get_mount_path(1, "archive/file").read_bytes() == data


def test_priority_is_inherited_beside_the_redundancy():
    start_cluster("--servers", 4, "--mounts", 2, "--groups", 16)
    forecast, data = get_mount_path(0, "forecast"), os.urandom(8 << 20)
    (forecast / "analysis").mkdir(parents=True)
    assert "--priority" in run_epochfs("policy", "set", forecast, check=False).stderr
    set_redundancy(forecast, "coded").check_returncode()
    assert "priority: high" in run_epochfs("policy", "set", forecast, "--priority", "high").stdout
    run_epochfs("policy", "set", forecast / "analysis", "--priority", "normal")
    for name, expected_priority in [("forecast/file", "high"), ("forecast/analysis/file", "normal")]:
        get_mount_path(0, name).write_bytes(data)
        policy = get_json("policy", "show", get_mount_path(1, name))
        assert (policy["priority"], policy["redundancy"]) == (expected_priority, "coded")
        assert get_mount_path(1, name).read_bytes() == data
    (forecast / "file").rename(get_mount_path(0, "file"))
    assert get_json("policy", "show", get_mount_path(1, "file"))["priority"] == "normal"


def test_owner_may_not_set_a_policy():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(0, "own").mkdir()
    os.chown(get_mount_path(0, "own"), 1000, 1000)
    directory = os.open(get_mount_path(0, "own"), os.O_RDONLY)
    with use_identity(1000), pytest.raises(PermissionError):
        os.setxattr(directory, "system.epochfs.command", b'{"set_policy": {"redundancy": "coded"}}')
    assert get_policy("own") == ("copies", "default")
