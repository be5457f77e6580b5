"""ACLs in copies, concurrent creates and backups, their limits, and their cost in requests."""

import errno
import os
import shutil
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.access import ACCESS_ACL, DEFAULT_ACL, encode_acl, is_readable, use_identity
from harness.cluster import get_mount_path, run_epochfs, start_cluster
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY
from harness.metrics import count_metadata_requests
from harness.operations import restore_namespace

OWNER_ID, MEMBER_ID, NAMED_ID, GROUP_ID = 5001, 5002, 5003, 5000
# The mode is 660, but the group has no access.
RESTRICTED_ACL = encode_acl(0o660, 0, users=[(NAMED_ID, 6)])
COPY_PROGRAMS = {
    "copytree": lambda source, target: shutil.copytree(source, target),
    "cp": lambda source, target: subprocess.run(["cp", "-a", source, target], check=False),
    "tar": lambda source, target: subprocess.run(
        f"mkdir {target} && tar --acls -C {source} -c . | tar --acls -C {target} -x", shell=True, check=False
    ),
}


def start_shared_cluster():
    start_cluster("--servers", 4, "--mounts", 2, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)


def copy_restricted_file():
    """Returns the users that can read each program's copy on the other mount."""
    os.makedirs(source := STATE_DIRECTORY / "source", exist_ok=True)
    (source / "data").write_text("restricted")
    os.chown(source / "data", OWNER_ID, GROUP_ID)
    os.setxattr(source / "data", ACCESS_ACL, RESTRICTED_ACL)
    os.mkdir(project := get_mount_path(0, "project"))
    os.chown(project, 0, GROUP_ID)
    os.chmod(project, 0o2775)
    readers = {}
    for name, copy_tree in COPY_PROGRAMS.items():
        copy_tree(source, project / name)
        path = get_mount_path(1, f"project/{name}/data")
        assert path.read_text() == "restricted"
        readers[name] = [user_id for user_id in (MEMBER_ID, NAMED_ID) if is_readable(path, user_id, [GROUP_ID])]
    return readers


def test_copy_keeps_acl():
    start_shared_cluster()
    assert copy_restricted_file() == {name: [NAMED_ID] for name in COPY_PROGRAMS}


def test_concurrent_creates_inherit_one_cached_acl():
    """Concurrent creates are answered before their commits."""
    start_shared_cluster()
    os.mkdir(directory := get_mount_path(0, "ranks"))
    os.chmod(directory, 0o777)
    os.setxattr(directory, DEFAULT_ACL, encode_acl(0o770, 0, users=[(NAMED_ID, 7)]))
    names = [f"rank-{index}" for index in range(400)]
    with use_identity(OWNER_ID, umask=0o077), ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: os.close(os.open(directory / name, os.O_CREAT | os.O_WRONLY, 0o666)), names))
    for path in (get_mount_path(1, f"ranks/{name}") for name in names):
        assert (is_readable(path, NAMED_ID), is_readable(path, MEMBER_ID, [OWNER_ID])) == (True, False)
        assert stat.S_IMODE(path.stat().st_mode) == 0o660
        assert os.getxattr(path, ACCESS_ACL) == encode_acl(0o660, 0, users=[(NAMED_ID, 7)])
    # Each of the eight threads can miss the cache once.
    assert 1 <= count_metadata_requests("get_acls") <= 10


def test_file_without_acl_needs_no_acl_request():
    start_shared_cluster()
    os.makedirs(get_mount_path(0, "a/b"))
    get_mount_path(0, "a/b/file").write_text("data")
    os.chmod(get_mount_path(0, "a/b/file"), 0o640)
    assert is_readable(get_mount_path(1, "a/b/file"), MEMBER_ID, [0])
    assert not is_readable(get_mount_path(1, "a/b/file"), MEMBER_ID)
    with pytest.raises(OSError, match="No data available"):
        os.getxattr(get_mount_path(1, "a/b/file"), ACCESS_ACL)
    assert count_metadata_requests("get_acls") + count_metadata_requests("get_extended_attribute") == 0


def test_acl_change_applies_to_other_mounts_open_and_moved_inodes():
    start_shared_cluster()
    os.mkdir(directory := get_mount_path(0, "directory-0"))
    (directory / "file").write_text("data")
    os.open(get_mount_path(1, "directory-0"), os.O_RDONLY)
    os.open(get_mount_path(1, "directory-0/file"), os.O_RDONLY)
    for index in range(1, 41):
        is_granted, changed_name = index % 2 == 0, "file" if index > 20 else "."
        acl = encode_acl(0o755, 5, users=[(NAMED_ID, 5 if is_granted else 0)])
        os.setxattr(directory / changed_name, ACCESS_ACL, acl)
        directory = directory.rename(get_mount_path(0, f"directory-{index}"))
        assert is_readable(get_mount_path(1, f"directory-{index}/file"), NAMED_ID) == is_granted, index


def test_former_owner_cannot_set_acl():
    start_shared_cluster()
    with use_identity(OWNER_ID):
        descriptor = os.open(get_mount_path(0, "file"), os.O_CREAT | os.O_RDONLY, 0o600)
    os.chown(get_mount_path(1, "file"), MEMBER_ID, MEMBER_ID)
    with use_identity(OWNER_ID), pytest.raises(PermissionError):
        os.setxattr(descriptor, ACCESS_ACL, RESTRICTED_ACL)
    assert os.listxattr(get_mount_path(1, "file")) == []


def test_largest_acl_and_default_acl_survive_a_restore():
    start_shared_cluster()
    os.mkdir(directory := get_mount_path(0, "directory"))
    largest_acl, oversized_acl = (
        encode_acl(0o750, 0, users=[(NAMED_ID + index, 5) for index in range(count)]) for count in (500, 501)
    )
    os.setxattr(directory, ACCESS_ACL, largest_acl)
    os.setxattr(directory, DEFAULT_ACL, RESTRICTED_ACL)
    for value, expected_errno in [(oversized_acl, errno.E2BIG), (RESTRICTED_ACL[:-8], errno.EINVAL)]:
        with pytest.raises(OSError) as failure:
            os.setxattr(directory, ACCESS_ACL, value)
        assert failure.value.errno == expected_errno
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    restore_namespace(backup_path)
    assert os.getxattr(directory, ACCESS_ACL) == largest_acl
    (directory / "new").write_text("data")
    assert os.getxattr(directory / "new", ACCESS_ACL) == RESTRICTED_ACL
    assert is_readable(get_mount_path(1, "directory/new"), NAMED_ID)
