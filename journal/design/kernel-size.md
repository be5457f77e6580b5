# The kernel's size of a file

## Problem

`SEEK_END`, `sendfile`, `splice`, `copy_file_range` and asynchronous reads use the kernel's `i_size`.
`fuse_change_attributes` drops a reply if the inode's `attr_version` has changed since the request, which every local
write, invalidation and other reply does. `stat` is right anyway, because it copies the reply. Beside a local writer,
`sendfile` was short in 146 of 150 calls even after `fstat`; with cached pages, `SEEK_END` was stale in 11 to 18%.

The source that I read is Linux 6.12.124, and a later `fs/fuse/file.c` and `notify.c`. The tests ran on 7.3. In 6.12.124
`fuse_splice_read` reads directly and ignores `i_size`; in the later source it uses the page cache.

## Options for a file that has grown

| Option | Outcome |
|---|---|
| Delay older replies while a seek is pending | Not built. The kernel applies a reply when its caller wakes, which the mount cannot order |
| `FUSE_NOTIFY_STORE` of no bytes at the new size | Not built. `fuse_write_update_attr` raises the size only for a positive length |
| Store a dummy byte | Not built. It overwrites a cached page |
| Store the real last byte | The first version, for `SEEK_END` only. It cost a read, which ended range leases, and could replace a store to a mapping, so files with cached pages were exempt |
| Store one byte from a null pointer | Chosen. `fuse_notify_store` raises the size before it copies, and the failed copy changes no page. It needs no data, so it runs at each `open`, `stat` and `SEEK_END` |

The cached last page ends with zeros, which a larger size would turn into data, so pages are invalidated first. The store
locks the new last page. During a read of that page it would wait for the reply, so there the mount continues as soon as
the storing thread has blocked: the size has been raised by then.

## A file that has shrunk

No notification lowers the size. `SEEK_END` beside a `sendfile` loop returned the size from before another mount's
truncation within 80 calls. The mount now reads the kernel's size with `AT_STATX_DONT_SYNC` through `/proc/TID/fd`, and if
it is too large, calls `statx` itself until a reply has been adopted.

`fuse_direct_IO` calls `fuse_do_truncate` after a failed asynchronous write beyond `i_size`. With a stale size, that
deleted another mount's data. The request equals that of `ftruncate`, so the mount tells them apart by the system call.

## What the kernel makes impossible

`filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` return 0 for a call that starts at `i_size`,
before any FUSE code could send a request. The mount can neither answer nor fail such a call.

| Option | Outcome |
|---|---|
| Keep `i_size` too large, so that every call asks | Not built. The short read that ends a `sendfile` lowers it (`fuse_short_read`), and so must `SEEK_END`. Raising it again too early makes that call return zeros, and too late leaves the same gap |
| Make each extending write wait until all other mounts have raised their sizes | Not built. It adds a fan-out to every write of a shared checkpoint, and a paused reader would stop the writers |
| A fanotify permission event on each read | Not built. It precedes the size check of `sendfile`, but follows that of `copy_file_range`, needs root, and adds a round trip to every `read` |
| Poll the size once a second, except for writable descriptors that have made no such call | The first version. It spared the ranks of a shared checkpoint, but left their wrong answer unbounded |
| Poll those every 10 s, at the same wall clock instant on all mounts | The second version, described below. [Invalidations](save-invalidation.md) have replaced it |

On 7.3, `sendfile`, `splice` and `copy_file_range` at the old size all returned 0 at once while the mount was stopped with
`SIGSTOP`. Upstream has since made `fuse_splice_read` bypass the page cache for direct I/O, as 6.12.124 does.

A size query of a shared checkpoint asks every writer, and requests that arrive during a query share the next one. Spread
over time, the polls of 6,000 mounts would keep queries running without a pause. Aligned, they should need two or three
queries per 10 s, or about 4,000 messages per second. That is calculated, not measured. Each file is polled by its own
task and without the client's lease lock, so that a paused writer delays neither other files nor this mount's writes.

## Zeros from `sendfile`

The page cache pads the last page with zeros, which are data whenever the kernel's size is too large for that page.

| Cause | Seen | Fix |
|---|---|---|
| Another mount truncates, and a local write makes the kernel ignore the short read | 20,000 bytes from a file of 2,000 | The mount lowers the size with `statx` before it answers, as for `SEEK_END`, and reads again. The `statx` then waits for the locked pages, so the mount watches the size and not the call |
| A local write extends the file, `sendfile` caches the old last page again, and a `stat` raises the size before the kernel drops that page | 5 of 5,112 calls; 0 of 27,296 after the fix | The mount drops the written pages itself before it counts the growth |

A read-ahead request or a poll has no caller whose descriptor could name the file. A root mount therefore opens the inode
with `open_by_handle_at`, which the kernel answers from its inode cache.

A loop of `sendfile` and `stat` beside 1,252 remote truncations and regrowths still got zeros in 141 of 267,557 calls. In
137 the count ended at a page boundary, which fits the kernel's clearing of a page that is already in the pipe. The other
4 had an older size's padding; my guess is a size notification that overtakes a reduction. The same loop on ext4 got zeros
in 32 of 506,924 calls, so a program cannot rely on such a call anywhere, and I did not serialize the two. [A later fix](../bugs/kernel-pages.md#the-kernels-size-and-link-count-disagreed-with-the-mount) addresses both causes.

## A killed mount

A notification waits uninterruptibly for a locked page. If the mount is killed then, that thread keeps `/dev/fuse` open,
so the kernel never aborts the read that holds the page. With the storage servers stopped this happened at the first
attempt: the mount stayed a zombie, and the reader hung until `umount -f`. A copy from a caller's mapping can wait likewise.

| Option | Outcome |
|---|---|
| Give the notifying threads their own descriptor tables | Not built. The notification itself holds the device, so requests that are still queued never end |
| `FUSE_REQUEST_TIMEOUT` | Not built. It would also abort a mount that waits for an unavailable cluster |
| A child process that writes to the connection's `abort` file | Chosen. It waits for the end of a pipe that only one idle thread holds, in its own descriptor table. It also replaced the private table of the `SEEK_END` thread |
