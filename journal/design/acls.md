# POSIX ACLs

## Problem

The mount refused ACLs with `EOPNOTSUPP`. `shutil.copytree`, `tar --acls` and `cp -a` continue after that error, and then
set the source's mode, whose group bits are the ACL's mask. A file with mode 600 and one named user became readable by its whole group.

## Who enforces them

| Option | Result |
|---|---|
| Store them as plain extended attributes | The kernel ignores them, so it is a false success |
| Drop `default_permissions`, and check everything in the mount | FUSE sends no groups or capabilities, and `/proc` has them only for callers that the mount can inspect |
| `FUSE_POSIX_ACL` (chosen) | The kernel checks with the caller's real credentials. It leaves inheritance, the umask and the mode to the file system |

The kernel drops its copy of an ACL whenever it refreshes the inode, which on this mount is at every check. A request
to the service for each would double the cost of a path walk by anybody but the owner.

## How the mount learns an ACL

| Option | Result |
|---|---|
| The entries in `Attributes` | Every listing and lease would carry up to 4 KiB for each file, and the type could not be copied |
| A flag in `Attributes` | Free without an ACL, but one request for each check with one |
| A hash of the entries | A user could search for a collision in 64 bits, and 128 bits are dead weight in each reply |
| An ID from the inode counter (chosen) | One byte without an ACL. An inherited ACL keeps its directory's ID, so 400 rank files needed at most 10 requests on two mounts |

The owner, mask and other entries live only in the mode. `chmod` therefore needs no ACL code, also when the mount sends it
with a file's close, and the entries behind an ID never change. The cache needs no lease.

The ACL is in the inode's row, so backups, restores and deletions needed no change.

## The umask

The mount could skip the umask when the parent's last attributes show a default ACL. If another mount removed that ACL in
between, the file would get mode 666. A create therefore carries the masked mode and the removed bits, and the commit decides.
The encoding of feature version 3 drops the bits, which leaves the safe mode.

A deferred create is answered before its commit. It predicts the inherited mode and ID, because a wrong prediction costs
the kernel's adoption of the new permissions.

## Before `upgrade finish`

Older mounts would take the mask for the group's bits, so no ACL can be stored. An error that copying programs do not
ignore would leave the data behind with mode 644. The mount instead narrows the mode to what every class of user has in
the ACL. That alone fails for `copytree`, which calls `chmod` after `setxattr`, so the thread's next `chmod` to the ACL's own mode is narrowed too.

## Details that the kernel forced

- Linux ignores an ACL whose mask is empty, so a named user then gets the others' bits. `User::may_access` does the same.
- A lookup of a new name refreshes an inode's attributes, but keeps its cached ACL. Attributes with a changed ACL therefore get no lifetime.
- `cp -p` sets each mode as an ACL of three entries. Under an exclusive lease that still goes with the close.
- pjdfstest 0.2.2 has cases only for NFSv4 ACLs. A seeded comparison with tmpfs, on two mounts, covers POSIX ACLs.
