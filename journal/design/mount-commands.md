# Commands through a mount

## Problem

Only root can read a client's credentials, so an ordinary user could not even run `locate`. Commands such as `remove-tree` must act with that user's
permissions, also in a container that has nothing but a bind mount.

## Options

| Option | Result |
|---|---|
| A Unix socket of the mount | A container lacks it. The mount would have to resolve the caller's path in the caller's namespace |
| A control file in the root directory | It is not reachable from the bind mount of a subdirectory, and it occupies a name |
| `ioctl` on a descriptor | It has a request and a reply of 16 KiB. But the kernel does not check for a read-only mount, and FUSE does not say which mount the caller used. A read-only bind mount would permit `remove-tree`. It also needs read permission on the parent, which `rm -r` does not |
| `setxattr` and `getxattr` in the namespace `system` | Chosen. The kernel resolves the path, refuses `setxattr` on a read-only mount, and checks nothing else |

All were compared by reading the kernel's source; only the last was built.

## Consequences

- A command returns only an `errno`, and holds its directory's lock in that kernel. So the long work and the explanations are in a query, which holds
  no lock, and the command is one commit. The service must be safe without that query.
- A query fits into 255 bytes, and its reply into 64 KiB. It has no name as an argument, because it goes to the inode itself. `locate` pages its stripes.
- The encoding is JSON, because the command and a long-running mount can be of different releases. An unknown request gives `EOPNOTSUPP`.
- The mount keeps no state between the calls.
