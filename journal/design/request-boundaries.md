# Exact request boundaries, and the protection of a block

## Problem

The kernel ended a request after 256 pages of the caller's memory, and marks no request as the last one of its call. Any
request of 256 bytes could therefore have a successor. The mount read `/proc/TID/syscall` for every write, copied long
calls from the caller's memory, and retained the last block of callers that it could not inspect
([write-calls.md](write-calls.md)). Retained bytes had to be added to every size, read and page, and flushed by every
other call. That took 1,400 lines, and several wrong answers came from them.

## Making a shorter request final

A request ends at `max_write` bytes or at `max_pages` pages. If `max_pages` is at least `max_write / 4096 + 2048`, not even
1,024 segments reach the page limit first, so a shorter request ends its call. fuser 0.23 derives `max_pages` from
`max_write`, and has no setter.

| Option | Outcome |
|---|---|
| A patched copy of fuser | Rejected: the project carries no foreign code |
| `max_write` of 16 MiB, which gives 4,096 pages | Not built. Requests under 8 MiB are final, but a longer call from a heap buffer is split inside a block even at an aligned offset, and 128 waiting ranks hold 2 GiB |
| Answer `FUSE_INIT` from the `init` callback | Not built. The callback has no descriptor, so it would have to search `/proc/self/fd`, and repeat fuser's choice of flags |
| **Mount by ourselves, relay `FUSE_INIT` to fuser through a socket, and set two fields of its reply** | Chosen. It costs the 60 lines that mount and unmount |

`max_write` is 65 blocks, so a call of exactly 4 MiB is known to be complete. With 256 pages it is 15 blocks instead of 16: a
buffer at any address then reaches `max_write` first, so a block-aligned call is never split inside a block, and a killed
one leaves whole blocks. The price is a second request for an aligned 1 MiB call on those kernels.

## The block in which a request ends

| Option | Outcome |
|---|---|
| Copy the whole call from the caller's memory | Replaced. It needs ptrace access, a guess which call a request belongs to, and a second mechanism for other callers |
| Keep the partial block until the next request | Replaced. The kernel counts those bytes, but the next request may never come, or fail unreported |
| Keep it only if the registers show a longer call | Not built. It needs no lock, and a killed call would leave whole blocks. But it still needs the option below for other callers and for `O_DSYNC`, and a call that `RLIMIT_FSIZE` or an unreadable page ends would become visible late |
| **Write it at once, and keep all other calls out of the block** | Chosen where the caller's memory cannot be read. No byte is outside the client library, so no other code knows about split calls |

A request writes the rest of the protected block, releases it, writes its whole blocks, and only then protects its last one. A
holder therefore never waits for another mount. A call barrier ends the protection of a call that has no further request. It
runs only if a read or a recall waits, or at once for a lock on the servers before feature version 4.

That was the only mechanism at first, with a lock on the servers for a file that also has readers. Such a lock ends at a change of
its group, so a reader saw the block's first part. Refusing the next request gave 1 short count in 608 calls of 5 MB while servers
were added, and writing the whole block again repaired only the final state. Two changes removed the lock:

| Option | Outcome |
|---|---|
| Pass the locks on to a new configuration | Not built. A lock still needs a timeout, because servers cannot recall it |
| Keep the partial block under the lock | Not built. If the lock ends after the call's last request, a returned write is invisible |
| **Read the rest of the block from the caller's memory** | Chosen for inspected calls. It copies under 64 KiB per request, needs no round trip, and a killed call leaves whole blocks. The copy ends at `RLIMIT_FSIZE`, and is used only if the request's last 256 bytes equal the memory before it |
| **Take the exclusive lease instead of the lock** | Chosen for all other calls. It costs a handover, and waits for paused mounts |

An error of a later request gives a short count, and only the next write returns it. `fuse_direct_io` returns the sum of the
answered requests if that is not 0, so only writing the whole call in its first request avoids that. That cost 7 to 9% of the rate
and a third more CPU time ([write-calls.md](write-calls.md)), and a local file system returns a short count in a full disk too.

## When the caller is inspected

Only if the request may continue or have a predecessor, is a full pipe that ends inside a block, or may be an append at a size
that is not known to be the file's. A sequential writer under the exclusive lease, and a strided writer below the end of a
shared file, read nothing from `/proc`.

## A read beside an eviction

The kernel drops the error of a later request and returns the count so far, which means the end of the file. Such a request now
opens the file in the new session. For a caller that cannot be inspected, a read that starts where its last full request has
ended counts as such a request; it then gets current data instead of `EIO`.

## Reads beside a writable mapping

Each read parsed `/proc/TID/maps` while any file of the mount had writable pages ([why](../bugs/kernel-pages.md#bytes-that-read-put-into-a-shared-mapping-were-lost)).

| Option | Outcome |
|---|---|
| Inspect only during and after an invalidation | Rejected on paper. The kernel marks the pinned pages dirty when the caller wakes, so an invalidation that starts just after the reply still loses the bytes |
| `PROCMAP_QUERY` for the buffer's address | Not built. It needs Linux 6.11 |
| **Read the buffer's entries of `/proc/TID/pagemap`, and parse `maps` only if a page is not private** | Chosen |
