# Immutable files through the kernel's cache

**Not in the product.** The commit "Cache immutable files in the kernel, and open large files without commits" has the code, and the next one reverts it.
What remains is listed at the end.

## Problem

Each direct read is a request to the mount, so small reads were up to 500 times slower than on a file system that uses the page cache.
The kernel copies cached data page by page, and offers no way to wait for a running read, so a write can tear one. Nobody can write an immutable file.

## Design

A read-only descriptor of an immutable file is opened without `FOPEN_DIRECT_IO`. Its pages and its size are under the same lease and fence as those of a mapping, so
only the tearing needs a new rule. A descriptor cannot change its mode later, so the flag stays until it is closed.

| Question | Option | Result |
|---|---|---|
| Which handles delay `chattr -i`? | Those that were opened while the file was immutable | A mount shares one handle among its descriptors, so the service does not see each open |
| | Those of all other sessions | Chosen. The caller's mount waits for its own descriptors first |
| Two mounts clear the flag at once | Each `chattr` has a handle, for which the other would wait | An attempt marks the caller's session as having no cached reads |
| An open without a commit | It always gets direct reads | Only files of up to 64 KiB are opened that way if they have the flag |
| The caller's own descriptors | Wait for them | A program that opens the file and calls `ioctl` would wait forever |
| | Exempt its process | Chosen. Their reads stay current like loads from a mapping, but can tear |
| `ioctl` holds the inode lock, which `close` and `SEEK_END` can need | The wait for the same mount ends after 60 s with `ETXTBSY` | The timeout only refuses |

| Debug build, one run | Direct | Cached |
|---|---|---|
| Sequential reads of 720 bytes, per second | 24,000 (release build) | 660,000 |
| Warm random reads of 4 KiB, per second | 13,500 (release build) | 350,000 |
| Restart from slabs on limited disks, bytes sent per byte | 1.2 | 1.57 |

The kernel reads ahead beyond each slab, and hides the stride from the client's own read-ahead. That restart ran at 83 instead of 324 MiB/s, although at a lower
priority. The files of a committed checkpoint therefore keep direct reads, unless they have the flag themselves.

A stream of overlapping opens can delay `chattr -i` without limit.

## What remains

- `mount --replace` must hand over which descriptors are cached. That commit's merge was never built.
- `test_clearing_waits_for_the_close[same_mount]` failed 14 of 20 runs, because `chattr -i` returned at once. The suspect is an open without a handle, which gets
  direct reads. The commit gives large immutable files a handle, but the case was not run again.
- One run of `mount_semantics` in a single process stalled for 9 minutes in three cases of `page_leases` and one of `locks`. Each passed alone; the cause is unknown.
