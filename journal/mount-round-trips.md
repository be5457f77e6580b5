# Round trips per system call

## Problem

The kernel caches no names, because a cached directory that another mount has renamed would send new files into the
old one. The first mount cached no attributes either. On a quiet 32-core machine it extracted 71 files per second from
an archive; the best peer did 236. Each file made 14 metadata requests, 13 of them one after another.

## What each change gained

`tar -x` of 300 files of 4 KiB, two directories deep, as root, on tmpfs. The figures are requests per file, from the
metadata service's `request_duration` counters; one run each.

| Version | Lookups | Attribute queries | Mutations | Sum |
|---|---|---|---|---|
| First version | 3.1 | 5.1 | 6.1 | 14.3 |
| Attributes from a lookup are reused within its system call | 3.1 | 2.0 | 6.1 | 11.2 |
| The first lookup resolves the whole path | 1.1 | 2.0 | 6.1 | 9.1 |
| `chmod`, `chown` and `utimensat` are sent with the commit | 1.1 | 1.8 | 3.1 | 5.9 |
| Attributes from a create are reused within its system call | 1.1 | 0.9 | 3.1 | 5.0 |

The machine's load average was 108 to 152, so the rates of these runs (16 to 46 files per second) mean nothing. The
remaining attribute query is the permission check of the mount's root, which happens at most once per 10 ms. One of the
three mutations, the release of the handle, runs in the background.

## Options

| Option | Outcome |
|---|---|
| Let the kernel cache directory names for a second | Rejected: `mv output output.old; mkdir output` on one node would silently misplace another node's files |
| Directory leases with recall | Not built. They would also remove the last lookup, but a paused client would then block renames |
| Let the kernel keep a regular file's attributes for 10 ms after a lookup | Built, and removed before it was committed. Of two concurrent lookups the kernel keeps the reply that it processes first, so `stat` could miss a returned write. Directories and links do use it |
| Answer the negative lookup of an `O_CREAT` without asking | Rejected: the mount cannot tell the last component from one inside a symbolic link's target |
| Read the path from the caller's memory, and look up the rest at once | Chosen. The result is read after the call started, so nothing is stale. It costs two system calls per lookup |
| Send attribute changes asynchronously | Rejected: they would be invisible after their call returned |
| Defer them under the exclusive lease | Chosen. `stat` already asks the holder. Another client's change is refused until it has recalled the lease, which avoids a timestamp per field |

## What remains

A small file still costs a lookup, the create, the save on three servers and the commit, in sequence. The kernel holds
the parent's lock during a create, so one mount makes one create per Raft commit in each directory. Going beyond that
needs creates under a directory lease.

## Wrong guess

I expected no attribute query after a create. The kernel checks permissions once more before the open returns, and the
counters showed it.
