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
| Poll the size | Chosen, once a second. Descriptors that are writable and have made no such call are exempt, so that the ranks of a shared checkpoint do not poll |
