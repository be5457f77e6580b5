"""Seeded calls of four users give the same results, modes and ACLs on two mounts as on tmpfs.

Each call uses a random mount, so a result also differs if a mount checks an outdated mode or ACL.
"""

import collections
import errno
import os
import random
import stat

import pytest
from harness.access import ACCESS_ACL, DEFAULT_ACL, encode_acl, use_identity
from harness.cluster import get_mount_path, start_cluster
from harness.environment import CLUSTER_DIRECTORY, STATE_DIRECTORY

CALL_COUNT = 3000
GROUP_IDS = {0: [], 5001: [6000], 5002: [6000, 6001], 5003: [6001], 5004: []}
NAMES = ["a", "b", "c"]


def choose_bits(generator):
    return generator.choice([7, 7, 7, 5, 6, generator.randrange(8)])


def choose_mode(generator):
    return choose_bits(generator) << 6 | choose_bits(generator) << 3 | choose_bits(generator)


def choose_acl(generator):
    if generator.random() < 0.2:
        return encode_acl(choose_mode(generator))
    users, groups = (
        [(named_id, choose_bits(generator)) for named_id in ids if generator.random() < 0.4]
        for ids in ([5001, 5002, 5003, 5004], [6000, 6001, 5004])
    )
    return encode_acl(choose_mode(generator), choose_bits(generator), users, groups)


def choose_path(generator):
    return "/".join(generator.choices(NAMES, k=generator.choice([1, 1, 2, 2, 3])))


def write_then_change(path, mode, acl, is_acl_last):
    """The mount sends a mode with the close of a written file, and an ACL at once."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NONBLOCK | os.O_NOFOLLOW, 0o666)
    try:
        os.write(descriptor, b"data")
        changes = [lambda: os.fchmod(descriptor, mode), lambda: os.setxattr(descriptor, ACCESS_ACL, acl)]
        for change in changes if is_acl_last else reversed(changes):
            change()
        return describe_inode(descriptor)
    finally:
        os.close(descriptor)


def choose_call(generator):
    """Returns a description, and a function of the root directory."""
    name, other_name, acl = choose_path(generator), choose_path(generator), choose_acl(generator)
    mode, special_bits = choose_mode(generator), generator.choice([0, 0, stat.S_ISGID])
    kind, flags = generator.choice([ACCESS_ACL, DEFAULT_ACL]), generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
    owner = (generator.choice([-1, *GROUP_IDS]), generator.choice([-1, 6000, 6001]))
    is_acl_last, access_bits = generator.random() < 0.5, generator.randrange(8)
    calls = {
        "mkdir": (4, lambda root: os.mkdir(root / name, mode)),
        "create": (2, lambda root: os.close(os.open(root / name, os.O_CREAT | os.O_EXCL, mode | special_bits))),
        "mknod": (1, lambda root: os.mknod(root / name, stat.S_IFSOCK | mode)),
        "symlink": (0.3, lambda root: os.symlink("missing", root / name)),
        "write": (2, lambda root: write_then_change(root / name, mode, acl, is_acl_last)),
        "setfacl": (8, lambda root: os.setxattr(root / name, kind, acl)),
        "remove_acl": (1, lambda root: os.removexattr(root / name, kind)),
        "chmod": (2, lambda root: os.chmod(root / name, mode | special_bits)),
        # A change of the owner clears the setgid bit by rules that depend on the kernel's version.
        "chown": (1, lambda root: os.stat(root / name).st_mode & stat.S_ISGID or os.chown(root / name, *owner)),
        "open": (6, lambda root: os.close(os.open(root / name, flags))),
        "access": (3, lambda root: os.access(root / name, access_bits, effective_ids=True)),
        "touch": (1, lambda root: os.utime(root / name)),
        "rename": (2, lambda root: os.rename(root / name, root / other_name)),
        "unlink": (3, lambda root: os.unlink(root / name)),
        "rmdir": (1, lambda root: os.rmdir(root / name)),
    }
    [call_name] = generator.choices(list(calls), [weight for weight, _ in calls.values()])
    return call_name, name, calls[call_name][1]


def describe_inode(path):
    options = {} if isinstance(path, int) else {"follow_symlinks": False}
    status = os.stat(path, **options)
    acls = {name: os.getxattr(path, name, **options).hex() for name in os.listxattr(path, **options)}
    return stat.filemode(status.st_mode), status.st_uid, status.st_gid, acls


def run_call(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.parametrize("seed", range(3))
def test_acls_match_tmpfs(seed):
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    os.chmod(CLUSTER_DIRECTORY, 0o711)
    reference, roots = STATE_DIRECTORY / "reference", [get_mount_path(index, "tree") for index in range(2)]
    for root in (reference, roots[0]):
        os.mkdir(root)
        os.chmod(root, 0o777)
    generator, counts = random.Random(seed), collections.Counter()
    for index in range(CALL_COUNT):
        (call_name, name, call), user_id = choose_call(generator), generator.choice(list(GROUP_IDS))
        with use_identity(user_id, GROUP_IDS[user_id], generator.choice([0, 0o022, 0o077])):
            expected, actual = run_call(call, reference), run_call(call, generator.choice(roots))
        context = f"call {index}, {call_name} of {name} by user {user_id}"
        assert actual == expected, context
        expected_inode = run_call(describe_inode, reference / name)
        assert run_call(describe_inode, generator.choice(roots) / name) == expected_inode, context
        counts[call_name, expected if isinstance(expected, str) else "success"] += 1
    print(sorted(counts.items()))
    assert min(counts["setfacl", "success"], counts["open", "success"], counts["open", "EACCES"]) >= 10
