"""Follows "Replace the authority" in docs/operators/security.md."""

import shutil

from harness.cluster import (
    get_json,
    get_mount_path,
    run_epochfs,
    show_epochfs,
    start_cluster,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, MIB, STATE_DIRECTORY
from harness.files import read_file, write_file


def list_credentials():
    return {(row["id"], row["name"], row["state"]) for row in get_json("credential", "list")}


def test_new_authority_keeps_data_and_revocations_and_refuses_the_old_key():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    data = b"saved" * MIB
    write_file(get_mount_path(0, "file"), data)
    for name in ("alice", "bob"):
        run_epochfs("credential", "issue", name, "--role", "administrator")
    run_epochfs("credential", "revoke", "bob")
    credentials, old_directory = list_credentials(), STATE_DIRECTORY / "old"
    old_directory.mkdir()
    for name in ("authority.pem", "admin.toml", "alice.toml"):
        shutil.copy(CLUSTER_DIRECTORY / name, old_directory)
    run_epochfs("credential", "issue", "extra", "--role", "administrator", "--directory", old_directory)
    # The previous release has issued such files.
    path, marker = CLUSTER_DIRECTORY / "alice.toml", "-----BEGIN CERTIFICATE-----"
    old_key = (old_directory / "authority.pem").read_text().split(marker)[0]
    path.write_text(path.read_text().replace(marker, old_key + marker, 1))
    assert path.read_text().count("BEGIN PRIVATE KEY") == 2

    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    # The second run stands for the repetition of an interrupted one.
    for _ in range(2):
        run_epochfs("cluster", "replace-authority", CLUSTER_DIRECTORY)
    run_epochfs("local", "up", CLUSTER_DIRECTORY)

    wait_for_health()
    assert read_file(get_mount_path(0, "file")) == data
    write_file(get_mount_path(0, "file"), b"new")
    assert {path.read_text().count("BEGIN PRIVATE KEY") for path in CLUSTER_DIRECTORY.glob("*.toml")} == {1}
    assert credentials <= list_credentials()
    run_epochfs("credential", "issue", "carol", "--role", "administrator")
    for name in ("alice", "carol"):
        run_epochfs("--config", CLUSTER_DIRECTORY / f"{name}.toml", "member", "list")
    assert "revoked" in show_epochfs("--config", CLUSTER_DIRECTORY / "bob.toml", "member", "list").stderr
    for name in ("alice", "extra"):
        assert show_epochfs("--config", old_directory / f"{name}.toml", "member", "list").returncode != 0, name
