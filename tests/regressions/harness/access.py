"""Other users' identities, and the extended attributes that present ACLs."""

import contextlib
import os
import struct

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
UNDEFINED_ID = 0xFFFFFFFF


@contextlib.contextmanager
def use_identity(user_id, group_ids=(), umask=0o022):
    """Changes the effective IDs of this process. The primary group has the ID of the user."""
    previous_umask = os.umask(umask)
    os.setgroups(group_ids)
    os.setegid(user_id)
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)
        os.setgroups([])
        os.umask(previous_umask)


def encode_acl(mode, owning_group_bits=None, users=(), groups=()):
    """With `owning_group_bits`, the group bits of `mode` are the mask. `users` and `groups` have (ID, bits) pairs."""
    entries = [(0x01, mode >> 6, UNDEFINED_ID), (0x20, mode & 7, UNDEFINED_ID)]
    entries.append((0x04 if owning_group_bits is None else 0x10, mode >> 3 & 7, UNDEFINED_ID))
    if owning_group_bits is not None:
        entries.append((0x04, owning_group_bits, UNDEFINED_ID))
    entries += [(0x02, bits, user_id) for user_id, bits in users]
    entries += [(0x08, bits, group_id) for group_id, bits in groups]
    entries.sort(key=lambda entry: (entry[0], entry[2]))
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def is_readable(path, user_id, group_ids=()):
    with use_identity(user_id, group_ids):
        try:
            os.close(os.open(path, os.O_RDONLY))
        except PermissionError:
            return False
    return True
