"""A cluster that an earlier release has left starts with this one, reads whole, and restores that release's backups.

Each archive in `fixtures/` has a cluster whose processes were killed while a file was open and locked, with log entries
that its databases lack. Its credentials belong to no other cluster. To add a release, name it in RELEASES, and run its
case with EPOCHFS_WRITE_FIXTURES=1 and its executable in EPOCHFS_PREVIOUS.
"""

import fcntl
import os
import signal
from pathlib import Path

import pytest
from harness.access import ACCESS_ACL, encode_acl
from harness.cluster import (
    get_json,
    get_mount_path,
    get_node,
    list_names,
    mount_all,
    read_log,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.commands import get_quota
from harness.environment import CLUSTER_DIRECTORY, KIB, MIB, OLD_BINARY, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service, restore_namespace, upgrade_nodes, wait_for_command
from harness.processes import run_program, wait_until

# The feature version of each release.
RELEASES = {"d43210b": 1, "75473a1": 2, "5a3ec60": 3, "c66a8388": 4}
FILE_SIZES = {"empty": 0, "small": 100, "blocks": 200 * KIB + 1, "directory/large": 5 * MIB}
NAMED_USER_ACL = encode_acl(0o660, 0, users=[(1000, 6)])
HOLE_END = 3 * MIB
MODIFICATION_TIME_NS = 1_700_000_000_123_456_789
FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
BACKUP_DIRECTORY = STATE_DIRECTORY / "backups"


def generate_data(name, size):
    """Returns bytes that compress well, and in which every 4 KiB differ."""
    blocks = (f"{name} {offset}\n".encode().ljust(4 * KIB, b".") for offset in range(0, size, 4 * KIB))
    return b"".join(blocks)[:size]


def write_tree(root):
    (root / "directory").mkdir(parents=True)
    for name, size in FILE_SIZES.items():
        write_file(root / name, generate_data(f"{root.name}/{name}", size))
    write_file(root / "sparse", generate_data("sparse", 100 * KIB))
    os.truncate(root / "sparse", 10)
    write_file(root / "sparse", b"end", offset=HOLE_END)
    for index in range(50):
        write_file(root / f"removed-{index}", b"removed")
    for path in list(root.glob("removed-*")):
        path.unlink()
    os.link(root / "small", root / "old-name")
    os.rename(root / "old-name", root / "hard-link")
    os.symlink("directory/large", root / "symbolic-link")
    os.setxattr(root / "blocks", "user.model", b"icon")
    os.chown(root / "blocks", 1000, 100)
    os.chmod(root / "blocks", 0o640)
    os.utime(root / "blocks", ns=(MODIFICATION_TIME_NS, MODIFICATION_TIME_NS))


def check_tree(root):
    expected_names = {"directory", "sparse", "hard-link", "symbolic-link", *FILE_SIZES}
    assert {str(path.relative_to(root)) for path in root.rglob("*")} == expected_names
    for name, size in FILE_SIZES.items():
        assert read_file(root / name) == generate_data(f"{root.name}/{name}", size), name
    assert read_file(root / "sparse") == generate_data("sparse", 10).ljust(HOLE_END, b"\0") + b"end"
    assert os.path.samefile(root / "small", root / "hard-link") and os.stat(root / "small").st_nlink == 2
    assert os.readlink(root / "symbolic-link") == "directory/large"
    assert os.getxattr(root / "blocks", "user.model") == b"icon"
    status = os.stat(root / "blocks")
    assert (status.st_uid, status.st_gid, status.st_mode) == (1000, 100, 0o100640)
    assert status.st_mtime_ns == MODIFICATION_TIME_NS


def write_settings(root):
    """Uses what feature version 4 has added."""
    (root / "step-1").mkdir(parents=True)
    run_epochfs("quota", "set", root, "--bytes", "64MiB", binary=OLD_BINARY)
    run_epochfs("policy", "set", root, "--redundancy", "coded", "--purge-unused-after", "30d", binary=OLD_BINARY)
    write_file(root / "step-1/rank-0", generate_data("rank-0", 2 * MIB))
    run_epochfs("checkpoint", "commit", root / "step-1", binary=OLD_BINARY)
    write_file(root / "immutable", b"immutable")
    os.setxattr(root / "immutable", ACCESS_ACL, NAMED_USER_ACL)
    run_program("chattr", "+i", root / "immutable")


def check_settings(root):
    assert read_file(root / "latest/rank-0") == generate_data("rank-0", 2 * MIB)
    assert os.getxattr(root / "immutable", ACCESS_ACL) == NAMED_USER_ACL
    for name in ["immutable", "step-1/rank-0"]:
        with pytest.raises(PermissionError):
            os.unlink(root / name)
    policy_text = run_epochfs("policy", "show", root).stdout
    assert "coded" in policy_text and "30" in policy_text, policy_text
    assert get_quota(root)["used_bytes"] == 2 * MIB + len(b"immutable")
    assert os.statvfs(root).f_blocks * os.statvfs(root).f_frsize == 64 * MIB


def write_fixture(release, archive_path):
    """Leaves the stopped cluster in CLUSTER_DIRECTORY."""
    options = ["--servers", 6, "--mounts", 2, "--groups", 16, "--capacity", "1GiB", "--session-timeout", "20s"]
    start_cluster(*options, binary=OLD_BINARY)
    write_tree(get_mount_path(0, "stored"))
    if RELEASES[release] >= 4:
        write_settings(get_mount_path(0, "project"))
    run_epochfs("local", "down", CLUSTER_DIRECTORY, binary=OLD_BINARY)
    start_cluster(binary=OLD_BINARY)
    BACKUP_DIRECTORY.mkdir()
    for kind in ["namespace", "map"]:
        run_epochfs("backup", kind, BACKUP_DIRECTORY / kind, binary=OLD_BINARY)
    write_tree(get_mount_path(1, "logged"))
    if RELEASES[release] > 1:
        assert '"coded_bytes": 0' not in run_epochfs("coding", "show", "--json", binary=OLD_BINARY).stdout
    names = list_names("mount", "storage", "metadata", "map")
    descriptor = os.open(get_mount_path(0, "open"), os.O_RDWR | os.O_CREAT)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, generate_data("open", MIB))
    os.fsync(descriptor)
    stop_nodes(names)
    run_epochfs("local", "down", CLUSTER_DIRECTORY, binary=OLD_BINARY)
    # A member creates its reserve again.
    exclusions = ["--exclude=logs/*", "--exclude=run/*", "--exclude=*reserve*"]
    run_program("tar", "-cSf", archive_path, "-I", "xz -9", *exclusions, "-C", STATE_DIRECTORY, "cluster", "backups")


