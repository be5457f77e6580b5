"""Each file that was issued after the first `init` contained the authority's private key."""

import re

from harness.cluster import get_mount_path, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY


def read_authority_key(directory):
    return re.search(r"(?s)-----BEGIN PRIVATE KEY-----.*?KEY-----\n", (directory / "authority.pem").read_text())[0]


def list_files_with_key(directory):
    key_line = read_authority_key(directory).splitlines()[2]
    return [path.name for path in directory.glob("*.toml") if key_line in path.read_text()]


def test_added_nodes_get_no_authority_key():
    directory, members = STATE_DIRECTORY / "files", "m1,m2,m3,m4,m5"
    run_epochfs("init", directory, "--map", members, "--metadata", members, "--storage", "s1=s1")
    run_epochfs("init", directory, "--storage", "s2=s2")
    assert (directory / "s2.toml").exists()
    assert list_files_with_key(directory) == []


def test_issued_file_has_no_authority_key_and_replaces_one_that_has():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    run_epochfs("credential", "issue", "alice", "--role", "client", "--directory", CLUSTER_DIRECTORY)
    assert list_files_with_key(CLUSTER_DIRECTORY) == []

    unmount_all()
    clean_path, leaked_path = CLUSTER_DIRECTORY / "alice.toml", STATE_DIRECTORY / "leaked.toml"
    marker, mount_point = "-----BEGIN CERTIFICATE-----", get_mount_path(0, "")
    leaked_path.write_text(clean_path.read_text().replace(marker, read_authority_key(CLUSTER_DIRECTORY) + marker, 1))
    assert "authority's private key" in show_epochfs("--config", leaked_path, "status", timeout=30).stderr
    run_epochfs("--config", leaked_path, "mount", mount_point)
    assert show_epochfs("--config", clean_path, "mount", "--replace", "--max-pause", "10s", mount_point).returncode == 0