def check_all_files(release):
    if RELEASES[release] >= 4:
        check_settings(get_mount_path(0, "project"))
    for mount_index, name in enumerate(["logged", "stored"]):
        check_tree(get_mount_path(mount_index, name))
    with open(get_mount_path(1, "open"), "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert file.read() == generate_data("open", MIB)


@pytest.mark.parametrize("release", RELEASES)
def test_stopped_cluster(release):
    archive_path = FIXTURE_DIRECTORY / f"{release}.tar.xz"
    if "EPOCHFS_WRITE_FIXTURES" in os.environ and not archive_path.exists():
        write_fixture(release, archive_path)
    else:
        run_program("tar", "-xf", archive_path, "-C", STATE_DIRECTORY)
    start_cluster()
    assert get_json("upgrade", "status")["feature_version"] == 4
    check_all_files(release)
    write_tree(get_mount_path(0, "before-finish"))

    # The command is refused until the sessions of the killed mounts have ended.
    wait_for_command("upgrade", "finish", timeout=120)
    status = get_json("upgrade", "status")
    assert status["feature_version"] == status["latest_feature_version"]
    write_tree(get_mount_path(0, "after-finish"))
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    start_cluster()
    check_all_files(release)
    for name in ["before-finish", "after-finish"]:
        check_tree(get_mount_path(1, name))
    run_epochfs("migration", "wait")
    run_epochfs("verify")

    unmount_all()
    reset_service("map")
    wait_for_command("restore", "map", BACKUP_DIRECTORY / "map")
    wait_for_health()
    mount_all()
    check_all_files(release)
    restore_namespace(BACKUP_DIRECTORY / "namespace")
    assert set(os.listdir(get_mount_path(0, ""))) == ({"stored", "project"} if RELEASES[release] >= 4 else {"stored"})
    if RELEASES[release] >= 4:
        check_settings(get_mount_path(0, "project"))
    check_tree(get_mount_path(0, "stored"))
    assert get_json("upgrade", "status")["feature_version"] == status["latest_feature_version"]


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_stored_fragments_are_rebuilt():
    """The fragments in an archive would be converted for their age."""
    start_cluster("--servers", 6, "--mounts", 2, "--groups", 16, binary=OLD_BINARY)
    write_tree(get_mount_path(0, "stored"))
    run_epochfs("local", "down", CLUSTER_DIRECTORY, binary=OLD_BINARY)
    start_cluster()
    wait_for_command("upgrade", "finish", timeout=120)
    run_epochfs("local", "add-server", CLUSTER_DIRECTORY)
    run_epochfs("migration", "wait")
    coded_bytes = get_json("verify")["coded_bytes"]
    assert coded_bytes > 0

    stop_nodes(["storage-0"])
    wait_for_command("server", "remove", "--lost", "storage-0")
    run_epochfs("migration", "wait")
    assert get_json("verify")["coded_bytes"] == coded_bytes
    # Every read now needs the rebuilt fragment.
    stop_nodes(["storage-1", "storage-2"])
    check_tree(get_mount_path(1, "stored"))


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_rolling_upgrade_needs_the_finished_previous_one():
    run_program("tar", "-xf", FIXTURE_DIRECTORY / "5a3ec60.tar.xz", "-C", STATE_DIRECTORY)
    start_cluster(binary=OLD_BINARY)
    for name in ["mount-1", "storage-0"]:
        stop_nodes([name], signal.SIGTERM)
        result = start_nodes([name], check=False)
        if name == "storage-0" and result.returncode == 0:
            # `local start` waits only for the port if it gets no status in time. The server reads the map afterwards.
            wait_until(lambda: get_node("storage-0")["pid"] is None, 120, "the exit of storage-0")
            assert "it has feature version 3" in read_log(name)
        else:
            assert result.returncode != 0 and "it has feature version 3" in result.stderr, result
        start_nodes([name], binary=OLD_BINARY)
    check_all_files("5a3ec60")
    wait_until(lambda: run_epochfs("upgrade", "finish", binary=OLD_BINARY, check=False).returncode == 0, 120, "finish")
    upgrade_nodes()
    check_all_files("5a3ec60")
